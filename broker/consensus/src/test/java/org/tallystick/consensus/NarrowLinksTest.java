package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Limits;

/**
 * Nobody fails or lies, but each member's line to the others has a limited speed. Every home takes in a few large messages at one
 * moment, and then nothing more. P8 has them certified, and each test allows ten times as long as their bytes need.
 */
class NarrowLinksTest {
    private static final long STEP_MICROS = 5_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int MEGABIT = 125_000;

    private static final class Frame {
        final PeerMessage message;
        long bytesLeft;

        Frame(PeerMessage message) {
            this.message = message;
            bytesLeft = message.encode().length;
        }
    }

    /** One lane to one peer. Like a real one, it keeps its order, and drops what comes while too much waits. */
    private static final class Connection {
        final MemoryGroup.Host from;
        final int to;
        final long maxWaitingBytes;
        final ArrayDeque<Frame> frames = new ArrayDeque<>();
        long waitingBytes;

        Connection(MemoryGroup.Host from, int to, Lane lane) {
            this.from = from;
            this.to = to;
            maxWaitingBytes = Limits.MIB
                    * switch (lane) {
                        case VOTES, HISTORY -> 8L;
                        case REQUESTS, VIEWS -> 16L;
                        case PROPOSALS -> 32L;
                    };
        }

        void take(PeerMessage message) {
            if (waitingBytes <= maxWaitingBytes) {
                frames.add(new Frame(message));
                waitingBytes += frames.getLast().bytesLeft;
            }
        }
    }

    /** One member's way out, or in. It loses nothing, and its connections share it evenly. */
    private final class Line {
        final List<Connection> connections = new ArrayList<>();

        void carry(long budgetBytes) {
            for (List<Connection> busy = busy(); !busy.isEmpty() && budgetBytes >= busy.size(); busy = busy()) {
                long shareBytes = budgetBytes / busy.size();
                for (Connection connection : busy) {
                    Frame frame = connection.frames.element();
                    long bytes = Math.min(shareBytes, frame.bytesLeft);
                    budgetBytes -= bytes;
                    frame.bytesLeft -= bytes;
                    connection.waitingBytes -= bytes;
                    carriedByKind.merge(frame.message.getClass().getSimpleName(), bytes, Long::sum);
                    if (frame.bytesLeft == 0) {
                        connection.from.deliver(connection.to, connection.frames.remove().message);
                    }
                }
            }
        }

        private List<Connection> busy() {
            return connections.stream().filter(each -> !each.frames.isEmpty()).toList();
        }
    }

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final Map<String, Long> carriedByKind = new TreeMap<>();

    @Test
    void largeMessagesAreCertifiedOnNarrowLines() {
        assertAllAreCertified(20, 2, Limits.MIB);
    }

    @Test
    void soAreTheyOnLinesThatNeedSecondsForEachCopy() {
        assertAllAreCertified(5, 1, Limits.MIB);
    }

    @Test
    void theSameBytesInSmallMessagesAreCertifiedOnNarrowLines() {
        assertAllAreCertified(20, 64, Limits.MIB / 32);
    }

    @Test
    void largeMessagesAreCertifiedOnWideLines() {
        assertAllAreCertified(1_000, 2, Limits.MIB);
    }

    @Test
    @KnownBug("CORE-1002")
    void soAreThoseOfOnePartitionIfEachMemberCanReceiveLittle() {
        int count = 2;
        int messageBytes = 1_000_000;
        group.createPartitions(1);
        List<Line> lines = lines(connection -> connection.to);
        for (int i = 0; i < count; i++) {
            group.hosts.get(0).submit(group.slices(0, 1, IntStream.of(0), i, new byte[messageBytes]));
        }

        assertCertifiedInTime(lines, 1, count, messageBytes, 1);
    }

    private List<Line> lines(ToIntFunction<Connection> lineOf) {
        List<Line> lines = Stream.generate(Line::new).limit(MEMBERS).toList();
        for (MemoryGroup.Host host : group.hosts) {
            var own = new Connection[MEMBERS][Lane.values().length];
            for (int to = 0; to < MEMBERS; to++) {
                for (Lane lane : Lane.values()) {
                    var connection = new Connection(host, to, lane);
                    own[to][lane.ordinal()] = connection;
                    lines.get(lineOf.applyAsInt(connection)).connections.add(connection);
                }
            }
            host.reaches = (to, message) -> {
                own[to][message.lane().ordinal()].take(message);
                return false;
            };
        }
        return lines;
    }

    private void assertAllAreCertified(int megabitsASecond, int messagesAHome, int messageBytes) {
        int count = MEMBERS * messagesAHome;
        group.createPartitions(count);
        List<Line> lines = lines(connection -> group.hosts.indexOf(connection.from));
        for (int i = 0; i < count; i++) {
            int home = i / messagesAHome;
            group.hosts.get(home).submit(group.slices(home, 1 + i, IntStream.of(0), 0, new byte[messageBytes]));
        }
        assertCertifiedInTime(lines, megabitsASecond, count, messageBytes, count);
    }

    /** Each message crosses once to its leader, and from there to the six others. The seven lines share that evenly. */
    private void assertCertifiedInTime(
            List<Line> lines, int megabitsASecond, int count, int messageBytes, int partitions) {
        long bytesASecond = (long) megabitsASecond * MEGABIT;
        long neededMicros = count * SECOND * messageBytes / bytesASecond;
        for (long end = group.now + 10 * neededMicros; certified(partitions) < count && group.now < end; ) {
            lines.forEach(line -> line.carry(bytesASecond * STEP_MICROS / SECOND));
            group.runFor(STEP_MICROS);
        }

        carriedByKind.replaceAll((_, bytes) -> bytes / Limits.MIB);
        carriedByKind.values().removeIf(mebibytes -> mebibytes == 0);
        assertThat(certified(partitions))
                .as(
                        "certified after %d s, when the lines have carried these MiB: %s",
                        10 * neededMicros / SECOND, carriedByKind)
                .isEqualTo(count);
    }

    private long certified(int partitions) {
        return IntStream.rangeClosed(1, partitions)
                .mapToLong(partition -> group.hosts.stream()
                        .mapToLong(host -> host.nextOffset(partition))
                        .max()
                        .orElseThrow())
                .sum();
    }
}
