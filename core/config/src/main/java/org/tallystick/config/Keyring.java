package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;

/**
 * What an app holds for encrypted topics. It comes with the app's credential, and never from the exchange.
 *
 * @param wrappedSecrets its member's secrets, wrapped for the app's own agreement key, in hexadecimal. Empty if it has none
 * @param trustedAuthorities authority keys that are known, by other means than a quorum's word, to be their members' own
 */
public record Keyring(String wrappedSecrets, Set<VerifyingKey> trustedAuthorities) {
    public static final Keyring EMPTY = new Keyring("", Set.of());

    private static final String SECRETS = "memberSecrets";
    private static final String TRUSTED = "trustedAuthorities";
    private static final int MAX_WRAPPED_BYTES = 4096;

    public Keyring {
        trustedAuthorities = Set.copyOf(trustedAuthorities);
    }

    /** With the secret of each of these authority keys. */
    public static Keyring issue(Digest exchange, List<SigningKey> authorities, AppId app) {
        var secrets = new ByteWriter();
        authorities.forEach(authority -> secrets.raw(MemberSecret.bytesOf(exchange, authority)));
        byte[] wrapped = KeyWrapping.wrap(secrets.toArray(), app.keys().agreement(), exchange.encode());
        return new Keyring(HexFormat.of().formatHex(wrapped), Set.of());
    }

    public Keyring trusting(Set<VerifyingKey> authorities) {
        return new Keyring(wrappedSecrets, authorities);
    }

    /** Empty if there are none, or they were wrapped for other keys. */
    public List<MemberSecret> open(Digest exchange, PrivateKeys keys) {
        byte[] secrets = KeyWrapping.unwrap(
                        HexFormat.of().parseHex(wrappedSecrets), keys.agreement(), exchange.encode())
                .orElse(new byte[0]);
        return new ByteReader(secrets)
                .repeat(secrets.length / KeyWrapping.KEY_BYTES, in -> new MemberSecret(in.raw(KeyWrapping.KEY_BYTES)));
    }

    /** Without any trusted authority, for a file that may have passed through other hands. */
    static Keyring parseSecrets(JsonSection in) {
        return new Keyring(
                in.has(SECRETS) ? HexFormat.of().formatHex(in.hexUpTo(SECRETS, MAX_WRAPPED_BYTES)) : "", Set.of());
    }

    static Keyring parse(JsonSection in) {
        return parseSecrets(in)
                .trusting(
                        in.has(TRUSTED)
                                ? Set.copyOf(in.sections(
                                        TRUSTED, one -> new VerifyingKey(one.hex("key", VerifyingKey.BYTES))))
                                : Set.of());
    }

    ObjectNode addTo(ObjectNode json) {
        if (!wrappedSecrets.isEmpty()) {
            json.put(SECRETS, wrappedSecrets);
        }
        trustedAuthorities.stream()
                .map(VerifyingKey::toString)
                .sorted()
                .forEach(key -> json.withArrayProperty(TRUSTED).addObject().put("key", key));
        return json;
    }
}
