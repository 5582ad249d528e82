package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;

/** The secret keys of a node, an app or a member's authority. Written so that only the owner can read them, and under a passphrase if wanted. */
public final class KeyFile {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private static final HexFormat HEX = HexFormat.of();
    private static final String ENCRYPTED_KEYS = "encryptedKeys";
    private static final String ENCRYPTED_AUTHORITY = "encryptedAuthority";

    private KeyFile() {}

    public static PrivateKeys read(Path file) {
        return JsonFile.read(file, "key file", KeyFile::parse);
    }

    public static void write(Path file, PrivateKeys keys) {
        write(file, keys, null);
    }

    public static SigningKey readAuthority(Path file) {
        return JsonFile.read(file, "authority key file", in -> parseAuthority(in, () -> Passphrase.toOpen(file)));
    }

    private static SigningKey parseAuthority(JsonSection in, Supplier<char[]> passphrase) {
        return new SigningKey(
                KeyEncryption.isUsedIn(in)
                        ? KeyEncryption.open(in, ENCRYPTED_AUTHORITY, SigningKey.SEED_BYTES, passphrase)
                        : in.hex("authoritySecret", SigningKey.SEED_BYTES));
    }

    public static boolean isEncrypted(Path file) {
        return JsonFile.readUnchecked(file, "key file").has("encryption");
    }

    public static PrivateKeys read(Path file, char[] passphrase) {
        return JsonFile.read(file, "key file", in -> parse(in, () -> passphrase));
    }

    public static SigningKey readAuthority(Path file, char[] passphrase) {
        return JsonFile.read(file, "authority key file", in -> parseAuthority(in, () -> passphrase));
    }

    /** Without a passphrase the keys are written in the clear, here and below. */
    public static void write(Path file, PrivateKeys keys, char @Nullable [] passphrase) {
        JsonFile.writeSecret(file, toJson(keys, passphrase));
    }

    public static void writeAuthority(Path file, SigningKey key, char @Nullable [] passphrase) {
        JsonFile.writeSecret(
                file,
                passphrase == null
                        ? JsonFile.newObject().put("authoritySecret", HEX.formatHex(key.seed()))
                        : KeyEncryption.encrypt(key.seed(), ENCRYPTED_AUTHORITY, passphrase));
    }

    /** Writes a key file of either kind, a member's secret or a profile again under a new passphrase. It is asked for once the old has worked. */
    public static void protect(Path file, Supplier<char[]> passphrase) {
        ObjectNode json = JsonFile.readUnchecked(file, "key file");
        if (json.has("authoritySecret") || json.has(ENCRYPTED_AUTHORITY)) {
            writeAuthority(file, readAuthority(file), passphrase.get());
        } else if (NodeSecrets.isIn(json)) {
            NodeSecrets.read(file, () -> Passphrase.toOpen(file)).write(file, passphrase.get());
        } else if (json.has("keys")) {
            json.set("keys", toJson(ClientProfile.read(file).keys(), passphrase.get()));
            JsonFile.writeSecret(file, json);
        } else {
            write(file, read(file), passphrase.get());
        }
    }

    public static void writeAuthority(Path file, SigningKey key) {
        writeAuthority(file, key, null);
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

    static PrivateKeys parse(JsonSection in) {
        return parse(in, () -> Passphrase.toOpen(in.file()));
    }

    private static PrivateKeys parse(JsonSection in, Supplier<char[]> passphrase) {
        if (KeyEncryption.isUsedIn(in)) {
            var seeds = new ByteReader(
                    KeyEncryption.open(in, ENCRYPTED_KEYS, SigningKey.SEED_BYTES + AgreementKey.BYTES, passphrase));
            return new PrivateKeys(
                    new SigningKey(seeds.raw(SigningKey.SEED_BYTES)),
                    new AgreementSecret(seeds.raw(AgreementKey.BYTES)));
        }
        return new PrivateKeys(
                new SigningKey(in.hex("signingSecret", SigningKey.SEED_BYTES)),
                new AgreementSecret(in.hex("agreementSecret", AgreementKey.BYTES)));
    }

    static ObjectNode toJson(PrivateKeys keys, char @Nullable [] passphrase) {
        if (passphrase == null) {
            return JsonFile.newObject()
                    .put("signingSecret", HEX.formatHex(keys.signing().seed()))
                    .put("agreementSecret", HEX.formatHex(keys.agreement().seed()));
        }
        byte[] seeds = new ByteWriter()
                .raw(keys.signing().seed())
                .raw(keys.agreement().seed())
                .toArray();
        return KeyEncryption.encrypt(seeds, ENCRYPTED_KEYS, passphrase);
    }
}
