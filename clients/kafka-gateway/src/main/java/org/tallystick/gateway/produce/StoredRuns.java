package org.tallystick.gateway.produce;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.HandoverLog;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.roster.Names;

/**
 * What the {@link HandoverLog} says of each producer's {@link SequenceRun}s.
 *
 * <p>P4: that log keeps only so many entries, and the next gateway would take a batch under a dropped run for a new one. So before a
 * producer's first entry is that far back, one further entry <i>restates</i> all of its runs. The producers' thread does all.
 */
final class StoredRuns {
    private static final int RESTATED_AFTER = HandoverLog.MAX_ENTRIES * 3 / 4;

    /** With more, restatements would leave little room for anything else. A gateway can inherit that many, but never admits them. */
    private static final int MAX_PRODUCERS = HandoverLog.MAX_ENTRIES * 5 / 8;

    private static final int CONTESTED = 1;
    private static final int KEEPS_ITS_ID = 2;

    /** One producer in one partition. */
    record Pair(long producerId, TopicPartition partition) {}

    /** @param runs oldest first */
    record Inherited(Pair key, short epoch, List<SequenceRun> runs) {}

    private record Place(SharedIds.Id id, TopicPartition partition) {}

    /** @param lateUpTo for each of the epoch's last runs, oldest first */
    private record Stored(long firstEntry, short epoch, SequencedMap<SequenceRun, Long> lateUpTo) {}

    private final BiFunction<byte[], Long, CompletableFuture<Void>> log;
    private final ToLongFunction<SharedIds.Id> keepUntilMillis;
    private final LongSupplier clockMillis;

    /** In the order of their first entries. */
    private final SequencedMap<Pair, Stored> byProducer = new LinkedHashMap<>();

    private long entries;

    /** @param log appends like {@link HandoverLog#append} */
    StoredRuns(
            BiFunction<byte[], Long, CompletableFuture<Void>> log,
            ToLongFunction<SharedIds.Id> keepUntilMillis,
            LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        this.log = log;
        this.keepUntilMillis = keepUntilMillis;
    }

    /** If so, nothing may be stored until enough producers are forgotten. */
    boolean isOverfull() {
        return byProducer.size() > MAX_PRODUCERS;
    }

    void forget(Pair key) {
        byProducer.remove(key);
    }

    /** See {@link ProducerState.Runs#store}. */
    CompletableFuture<Void> store(Pair key, short epoch, SequenceRun run, long lateUpTo) {
        note(key, epoch, run, lateUpTo);
        ByteWriter out = begin(key, epoch, false);
        write(run, lateUpTo, out);
        entries++;
        CompletableFuture<Void> certified = log.apply(out.toArray(), keepUntilMillis.applyAsLong(run.id));
        while (!isOverfull()
                && !byProducer.isEmpty()
                && entries - byProducer.firstEntry().getValue().firstEntry > RESTATED_AFTER) {
            Map.Entry<Pair, Stored> oldest = byProducer.pollFirstEntry();
            restate(oldest.getKey(), oldest.getValue());
        }
        return certified;
    }

    private void note(Pair key, short epoch, SequenceRun run, long lateUpTo) {
        Stored stored = byProducer.get(key);
        if (stored == null || stored.epoch != epoch) {
            stored = new Stored(entries, epoch, new LinkedHashMap<>(2));
            byProducer.putLast(key, stored);
        }
        stored.lateUpTo.merge(run, lateUpTo, Math::max);
        if (stored.lateUpTo.size() > ProducerState.RUNS_KEPT) {
            stored.lateUpTo.pollFirstEntry();
        }
    }

    void restateAll() {
        var all = new LinkedHashMap<>(byProducer);
        byProducer.clear();
        all.forEach(this::restate);
    }

    /** It says where each run ends, because the entries from which that follows will be dropped too. */
    private void restate(Pair key, Stored stored) {
        long untilMillis = stored.lateUpTo.keySet().stream()
                .mapToLong(run -> keepUntilMillis.applyAsLong(run.id))
                .max()
                .orElseThrow();
        if (untilMillis < clockMillis.getAsLong()) {
            return;
        }
        ByteWriter out = begin(key, stored.epoch, true);
        stored.lateUpTo.forEach((run, lateUpTo) -> {
            write(run, lateUpTo, out);
            out.i64(run.endPosition());
        });
        byProducer.put(key, new Stored(entries++, stored.epoch, stored.lateUpTo));
        // Nothing waits for it. Entries are written in order, so it is certified before those that push the old ones
        // out.
        var _ = log.apply(out.toArray(), untilMillis);
    }

    private static ByteWriter begin(Pair key, short epoch, boolean isRestatement) {
        var out = new ByteWriter().i64(key.producerId).u16(epoch);
        return out.string(key.partition.topic()).u32(key.partition.partition()).bool(isRestatement);
    }

    private static void write(SequenceRun run, long lateUpTo, ByteWriter out) {
        out.i64(run.id.instance())
                .i64(run.id.expiresAtMillis())
                .i64(run.firstPosition)
                .i64(run.firstSequence)
                .i64(lateUpTo)
                .u8((run.isContested() ? CONTESTED : 0) | (run.keepsItsId ? KEEPS_ITS_ID : 0))
                .bool(run.tries.isMarked)
                .i64(run.passedDoubt);
    }

    /** Goes on from earlier gateways' entries. Returns their producers, and first the one that was mentioned the longest ago. */
    List<Inherited> inherit(List<byte[]> oldestFirst) {
        var holders = new HashMap<Place, SequenceRun>();
        var mentioned = new LinkedHashMap<Pair, Stored>();
        for (byte[] entry : oldestFirst) {
            var in = new ByteReader(entry);
            long producerId = in.i64();
            short epoch = (short) in.u16();
            var key = new Pair(producerId, new TopicPartition(in.string(Names.MAX_LENGTH), in.u32()));
            boolean isRestatement = in.bool();
            if (isRestatement) {
                forget(key);
            }
            while (in.remaining() > 0) {
                var run = new SequenceRun(new SharedIds.Id(in.u64(), in.u64()), in.u64(), in.u64(), false);
                long lateUpTo = in.i64();
                int flags = in.u8();
                run.setContested((flags & CONTESTED) != 0);
                run.keepsItsId = (flags & KEEPS_ITS_ID) != 0;
                run.tries.isMarked = in.bool();
                run.passedDoubt = in.i64();
                var place = new Place(run.id, key.partition);
                if (isRestatement) {
                    run.endAt(in.i64());
                    if (run.isOpen()) {
                        holders.put(place, run);
                    }
                } else {
                    run = follow(holders, place, byProducer.get(key), epoch, run, lateUpTo);
                }
                run.inheritLate(lateUpTo);
                note(key, epoch, run, lateUpTo);
            }
            mentioned.putLast(key, Objects.requireNonNull(byProducer.get(key)));
            entries++;
        }
        var all = new ArrayList<Inherited>();
        mentioned.forEach(
                (key, stored) -> all.add(new Inherited(key, stored.epoch, List.copyOf(stored.lateUpTo.keySet()))));
        return all;
    }

    /** Returns the run of which the entry speaks, which is a known one if the entry only says more of that. */
    private static SequenceRun follow(
            Map<Place, SequenceRun> holders,
            Place place,
            @Nullable Stored stored,
            short epoch,
            SequenceRun run,
            long lateUpTo) {
        SequenceRun holder = holders.get(place);
        if (holder != null
                && (lateUpTo > 0 || holder.isContested() || run.keepsItsId)
                && stored != null
                && stored.epoch == epoch
                && stored.lateUpTo.lastEntry().getKey().equals(holder)
                && holder.firstSequence == run.firstSequence) {
            holder.setContested(run.isContested());
            holder.keepsItsId |= run.keepsItsId;
            return holder;
        }
        // An ID is passed on only when all before is acknowledged, so the earlier run ends just where this one begins.
        if (holder != null) {
            holder.endAt(holder.firstPosition + run.firstSequence - holder.firstSequence);
        }
        holders.put(place, run);
        return run;
    }
}
