package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * A member returns, and all its peers' replies share its one narrow line. Replies that are only queued there must not be asked for
 * again and again, or it would get little but copies (P7).
 */
class CatchUpOnANarrowLineTest {
    private static final long SECOND = 1_000_000;
    private static final long STEP_MICROS = 10_000;
    private static final int MEGABIT = 125_000;
    private static final int RETURNING = 6;
    private static final int PARTITIONS = 24;
    private static final int MESSAGES_EACH = 4;
    private static final int MESSAGE_BYTES = 900_000;

    /** One peer's lane. Like a real one, it keeps its order, and drops what comes while too much waits. */
    private static final class Connection {
        final MemoryGroup.Host from;
        final ArrayDeque<HistoryReply> replies = new ArrayDeque<>();
        long carriedBytes;

        Connection(MemoryGroup.Host from) {
            this.from = from;
        }

        /** A real peer puts no more than 2 MiB into a reply. */
        void add(HistoryReply reply) {
            if (replies.stream().mapToLong(Connection::bytesOf).sum() <= 8L * Limits.MIB) {
                replies.add(new HistoryReply(
                        reply.purpose(),
                        reply.id(),
                        reply.ranges().stream().limit(2).toList()));
            }
        }

        void carry(long bytes) {
            carriedBytes += bytes;
            if (carriedBytes >= bytesOf(replies.element())) {
                carriedBytes = 0;
                from.deliver(RETURNING, replies.remove());
            }
        }

        static long bytesOf(HistoryReply reply) {
            return reply.ranges().stream().mapToLong(CertifiedRange::sizeBytes).sum();
        }
    }

    private final MemoryGroup group = new MemoryGroup(7);

    @ParameterizedTest
    @ValueSource(ints = {10, 20, 100})
    void itTakesAtMostTwiceAsLongAsTheBytesNeed(int megabitsASecond) {
        group.createPartitions(PARTITIONS);
        group.hosts.get(RETURNING).isUp = false;
        for (int sequence = 0; sequence < MESSAGES_EACH; sequence++) {
            for (int partition = 1; partition <= PARTITIONS; partition++) {
                int home = partition % RETURNING;
                group.hosts
                        .get(home)
                        .submit(group.slices(home, partition, IntStream.of(0), sequence, new byte[MESSAGE_BYTES]));
            }
            group.runFor(2 * SECOND);
        }
        assertThat(messagesAt(0)).isEqualTo(PARTITIONS * MESSAGES_EACH);

        var connections = new ArrayList<Connection>();
        for (MemoryGroup.Host peer : group.hosts.subList(0, RETURNING)) {
            var connection = new Connection(peer);
            connections.add(connection);
            peer.reaches = (to, message) -> {
                if (to == RETURNING && message instanceof HistoryReply reply) {
                    connection.add(reply);
                    return false;
                }
                return true;
            };
        }
        group.hosts.get(RETURNING).isUp = true;
        long bytesASecond = (long) megabitsASecond * MEGABIT;
        long neededMicros = messagesAt(0) * MESSAGE_BYTES * SECOND / bytesASecond;
        for (long end = group.now + 2 * neededMicros; messagesAt(RETURNING) < messagesAt(0) && group.now < end; ) {
            List<Connection> busy =
                    connections.stream().filter(each -> !each.replies.isEmpty()).toList();
            busy.forEach(each -> each.carry(bytesASecond * STEP_MICROS / SECOND / busy.size()));
            group.runFor(STEP_MICROS);
        }

        assertThat(messagesAt(RETURNING)).isEqualTo(messagesAt(0));
    }

    private long messagesAt(int member) {
        return IntStream.rangeClosed(1, PARTITIONS)
                .mapToLong(group.hosts.get(member)::nextOffset)
                .sum();
    }
}
