package org.tallystick.gateway.wire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.roster.Names;

/**
 * The file of a gateway's users. A line is {@code name salt hash profile}. Changes need no restart.
 */
public record Users(Path file) {
    private static final int ITERATIONS = 100_000;
    private static final int SALT_BYTES = 16;
    private static final int HASH_BITS = 256;
    private static final HexFormat HEX = HexFormat.of();

    /** @param line the one by which the user has logged in. The login lasts as long as the file has it */
    record Account(String name, String line, ClientProfile profile) {}

    /** Adds a user, or replaces the one of that name. */
    public void set(String name, String password, Path profile) throws IOException {
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        Names.require(name);
        var lines = linesWithout(name);
        lines.add(String.join(
                " ",
                name,
                HEX.formatHex(salt),
                HEX.formatHex(hash(password, salt)),
                profile.toAbsolutePath().toString()));
        save(lines);
    }

    /** Returns false if there was no such user. */
    public boolean remove(String name) throws IOException {
        List<String> rest = linesWithout(name);
        boolean wasThere = rest.size() < lines().size();
        save(rest);
        return wasThere;
    }

    List<String> lines() throws IOException {
        return Files.notExists(file) ? List.of() : Files.readAllLines(file);
    }

    private List<String> linesWithout(String name) throws IOException {
        var lines = new ArrayList<>(lines());
        lines.removeIf(line -> line.startsWith(name + " "));
        return lines;
    }

    private void save(List<String> lines) throws IOException {
        String text = lines.stream().map(line -> line + "\n").collect(Collectors.joining());
        AtomicFile.write(file, text.getBytes(StandardCharsets.UTF_8), AtomicFile.FOR_OWNER);
    }

    Optional<Account> accountOf(String name, String password) {
        try {
            String[] user = Files.readAllLines(file).stream()
                    .map(line -> line.split(" ", 4))
                    .filter(fields -> fields.length == 4 && fields[0].equals(name))
                    .findFirst()
                    .orElse(null);
            // An unknown name takes as long as a wrong password.
            byte[] hash = hash(password, user == null ? new byte[SALT_BYTES] : HEX.parseHex(user[1]));
            return user != null && MessageDigest.isEqual(hash, HEX.parseHex(user[2]))
                    ? Optional.of(
                            new Account(name, String.join(" ", user), ClientProfile.read(file.resolveSibling(user[3]))))
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] hash(String password, byte[] salt) {
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, ITERATIONS, HASH_BITS))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This Java has no PBKDF2", e);
        }
    }
}
