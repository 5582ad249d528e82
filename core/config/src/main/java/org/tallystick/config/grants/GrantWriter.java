package org.tallystick.config.grants;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.MemberSecret;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.Member;

/** Makes a topic's next chain of keys, and the grant that hands it out. Whatever fails here throws a {@link GrantException}. */
public final class GrantWriter {
    private final GrantJudge judge;
    private final List<MemberSecret> secrets;
    private final TopicGrants.Members members;
    private final AppSet readers;
    private final List<MemberKey> recipients;

    /** The secrets that it has of its member's trusted keys, by generation. */
    private final NavigableMap<Integer, MemberSecret> own = new TreeMap<>();

    /** @param readers as the caller has stated them. They are never taken from the log, which a quorum writes */
    public GrantWriter(GrantJudge judge, List<MemberSecret> secrets, TopicGrants.Members members, AppSet readers) {
        this.judge = judge;
        this.secrets = secrets;
        this.members = members;
        this.readers = readers;
        recipients = recipientsOf(judge, members, readers);
        NavigableMap<Integer, MemberKey> ownKeys = judge.trustedKeysOf(judge.member(), members);
        ownKeys.forEach((generation, key) ->
                secrets.stream().filter(secret -> secret.isOf(key)).forEach(secret -> own.put(generation, secret)));
        if (!own.containsKey(ownKeys.lastKey())) {
            throw new GrantException(
                    "this app lacks the latest secret of " + judge.member()
                            + ". Stating the readers takes the authority key, and `tally topic readers`",
                    true);
        }
    }

    /** The owner's key, and the readers'. */
    public static List<MemberKey> recipientsOf(GrantJudge judge, TopicGrants.Members members, AppSet readers) {
        if (readers.isEveryone()) {
            throw noKey(
                    "the readers of an encrypted topic must be listed by name, since a quorum decides who everyone is");
        }
        return Stream.concat(Stream.of(judge.member()), readers.members())
                .distinct()
                .map(member -> latestKeyOf(member, judge, members))
                .toList();
    }

    /** Never that of an earlier authority key, which the member may have left because it was stolen. */
    private static MemberKey latestKeyOf(String member, GrantJudge judge, TopicGrants.Members members) {
        Member present = members.roster().members().stream()
                .filter(one -> one.name().equals(member))
                .findFirst()
                .orElseThrow(() -> noKey("there is no member '" + member + "'"));
        Predicate<MemberKey> isPresent = key -> key.authority().equals(present.authority());
        return judge.trustedKeysOf(member, members).values().stream()
                .filter(isPresent)
                .findFirst()
                .orElseThrow(
                        () -> noKey(
                                members.announcementsOf(member).stream()
                                                .map(KeyAnnouncement::key)
                                                .anyMatch(isPresent)
                                        ? "the encryption key of " + member
                                                + " is not signed by all the authority keys that it has had, so a quorum could have made it. See docs/guides/encryption.md"
                                        : member
                                                + " has no encryption key for its present authority key. It must run `tally keys announce` once"));
    }

    /** @param salt one that no other grant has had. It need not be secret */
    public KeyGrant next(TopicGrants view, long salt, KeyWrapping.Wrapper wrapper) {
        Topic topic = view.topic();
        MemberSecret secret = own.lastEntry().getValue();
        byte[] partitioning = secret.derive("partitioning", GrantJudge.identityOf(topic));
        EarlierKeys.Previous previous = null;
        int firstUnendedRecovery = 0;
        List<TopicGrants.Grant> before = judge.trustedGrants(view);
        if (!before.isEmpty()) {
            KeyGrant.Terms last = before.get(0).terms();
            KeyChain chain = judge.unwrap(last, topic, secrets).orElse(null);
            EarlierKeys earlier = chain == null ? null : EarlierKeys.decrypt(last.earlierKeys(), chain);
            if (chain == null || earlier == null) {
                throw new GrantException(
                        "the topic's present key is wrapped for an earlier secret of " + judge.member()
                                + ". Pass its authority key with --earlier-authority",
                        true);
            }
            partitioning = earlier.partitioning();
            previous = new EarlierKeys.Previous(chain.id(), chain.lastKey());
            firstUnendedRecovery = last.keyId().series().recovery();
        }
        TopicKeyId id = TopicKeyId.of(
                LevelRule.CHAINED_KEYS.holdsAt(members.level())
                        ? TopicKeyId.Version.CHAINED
                        : TopicKeyId.Version.SINGLE,
                new TopicKeyId.Series(own.lastKey(), members.recovery()),
                salt);
        KeyChain chain = KeyChain.fromSeed(seedOf(secret, topic, id.series()), id);
        byte[] context = judge.wrappingContext(topic, id);
        return KeyGrant.sign(
                judge.exchange(),
                topic.name(),
                secret.granting(),
                new KeyGrant.Terms(
                        topic.firstPartition(),
                        view.grants().size(),
                        readers,
                        id,
                        chain.commitment(),
                        recipients.stream()
                                .map(one -> wrap(wrapper, chain, one, context))
                                .toList(),
                        new EarlierKeys(partitioning, previous, seedsSince(firstUnendedRecovery, topic))
                                .encryptUnder(chain)));
    }

    /** Only of series that have ended, since a seed gives every step of every chain in its series. */
    private Map<TopicKeyId.Series, byte[]> seedsSince(int firstRecovery, Topic topic) {
        var ended = new LinkedHashMap<TopicKeyId.Series, byte[]>();
        own.forEach((generation, secret) -> {
            for (int recovery = firstRecovery; recovery < members.recovery(); recovery++) {
                var series = new TopicKeyId.Series(generation, recovery);
                ended.put(series, seedOf(secret, topic, series));
            }
        });
        return ended;
    }

    private static KeyGrant.WrappedKey wrap(
            KeyWrapping.Wrapper wrapper, KeyChain chain, MemberKey recipient, byte[] context) {
        try {
            return new KeyGrant.WrappedKey(
                    recipient.member(), wrapper.wrap(chain.lastKey(), recipient.wrapping(), context));
        } catch (MalformedException e) {
            throw noKey(recipient.member() + " has announced an unusable key, as " + e.getMessage());
        }
    }

    private static byte[] seedOf(MemberSecret secret, Topic topic, TopicKeyId.Series series) {
        return secret.derive(
                "series", out -> out.put(GrantJudge.identityOf(topic)).put(series));
    }

    private static GrantException noKey(String why) {
        return new GrantException(why, false);
    }
}
