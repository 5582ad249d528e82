package org.tallystick.consensus;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Refusal;

/**
 * Times what the replica's own thread does for a message at the peak's shape: 400 topics of 15 partitions and 38
 * publishers, all skewed. Seven replicas take turns on one thread, so each finds its state as cold as on a busy machine.
 * Hashing, signatures and the disk are left out of the timing. Run it with tools/replica-bench.
 */
final class ReplicaBenchmark {
    private static final int TOPICS = Integer.getInteger("topics", 400);
    private static final int PARTITIONS = 15;
    private static final int PUBLISHERS = 38;
    private static final int STEP_MICROS = 1000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Random random = new Random(7);
    private final MemoryGroup group = new MemoryGroup(7);
    private final List<Node> nodes = new ArrayList<>();
    private final IntSupplier topics = zipf(TOPICS, 1);
    private final IntSupplier publishers = zipf(PUBLISHERS, 1);
    private final IntSupplier partitions = zipf(PARTITIONS, 0.5);
    private final long[] sequences = new long[TOPICS * PUBLISHERS * PARTITIONS];
    private final Records records = Records.of(List.of(new byte[1000]));
    private final List<Credential> apps = IntStream.range(0, TOPICS * PUBLISHERS)
            .mapToObj(publisher -> group.issue(publisher % 7, "publisher-" + publisher))
            .toList();
    private long now;
    private int lateMicros;
    private Lane lateLane = Lane.PROPOSALS;
    private long batches;

    /** Arguments: messages a second, and the topics' retention in seconds. Then, if the last node is to be behind: the lane in which it is, and by how many milliseconds. */
    public static void main(String[] args) {
        var benchmark = new ReplicaBenchmark();
        if (args.length > 2) {
            benchmark.lateLane = Lane.valueOf(args[2]);
            benchmark.lateMicros = 1000 * Integer.parseInt(args[3]);
        }
        benchmark.run(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
    }

    private void run(int rate, int retentionSeconds) {
        IntStream.range(0, 7).forEach(member -> nodes.add(new Node(member)));
        idle();
        byte[] command = new CreateTopic(
                        "all", TOPICS * PARTITIONS, new Retention(retentionSeconds * 1000L, Retention.UNLIMITED))
                .encode();
        nodes.getFirst().submit(group.slices(0, 0, IntStream.of(0), 0, command).getFirst());
        idle();
        for (int second = 3; second <= 9; second += 3) {
            nodes.forEach(node -> node.busyNanos = 0);
            batches = 0;
            for (int step = 0; step < 3_000_000 / STEP_MICROS; step++) {
                IntStream.range(0, rate / (1_000_000 / STEP_MICROS)).forEach(_ -> publish());
                step();
            }
            System.out.printf(
                    "to %d s: %.2f us a message on each node, and %.2f on the last; %.2f batches a message%n",
                    second,
                    nodes.stream().mapToLong(node -> node.busyNanos).sum() / 7e3 / (3 * rate),
                    nodes.getLast().busyNanos / 1e3 / (3 * rate),
                    batches / 7.0 / (3 * rate));
        }
    }

    private void publish() {
        int topic = topics.getAsInt();
        int publisher = topic * PUBLISHERS + publishers.getAsInt();
        int partition = partitions.getAsInt();
        Credential app = apps.get(publisher);
        var unchecked =
                new Authorship(MerkleTree.lonePath(), new Signature(new byte[Signature.BYTES]), app.issuerSignature());
        var header = new SliceHeader(
                new PublisherId(app.app(), 0),
                1 + topic * PARTITIONS + partition,
                0,
                sequences[publisher * PARTITIONS + partition]++,
                1,
                records.root());
        nodes.get(publisher % 7)
                .submit(ByteReader.decode(
                        group.tagged(new Slice(header, unchecked, records)).encode(), Submission::read));
    }

    private void idle() {
        IntStream.range(0, 2000).forEach(_ -> step());
    }

    private void step() {
        now += STEP_MICROS;
        nodes.forEach(Node::turn);
    }

    private IntSupplier zipf(int count, double exponent) {
        double[] sums = IntStream.range(0, count)
                .mapToDouble(rank -> Math.pow(rank + 1, -exponent))
                .toArray();
        Arrays.parallelPrefix(sums, Double::sum);
        return () -> Math.abs(Arrays.binarySearch(sums, random.nextDouble() * sums[count - 1]) + 1);
    }

    private final class Node extends TestHost {

        private final Replica replica;

        private final EnvelopeSigner envelopeSigner;
        private final List<Runnable> inputs = new ArrayList<>();
        private final ArrayDeque<Runnable> outputs = new ArrayDeque<>();

        private final ArrayDeque<Map.Entry<Long, Runnable>> lateInputs = new ArrayDeque<>();
        private long busyNanos;

        Node(int member) {
            super(new Seat(group.roster, 0, member), group.inspectorOf(member));
            envelopeSigner = new EnvelopeSigner(seat, group.signingKeyOf(member), _ -> {});
            replica = new Replica(seat, Tuning.DEFAULT, member + 1, RecoveredState.EMPTY, this);
        }

        void submit(Submission submission) {
            AuthenticSlice slice = (AuthenticSlice) inspector.inspect(submission, false);
            inputs.add(() -> replica.onSubmission(slice));
        }

        void turn() {
            while (!lateInputs.isEmpty() && lateInputs.peek().getKey() <= now) {
                inputs.add(lateInputs.remove().getValue());
            }
            long start = THREADS.getCurrentThreadCpuTime();
            replica.setTime(now, 1_800_000_000_000L + now / 1000);
            inputs.forEach(Runnable::run);
            replica.finishTurn();
            busyNanos += THREADS.getCurrentThreadCpuTime() - start;
            inputs.clear();
            while (!outputs.isEmpty()) {
                outputs.remove().run();
            }
        }

        @Override
        public void send(int to, PeerMessage message) {
            outputs.add(() -> {
                Node peer = nodes.get(to);
                InspectedMessage inspectedMessage = peer.receive(this, message);
                Runnable input = () -> peer.replica.onPeerMessage(inspectedMessage);
                if (peer == nodes.getLast() && message.lane() == lateLane && lateMicros > 0) {
                    peer.lateInputs.add(Map.entry(now + lateMicros, input));
                } else {
                    peer.inputs.add(input);
                }
            });
        }

        @Override
        public void flush(Flush flush) {
            outputs.add(() -> {
                List<Envelope> envelopes = envelopeSigner.syncAndSign(flush);
                envelopes.forEach(this::broadcast);
                inputs.add(() -> replica.onFlushed(envelopes));
            });
        }

        @Override
        public void certified(List<Batch> path, Supplier<CertifiedRange> range) {
            batches += path.size();
        }

        @Override
        public void certified(Batch batch, IntFunction<QuorumProof> certificates, int leaf) {
            batches++;
        }

        @Override
        public void refused(SliceHeader slice, Refusal reason) {
            throw new AssertionError("A slice was refused: " + reason);
        }

        @Override
        public void serveHistory(int to, HistoryQuery query) {}

        @Override
        public void passed(SliceHeader slice) {}
    }
}
