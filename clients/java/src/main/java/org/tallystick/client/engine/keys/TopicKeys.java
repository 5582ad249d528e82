package org.tallystick.client.engine.keys;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.PartitionOrder;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.RecordSealer;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.KeyWrapping;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.governance.TopicLayout;

/** The keys of one encrypted topic that an app can get from the governance log as far as it has read it. */
public final class TopicKeys implements RecordSealer {
    private final Topic topic;
    private final KeyHolder holder;
    private final List<KeyGrant> logged;
    private final int recovery;
    private final boolean hasSecretOrder;
    private final List<String> members;
    private final List<KeyAnnouncement> announcements;

    /** Those that the owner has signed, newest first. */
    private final List<KeyGrant.Terms> grants = new ArrayList<>(1);

    /** Newest first. */
    private final Map<TopicKeyId, TopicKey> keys = new LinkedHashMap<>(2);

    private final Map<TopicKeyId.Series, byte[]> seeds = new HashMap<>(0);
    private byte @Nullable [] partitioning;
    private final @Nullable HmacKey partitioner;
    private final @Nullable TopicKey latest;
    private final @Nullable String objection;
    private List<Placement> orderedPlacements = List.of();
    private @Nullable PartitionOrder order;

    public TopicKeys(Topic topic, Catalog catalog, KeyHolder holder) {
        this.topic = topic;
        this.holder = holder;
        logged = List.copyOf(catalog.keys().grantsOf(topic));
        recovery = catalog.recovery();
        hasSecretOrder = catalog.keys().hasSecretOrder(topic);
        members = catalog.roster().memberNames();
        announcements = catalog.keys().announcementsOf(topic.owner());
        NavigableMap<Integer, MemberKey> ownerKeys = holder.trustedKeysOf(topic.owner(), catalog);
        for (KeyGrant grant : logged) {
            int generation = grant.terms().keyId().series().generation();
            MemberKey signer = ownerKeys.get(generation);
            if (signer != null && grant.isSignedBy(signer, holder.exchange(), topic.name())) {
                grants.add(0, grant.terms());
                // The owner may have left its earlier keys because they were stolen.
                ownerKeys.headMap(generation).clear();
            }
        }
        grants.forEach(this::open);
        latest = grants.isEmpty() ? null : keys.get(grants.get(0).keyId());
        partitioner = partitioning == null ? null : new HmacKey(partitioning);
        objection = findObjection();
    }

    private void open(KeyGrant.Terms grant) {
        TopicKey key = Stream.concat(Stream.ofNullable(key(grant.keyId())), unwrapped(grant))
                .filter(one -> one.commitment().equals(grant.commitment()))
                .findFirst()
                .orElse(null);
        EarlierKeys earlier = key == null ? null : EarlierKeys.decrypt(grant.earlierKeys(), key);
        if (key != null && earlier != null) {
            keys.put(key.id, key);
            earlier.seeds().forEach(seeds::putIfAbsent);
            partitioning = Objects.requireNonNullElse(partitioning, earlier.partitioning());
            TopicKey previous = earlier.previous();
            if (previous != null) {
                keys.putIfAbsent(previous.id, previous);
            }
        }
    }

    private Stream<TopicKey> unwrapped(KeyGrant.Terms grant) {
        byte[] context = holder.wrappingContext(topic, grant.keyId());
        return grant.wrappedKeys().stream()
                .filter(one -> one.member().equals(holder.member()))
                .limit(1)
                .flatMap(own -> holder.secrets().stream()
                        .flatMap(secret -> KeyWrapping.unwrap(own.wrapped(), secret.wrapping(), context).stream()))
                .map(secret -> new TopicKey(grant.keyId(), secret));
    }

    private @Nullable TopicKey key(TopicKeyId id) {
        TopicKey key = isLatest(id) ? latest : keys.get(id);
        byte[] seed = key == null ? seeds.get(id.series()) : null;
        return seed == null ? key : TopicKey.fromSeed(seed, id);
    }

    /** Nearly every record names it, which spares a look-up. */
    private boolean isLatest(TopicKeyId id) {
        return latest != null && latest.id.equals(id);
    }

    /** Whether that catalog would give the same keys. */
    public boolean isAsIn(Catalog catalog) {
        return recovery == catalog.recovery()
                && members.equals(catalog.roster().memberNames())
                && announcements.equals(catalog.keys().announcementsOf(topic.owner()))
                && signaturesOf(logged).equals(signaturesOf(catalog.keys().grantsOf(topic)));
    }

    private static List<Signature> signaturesOf(List<KeyGrant> grants) {
        return grants.stream().map(KeyGrant::signature).toList();
    }

    /** True if reading more of the governance log could open this record. */
    public boolean lacksKeyOf(SealedRecord record) {
        return !isLatest(record.keyId())
                && !keys.containsKey(record.keyId())
                && !seeds.containsKey(record.keyId().series());
    }

    /** @throws MalformedException that says why the app lacks it */
    public byte[] messageKey(SealedRecord record, RecordOrigin origin) {
        TopicKey key = key(record.keyId());
        if (key != null) {
            return key.messageKey(origin, record.salt());
        }
        if (grants.stream().anyMatch(grant -> grant.keyId().equals(record.keyId()))) {
            throw new MalformedException(whyNotHeld());
        }
        boolean isLogged =
                logged.stream().anyMatch(grant -> grant.terms().keyId().equals(record.keyId()));
        if (isLogged) {
            throw new MalformedException(whyNotTrusted());
        }
        throw new MalformedException(
                predatesRecovery()
                        ? whyOutdated()
                        : "its publisher names a key that " + topic.owner() + " never handed out");
    }

    /** Why nothing may be sealed with these keys, or null. An older key is never a way out, as a removed reader has it. */
    public @Nullable String objectionToSealing() {
        return objection;
    }

    public boolean hasAnyGrant() {
        return !logged.isEmpty();
    }

    private @Nullable String findObjection() {
        if (logged.isEmpty()) {
            return topic.owner()
                    + " has not handed out its key yet, which the same `tally topic create` does if it is run again";
        }
        if (grants.isEmpty() || grants.get(0).number() != logged.size() - 1) {
            return whyNotTrusted();
        }
        if (predatesRecovery()) {
            return whyOutdated();
        }
        if (!members.contains(topic.owner())) {
            return "its owner " + topic.owner() + " has left the exchange with all its keys, so use another topic";
        }
        if (!leaversWithTheKey().isEmpty()) {
            return "its key has left the exchange with " + String.join(" and ", leaversWithTheKey()) + ", so "
                    + topic.owner() + " must state the readers again, with `tally topic readers`";
        }
        return latest == null ? whyNotHeld() : null;
    }

    /** Whether the objection to sealing is one that the owner is due to end with a new grant. */
    public boolean awaitsItsOwner() {
        return !holder.secrets().isEmpty()
                && members.contains(topic.owner())
                && (predatesRecovery() || !leaversWithTheKey().isEmpty());
    }

    private List<String> leaversWithTheKey() {
        return latestGrant().stream()
                .flatMap(grant -> grant.wrappedKeys().stream())
                .map(KeyGrant.WrappedKey::member)
                .filter(member -> !members.contains(member))
                .toList();
    }

    private boolean predatesRecovery() {
        return (grants.isEmpty() ? 0 : grants.get(0).keyId().series().recovery()) < recovery;
    }

    private String whyOutdated() {
        return "a recovery may have lost a change of the readers, so " + topic.owner()
                + " must state them again, with `tally topic readers`";
    }

    private String whyNotTrusted() {
        return "its key was handed out in the name of " + topic.owner()
                + " under an authority key that this app does not trust. See docs/guides/encryption.md";
    }

    private String whyNotHeld() {
        return holder.secrets().isEmpty()
                ? "this app's profile lacks its member's secret, which comes with a profile from `tally credential issue`"
                : topic.owner() + " has not given the key to " + holder.member()
                        + ", or has wrapped it for a secret that this app's profile lacks";
    }

    @Override
    public byte[] seal(RecordOrigin origin, byte[] plain) {
        return Objects.requireNonNull(latest).seal(origin, plain);
    }

    /** P4: the key may have changed since the message was first sent. */
    @Override
    public byte @Nullable [] match(RecordOrigin origin, byte[] plain, Digest hash) {
        return keys.values().stream()
                .map(key -> key.match(origin, plain, hash))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Whether a recovery may have lost the grant of a key that has sealed logged messages. */
    public boolean mayLackLostKeys() {
        return recovery > 0;
    }

    /** Has {@link #match} try that key too. Returns false if the app cannot derive it. */
    public boolean recall(TopicKeyId id) {
        TopicKey key = key(id);
        if (key != null) {
            keys.putIfAbsent(id, key);
        }
        return key != null;
    }

    /** Without the topic's keys, nobody can tell which partition a guessed key would go to. */
    public int partitionFor(byte[] messageKey, int kafkasHash, TopicLayout layout) {
        if (hasSecretOrder) {
            return orderOf(layout).partitionOf(kafkasHash % layout.partitionCount());
        }
        return (secretHashOf(messageKey).getInt() & Integer.MAX_VALUE) % layout.partitionCount();
    }

    public boolean knowsTheOrder() {
        return !hasSecretOrder || partitioner != null;
    }

    /** Only if it {@link #knowsTheOrder}. */
    public PartitionOrder orderOf(TopicLayout layout) {
        if (order == null || !orderedPlacements.equals(layout.placements())) {
            orderedPlacements = layout.placements();
            order = hasSecretOrder
                    ? PartitionOrder.sortedBy(
                            layout,
                            partition -> secretHashOf(
                                            new ByteWriter().u32(partition).toArray())
                                    .getLong())
                    : PartitionOrder.natural(layout);
        }
        return order;
    }

    private ByteBuffer secretHashOf(byte[] bytes) {
        return ByteBuffer.wrap(Objects.requireNonNull(partitioner).hash(bytes));
    }

    /** The last that the owner has signed. */
    public Optional<KeyGrant.Terms> latestGrant() {
        return grants.stream().findFirst();
    }

    @Nullable
    TopicKey latest() {
        return latest;
    }

    byte @Nullable [] partitioning() {
        return partitioning;
    }
}
