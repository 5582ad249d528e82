package org.tallystick.ledger.governance;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.EndedRows;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/**
 * What the governance log adds up to: topics, groups, rights, limits and decisions. Nodes and clients replay the same
 * certified batches and so agree. A command that is malformed or not allowed stays in the log and has no effect.
 */
public final class Catalog implements EndedRows.Decisions {
    /** The governance log is an ordinary partition, hosted by group 0. Its records are bare commands. */
    public static final int GOVERNANCE_PARTITION = BatchHeader.GOVERNANCE_PARTITION;

    public static final int LAST_ID_BEFORE_ANY_RECOVERY = TopicTable.IDS_PER_RECOVERY;

    /** Of topics that are not deleted. It bounds a node's memory, whatever apps ask for. */
    public static final int MAX_PARTITIONS_PER_GROUP = 50_000;

    /**
     * Deleted ones included, which keep their votes and one checkpoint, and so stay in surveys and recoveries. What is beyond the
     * number above holds all that the founding limits allow, so a quorum can give back any room that liars have taken (P9).
     */
    public static final int MAX_HOSTED_PER_GROUP = 2 * MAX_PARTITIONS_PER_GROUP;

    /** On average, within one slice. */
    public static final int MAX_COMMAND_BYTES = 512;

    private final Levels levels = new Levels();
    private final TopicTable topicTable;
    private final AgreedLimits agreedLimits;
    private final GovernanceShares shares = new GovernanceShares(this);
    private final Revocations revocations = new Revocations();
    private final RecoveryLog recoveries = new RecoveryLog();
    private final PublisherRules publisherRules = new PublisherRules();
    private final RowStock rowStock = new RowStock(this);
    private final KeyRegistry keys;
    private final Decisions decisions = new Decisions(this);
    private final GuestRights guests = new GuestRights(this);
    private final Set<String> changedAtHead = new LinkedHashSet<>();
    /** The chain hash at each height that {@link #revisedAtHeight} has had. */
    private final Map<Long, Digest> revisions = new HashMap<>();

    private Roster roster;
    private ChainHead head;
    private long revisedAtHeight;
    private long recoveryStatedAt;

    public Catalog(Roster roster) {
        this(roster.asFounded(), new Placements());
    }

    private Catalog(Roster roster, Placements placements) {
        this.roster = roster;
        topicTable = new TopicTable(placements);
        agreedLimits = new AgreedLimits(this::roster);
        keys = new KeyRegistry(this, this.roster);
        topicTable.setGroupCount(this.roster.groups().size());
        head = ChainHead.genesis(roster.exchange(), GOVERNANCE_PARTITION);
    }

    /**
     * What a guest knows in place of a replay. It holds no decisions, limits or keys, and takes no batch.
     *
     * @param proofs verified ones, of all the excerpt's placements
     */
    public static Catalog of(GuestExcerpt excerpt, long height, List<PlacementProof> proofs, Roster roster, int seat) {
        var catalog = new Catalog(roster, new ShownPlacements(proofs, excerpt.grownAtHeight()));
        catalog.head = new ChainHead(GOVERNANCE_PARTITION, height, 0, 0, height, MerkleTree.leafHash(excerpt));
        catalog.topicTable.show(excerpt.topics(), excerpt.recovery());
        catalog.recoveries.show(excerpt.recoveries());
        excerpt.topics()
                .forEach(topic -> catalog.publisherRules.setBudget(topic.name(), PublisherRules.LEAST_USUAL_BUDGET, 0));
        for (GuestExcerpt.Revocation one : excerpt.revocations()) {
            catalog.revocations.add(one.revoke(), one.height());
            catalog.publisherRules.add(one.revoke(), seat, one.height(), one.voidIssuers());
            catalog.revisedAtHeight = one.height();
        }
        return catalog;
    }

    /** How many groups the exchange has by the end of this governance log. */
    public static int groupsAfter(Roster roster, List<Batch> log) {
        var catalog = new Catalog(roster);
        log.forEach(catalog::apply);
        return catalog.roster().groups().size();
    }

    /**
     * Applies the next certified batch, and returns the placements that it makes final. Only a checkpoint does. Until then a
     * topic's partition IDs may change, so nobody may host, read or write them (P10).
     */
    public List<Placement> apply(Batch batch) {
        return apply(batch, null);
    }

    /** @param ignored is told who logged each record that has no effect, and why it has none */
    public List<Placement> apply(Batch batch, @Nullable BiConsumer<AppId, String> ignored) {
        if (!head.isFollowedBy(batch.header())) {
            throw new IllegalArgumentException("Governance batch " + batch.height() + " does not follow " + head);
        }
        head = batch.head();
        levels.begin(batch.header());
        keys.follow();
        changedAtHead.clear();
        shares.charge(batch.slices());
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            recoveryStatedAt = checkpoint.recovery() > recovery() ? head.height() : recoveryStatedAt;
            List<Placement> placed = topicTable.follow(checkpoint, head.height());
            placed.forEach(publisherRules::onPlaced);
            keys.follow();
            placed.forEach(keys::onPlaced);
            return placed;
        }
        for (Slice slice : batch.slices()) {
            AppId app = slice.header().publisher().app();
            for (byte[] record : slice.records().toList()) {
                String objection = Enactment.isTypeOf(record) ? enact(batch) : apply(record, app, ignored != null);
                if (objection != null && ignored != null) {
                    ignored.accept(app, objection);
                }
            }
        }
        levels.end(batch.header());
        keys.endBatch();
        if (revisedAtHeight == head.height()) {
            revisions.put(revisedAtHeight, head.hash());
        }
        return List.of();
    }

    private @Nullable String apply(byte[] record, AppId app, boolean wantsEveryObjection) {
        return switch (record.length == 0 ? 0 : record[0]) {
            case CreateTopic.TYPE ->
                parse(record, CreateTopic::read, command -> carryOut(TopicCreationRules.byApp(command, app, this)));
            case GrowTopic.TYPE ->
                parse(record, GrowTopic::read, command -> carryOut(TopicGrowthRules.byApp(command, app, this)));
            case AddGroup.TYPE -> parse(record, AddGroup::read, this::add);
            case OpenMotion.TYPE -> parse(record, OpenMotion::read, decisions::open);
            case DeletionRequest.TYPE -> parse(record, DeletionRequest::read, request -> decisions.open(request, app));
            case MotionVote.TYPE -> parse(record, MotionVote::read, decisions::vote);
            case ApprovedRecovery.TYPE ->
                parse(
                        record,
                        ApprovedRecovery::read,
                        next -> recoveries.add(next, app, roster, head.timeMillis(), wantsEveryObjection));
            case AssignRows.TYPE -> parse(record, AssignRows::read, command -> rowStock.apply(command, app));
            case KeyAnnouncement.TYPE -> parse(record, KeyAnnouncement::read, keys::add);
            case KeyGrant.TYPE -> parse(record, KeyGrant::read, grant -> keys.add(grant, app));
            case ArchiveStamp.TYPE -> parse(record, ArchiveStamp::read, stamp -> null);
            default -> "it is no governance command";
        };
    }

    private static <T> @Nullable String parse(
            byte[] record, Function<ByteReader, T> read, Function<T, @Nullable String> apply) {
        T command;
        try {
            command = ByteReader.decode(record, read);
        } catch (MalformedException e) {
            return e.getMessage();
        }
        return apply.apply(command);
    }

    /**
     * The log is kept for ever, so a slice's records must be short. One of them may be long if the members have signed it, or if
     * it is a courier's proposal to change a seat, which lists a node for each group, or if it holds keys of encrypted topics.
     */
    public static boolean isTooLong(Slice slice, Roster roster) {
        AppId app = slice.header().publisher().app();
        long excess = slice.records().sizeBytes() - (long) slice.records().count() * averageBytesFor(app);
        if (excess <= 0) {
            return false;
        }
        List<byte[]> longEnough = slice.records().toList().stream()
                .filter(record -> record.length >= excess)
                .toList();
        if (Courier.is(app) && longEnough.stream().anyMatch(OpenMotion::isSeatChange)) {
            return false;
        }
        if (longEnough.stream().anyMatch(KeyRegistry::mayBeLong)) {
            return false;
        }
        return longEnough.stream()
                .filter(record -> AddGroup.isTypeOf(record) || Enactment.isTypeOf(record))
                .findFirst()
                .filter(record -> isSignedByMembers(record, roster))
                .isEmpty();
    }

    /** True if {@link #isTooLong} may try every authority key that a seat has had. */
    public static boolean holdsACharter(Slice slice) {
        return slice.records().toList().stream().anyMatch(AddGroup::isTypeOf);
    }

    /** How long the app's commands may be. */
    public static int averageBytesFor(AppId app) {
        return Courier.is(app) ? Courier.MAX_COMMAND_BYTES : MAX_COMMAND_BYTES;
    }

    private static boolean isSignedByMembers(byte[] record, Roster roster) {
        try {
            return AddGroup.isTypeOf(record)
                    ? ByteReader.decode(record, AddGroup::read).charter().wasSignedByAllOf(roster)
                    : ByteReader.decode(record, Enactment::read).isApprovedIn(roster);
        } catch (MalformedException e) {
            return false;
        }
    }

    private @Nullable String enact(Batch batch) {
        try {
            setRoster(Enactment.apply(batch, roster, recovery() > 0, null));
            decisions.onEnacted(
                    roster.seatHistory().amendments().get(roster.epoch() - 1).change());
            revisedAtHeight = head.height();
            return null;
        } catch (MalformedException e) {
            return e.getMessage();
        }
    }

    private @Nullable String add(AddGroup command) {
        try {
            // The present keys come first, or a forgery would cost every replay a check for each retired one (P9).
            MalformedException.require(
                    command.charter().isSignedByAllOf(roster),
                    "not every member has signed the charter with its present key");
            Roster grown = roster.with(command.charter());
            String objection = has(LevelRule.CHARTERS_BRING_NO_KEY_BACK) ? command.objectionIn(this) : null;
            if (objection == null) {
                setRoster(grown);
            }
            return objection;
        } catch (MalformedException e) {
            return e.getMessage();
        }
    }

    private static @Nullable String carryOut(ChangeEffect changeEffect) {
        changeEffect.carryOut();
        return changeEffect.objection();
    }

    /** The founding roster, with the groups and the changes that the log has added so far. */
    public Roster roster() {
        return roster;
    }

    public ChainHead head() {
        return head;
    }

    /** The time by which a motion would be judged now. The log's never falls, so it stays ahead after clocks that were. */
    public long dateBy(long clockMillis) {
        return Math.max(clockMillis, head.timeMillis());
    }

    /** The {@link FormatLevel} at the head. While a batch is being applied, it is that batch's. It may be one that this release lacks. */
    public int level() {
        return levels.present();
    }

    /** Whether the rule holds at the present {@link #level}. */
    public boolean has(LevelRule rule) {
        return rule.holdsAt(level());
    }

    /** The level once the log had that height. A batch that is locked or certified goes by its own header instead. */
    public int levelAt(long governanceHeight) {
        return levels.at(governanceHeight);
    }

    /**
     * The level of a partition's new batch that names this height. The governance log goes by its own head, so its level never falls. No
     * batch is begun below the lowest that runs, so a recovery that loses the upgrade's record brings it back with its own checkpoint.
     */
    public int levelFor(int partition, long governanceHeight) {
        return Math.max(
                partition == GOVERNANCE_PARTITION ? level() : levelAt(governanceHeight), FormatLevel.LOWEST_RUN);
    }

    /** @throws UnknownLevelException if the members have voted in a level that this release lacks */
    public void requireKnownLevel() {
        if (level() > FormatLevel.LATEST) {
            throw new UnknownLevelException(level(), head.height());
        }
    }

    public AgreedLimits rules() {
        return agreedLimits;
    }

    public GovernanceShares shares() {
        return shares;
    }

    public Revocations revocations() {
        return revocations;
    }

    /** The number of group 0's last recovery that a checkpoint has stated, or 0. */
    public int recovery() {
        return topicTable.recovery();
    }

    /** The height of the first checkpoint that states {@link #recovery}, or 0. */
    public long recoveryStatedAt() {
        return recoveryStatedAt;
    }

    /** True for a partition ID that no topic has or will ever have, because a recovery has moved on to later IDs. */
    public boolean isLost(int partition) {
        return partition > GOVERNANCE_PARTITION
                && partition <= recovery() * TopicTable.IDS_PER_RECOVERY
                && historyOf(partition).isEmpty();
    }

    public RecoveryLog recoveries() {
        return recoveries;
    }

    public Placements placements() {
        return topicTable.placements;
    }

    public PublisherRules publisherRules() {
        return publisherRules;
    }

    public RowStock rowStock() {
        return rowStock;
    }

    public KeyRegistry keys() {
        return keys;
    }

    public GuestRights guests() {
        return guests;
    }

    public Decisions decisions() {
        return decisions;
    }

    /** The last height that changed an existing topic or the roster, rejected a change of the roster, changed a guest's rights, or revoked a credential or a publisher ID. */
    public long revisedAtHeight() {
        return revisedAtHeight;
    }

    /** The chain hash of a batch that has ended an ID or deleted a topic. */
    public Digest revisionAt(long height) {
        return Objects.requireNonNull(revisions.get(height));
    }

    @Override
    public boolean hasRevision(long height, Digest chainHash) {
        return chainHash.equals(revisions.get(height));
    }

    /** The topics that the last batch changed or deleted. */
    public List<Topic> changedAtHead() {
        return changedAtHead.stream()
                .flatMap(name -> everCreated(name).stream())
                .toList();
    }

    /** Empty if it has been deleted. */
    public Optional<Topic> topic(String name) {
        return everCreated(name).filter(topic -> !topic.isDeleted());
    }

    /** A name stands for one topic for ever, even after its deletion. */
    public Optional<Topic> everCreated(String name) {
        return topicTable.named(name).map(TopicHistory::latest);
    }

    /** Empty for the governance log, and for an ID that no topic has. The topic may have been deleted. */
    public Optional<Topic> topicOf(int partition) {
        return historyOf(partition).map(TopicHistory::latest);
    }

    public Optional<TopicHistory> historyOf(int partition) {
        return topicTable.of(partition);
    }

    /** The height of the record that created the partition, with its topic or later. It is 0 for the governance log. */
    public long createdAtHeight(int partition) {
        return topicTable.createdAtHeight(partition);
    }

    /** With those that have been granted, and wait for the checkpoint that places them. */
    public int plannedPartitionCount(Topic topic) {
        return topicTable.planned(topic).partitionCount();
    }

    /** Whether some topic or growth waits for the checkpoint that places it. */
    public boolean hasUnplacedTopics() {
        return topicTable.hasUnplaced();
    }

    /** The governance log is kept for ever. */
    public Retention retentionOf(int partition) {
        return topicOf(partition).map(Topic::retention).orElse(Retention.FOREVER);
    }

    /** In the order of their creation, without the deleted ones. */
    public List<Topic> topics() {
        return topicTable.all().filter(topic -> !topic.isDeleted()).toList();
    }

    // The rest is for the effects of changes.

    ChangeEffect withTopic(String name, Function<Topic, ChangeEffect> effect) {
        return topic(name).map(effect).orElseGet(() -> ChangeEffect.impossible("there is no topic '" + name + "'"));
    }

    ChangeEffect withMembers(Stream<String> names, Supplier<ChangeEffect> effect) {
        return names.filter(name -> roster.members().stream()
                        .noneMatch(member -> member.name().equals(name)))
                .findFirst()
                .map(name -> ChangeEffect.impossible("there is no member '" + name + "'"))
                .orElseGet(effect);
    }

    TopicTable topicTable() {
        return topicTable;
    }

    void change(String topic, UnaryOperator<Topic> change) {
        topicTable.change(topic, head.height(), change);
        changedAtHead.add(topic);
        revisedAtHeight = head.height();
    }

    void revoke(Revoke revoke) {
        boolean isNews = revocations.heightOf(revoke.member(), revoke.app(), revoke.key()) == Revocations.NEVER;
        revocations.add(revoke, head.height());
        if (isNews) {
            keys.onEnding(revoke.member());
        }
        int seat = seatOf(revoke.member());
        int voidIssuers = roster().seatHistory().voidIssuersOf(seat).size();
        publisherRules.add(revoke, seat, head.height(), voidIssuers);
        guests.add(new GuestExcerpt.Revocation(revoke, head.height(), voidIssuers));
        shares.writeOff(revoke);
        revisedAtHeight = head.height();
    }

    void retire(RetirePublishers retire) {
        publisherRules.add(retire, seatOf(retire.member()), head.height());
        revisedAtHeight = head.height();
    }

    private int seatOf(String member) {
        return roster.memberNames().indexOf(member);
    }

    void voteIn(int level) {
        levels.voteIn(level);
    }

    void revise() {
        revisedAtHeight = head.height();
    }

    void setRoster(Roster changed) {
        Roster before = roster;
        roster = changed;
        keys.follow();
        for (int seat = 0; seat < before.members().size(); seat++) {
            if (!changed.seatHistory()
                    .issuersOf(seat)
                    .containsAll(before.seatHistory().issuersOf(seat))) {
                keys.onEnding(before.memberName(seat));
            }
        }
        topicTable.setGroupCount(changed.groups().size());
    }
}
