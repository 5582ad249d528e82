package org.tallystick.client.engine.keys;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.MemberSecret;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.roster.Member;

/** Makes a topic's next key, and the grant that hands it out. */
public final class GrantWriter {

    private final KeyHolder holder;
    private final Catalog catalog;
    private final AppSet readers;
    private final List<MemberKey> recipients;

    /** The secrets that the app has of its member's trusted keys, by generation. */
    private final NavigableMap<Integer, MemberSecret> own = new TreeMap<>();

    /**
     * @param readers as the caller has stated them. They are never taken from the log, which a quorum writes
     * @throws ClientException with {@link Failure#NO_KEY} if a reader has no trusted key, or the app lacks its member's latest secret
     */
    public GrantWriter(KeyHolder holder, Catalog catalog, AppSet readers) {
        this.holder = holder;
        this.catalog = catalog;
        this.readers = readers;
        if (readers.isEveryone()) {
            throw noKey(
                    "the readers of an encrypted topic must be listed by name, since a quorum decides who everyone is");
        }
        recipients = Stream.concat(Stream.of(holder.member()), readers.members())
                .distinct()
                .map(this::latestKeyOf)
                .toList();
        NavigableMap<Integer, MemberKey> ownKeys = holder.trustedKeysOf(holder.member(), catalog);
        ownKeys.forEach((generation, key) -> holder.secrets().stream()
                .filter(secret -> secret.granting().verifyingKey().equals(key.granting()))
                .forEach(secret -> own.put(generation, secret)));
        if (!own.containsKey(ownKeys.lastKey())) {
            throw noKey("this app's profile lacks the latest secret of " + holder.member()
                    + ", which comes with a profile from `tally credential issue`");
        }
    }

    /** Never that of an earlier authority key, which the member may have left because it was stolen. */
    private MemberKey latestKeyOf(String member) {
        Member present = catalog.roster().members().stream()
                .filter(one -> one.name().equals(member))
                .findFirst()
                .orElseThrow(() -> noKey("there is no member '" + member + "'"));
        Predicate<MemberKey> isPresent = key -> key.authority().equals(present.authority());
        return holder.trustedKeysOf(member, catalog).values().stream()
                .filter(isPresent)
                .findFirst()
                .orElseThrow(
                        () -> noKey(
                                catalog.keys().announcementsOf(member).stream()
                                                .map(KeyAnnouncement::key)
                                                .anyMatch(isPresent)
                                        ? "the encryption key of " + member
                                                + " is not signed by all the authority keys that it has had, so a quorum could have made it. See docs/guides/encryption.md"
                                        : member
                                                + " has no encryption key for its present authority key. It must run `tally keys announce` once"));
    }

    /** @param salt one that no other grant has had. It need not be secret */
    public KeyGrant next(Topic topic, long salt, KeyWrapping.Wrapper wrapper) {
        var before = new TopicKeys(topic, catalog, holder);
        Optional<TopicKeyId.Series> last =
                before.latestGrant().map(grant -> grant.keyId().series());
        if (last.isPresent() && before.latest() == null) {
            throw noKey("the topic's present key is wrapped for an earlier secret of " + holder.member()
                    + ". Pass its authority key with --earlier-authority");
        }
        MemberSecret secret = own.lastEntry().getValue();
        var id = new TopicKeyId(new TopicKeyId.Series(own.lastKey(), catalog.recovery()), salt);
        TopicKey key = TopicKey.fromSeed(seedOf(secret, topic, id.series()), id);
        var ended = new LinkedHashMap<TopicKeyId.Series, byte[]>();
        own.forEach((generation, earlier) -> {
            for (int recovery = last.map(TopicKeyId.Series::recovery).orElse(0);
                    recovery < catalog.recovery();
                    recovery++) {
                var series = new TopicKeyId.Series(generation, recovery);
                ended.put(series, seedOf(earlier, topic, series));
            }
        });
        byte[] partitioning = Objects.requireNonNullElse(
                before.partitioning(), secret.derive("partitioning", KeyHolder.identityOf(topic)));
        byte[] context = holder.wrappingContext(topic, id);
        List<KeyGrant.WrappedKey> wrapped =
                recipients.stream().map(one -> wrap(wrapper, key, one, context)).toList();
        return KeyGrant.sign(
                holder.exchange(),
                topic.name(),
                secret.granting(),
                new KeyGrant.Terms(
                        topic.firstPartition(),
                        catalog.keys().grantsOf(topic).size(),
                        readers,
                        id,
                        key.commitment(),
                        wrapped,
                        new EarlierKeys(partitioning, before.latest(), ended).encryptUnder(key)));
    }

    private static KeyGrant.WrappedKey wrap(
            KeyWrapping.Wrapper wrapper, TopicKey key, MemberKey recipient, byte[] context) {
        try {
            return new KeyGrant.WrappedKey(recipient.member(), wrapper.wrap(key.secret, recipient.wrapping(), context));
        } catch (MalformedException e) {
            throw noKey(recipient.member() + " has announced an unusable key, as " + e.getMessage());
        }
    }

    private static byte[] seedOf(MemberSecret secret, Topic topic, TopicKeyId.Series series) {
        return secret.derive(
                "series", out -> out.put(KeyHolder.identityOf(topic)).put(series));
    }

    private static ClientException noKey(String why) {
        return new ClientException(Failure.NO_KEY, "No key was handed out: " + why + ".");
    }
}
