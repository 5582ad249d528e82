package org.tallystick.bench.thin;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.tallystick.bench.schedule.Weights;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.transport.Loop;

/** Makes the messages of one thread's publishers, at random times. It does not wait for answers. */
final class ThinSource {
    /** A thread's apps have one key, so a signature can cover several apps' slices. More would lengthen their paths. */
    private static final int SLICES_PER_SIGNATURE = 8;

    private static final int MOST_SLICES_IN_A_TURN = 512;
    private static final long TURN_MICROS = 1000;

    final Loop loop;
    final ThinCounts counts = new ThinCounts();

    /** Not one for all threads, since a node limits the connections under one key. */
    final PrivateKeys keys = PrivateKeys.generate(new SecureRandom());

    private final ThinOptions options;
    private final Digest exchange;
    private final DoubleSupplier messagesPerSecond;
    private final SplittableRandom random;
    private final byte[] noise = new byte[1 << 16];
    private final List<ThinPublisher> publishers = new ArrayList<>();
    private final List<ThinPublisher.Lane> waiting = new ArrayList<>();
    private double share;
    private long dueNanos;

    /** @param messagesPerSecond of all threads together */
    ThinSource(Loop loop, ThinOptions options, Digest exchange, DoubleSupplier messagesPerSecond) {
        this.loop = loop;
        this.options = options;
        this.exchange = exchange;
        this.messagesPerSecond = messagesPerSecond;
        random = new SplittableRandom(loop.index());
        random.nextBytes(noise);
    }

    void add(ThinPublisher publisher) {
        publishers.add(publisher);
        share += publisher.share;
    }

    double share() {
        return share;
    }

    void start() {
        if (!publishers.isEmpty()) {
            var apps = new Weights(
                    publishers.stream().mapToDouble(one -> one.share).toArray());
            var places = new Weights(IntStream.rangeClosed(1, options.partitions)
                    .mapToDouble(rank -> Math.pow(rank, -0.5))
                    .toArray());
            dueNanos = System.nanoTime();
            loop.execute(() -> turn(apps, places));
        }
    }

    private void turn(Weights apps, Weights places) {
        long nowNanos = System.nanoTime();
        double gapNanos = 1e9 / (messagesPerSecond.getAsDouble() * share);
        for (;
                dueNanos < nowNanos && waiting.size() < MOST_SLICES_IN_A_TURN;
                dueNanos += (long) (random.nextExponential() * gapNanos)) {
            ThinPublisher app = publishers.get(apps.draw(random));
            // Each topic has its busiest partition in another place, and so under another leader.
            int place = (places.draw(random) + app.firstPartition / options.partitions) % options.partitions;
            ThinPublisher.Lane lane = app.lanes.get(place);
            if (lane.add(nextRecord())) {
                waiting.add(lane);
            }
        }
        for (int from = 0; from < waiting.size(); from += SLICES_PER_SIGNATURE) {
            submit(waiting.subList(from, Math.min(waiting.size(), from + SLICES_PER_SIGNATURE)));
        }
        waiting.forEach(lane -> lane.link.flush());
        waiting.clear();
        var _ = loop.schedule(() -> turn(apps, places), dueNanos < nowNanos ? 0 : TURN_MICROS);
    }

    private byte[] nextRecord() {
        int size = options.sizeBytes > 0 ? options.sizeBytes : sizeAtThePeak();
        int from = random.nextInt(noise.length - size);
        byte[] record = Arrays.copyOfRange(noise, from, from + size);
        BigEndian.putLong(record, 0, dueNanos);
        return record;
    }

    private int sizeAtThePeak() {
        int percent = random.nextInt(100);
        return percent < 80
                ? random.nextInt(256, 1025)
                : percent < 99 ? random.nextInt(1024, 3601) : random.nextInt(3600, 10_001);
    }

    private void submit(List<ThinPublisher.Lane> lanes) {
        List<ThinPublisher.Cut> cuts =
                lanes.stream().map(ThinPublisher.Lane::cut).toList();
        List<Authorship> shares = Authorship.sign(
                exchange,
                lanes.getFirst().credential(),
                keys.signing(),
                cuts.stream().map(ThinPublisher.Cut::header).toList());
        for (int i = 0; i < cuts.size(); i++) {
            lanes.get(i).submit(cuts.get(i), shares.get(i));
        }
    }
}
