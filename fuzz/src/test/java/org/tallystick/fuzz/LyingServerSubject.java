package org.tallystick.fuzz;

import java.util.List;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.machine.Conduct;

/** A member edits what it tells its clients. The real client library must accept nothing false, and finish. */
final class LyingServerSubject implements Subject {
    @Override
    public List<byte[]> seeds() {
        return Tampering.seeds();
    }

    @Override
    public void run(byte[] input) {
        var tampering = new Tampering<>(input, ToClient::read);
        new Story(new Conduct() {
                    @Override
                    public List<ToClient> tell(ToClient answer) {
                        return tampering.apply(answer);
                    }
                })
                .play(input);
    }
}
