package org.tallystick.fuzz;

import java.util.List;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.fuzz.subject.Subject;

/** A member edits what it tells its peers, and signs the result. Real replicas must keep every promise, and finish. */
final class LyingPeerSubject implements Subject {
    @Override
    public List<byte[]> seeds() {
        return MessageEdits.seeds();
    }

    @Override
    public void run(byte[] input) {
        var messageEdits = new MessageEdits<>(input, PeerMessage::read);
        new FuzzScenario(new Behaviour() {
                    @Override
                    public List<PeerMessage> say(int peer, PeerMessage message) {
                        return messageEdits.apply(message).stream()
                                .map(said -> said.equals(message) ? said : signed(said))
                                .toList();
                    }
                })
                .play(input);
    }

    private static PeerMessage signed(PeerMessage message) {
        return message instanceof Envelope envelope ? FuzzScenario.signedBySuspect(envelope.statements()) : message;
    }
}
