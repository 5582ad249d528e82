package org.tallystick.fuzz;

import java.util.List;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.wire.ToClient;

/** A member edits what it tells its clients. The real client library must accept nothing false, and finish. */
final class LyingServerSubject implements Subject {
    @Override
    public List<byte[]> seeds() {
        return MessageEdits.seeds();
    }

    @Override
    public void run(byte[] input) {
        var messageEdits = new MessageEdits<>(input, ToClient::read);
        new FuzzScenario(new Behaviour() {
                    @Override
                    public List<ToClient> tell(ToClient answer) {
                        return messageEdits.apply(answer);
                    }
                })
                .play(input);
    }
}
