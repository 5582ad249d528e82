package org.tallystick.consensus;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * Times what the formats cost for a message: reading, inspecting and writing proposals of one-message batches, and the primitives
 * beneath that. Run it with tools/format-bench.
 */
final class FormatBenchmark {
    private static final int PUBLISHERS = 5000;
    private static final int PROPOSALS = 1000;
    private static final int BATCHES = 40;
    private static final int LEADER = 1;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Random random = new Random(7);
    private final MemoryGroup group = new MemoryGroup(7);
    private final Inspector inspector = group.inspectorOf(0);
    private final List<Credential> apps = IntStream.range(0, PUBLISHERS)
            .mapToObj(publisher -> group.issue(publisher % 7, "publisher-" + publisher))
            .toList();

    /** Keeps the compiler from leaving the work out. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    /** The argument is the size of a record. */
    public static void main(String[] args) {
        new FormatBenchmark().run(Integer.parseInt(args[0]));
    }

    private void run(int recordBytes) {
        List<byte[]> frames = IntStream.range(0, PROPOSALS)
                .mapToObj(_ -> proposal(recordBytes).encode())
                .toList();
        List<Proposal> proposals = frames.stream().map(FormatBenchmark::read).toList();
        proposals.forEach(this::inspect);
        var out = new ByteWriter();
        time("read", BATCHES, i -> read(frames.get(i)).entries().size());
        time("read and inspect", BATCHES, i -> inspect(read(frames.get(i))));
        time("write", BATCHES, i -> out.clear().put(proposals.get(i)).size());
        time("copy the frame", BATCHES, i -> frames.get(i).clone()[i]);

        byte[] record = new byte[recordBytes];
        time("hash a record", 1, _ -> Records.hashOf(record).a());
        byte[] several = Records.of(Collections.nCopies(32, record)).encode();
        time(
                "read 32 records, each",
                32,
                _ -> ByteReader.decode(several, Records::read).count());
        Digest leaf = Records.hashOf(record);
        MerklePath path = new MerkleTree(Collections.nCopies(64, leaf)).path(21);
        time("hash a tree's node", 6, _ -> path.rootFrom(leaf).a());
        TagKey tagKey = AgreementSecret.generate(random)
                .agree(AgreementSecret.generate(random).publicKey(), leaf, leaf)
                .orElseThrow();
        time("check a tag", 1, _ -> tagKey.verifies(leaf, record, 0) ? 1 : 0);
        SigningKey key = SigningKey.generate(random);
        byte[] message = SignaturePurpose.REQUEST.message(leaf, leaf);
        Signature signature = key.sign(message);
        time("sign", 1, _ -> key.sign(message).hashCode());
        time("check a signature", 1, _ -> key.verifyingKey().verifies(message, signature) ? 1 : 0);
    }

    private Proposal proposal(int recordBytes) {
        return new Proposal(IntStream.iterate(1, partition -> partition + 1)
                .filter(partition -> LeaderSchedule.leader(partition, 0, 7) == LEADER)
                .limit(BATCHES)
                .mapToObj(partition -> entry(partition, recordBytes))
                .toList());
    }

    private Proposal.Entry entry(int partition, int recordBytes) {
        // A few publishers are far busier than the rest.
        int publisher = (int) Math.pow(PUBLISHERS, random.nextDouble());
        Credential app = apps.get(publisher);
        var records = Records.of(List.of(new byte[recordBytes / 2 + random.nextInt(recordBytes)]));
        var header = new SliceHeader(new PublisherId(app.app(), publisher), partition, 0, 0, 1, records.root());
        var unchecked =
                new Authorship(MerkleTree.lonePath(), new Signature(new byte[Signature.BYTES]), app.issuerSignature());
        Submission submission = group.tagged(new Slice(header, unchecked, records));
        var batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), partition), 0, 0, 0, 0, List.of(submission.slice()));
        return new Proposal.Entry(0, batch, List.of(submission.authenticator()));
    }

    private static Proposal read(byte[] frame) {
        return (Proposal) ByteReader.decode(frame, PeerMessage::read);
    }

    private int inspect(Proposal proposal) {
        try {
            int admitted = inspector.inspect(LEADER, proposal).admitted().cardinality();
            InvalidProofException.check(admitted == BATCHES, "a batch was not admitted");
            return admitted;
        } catch (InvalidProofException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Reports the best pass of two seconds' worth. */
    private void time(String what, int unitsPerStep, IntToLongFunction step) {
        long leastNanos = Long.MAX_VALUE;
        long leastBytes = Long.MAX_VALUE;
        for (long end = THREADS.getCurrentThreadCpuTime() + 2_000_000_000; THREADS.getCurrentThreadCpuTime() < end; ) {
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            for (int i = 0; i < PROPOSALS; i++) {
                sum += step.applyAsLong(i);
            }
            leastNanos = Math.min(leastNanos, THREADS.getCurrentThreadCpuTime() - startNanos);
            leastBytes = Math.min(leastBytes, THREADS.getCurrentThreadAllocatedBytes() - startBytes);
        }
        int units = PROPOSALS * unitsPerStep;
        System.out.printf("%-22s %6d ns %5d bytes allocated%n", what, leastNanos / units, leastBytes / units);
    }
}
