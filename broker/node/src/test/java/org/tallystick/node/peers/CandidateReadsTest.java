package org.tallystick.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.node.assembly.ColdWork;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.work.Worker;
import org.tallystick.transport.RemoteIdentity;

class CandidateReadsTest {
    private static final RemoteIdentity CANDIDATE = new RemoteIdentity.Node(0, 4);

    @Test
    @SuppressWarnings("NullAway") // Only the threads of cold history are used.
    void aStoreThatHangsHoldsOneColdThreadAndNoOtherAnswer() {
        var hanging = new ArrayList<Runnable>();
        Worker never = (_, task) -> hanging.add(task);
        var reads = new CandidateReads((Platform) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, _) -> switch (method.getName()) {
                    case "worker" -> (Worker) (_, task) -> task.run();
                    case "cold" -> new ColdWork(null, never, never);
                    default -> 0L;
                }));
        Supplier<Optional<CandidateAnswer>> old = () -> {
            throw new ColdReadException();
        };
        var survey = new CandidateAnswer.Survey(List.of(), JournalRecord.RecoveryStatus.NONE);
        var replies = new ArrayList<CandidateAnswer>();

        reads.answer(CANDIDATE, old, answer -> replies.add(answer.orElseThrow()));
        reads.answer(CANDIDATE, old, answer -> replies.add(answer.orElseThrow()));
        reads.answer(CANDIDATE, () -> Optional.of(survey), answer -> replies.add(answer.orElseThrow()));

        assertThat(hanging).hasSize(1);
        assertThat(replies).containsExactly(new CandidateAnswer.Batches(List.of()), survey);
    }
}
