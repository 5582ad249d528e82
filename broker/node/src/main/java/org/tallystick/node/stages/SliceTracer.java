package org.tallystick.node.stages;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.serving.Serving;

/**
 * Follows a sample of this node's clients' slices through the {@link Stage}s. It sees only what goes into the replica and what comes
 * out, so the replica knows nothing of it. All but {@link #onAdmitted} is for the replica's thread.
 *
 * <p>Time counts towards the last stage that was seen to begin. So if the others certify a slice without this node's votes, the
 * later stages are missing, and the one in which this node was left behind is long.
 */
public final class SliceTracer {
    /** About forty seconds' worth. Beyond it the oldest is recorded as it stands, which bounds the memory. */
    private static final int MAX_TRACES = 4096;

    private final Generation members;
    private final LongSupplier clock;
    private final LongSupplier dateMillis;
    private final StageTimes times;
    private final Sampler slices;
    private final Sampler deliveries;
    private final SequencedMap<SliceHeader, Trace> traces = new LinkedHashMap<>();
    private final Map<BundleId, List<Trace>> byBundle = new HashMap<>();
    /** How many traces there are in the partitions whose IDs end in each way. It rules out most batches at one glance. */
    private final short[] countsByPartition = new short[MAX_TRACES];

    public SliceTracer(Generation members, LongSupplier clockMicros, LongSupplier dateMillis, StageTimes times) {
        this.members = members;
        this.clock = clockMicros;
        this.dateMillis = dateMillis;
        this.times = times;
        slices = new Sampler(clock);
        deliveries = new Sampler(clock);
    }

    /** On any thread. Returns what the replica's thread must run just before it takes the slice. */
    public Consumer<Replica> onAdmitted(SliceHeader slice, long waitedMicros) {
        if (!slices.picks()) {
            return _ -> {};
        }
        long admittedAt = clock.getAsLong();
        return replica -> {
            // A copy that was sent again is timed from the first.
            if (!traces.containsKey(slice)) {
                var trace = new Trace(slice, replica, admittedAt - waitedMicros);
                trace.enter(Stage.INTAKE, admittedAt);
                trace.enter(Stage.PROPOSE, clock.getAsLong());
                follow(trace);
            }
        };
    }

    private void follow(Trace trace) {
        if (traces.size() == MAX_TRACES) {
            Trace oldest = traces.firstEntry().getValue();
            forget(oldest.slice);
            oldest.end(oldest.presentView(), false);
        }
        traces.put(trace.slice, trace);
        countsByPartition[slotOf(trace.slice.partition())]++;
    }

    /** A peer's, or this node's own. After a change of leader the slice is proposed again, and the votes on that bundle count. */
    public void onProposal(Proposal proposal) {
        for (int i = 0; i < proposal.entries().size() && !traces.isEmpty(); i++) {
            Batch batch = proposal.entries().get(i).batch();
            for (Trace trace : tracesIn(batch)) {
                leaveBundle(trace);
                trace.bundle = proposal.bundle().id();
                trace.indexInBundle = i;
                byBundle.computeIfAbsent(trace.bundle, _ -> new ArrayList<>()).add(trace);
                trace.enter(Stage.PREPARE, clock.getAsLong());
            }
        }
    }

    public void onFlush(Flush flush) {
        for (Statement statement : flush.statements()) {
            if (statement instanceof Statement.Vote vote && vote.phase() != Phase.PREPARE) {
                for (Trace trace : byBundle.getOrDefault(vote.bundle(), List.of())) {
                    if (vote.leaves().contains(trace.indexInBundle)) {
                        trace.enter(vote.phase() == Phase.COMMIT ? Stage.COMMIT : Stage.CERTIFY, clock.getAsLong());
                    }
                }
            }
        }
    }

    /** Call it after {@link Serving#certified}. */
    public void onCertified(List<Batch> batches, Serving serving) {
        for (int i = 0; i < batches.size(); i++) {
            for (Trace trace : tracesIn(batches.get(i))) {
                forget(trace.slice);
                trace.enter(Stage.ACKNOWLEDGE, clock.getAsLong());
                long view = trace.presentView();
                serving.afterAcknowledging(trace.slice, () -> trace.end(view, true));
            }
        }
        if (deliveries.picks()) {
            long certifiedAt = clock.getAsLong();
            serving.afterDelivering(
                    batches.getLast(), () -> times.record(Stage.DELIVER, clock.getAsLong() - certifiedAt));
        }
    }

    /** For a slice that was refused, or that the log had passed already. */
    public void forget(SliceHeader slice) {
        Trace trace = traces.remove(slice);
        if (trace != null) {
            countsByPartition[slotOf(slice.partition())]--;
            leaveBundle(trace);
        }
    }

    private void leaveBundle(Trace trace) {
        byBundle.computeIfPresent(trace.bundle, (_, known) -> known.remove(trace) && known.isEmpty() ? null : known);
    }

    private List<Trace> tracesIn(Batch batch) {
        if (countsByPartition[slotOf(batch.partition())] == 0) {
            return List.of();
        }
        var found = new ArrayList<Trace>();
        for (Slice slice : batch.slices()) {
            Trace trace = traces.get(slice.header());
            if (trace != null) {
                found.add(trace);
            }
        }
        return found;
    }

    private int slotOf(int partition) {
        return partition & (countsByPartition.length - 1);
    }

    /** It belongs to the replica's thread until the certificate, and then to whichever shard ends it. */
    private final class Trace {
        final SliceHeader slice;

        @Nullable
        BundleId bundle;

        int indexInBundle;

        private final Replica replica;
        private final long firstView;
        private final long arrivedAt;
        private final Map<Stage, Long> micros = new EnumMap<>(Stage.class);
        private Stage stage = Stage.ADMISSION;
        private long enteredAt;

        Trace(SliceHeader slice, Replica replica, long arrivedAt) {
            this.slice = slice;
            this.replica = replica;
            this.arrivedAt = arrivedAt;
            firstView = presentView();
            enteredAt = arrivedAt;
        }

        long presentView() {
            return replica.viewOf(slice.partition());
        }

        /** It never goes back, so a stage that is gone through again counts towards the furthest that was reached. */
        void enter(Stage next, long now) {
            if (next.compareTo(stage) > 0) {
                micros.put(stage, now - enteredAt);
                stage = next;
                enteredAt = now;
            }
        }

        /** A publisher may have connections on two shards, and the first of them ends it. */
        synchronized void end(long view, boolean isAcknowledged) {
            if (stage != Stage.TOTAL) {
                enter(Stage.TOTAL, clock.getAsLong());
                int partition = slice.partition();
                times.record(new StageTimes.TracedSlice(
                        dateMillis.getAsLong(),
                        partition,
                        firstView,
                        members.leader(partition, firstView),
                        view,
                        members.leader(partition, view),
                        isAcknowledged,
                        enteredAt - arrivedAt,
                        micros));
            }
        }
    }
}
