package org.tallystick.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;

/** What one of seven nodes journals under peak.yaml: each wave's proposals, locks, commits and certificates, in a frame each. */
final class WaveSource {
    private static final int LEADERS = 7;
    private static final int QUORUM = 5;
    private static final int FRAMES_PER_WAVE = 4;
    private static final int PUBLISHERS_PER_TOPIC = 38;

    /** So many partitions are asked in each wave whether their checkpoint is due. */
    private static final int LOOKS_PER_WAVE = 150;

    private final Random random = new Random(1);
    private final BatchSource batchSource;
    private final int partitionsPerTopic;
    private final int partitions;
    private final double[] topicShares;
    private final double[] partitionShares;
    private final double[] publisherShares = zipf(PUBLISHERS_PER_TOPIC, 0.5);
    private final byte[] payload;
    private int lastLookedAt;

    WaveSource(int topics, int partitionsPerTopic, int payloadBytes, Retention retention) {
        this.partitionsPerTopic = partitionsPerTopic;
        partitions = topics * partitionsPerTopic;
        batchSource = new BatchSource(_ -> retention);
        topicShares = zipf(topics, 1);
        partitionShares = zipf(partitionsPerTopic, 1);
        payload = SampleRecords.bytes(payloadBytes, random);
    }

    /** Another thread makes the frames, a little ahead, with a clock that goes by their number. */
    BlockingQueue<List<JournalRecord>> start(int messagesPerFrame, int frameMillis) {
        var frames = new ArrayBlockingQueue<List<JournalRecord>>(2 * FRAMES_PER_WAVE);
        Thread.ofPlatform().daemon().start(() -> {
            try {
                for (; ; batchSource.clockMillis += (long) FRAMES_PER_WAVE * frameMillis) {
                    for (List<JournalRecord> frame : wave(FRAMES_PER_WAVE * messagesPerFrame)) {
                        frames.put(frame);
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        return frames;
    }

    private List<List<JournalRecord>> wave(int messages) {
        List<List<JournalRecord>> frames = Stream.<List<JournalRecord>>generate(ArrayList::new)
                .limit(FRAMES_PER_WAVE)
                .toList();
        List<Signature> locking = signatures();
        List<Signature> certifying = signatures();
        for (List<Batch> batches : proposals(messages).values()) {
            var bundle =
                    new Bundle(batches.stream().map(batch -> Leaf.of(0, batch)).toList());
            var all = new BitSet();
            all.set(0, batches.size());
            frames.get(0).add(new JournalRecord.Backed(bundle, batches, all, all));
            frames.get(1).add(new JournalRecord.Proven(quorum(Phase.PREPARE, bundle, locking), all));
            frames.get(2).add(new JournalRecord.Attested(bundle, all));
            frames.get(3).add(new JournalRecord.Proven(quorum(Phase.ATTEST, bundle, certifying), all));
        }
        return frames;
    }

    private Map<Integer, List<Batch>> proposals(int messages) {
        var publishers = new LinkedHashMap<Integer, List<Integer>>();
        for (int i = 0; i < messages; i++) {
            int topic = draw(topicShares);
            publishers
                    .computeIfAbsent(1 + topic * partitionsPerTopic + draw(partitionShares), _ -> new ArrayList<>())
                    .add(-1 - topic * PUBLISHERS_PER_TOPIC - draw(publisherShares));
        }
        var batches = new ArrayList<Batch>();
        for (int i = 0; i < LOOKS_PER_WAVE; i++) {
            lastLookedAt = lastLookedAt % partitions + 1;
            batchSource.checkpointIfDue(lastLookedAt).ifPresent(batches::add);
        }
        publishers.forEach((partition, waiting) -> batches.add(batchSource.batch(partition, waiting, payload)));
        var byLeader = new TreeMap<Integer, List<Batch>>();
        // Decoded, so that they lie in memory as those of a real proposal do.
        batches.forEach(batch -> byLeader.computeIfAbsent(batch.partition() % LEADERS, _ -> new ArrayList<>())
                .add(ByteReader.decode(batch.encode(), Batch::read)));
        return byLeader;
    }

    private List<Signature> signatures() {
        return Stream.generate(() -> new Signature(SampleRecords.bytes(Signature.BYTES, random)))
                .limit(QUORUM)
                .toList();
    }

    private Quorum quorum(Phase phase, Bundle bundle, List<Signature> signatures) {
        var path = new MerklePath(0, 8, Collections.nCopies(3, bundle.id().root()));
        List<SignedVote> votes = IntStream.range(0, QUORUM)
                .mapToObj(
                        signer -> new SignedVote(LeafSet.ALL, new StatementProof(signer, path, signatures.get(signer))))
                .toList();
        return new Quorum(phase, bundle, votes, QUORUM);
    }

    private int draw(double[] sums) {
        int found = Arrays.binarySearch(sums, random.nextDouble(sums[sums.length - 1]));
        return found < 0 ? ~found : found;
    }

    /** The running sums of the shares. */
    private static double[] zipf(int count, double exponent) {
        double[] sums = new double[count];
        Arrays.setAll(sums, rank -> Math.pow(rank + 1, -exponent));
        Arrays.parallelPrefix(sums, Double::sum);
        return sums;
    }
}
