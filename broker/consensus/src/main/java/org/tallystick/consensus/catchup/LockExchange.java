package org.tallystick.consensus.catchup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.DiskState;
import org.tallystick.consensus.health.LaneQueues;
import org.tallystick.consensus.health.LeaderTimeout;
import org.tallystick.consensus.health.PartitionTimes;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.rate.TokenBucket;

/** Fetches the locks and the new view messages that a view needs in order to start here, and gives peers this replica's. */
public final class LockExchange {
    private static final long QUERY_INTERVAL_MICROS = Timings.LEAST_PERIOD_MICROS / 2;
    private static final long ECHO_WAIT_MICROS = 2 * Timings.HEARTBEAT_MICROS;
    private static final long ANSWER_BYTES_PER_MICRO = 32;
    private static final int SAVED_UP_MICROS = (int) Timings.RATE_BURST_MICROS;
    /** The least that an answer costs: its proofs, and its place in a queue. */
    private static final int ANSWER_BYTES = 8 * Limits.KIB;

    private final Environment env;
    private final Core core;
    private final DiskState disk;
    private final UncertifiedBytes uncertifiedBytes;
    private final LeaderTimeout timeout;
    private final LaneQueues lanes;
    /** By peer. It limits what each can draw with questions, so that a flood of them cannot hold up a change of leader. */
    private final TokenBucket[] answers;

    private final Map<Partition, Long> queriedAt = new HashMap<>();
    private final Map<Partition, Long> heightRepeatedAt = new HashMap<>();
    private final Map<Partition, Set<Integer>> askedForStart = new HashMap<>();
    private final Set<Partition> waiting = new LinkedHashSet<>();

    public LockExchange(
            Environment env,
            Core core,
            DiskState disk,
            UncertifiedBytes uncertifiedBytes,
            LeaderTimeout timeout,
            LaneQueues lanes) {
        this.lanes = lanes;
        this.env = env;
        this.core = core;
        this.disk = disk;
        this.uncertifiedBytes = uncertifiedBytes;
        this.timeout = timeout;
        answers = TokenBucket.several(env.seat().size(), 1, SAVED_UP_MICROS);
    }

    public void onViewQuery(int member, Partition partition) {
        NewView start = partition.isLeader() ? partition.viewVotes().start() : null;
        if (start != null && mayAnswer(member)) {
            answer(member, new NewViews(List.of(start)), 0);
        } else if (mayRepeatLockHeight(partition)) {
            heightRepeatedAt.put(partition, env.now());
            core.repeatLockHeight(partition);
        }
    }

    /** A view may start without a new view message. Once it has a certificate, catching up brings the asker there. */
    private boolean mayRepeatLockHeight(Partition partition) {
        PartitionTimes times = timeout.timesOf(partition);
        return partition.view() > 0
                && partition.isStarted()
                && times.certifiedAt() <= times.viewEnteredAt()
                && env.since(heightRepeatedAt.getOrDefault(partition, Clock.NEVER)) >= Timings.SILENCE_MICROS;
    }

    public void onLockQuery(int member, Partition partition, long askerHeight) {
        LockChain lock = mayAnswer(member) ? partition.lockChainAbove(askerHeight) : null;
        // A peer asks again four times a second, and on a narrow link the last answer may be all that it waits for.
        if (lock != null && (lock.batches().isEmpty() || !lanes.areLocksQueuedFor(member))) {
            lanes.onLockSent(member, lock.batchBytes());
            answer(member, lock, lock.batchBytes());
        }
    }

    /** An honest peer that is refused asks again. */
    private boolean mayAnswer(int member) {
        return answers[member].nextAt() <= env.now();
    }

    private void answer(int member, PeerMessage answer, long batchBytes) {
        answers[member].spend(env.now(), (ANSWER_BYTES + batchBytes) / ANSWER_BYTES_PER_MICRO);
        env.effects().send(member, answer);
    }

    /**
     * It is either what a view must start from, or a lock that its sender is stuck with: see {@link AbandonedBatches}. If the
     * batches do not reach this replica's chain, it is behind. Catch-up mends that, and they come again.
     */
    public void onLockChain(int member, Partition partition, LockChain chain, int keysThrough) {
        if (!core.honours(keysThrough, partition)) {
            return;
        }
        // Certified batches count against no member, so only the state of the disk bounds them, as in catching up.
        if (chain.proof().phase() == Phase.ATTEST
                && (disk.isBehind() || !disk.space().mayStore(chain.batches()))) {
            return;
        }
        Leaf own = partition.lock().leaf();
        if (chain.proof().leaf().outranks(own) || bringsBase(partition, chain)) {
            if (uncertifiedBytes.admitsLock(member, chain.batchBytes(), env.now())) {
                core.onLock(member, partition, chain, keysThrough);
            }
        } else if (own.outranks(chain.proof().leaf())) {
            // No view will inherit the sender's lock, and it must hold those batches until it has a higher one.
            onLockQuery(member, partition, partition.certifiedHeight());
        }
    }

    /** Any other lock that is not higher would be written to the disk and let go again, as often as a liar liked. */
    private static boolean bringsBase(Partition partition, LockChain chain) {
        NewView start = partition.viewVotes().start();
        return start != null
                && partition.awaitsBase()
                && chain.batches().stream()
                        .anyMatch(batch -> batch.hash().equals(start.base().batchHash()));
    }

    /** A rejoining member needs the locks in a quorum of echoing view changes settled, so the base had better cover them. */
    public boolean awaitsEchoes(Partition partition, List<Signed<Statement.ViewChange>> viewChanges) {
        long echoing = viewChanges.stream()
                .filter(signed -> !signed.statement().echoes().isEmpty())
                .count();
        if (echoing > env.seat().maxFaulty()
                && echoing < env.seat().quorum()
                && env.since(timeout.timesOf(partition).viewEnteredAt()) < ECHO_WAIT_MICROS) {
            waiting.add(partition);
            return true;
        }
        return false;
    }

    public void queryLocks(Partition partition, List<Integer> members) {
        if (env.since(timeout.timesOf(partition).viewEnteredAt()) < Timings.LONGEST_DELAY_MICROS) {
            waiting.add(partition);
        }
        if (env.since(queriedAt.getOrDefault(partition, Clock.NEVER)) >= QUERY_INTERVAL_MICROS) {
            queriedAt.put(partition, env.now());
            var query = new LockQuery(new Height(partition.id, partition.certifiedHeight()));
            members.stream()
                    .filter(member -> member != env.self())
                    .forEach(member -> env.effects().send(member, query));
        }
    }

    /** A proposal that has waited a while for its view means that the view's start was missed. */
    public void askForMissedStarts() {
        core.forEachLateSlot(env.now() - QUERY_INTERVAL_MICROS, (partition, slot) -> {
            if (slot.leaf.view() > partition.view()) {
                env.effects().send(slot.proposer(), new ViewQuery(partition.id));
            } else if (slot.leaf.view() == partition.view() && !partition.isStarted()) {
                env.effects().broadcast(new ViewQuery(partition.id));
            }
        });
    }

    /**
     * A proposal is reason enough to ask for the start of its view, which this replica may have been down for. Only in a view that it
     * has just entered is the start likely to be on its way. Each member is asked once until the view changes, so a liar's proposals for
     * views to come draw one question, and do not use up the one for an honest leader.
     */
    public void onProposed(int proposer, Partition partition, long view) {
        boolean hasMissedStart = view == partition.view()
                ? partition.awaitsBase()
                        && env.since(timeout.timesOf(partition).viewEnteredAt()) >= QUERY_INTERVAL_MICROS
                : view > partition.view();
        if (hasMissedStart
                && askedForStart
                        .computeIfAbsent(partition, _ -> new HashSet<>())
                        .add(proposer)) {
            env.effects().broadcast(new ViewQuery(partition.id));
        }
    }

    public void onEntered(Partition partition) {
        askedForStart.remove(partition);
        queriedAt.remove(partition);
        heightRepeatedAt.remove(partition);
    }

    public void tick() {
        waiting.forEach(Partition::markChanged);
        waiting.clear();
    }
}
