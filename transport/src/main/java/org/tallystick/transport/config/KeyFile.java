package org.tallystick.transport.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.HexFormat;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;

/** The secret keys of a node, or of a member's authority. Written so that only the owner can read them. */
public final class KeyFile {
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
