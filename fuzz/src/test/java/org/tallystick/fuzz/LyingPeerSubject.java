package org.tallystick.fuzz;

import java.util.List;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.simulator.machine.Conduct;

/** A member edits what it tells its peers, and signs the result. Real replicas must keep every promise, and finish. */
final class LyingPeerSubject implements Subject {
    @Override
    public List<byte[]> seeds() {
        return Tampering.seeds();
    }

    @Override
    public void run(byte[] input) {
        var tampering = new Tampering<>(input, PeerMessage::read);
        new Story(new Conduct() {
                    @Override
                    public List<PeerMessage> say(int peer, PeerMessage message) {
                        return tampering.apply(message).stream()
                                .map(said -> said.equals(message) ? said : signed(said))
                                .toList();
                    }
                })
                .play(input);
    }

    private static PeerMessage signed(PeerMessage message) {
        return message instanceof Envelope envelope ? Story.signedBySuspect(envelope.statements()) : message;
    }
}
