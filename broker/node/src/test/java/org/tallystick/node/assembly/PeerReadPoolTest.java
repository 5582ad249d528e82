package org.tallystick.node.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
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
            default -> 0L;
        });
        var pool = new PeerReadPool(4, new HistoryServer(history, () -> null, _ -> {}), platform);

        pool.answer(1, new HistoryQuery(HistoryQuery.Purpose.CATCH_UP, 1, List.of(new Height(COLD_PARTITION, 0))));
        pool.answer(1, new HistoryQuery(HistoryQuery.Purpose.CATCH_UP, 2, List.of(new Height(2, 0))));

        assertThat(hanging).hasSize(1);
        assertThat(answered).containsExactly(2L);
    }

    private static <T> T fake(Class<T> type, BiFunction<String, Object[], Object> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answer.apply(method.getName(), arguments)));
    }
}
