package org.tallystick.consensus.rules;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongLongConsumer;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RetainedBytes;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;

/** How many bytes the replica holds for each member. It only counts them. The limits are among the heuristics. */
public final class Holdings {
    /** What a batch costs in memory beyond its own size. */
    public static final int OVERHEAD_BYTES = 1024;

    /** For a batch that a quorum has committed. */
    public static final int NOBODY = -1;

    private final long[] uncertifiedBytes;
    private final long[] retainedBytes;
    private final long[] registerBytes;
    private int[] firstEpochs;
    private int lastFirstEpoch;
    private final Long2LongCounterMap bytesByApp = new Long2LongCounterMap(0);
    private final LongLongConsumer countForApp = bytesByApp::addAndGet;
    private final Long2LongCounterMap registerBytesByApp = new Long2LongCounterMap(0);
    private final LongLongConsumer countForAppsRegisters = registerBytesByApp::addAndGet;
    private final IntHashSet ofRegisters = new IntHashSet();
    private final ObjIntConsumer<Batch> onAbandoned;

    public Holdings(int members, ObjIntConsumer<Batch> onAbandoned) {
        this.onAbandoned = onAbandoned;
        uncertifiedBytes = new long[members];
        retainedBytes = new long[members];
        registerBytes = new long[members];
        firstEpochs = new int[members];
    }

    /** A member pays for nothing that was logged before the epoch in which it got its seat (P9). */
    public void countFrom(int[] epochs, Stream<Chain> all) {
        if (!Arrays.equals(epochs, firstEpochs)) {
            List<LogSummary> summaries = all.map(Chain::summary).toList();
            summaries.forEach(this::release);
            firstEpochs = epochs;
            lastFirstEpoch = Arrays.stream(epochs).max().orElseThrow();
            summaries.forEach(this::charge);
        }
    }

    /** Of the batches that are held on this member's word. */
    public long uncertifiedBytes(int member) {
        return uncertifiedBytes[member];
    }

    /** Of what this member's apps have in the certified logs, above the trim points. */
    public long retainedBytes(int member) {
        return retainedBytes[member];
    }

    /** The part of {@link #retainedBytes} that lies in the topics of registers. */
    public long registerBytes(int member) {
        return registerBytes[member];
    }

    /** About the part of {@link #retainedBytes} that is one app's, without its registers. The app is named as in a row's key. */
    public long appBytes(long app) {
        return bytesByApp.get(app);
    }

    /** Likewise about its part of {@link #registerBytes}. */
    public long appRegisterBytes(long app) {
        return registerBytesByApp.get(app);
    }

    /** Those whose {@link #appBytes} are not 0. */
    public LongStream apps() {
        LongStream.Builder apps = LongStream.builder();
        bytesByApp.forEach((app, _) -> apps.add(app));
        return apps.build();
    }

    /** Call it before the partition is first charged. */
    public void countAsRegisters(int partition) {
        ofRegisters.add(partition);
    }

    public boolean holdsRegisters(int partition) {
        return ofRegisters.contains(partition);
    }

    public void charge(int member, Batch batch) {
        if (member != NOBODY) {
            uncertifiedBytes[member] += batch.sizeBytes() + OVERHEAD_BYTES;
        }
    }

    public void release(int member, Batch batch) {
        if (member != NOBODY) {
            uncertifiedBytes[member] -= batch.sizeBytes() + OVERHEAD_BYTES;
        }
    }

    public void abandon(int member, Batch batch) {
        if (member != NOBODY) {
            release(member, batch);
            onAbandoned.accept(batch, member);
        }
    }

    public void charge(LogSummary partition) {
        count(partition, 1);
    }

    public void release(LogSummary partition) {
        count(partition, -1);
    }

    private void count(LogSummary partition, int sign) {
        partition.addRetainedTo(retainedBytes, sign, firstEpochs);
        int id = partition.partition();
        if (holdsRegisters(id)) {
            partition.addRetainedTo(registerBytes, sign, firstEpochs);
        }
        LongLongConsumer counter = appCounterOf(id);
        partition.forEachAppsBytes(firstEpochs, (app, bytes) -> counter.accept(app, sign * bytes));
    }

    private LongLongConsumer appCounterOf(int partition) {
        if (partition == Catalog.GOVERNANCE_PARTITION) {
            return (_, _) -> {};
        }
        return holdsRegisters(partition) ? countForAppsRegisters : countForApp;
    }

    /** Adds a certified batch to its partition's summary, and follows what that does to the sums. */
    public void add(LogSummary partition, Batch batch) {
        if (batch.checkpoint() != null || RetainedBytes.epochOf(batch) < lastFirstEpoch) {
            release(partition);
            partition.add(batch);
            charge(partition);
            return;
        }
        long tableBytes = partition.tableBytesPerSlice(batch);
        boolean isOfRegisters = holdsRegisters(batch.partition());
        partition.addRecords(batch, appCounterOf(batch.partition()));
        for (int i = 0; i < batch.sliceCount(); i++) {
            int member = batch.slice(i).member();
            long bytes = RetainedBytes.costOf(batch.slice(i)) + tableBytes;
            retainedBytes[member] += bytes;
            registerBytes[member] += isOfRegisters ? bytes : 0;
        }
    }
}
