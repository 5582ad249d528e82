package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.wire.Standing;

/**
 * Finds out whether this node's disk has forgotten votes, and if so keeps it silent in each partition until nothing that
 * it forgot can matter there (P7). docs/protocol.md has the argument.
 */
final class Amnesia {
    private static final int REJOINS_PER_STEP = 80;
    private static final int RETRY_PERIODS = 3;

    private final Context context;
    private final Partitions partitions;
    private final Peers peers;
    private final long counterAtStart;
    private final BitSet vouching = new BitSet();
    private final Map<Integer, Long> askedAt = new HashMap<>();
    private boolean isPresent;
    private boolean wasFound;
    private int cursor;
    private long endedByFlush;

    Amnesia(Context context, Partitions partitions, Peers peers, RecoveredState recovered) {
        this.context = context;
        this.partitions = partitions;
        this.peers = peers;
        this.counterAtStart = recovered.counter();
        if (recovered.hasAmnesia()) {
            begin();
        }
    }

    boolean remembersItsVotes() {
        return context.isDiskVouchedFor && !isPresent;
    }

    /** True until the end of the amnesia is on the disk. A restart before then forgets every partition again. */
    boolean isRejoining() {
        return isPresent || context.groupCommit.flushesDone() < endedByFlush;
    }

    /** An old disk looks healthy from inside. Only a peer can show, by this node's own signature, that there was more. */
    void onSurvey(int member, Heartbeat.Survey survey) {
        Statement.Progress seen =
                survey.lastSeen() == null ? null : survey.lastSeen().statement();
        if (seen != null && seen.boot() != context.boot && seen.counter() > counterAtStart) {
            if (!wasFound) {
                context.effects.note("This node's disk is empty or older than its last vote, as "
                        + context.epochs.roster().memberName(member)
                        + " has shown. It will catch up, then rejoin each partition before it votes there.");
                begin();
            }
            context.groupCommit.raiseCounter(seen.counter());
        }
        vouching.set(member);
        if (!context.isDiskVouchedFor && vouching.cardinality() + 1 >= context.seat.quorum()) {
            context.isDiskVouchedFor = true;
            partitions.all().forEach(Partition::markChanged);
        }
    }

    private void begin() {
        wasFound = true;
        isPresent = true;
        context.groupCommit.record(new JournalRecord.Amnesia(true));
        partitions.mayLackGovernance = !context.seat.ordersGovernance();
        for (Partition partition : partitions.all()) {
            partition.hasForgotten = true;
            partition.mayPropose = false;
        }
    }

    /**
     * The echoes show that this view is above any that the node took part in. A batch that was committed with its
     * forgotten help is locked by one of these reporters, so the node's own lock must cover each of theirs.
     */
    void rejoinIfSafe(Partition partition) {
        if (!partition.hasForgotten) {
            return;
        }
        var nonce = new Statement.Echo(context.self(), context.boot);
        long covered = partition.viewVotes().reportsFor(partition.view()).stream()
                .filter(signed -> signed.signer() != context.self())
                .map(Signed::statement)
                .filter(viewChange -> viewChange.echoes().contains(nonce))
                .filter(viewChange -> viewChange.lock().height() <= partition.certifiedHeight()
                        || !viewChange.lock().outranks(partition.lock().leaf()))
                .count();
        if (covered >= context.seat.quorum()) {
            partition.hasForgotten = false;
            partition.markChanged();
        }
    }

    /** Once caught up, asks the others to move a few partitions at a time. */
    void step() {
        if (!isPresent || peers.standing() != Standing.CURRENT) {
            return;
        }
        List<Partition> all = partitions.all();
        var due = new ArrayList<Integer>();
        boolean isDone = !partitions.mayLackGovernance;
        for (int i = 0; i < all.size() && due.size() < REJOINS_PER_STEP; i++) {
            Partition partition = all.get(cursor);
            cursor = (cursor + 1) % all.size();
            isDone &= !partition.hasForgotten;
            long lastAsked = askedAt.getOrDefault(partition.id, Context.NEVER);
            if (partition.hasForgotten
                    && context.since(lastAsked) >= RETRY_PERIODS * context.tuning.minPatienceMicros()) {
                askedAt.put(partition.id, context.now);
                due.add(partition.id);
            }
        }
        if (!due.isEmpty()) {
            context.effects.broadcast(new Rejoin(context.boot, due));
        } else if (isDone) {
            isPresent = false;
            askedAt.clear();
            context.groupCommit.record(new JournalRecord.Amnesia(false));
            endedByFlush = context.groupCommit.flushOfLatestRecord();
            context.effects.note("This node has rejoined every partition and votes again.");
        }
    }
}
