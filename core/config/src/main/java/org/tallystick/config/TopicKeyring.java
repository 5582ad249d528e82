package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.KeyPass;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;

/**
 * What an app holds for encrypted topics. It comes with the app's credential, and never from the exchange.
 *
 * @param pass with which nodes hand it keys
 * @param wrappedSecrets its member's secrets, wrapped for the app's own agreement key, in hexadecimal. Empty but in the authority's
 *     own process, or a profile of an earlier release
 * @param trustedAuthorities authority keys that are known, by other means than a quorum's word, to be their members' own
 * @param secretTopics the topics that the app refuses unless they are encrypted. Of those that cover a name, the longest counts
 * @param memory where it keeps what it learns
 */
public record TopicKeyring(
        KeyPass pass,
        String wrappedSecrets,
        Set<Member> trustedAuthorities,
        List<SecretTopics> secretTopics,
        KeyMemory memory) {
    public static final TopicKeyring EMPTY = holding(KeyPass.NONE, "");

    private static final String PASS = "keyPass";
    private static final String SECRETS = "wrappedMemberKeys";
    private static final String TRUSTED = "trustedAuthorities";
    private static final String TOPICS = "secretTopics";
    private static final int MAX_FIELD_BYTES = 4096;

    public TopicKeyring {
        trustedAuthorities = Set.copyOf(trustedAuthorities);
        secretTopics = List.copyOf(secretTopics);
    }

    private static TopicKeyring holding(KeyPass pass, String wrappedSecrets) {
        return new TopicKeyring(pass, wrappedSecrets, Set.of(), List.of(), KeyMemory.NONE);
    }

    /** With a pass from each of these authority keys, and no secret, whatever the app is named. */
    public static TopicKeyring issue(Digest exchange, List<SigningKey> authorities, AppId app) {
        return holding(KeyPass.issue(exchange, authorities, app), "");
    }

    /** For a process that holds these authority keys anyway. Never store it: it needs no node's help, and no revocation takes anything from it. */
    public static TopicKeyring withSecrets(Digest exchange, List<SigningKey> authorities, AppId app) {
        byte[] secrets = MemberSecret.join(
                NodeSecrets.of(exchange, authorities, Set.of()).secrets());
        byte[] wrapped = KeyWrapping.wrap(secrets, app.keys().agreement(), exchange.encode());
        return holding(KeyPass.NONE, HexFormat.of().formatHex(wrapped));
    }

    public TopicKeyring trusting(Set<Member> authorities) {
        return new TopicKeyring(pass, wrappedSecrets, authorities, secretTopics, memory);
    }

    public TopicKeyring expecting(List<SecretTopics> topics) {
        return new TopicKeyring(pass, wrappedSecrets, trustedAuthorities, topics, memory);
    }

    public TopicKeyring rememberingIn(KeyMemory other) {
        return new TopicKeyring(pass, wrappedSecrets, trustedAuthorities, secretTopics, other);
    }

    /** False for an app that has no business with encrypted topics. */
    public boolean mayOpenSecrets() {
        return !pass.isEmpty() || !wrappedSecrets.isEmpty();
    }

    /** Empty if there are none, or they were wrapped for other keys. */
    public List<MemberSecret> open(Digest exchange, PrivateKeys keys) {
        return wrappedSecrets.isEmpty()
                ? List.of()
                : KeyWrapping.unwrap(HexFormat.of().parseHex(wrappedSecrets), keys.agreement(), exchange.encode())
                        .map(MemberSecret::split)
                        .orElse(List.of());
    }

    /** Only what the member has issued, for a file that may have passed through other hands. */
    static TopicKeyring parseIssued(JsonSection in) {
        try {
            return holding(
                    in.has(PASS) ? ByteReader.decode(in.hexUpTo(PASS, MAX_FIELD_BYTES), KeyPass::read) : KeyPass.NONE,
                    in.has(SECRETS) ? HexFormat.of().formatHex(in.hexUpTo(SECRETS, MAX_FIELD_BYTES)) : "");
        } catch (MalformedException e) {
            throw in.wrong(PASS, "is damaged. Ask the member for a new credential");
        }
    }

    static TopicKeyring parse(JsonSection in) {
        return parseIssued(in)
                .trusting(parseTrusted(in))
                .expecting(listed(in, TOPICS, one -> new SecretTopics(one.text("names"), one.text("owner"))));
    }

    static Set<Member> parseTrusted(JsonSection in) {
        return Set.copyOf(listed(
                in,
                TRUSTED,
                one -> new Member(one.text("member"), new VerifyingKey(one.hex("key", VerifyingKey.BYTES)))));
    }

    private static <T> List<T> listed(JsonSection in, String name, Function<JsonSection, T> parse) {
        return in.has(name) ? in.sections(name, parse) : List.of();
    }

    ObjectNode addTo(ObjectNode json) {
        if (!pass.isEmpty()) {
            json.put(PASS, HexFormat.of().formatHex(pass.encode()));
        }
        if (!wrappedSecrets.isEmpty()) {
            json.put(SECRETS, wrappedSecrets);
        }
        addTrusted(json, trustedAuthorities);
        secretTopics.forEach(one -> json.withArrayProperty(TOPICS)
                .addObject()
                .put("names", one.names())
                .put("owner", one.owner()));
        return json;
    }

    static ObjectNode addTrusted(ObjectNode json, Set<Member> authorities) {
        authorities.stream()
                .sorted(Comparator.comparing(Member::toString))
                .forEach(one -> json.withArrayProperty(TRUSTED)
                        .addObject()
                        .put("member", one.name())
                        .put("key", one.authority().toString()));
        return json;
    }
}
