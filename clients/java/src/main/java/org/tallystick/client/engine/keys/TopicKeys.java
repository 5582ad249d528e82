package org.tallystick.client.engine.keys;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.PartitionOrder;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.RecordSealer;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.grants.KeyChain;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.governance.TopicLayout;

/** The keys of one encrypted topic that an app has, and those that it is owed, by the governance log as far as it has read it. */
public final class TopicKeys implements RecordSealer {
    /** A resend is compared under so many of each grant's last keys. Any other must be {@linkplain #recall recalled}. */
    private static final int RECENT_STEPS = 8;

    /** What {@link #match} tries. It outlives each state of the log, since an application may compare a conflict's evidence later. */
    private static final class Recalled {
        final Set<TopicKeyId> ids = new CopyOnWriteArraySet<>();
        volatile int steps = RECENT_STEPS;
    }

    private record Recent(int steps, List<TopicKey> keys) {}

    public final TopicGrants view;

    private final Topic topic;
    private final KeyHolder holder;

    /** Those that the owner has signed, newest first. */
    private final List<TopicGrants.Grant> grants;

    private final OpenedGrants opened;
    private final Recalled recalled;
    private final @Nullable HmacKey partitioner;
    private final @Nullable TopicKey latest;
    private final TopicGrants.@Nullable Grant owed;
    private final @Nullable String objection;
    private volatile Recent recent = new Recent(0, List.of());
    private List<Placement> orderedPlacements = List.of();
    private @Nullable PartitionOrder order;

    /** It asks no node, so it has only what the profile's secrets or the app's stored keys open. */
    public TopicKeys(Topic topic, Catalog catalog, KeyHolder holder) {
        this(catalog.keys().viewOf(topic), holder);
    }

    public TopicKeys(TopicGrants view, KeyHolder holder) {
        this(view, holder, new Recalled());
    }

    private TopicKeys(TopicGrants view, KeyHolder holder, Recalled recalled) {
        this.view = view;
        this.holder = holder;
        this.recalled = recalled;
        topic = view.topic();
        grants = holder.judge.trustedGrants(view);
        opened = new OpenedGrants(topic, grants, holder);
        latest = grants.isEmpty() ? null : opened.key(grants.get(0).presentKey());
        byte[] partitioning = opened.partitioning();
        partitioner = partitioning == null ? null : new HmacKey(partitioning);
        owed = findOwed();
        objection = findObjection();
    }

    /** The same object, if that catalog gives the same keys. */
    public TopicKeys asIn(Catalog catalog) {
        TopicGrants later = catalog.keys().viewOf(topic);
        return view.givesTheSameKeysAs(later, holder.judge.member()) ? this : new TopicKeys(later, holder, recalled);
    }

    /** With a key that the app has been handed since. */
    public TopicKeys renewed() {
        return new TopicKeys(view, holder, recalled);
    }

    private TopicGrants.@Nullable Grant findOwed() {
        for (TopicGrants.Grant grant : grants) {
            if (holder.isListedIn(grant.terms(), topic) && holder.hasAPassThatCounts(grant.before(), view.members())) {
                KeyChain held = holder.chainOf(grant.terms(), topic);
                return held != null && held.lastStep() >= grant.presentKey().step() ? null : grant;
            }
        }
        return null;
    }

    /** The newest grant that lists the app, if it has yet to get that one's present key from a node. Otherwise null. */
    public TopicGrants.@Nullable Grant owed() {
        return owed;
    }

    /** Nearly every record names the latest, which spares a look-up. */
    private @Nullable TopicKey key(TopicKeyId id) {
        return latest != null && latest.id.equals(id) ? latest : opened.key(id);
    }

    /** True if reading more of the governance log, or asking a node, could open this record. */
    public boolean lacksKeyOf(SealedRecord record) {
        return key(record.keyId()) == null;
    }

    /** @throws MalformedException that says why the app lacks it */
    public byte[] messageKey(SealedRecord record, RecordOrigin origin) {
        TopicKey key = key(record.keyId());
        if (key == null) {
            throw new MalformedException(whyLacking(record.keyId()));
        }
        return key.messageKey(origin, record.salt());
    }

    private String whyLacking(TopicKeyId id) {
        for (TopicGrants.Grant grant : view.grants()) {
            if (grant.terms().keyId().equals(id.at(0)) && id.step() <= grant.step()) {
                return grants.contains(grant) ? whyNotHeld(grant) : whyNotTrusted();
            }
        }
        return predatesRecovery()
                ? whyOutdated()
                : "its publisher names a key that " + topic.creator() + " never handed out";
    }

    /**
     * Why nothing may be sealed, even with a key that is {@link #owed}, or null. An older key is never a way out, as a removed reader or a
     * revoked app has it.
     */
    public @Nullable String objectionToSealing() {
        return objection;
    }

    public boolean canSeal() {
        return objection == null && latest != null;
    }

    public boolean hasAnyGrant() {
        return !view.grants().isEmpty();
    }

    private @Nullable String findObjection() {
        if (!hasAnyGrant()) {
            return topic.creator()
                    + " has not handed out its key yet, which the same `tally topic create` does if it is run again";
        }
        if (grants.isEmpty() || grants.get(0).terms().number() != view.grants().size() - 1) {
            return whyNotTrusted();
        }
        if (predatesRecovery()) {
            return whyOutdated();
        }
        if (!isMember(topic.creator())) {
            return "its owner " + topic.creator() + " has left the exchange with all its keys, so use another topic";
        }
        if (!leaversWithTheKey().isEmpty()) {
            return "its key has left the exchange with " + String.join(" and ", leaversWithTheKey()) + ", so "
                    + topic.creator() + " must state the readers again, with `tally topic readers`";
        }
        TopicGrants.Grant last = grants.get(0);
        if (last.isUsedUp()) {
            return "revocations have used up its keys, so " + topic.creator()
                    + " must state the readers again, with `tally topic readers`";
        }
        return latest != null || last.equals(owed) ? null : whyNotHeld(last);
    }

    /** Whether the objection to sealing is one that the owner is due to end with a new grant. */
    public boolean awaitsItsOwner() {
        return holder.mayOpenSecrets()
                && isMember(topic.creator())
                && (predatesRecovery() || !leaversWithTheKey().isEmpty());
    }

    private boolean isMember(String name) {
        return view.members().roster().memberNames().contains(name);
    }

    private List<String> leaversWithTheKey() {
        return grants.stream()
                .limit(1)
                .flatMap(grant -> grant.terms().holders().stream())
                .filter(member -> !isMember(member))
                .toList();
    }

    private boolean predatesRecovery() {
        return (grants.isEmpty() ? 0 : grants.get(0).terms().keyId().series().recovery())
                < view.members().recovery();
    }

    private String whyOutdated() {
        return "a recovery may have lost a change of the readers, so " + topic.creator()
                + " must state them again, with `tally topic readers`";
    }

    private String whyNotTrusted() {
        return "its key was handed out in the name of " + topic.creator()
                + " under an authority key that this app does not trust. See docs/guides/encryption.md";
    }

    private String whyNotHeld(TopicGrants.Grant grant) {
        String member = holder.judge.member();
        if (!holder.mayOpenSecrets()) {
            return KeyHolder.NO_PASS;
        } else if (!grant.terms().holders().contains(member)) {
            return topic.creator() + " has not given the key to " + member;
        } else if (!holder.hasAPass()) {
            return topic.creator() + " has wrapped the key for a secret that this app's profile lacks";
        } else if (!holder.isListedIn(grant.terms(), topic)) {
            return topic.creator() + " has not listed this app among the readers, as it must for a publisher too";
        } else if (!holder.hasAPassThatCounts(grant.before(), view.members())) {
            return KeyHolder.OUTDATED_PASS;
        }
        return owed != null
                ? "no node has handed this app its key yet"
                : topic.creator() + " has logged a spoilt grant";
    }

    /** Only if it {@link #canSeal}. */
    @Override
    public byte[] seal(RecordOrigin origin, byte[] plain) {
        return Objects.requireNonNull(latest).seal(origin, plain);
    }

    /** P4: the key may have changed since the message was first sent. */
    @Override
    public byte @Nullable [] match(RecordOrigin origin, byte[] plain, Digest hash) {
        byte[] record = latest == null ? null : latest.match(origin, plain, hash);
        for (TopicKeyId id : recalled.ids) {
            TopicKey key = record == null ? key(id) : null;
            record = key == null ? record : key.match(origin, plain, hash);
        }
        return record != null
                ? record
                : recentKeys().stream()
                        .map(key -> key.match(origin, plain, hash))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    private List<TopicKey> recentKeys() {
        Recent known = recent;
        int steps = recalled.steps;
        if (known.steps != steps) {
            List<TopicKey> keys = grants.stream()
                    .map(TopicGrants.Grant::presentKey)
                    .flatMap(last -> IntStream.range(0, Math.min(steps, last.step() + 1))
                            .mapToObj(back -> last.at(last.step() - back)))
                    .flatMap(id -> Stream.ofNullable(key(id)))
                    .toList();
            known = new Recent(steps, keys);
            recent = known;
        }
        return known.keys;
    }

    /** Whether a message may be sealed under a key that {@link #match} does not try: an old step, or one that a recovery has lost. */
    public boolean mayOverlookAKey() {
        return view.members().recovery() > 0
                || grants.size() < view.grants().size()
                || grants.stream().anyMatch(grant -> grant.step() >= recalled.steps);
    }

    /** Has {@link #match} try every step, for an app that may not fetch the records. A mismatch then costs one sealing for each. */
    public void recallEveryStep() {
        recalled.steps = Integer.MAX_VALUE;
    }

    /** Has {@link #match} try that key too. Returns false if the app cannot derive it. */
    public boolean recall(TopicKeyId id) {
        boolean isAtHand = key(id) != null;
        if (isAtHand) {
            recalled.ids.add(id);
        }
        return isAtHand;
    }

    /** Without the topic's keys, nobody can tell which partition a guessed key would go to. */
    public int partitionFor(byte[] messageKey, int kafkasHash, TopicLayout layout) {
        if (view.hasSecretOrder()) {
            return orderOf(layout).partitionOf(kafkasHash % layout.partitionCount());
        }
        return (secretHashOf(messageKey).getInt() & Integer.MAX_VALUE) % layout.partitionCount();
    }

    public boolean knowsTheOrder() {
        return !view.hasSecretOrder() || partitioner != null;
    }

    /** Only if it {@link #knowsTheOrder}. */
    public PartitionOrder orderOf(TopicLayout layout) {
        if (order == null || !orderedPlacements.equals(layout.placements())) {
            orderedPlacements = layout.placements();
            order = view.hasSecretOrder()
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
}
