package org.tallystick.gateway.wire;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.FollowedFile;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.roster.Names;

/**
 * The file of a gateway's users. A line is {@code name salt hash profile}, or blank, or a comment that begins with {@code #}. Any
 * other line admits nobody. Changes need no restart.
 */
public final class Users {
    private static final int ITERATIONS = 100_000;
    private static final int SALT_BYTES = 16;
    private static final int HASH_BITS = 256;
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern ENTRY = Pattern.compile("(\\S+)\\s+(\\p{XDigit}{32})\\s+(\\p{XDigit}{64})\\s+(.+)");

    /** One user's line. */
    public record Entry(String name, String salt, String hash, String profile) {}

    /**
     * @param entries by name
     * @param wrongLines the numbers, from 1, of the lines that cannot be understood or repeat an earlier line's name
     */
    public record Contents(Map<String, Entry> entries, List<Integer> wrongLines) {}

    /** @param entry the one by which the user has logged in. The login lasts as long as the file has it, and its profile has the same terms */
    record Account(String name, Entry entry, ClientProfile profile) {}

    private final FollowedFile followed;
    private final Path file;

    public Users(Path file) {
        this(new FollowedFile(file));
    }

    Users(FollowedFile followed) {
        this.followed = followed;
        file = followed.path();
    }

    public Path file() {
        return file;
    }

    /** Adds a user, or replaces the one of that name. */
    public void set(String name, String password, Path profile) throws IOException {
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        Names.require(name);
        String line = String.join(
                " ",
                name,
                HEX.formatHex(salt),
                HEX.formatHex(hash(password, salt)),
                profile.toAbsolutePath().toString());
        replace(name, line + "\n");
    }

    /** Returns false if there was no such user. */
    public boolean remove(String name) throws IOException {
        return Files.exists(file) && replace(name, "");
    }

    /** @throws FollowedFile.ReplacedException rather than admit somebody by a file from which they may have been removed */
    public Contents read() throws IOException {
        var entries = new HashMap<String, Entry>();
        var wrongLines = new ArrayList<Integer>();
        List<byte[]> lines = lines();
        followed.requireNotMountedByItself();
        for (int i = 0; i < lines.size(); i++) {
            String text = textOf(lines.get(i));
            Matcher fields = ENTRY.matcher(text);
            if (fields.matches() && Names.isValid(fields.group(1)) && !entries.containsKey(fields.group(1))) {
                entries.put(
                        fields.group(1), new Entry(fields.group(1), fields.group(2), fields.group(3), fields.group(4)));
            } else if (!text.isEmpty() && !text.startsWith("#")) {
                wrongLines.add(i + 1);
            }
        }
        return new Contents(entries, wrongLines);
    }

    /** Those of its users that can be read. No other can log in. */
    public List<ClientProfile> profiles() {
        var profiles = new ArrayList<ClientProfile>();
        try {
            for (Entry user : read().entries().values()) {
                try {
                    profiles.add(ClientProfile.read(profileOf(user)));
                } catch (ConfigException _) {
                    // That user's login reports it.
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return profiles;
    }

    Path profileOf(Entry user) {
        return file.resolveSibling(user.profile());
    }

    /** As bytes, so that a note in any encoding is written back as it was. */
    private List<byte[]> lines() throws IOException {
        return Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
                .map(line -> line.getBytes(StandardCharsets.ISO_8859_1))
                .toList();
    }

    private static String textOf(byte[] line) {
        return new String(line, StandardCharsets.UTF_8).replace("\uFEFF", "").strip();
    }

    /** Returns whether any line had the name. Without the lock, a change that began earlier could bring a removed user back. */
    private boolean replace(String name, String newLines) throws IOException {
        Path lock = lock();
        try {
            var text = new ByteArrayOutputStream();
            boolean wasThere = false;
            for (byte[] line : Files.exists(file) ? lines() : List.<byte[]>of()) {
                if (textOf(line).split("\\s", 2)[0].equals(name)) {
                    wasThere = true;
                } else {
                    text.writeBytes(line);
                    text.write('\n');
                }
            }
            text.writeBytes(newLines.getBytes(StandardCharsets.UTF_8));
            AtomicFile.writeKeepingAccess(file, text.toByteArray(), AtomicFile.FOR_OWNER);
            return wasThere;
        } finally {
            Files.delete(lock);
        }
    }

    private Path lock() throws IOException {
        Path lock = Path.of((Files.exists(file) ? file.toRealPath() : file.toAbsolutePath()) + ".lock");
        SyncedFiles.createFolders(Objects.requireNonNull(lock.getParent()));
        try {
            return Files.createFile(lock);
        } catch (FileAlreadyExistsException e) {
            throw new IOException(
                    "Nothing was changed, because another command is changing " + file
                            + ". Try again. If none is running, delete " + lock + " first.",
                    e);
        }
    }

    Optional<Account> accountOf(String name, String password) {
        try {
            Entry user = read().entries().get(name);
            // An unknown name takes as long as a wrong password.
            byte[] hash = hash(password, user == null ? new byte[SALT_BYTES] : HEX.parseHex(user.salt()));
            return user != null && MessageDigest.isEqual(hash, HEX.parseHex(user.hash()))
                    ? Optional.of(new Account(name, user, ClientProfile.read(profileOf(user))))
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
