package org.tallystick.node.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.node.work.Worker;

class PeerReadPoolTest {
    private static final int COLD_PARTITION = 1;
    private static final long MINUTE = 60_000_000;

    @Test
    @SuppressWarnings("NullAway") // The pool uses only the threads of cold history.
    void aQueryThatHangsInTheStoreHoldsUpNoReadOfTheDisk() {
        var answered = new ArrayList<Long>();
        var hanging = new ArrayList<Runnable>();
        Worker never = (_, task) -> hanging.add(task);
        History history = fake(History.class, (_, arguments) -> {
            if (arguments[0].equals(COLD_PARTITION)) {
                throw new ColdReadException();
            }
            throw new DamagedHistoryException("Any answer will do", null);
        });
        PeerSender peers = fake(PeerSender.class, (_, arguments) -> answered.add(((HistoryReply) arguments[1]).id()));
        Platform platform = fake(Platform.class, (method, _) -> switch (method) {
            case "worker" -> (Worker) (_, task) -> task.run();
            case "cold" -> new ColdWork(null, never, never);
            case "peers" -> peers;
            case "cores" -> 1.0;
            default -> 0L;
        });
        var pool = new PeerReadPool(4, new HistoryServer(history, () -> null, _ -> {}), platform);

        pool.answer(1, new HistoryQuery(HistoryQuery.Purpose.CATCH_UP, 1, List.of(new Height(COLD_PARTITION, 0))));
        pool.answer(1, new HistoryQuery(HistoryQuery.Purpose.CATCH_UP, 2, List.of(new Height(2, 0))));

        assertThat(hanging).hasSize(1);
        assertThat(answered).containsExactly(2L);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 6", "3, 2", "4, 1", "32, 6"})
    void howeverManyAskAndHoweverMuchTheyGetAFixedShareOfTheProcessor(double cores, int askers) {
        var node = new CountingNode(cores);

        node.beAskedForAMinute(askers);

        double shareMicros = PeerReadPool.SHARE * Math.min(cores, 4) * MINUTE;
        assertThat((double) node.processorMicros).isBetween(0.95 * shareMicros, 1.02 * shareMicros);
        assertThat(node.answers[0] - node.answers[askers - 1]).isBetween(-1, 1);
    }

    @Test
    void onlyALackOfAQuorumLiftsThat() {
        var node = new CountingNode(1);
        node.pool.setLacksQuorum(true);

        node.beAskedForAMinute(1);

        assertThat(node.processorMicros).isGreaterThan(MINUTE * 9 / 10);
    }

    /** Each read takes it 10 ms, on any number of threads. */
    private static final class CountingNode {
        private record Task(long at, Runnable work) {}

        private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::at));
        private final int[] answers = new int[7];
        private final PeerReadPool pool;
        private long nowMicros;
        private long processorMicros;

        @SuppressWarnings("NullAway") // No range is read, so no roster is asked for.
        CountingNode(double cores) {
            History history = fake(History.class, (_, _) -> {
                nowMicros += 10_000;
                processorMicros += 10_000;
                throw new DamagedHistoryException("Any answer will do", null);
            });
            PeerSender peers = fake(PeerSender.class, (_, arguments) -> {
                answers[(int) arguments[0]]++;
                ask((int) arguments[0]);
                return 0;
            });
            Platform platform = fake(Platform.class, (method, _) -> switch (method) {
                case "worker" -> (Worker) (delayMicros, task) -> tasks.add(new Task(nowMicros + delayMicros, task));
                case "peers" -> peers;
                case "cores" -> cores;
                default -> processorMicros;
            });
            pool = new PeerReadPool(answers.length, new HistoryServer(history, () -> null, _ -> {}), platform);
        }

        void beAskedForAMinute(int askers) {
            IntStream.range(0, askers).forEach(this::ask);
            while (tasks.element().at() < MINUTE) {
                Task task = tasks.remove();
                nowMicros = task.at();
                task.work().run();
            }
        }

        private void ask(int member) {
            pool.answer(member, new HistoryQuery(HistoryQuery.Purpose.CATCH_UP, 1, List.of(new Height(2, 0))));
        }
    }

    private static <T> T fake(Class<T> type, BiFunction<String, Object[], Object> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answer.apply(method.getName(), arguments)));
    }
}
