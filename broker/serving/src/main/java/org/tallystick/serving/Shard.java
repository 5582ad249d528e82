package org.tallystick.serving;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

/** Some of a node's connections, and all the state that serves them. Use it only on its {@link ShardThread}. */
public final class Shard {

    static final int MAX_PROMPT_READS = 16;
    static final int MAX_BACKLOG_READS = 4;
    static final int MAX_COLD_READS = 32;
    private static final int RECENT_BYTES_PER_NODE = 64 * Limits.MIB;

    final Inspector inspector;
    final ServingHost host;
    final ShardThread thread;
    final ServingCounters servingCounters;
    final History history;
    final Permissions permissions;
    final PlacementIndex placements;
    final MemoryQuotas memoryQuotas;
    final AdmissionController admission;
    final CheckpointRows checkpointRows = new CheckpointRows();
    final DiskReads promptReads;
    final DiskReads backlogReads;
    final DiskReads coldReads;
    final SubscriptionIndex subscriptionIndex;
    final UnreadBytes unread;
    final GovernanceCache governance = new GovernanceCache();
    final OwedHeights owedHeights = new OwedHeights(this);
    final StatusAnswers statusAnswers = new StatusAnswers(this);
    final StandbySessions standbys = new StandbySessions(this);
    final Watches watches = new Watches(this);
    final Acknowledgements acknowledgements;
    final WriteCoalescer writeCoalescer;
    final RecentHeights recentHeights;
    PartitionHeights heights;
    /** As of the last {@link #readClock}. */
    long nowMicros;

    /** The replica's thread sets it, and the threads that read the disk use it. */
    volatile JournalRecord.RecoveryStatus recovery = JournalRecord.RecoveryStatus.NONE;

    /** Those in which this node holds batches that a recovery gave up. The replica's thread sets it. */
    volatile Set<Integer> lostPartitions = Set.of();

    /** The governance height by which every session has been judged. The threads that read the disk use it too. */
    volatile long heededHeight;

    /** Those with a subscription that waits for that height to rise. */
    final Set<Subscriptions> awaitingDecisions = new LinkedHashSet<>();

    /** The node's seat is new in this generation, and it has not been seen to hold every rekey checkpoint. */
    boolean mayLackWhatItInherits;

    Standing standing = Standing.CATCHING_UP;
    private boolean hasSteppedDown;
    /** Counts the changes of standing, so that a read can tell whether one came while it ran. */
    int standingChanges;

    private final Set<Session> sessions = new LinkedHashSet<>();
    private final ArrayDeque<Session> unsettled = new ArrayDeque<>();
    private boolean isSettling;
    private boolean isLeaving;

    Shard(
            AdmissionController admission,
            Inspector inspector,
            History history,
            ServingHost host,
            ShardThread thread,
            ServingCounters servingCounters,
            PartitionHeights heights,
            Permissions permissions,
            PlacementIndex placements,
            MemoryQuotas memoryQuotas,
            int shardCount) {
        this.permissions = permissions;
        this.placements = placements;
        this.memoryQuotas = memoryQuotas;
        this.inspector = inspector;
        this.host = host;
        this.thread = thread;
        this.servingCounters = servingCounters;
        this.heights = heights;
        this.heededHeight = heights.of(Catalog.GOVERNANCE_PARTITION);
        this.recentHeights = new RecentHeights(heights);
        this.subscriptionIndex = new SubscriptionIndex(RECENT_BYTES_PER_NODE / shardCount);
        this.unread = new UnreadBytes(shardCount);
        this.acknowledgements = new Acknowledgements(servingCounters);
        this.admission = admission;
        this.writeCoalescer = new WriteCoalescer(this);
        this.history = history;
        this.promptReads = new DiskReads(this, host::read, MAX_PROMPT_READS, _ -> {});
        this.backlogReads =
                new DiskReads(this, host::readBacklog, MAX_BACKLOG_READS, servingCounters.backlogReads::add);
        this.coldReads = new DiskReads(this, host::readCold, MAX_COLD_READS, servingCounters.backlogReads::add);
    }

    /** Starts serving a connection on which {@code app} has proven its key and credential. */
    public Session open(AppId app, ClientLink link) {
        var session = new Session(this, app, link);
        sessions.add(session);
        servingCounters.connections.increment();
        if (isLeaving) {
            // Before the standing, or the client would settle here first.
            session.send(new ToClient.Leaving());
        }
        tellStanding(session);
        if (placements.grownTopicBits() != 0) {
            session.send(new ToClient.Grown(placements.grownTopicBits()));
        }
        settle();
        return session;
    }

    /** Announcements go first, so that what a notice looks up in the log includes all of its own turn. */
    void onTurn(TurnOutput turn) {
        readClock();
        boolean mayAnswer = mayAnswer();
        for (int i = 0; i < turn.batchCount; i++) {
            int partition = turn.partitions[i];
            if (turn.endsAnAnnouncement(i)) {
                heights.raise(partition, turn.heights[i]);
                owedHeights.onAnnounced(partition);
                if (subscriptionIndex.hasSubscribers(partition)) {
                    subscriptionIndex.onCertified(turn.announcementOf(i));
                }
            }
        }
        if (mayAnswer) {
            acknowledgements.onCertified(turn);
        }
        for (Consumer<Shard> notice : turn.notices) {
            notice.accept(this);
        }
        heedDecisions();
        watches.onNews();
        writeCoalescer.writeWhatIsDue();
        settle();
    }

    /** Only after the turn's notices, which end the subscriptions that its decisions forbid. */
    private void heedDecisions() {
        long height = heights.of(Catalog.GOVERNANCE_PARTITION);
        if (height > heededHeight) {
            heededHeight = height;
            awaitingDecisions.forEach(Subscriptions::onDecisions);
            awaitingDecisions.clear();
        }
    }

    void readClock() {
        nowMicros = thread.nowMicros();
        recentHeights.age(heights, nowMicros);
    }

    void onPassed(SliceHeader slice) {
        for (Session session : acknowledgements.sessionsOf(slice.publisher())) {
            session.publishHandler.onPassed(slice);
        }
    }

    void onRefused(SliceHeader slice, Refusal reason) {
        for (Session session : acknowledgements.sessionsOf(slice.publisher())) {
            session.publishHandler.onRefused(slice, reason);
        }
    }

    void onStanding(Standing changed, boolean isSteppedDown) {
        standing = changed;
        hasSteppedDown = isSteppedDown;
        standingChanges++;
        for (Session session : sessions) {
            tellStanding(session);
            if (changed != Standing.CURRENT) {
                session.publishHandler.refuseWaiting();
            }
        }
    }

    void onRecovery() {
        sessions.forEach(this::tellStanding);
    }

    private void tellStanding(Session session) {
        session.send(new ToClient.StandingIs(
                standing, recovery.enacted().number(), hasSteppedDown && session.knowsOfSteppingDown));
    }

    void onGrown(String topic) {
        var reply = new Reply(new ToClient.Grown(ToClient.Grown.bitOf(topic)));
        sessions.forEach(session -> session.send(reply));
    }

    void onRightsRevised() {
        sessions.forEach(Session::onRightsRevised);
    }

    void sendClientsAway() {
        isLeaving = true;
        new ShutdownNotice(this, sessions).step();
    }

    /** The shard has missed announcements, so it cannot tell what it owes its clients. They will connect again. */
    void restart(PartitionHeights latest, Standing present, boolean isSteppedDown) {
        for (Session session : List.copyOf(sessions)) {
            session.drop("the node fell too far behind with its clients");
        }
        heights = latest;
        heedDecisions();
        standing = present;
        hasSteppedDown = isSteppedDown;
        standbys.onMissed(0);
    }

    /** P7: a node that is catching up says nothing about the log. */
    boolean mayAnswer() {
        return standing != Standing.CATCHING_UP;
    }

    boolean mayShow(int partition, long governanceHeight) {
        return Permissions.mayShow(partition, governanceHeight, heededHeight);
    }

    void settleLater(Session session) {
        unsettled.add(session);
    }

    /**
     * Ends every piece of work, with one flush for each connection that was written to. A link may call back from here,
     * which is why nothing is flushed or closed while the shard walks its own collections.
     */
    void settle() {
        if (isSettling) {
            return;
        }
        isSettling = true;
        try {
            while (!unsettled.isEmpty()) {
                unsettled.remove().settle();
            }
        } finally {
            isSettling = false;
        }
    }

    void forget(Session session) {
        sessions.remove(session);
        standbys.remove(session);
        watches.remove(session);
        servingCounters.connections.decrement();
    }
}
