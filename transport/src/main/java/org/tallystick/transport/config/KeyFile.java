package org.tallystick.transport.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Set;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;

/** The secret keys of a node, an app or a member's authority. Written so that only the owner can read them. */
public final class KeyFile {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private KeyFile() {}

    public static PrivateKeys read(Path file) {
        return JsonFile.read(file, "key file", KeyFile::parse);
    }

    public static void write(Path file, PrivateKeys keys) {
        JsonFile.writeSecret(file, toJson(keys));
    }

    public static SigningKey readAuthority(Path file) {
        return JsonFile.read(
                file, "authority key file", in -> new SigningKey(in.hex("authoritySecret", SigningKey.SEED_BYTES)));
    }

    public static void writeAuthority(Path file, SigningKey key) {
        JsonFile.writeSecret(
                file, JsonFile.newObject().put("authoritySecret", HexFormat.of().formatHex(key.seed())));
    }

    /** @throws ConfigException if anyone but its owner may use the file */
    public static Path requirePrivate(Path file) {
        try {
            if (hasPermissions(file) && !OWNER_ONLY.containsAll(Files.getPosixFilePermissions(file))) {
                throw new ConfigException("The key file " + file + " is open to other users of this machine, so it was"
                        + " not used. If none of them can have read it, run: chmod 600 " + file);
            }
            return file;
        } catch (IOException e) {
            throw new ConfigException("The key file " + file + " cannot be read: " + e, e);
        }
    }

    /** For a file that may have lost its permissions in being copied. */
    public static void makePrivate(Path file) throws IOException {
        if (hasPermissions(file)) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        }
    }

    private static boolean hasPermissions(Path file) {
        return Files.exists(file)
                && file.getFileSystem().supportedFileAttributeViews().contains("posix");
    }

    static PrivateKeys parse(Section in) {
        return new PrivateKeys(
                new SigningKey(in.hex("signingSecret", SigningKey.SEED_BYTES)),
                new AgreementSecret(in.hex("agreementSecret", AgreementKey.BYTES)));
    }

    static ObjectNode toJson(PrivateKeys keys) {
        return JsonFile.newObject()
                .put("signingSecret", HexFormat.of().formatHex(keys.signing().seed()))
                .put(
                        "agreementSecret",
                        HexFormat.of().formatHex(keys.agreement().seed()));
    }
}
