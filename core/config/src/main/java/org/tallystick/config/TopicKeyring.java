package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;

/**
 * What an app holds for encrypted topics. It comes with the app's credential, and never from the exchange.
 *
 * @param wrappedSecrets its member's secrets, wrapped for the app's own agreement key, in hexadecimal. Empty if it has none
 * @param trustedAuthorities authority keys that are known, by other means than a quorum's word, to be their members' own
 * @param secretTopics the topics that the app refuses unless they are encrypted. Of those that cover a name, the longest counts
 * @param memory where it keeps what it learns
 */
public record TopicKeyring(
        String wrappedSecrets, Set<Member> trustedAuthorities, List<SecretTopics> secretTopics, KeyMemory memory) {
    public static final TopicKeyring EMPTY = new TopicKeyring("", Set.of(), List.of(), KeyMemory.NONE);

    private static final String SECRETS = "wrappedMemberKeys";
    private static final String TRUSTED = "trustedAuthorities";
    private static final String TOPICS = "secretTopics";
    private static final int MAX_WRAPPED_BYTES = 4096;

    public TopicKeyring {
        trustedAuthorities = Set.copyOf(trustedAuthorities);
        secretTopics = List.copyOf(secretTopics);
    }

    /** With the secret of each of these authority keys. */
    public static TopicKeyring issue(Digest exchange, List<SigningKey> authorities, AppId app) {
        var secrets = new ByteWriter();
        authorities.forEach(authority -> secrets.raw(MemberSecret.bytesOf(exchange, authority)));
        byte[] wrapped = KeyWrapping.wrap(secrets.toArray(), app.keys().agreement(), exchange.encode());
        return new TopicKeyring(HexFormat.of().formatHex(wrapped), Set.of(), List.of(), KeyMemory.NONE);
    }

    public TopicKeyring trusting(Set<Member> authorities) {
        return new TopicKeyring(wrappedSecrets, authorities, secretTopics, memory);
    }

    public TopicKeyring expecting(List<SecretTopics> topics) {
        return new TopicKeyring(wrappedSecrets, trustedAuthorities, topics, memory);
    }

    public TopicKeyring rememberingIn(KeyMemory other) {
        return new TopicKeyring(wrappedSecrets, trustedAuthorities, secretTopics, other);
    }

    /** False for an app that has no business with encrypted topics. */
    public boolean mayOpenSecrets() {
        return !wrappedSecrets.isEmpty();
    }

    /** Empty if there are none, or they were wrapped for other keys. */
    public List<MemberSecret> open(Digest exchange, PrivateKeys keys) {
        byte[] secrets = KeyWrapping.unwrap(
                        HexFormat.of().parseHex(wrappedSecrets), keys.agreement(), exchange.encode())
                .orElse(new byte[0]);
        return new ByteReader(secrets)
                .repeat(secrets.length / KeyWrapping.KEY_BYTES, in -> new MemberSecret(in.raw(KeyWrapping.KEY_BYTES)));
    }

    /** The secrets alone, for a file that may have passed through other hands. */
    static TopicKeyring parseSecrets(JsonSection in) {
        return new TopicKeyring(
                in.has(SECRETS) ? HexFormat.of().formatHex(in.hexUpTo(SECRETS, MAX_WRAPPED_BYTES)) : "",
                Set.of(),
                List.of(),
                KeyMemory.NONE);
    }

    static TopicKeyring parse(JsonSection in) {
        return parseSecrets(in)
                .trusting(Set.copyOf(listed(
                        in,
                        TRUSTED,
                        one -> new Member(one.text("member"), new VerifyingKey(one.hex("key", VerifyingKey.BYTES))))))
                .expecting(listed(in, TOPICS, one -> new SecretTopics(one.text("names"), one.text("owner"))));
    }

    private static <T> List<T> listed(JsonSection in, String name, Function<JsonSection, T> parse) {
        return in.has(name) ? in.sections(name, parse) : List.of();
    }

    ObjectNode addTo(ObjectNode json) {
        if (!wrappedSecrets.isEmpty()) {
            json.put(SECRETS, wrappedSecrets);
        }
        trustedAuthorities.stream()
                .sorted(Comparator.comparing(Member::toString))
                .forEach(one -> json.withArrayProperty(TRUSTED)
                        .addObject()
                        .put("member", one.name())
                        .put("key", one.authority().toString()));
        secretTopics.forEach(one -> json.withArrayProperty(TOPICS)
                .addObject()
                .put("names", one.names())
                .put("owner", one.owner()));
        return json;
    }
}
