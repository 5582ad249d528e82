package org.tallystick.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.consensus.Seat;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/** Any bytes from a peer, through the decoder and the inspector. History that passes must be the true history. */
final class PeerMessageSubject implements Subject {
    private final Inspector inspector = new Inspector(
            new Seat(Recording.FOUNDERS.roster(), 0, 0),
            Recording.FOUNDERS.nodeKeys(0).agreement(),
            new SignatureCache(4096),
            () -> System.nanoTime() / 1000);

    @Override
    public List<byte[]> seeds() {
        var messages = new ArrayList<>(Recording.HONEST.peerMessages);
        CertifiedRange range = Recording.HONEST.ranges().getLast();
        messages.add(new HistoryReply(1, List.of(range)));
        messages.add(new LockChain(range.certificate(), range.batches()));
        return Recording.samples(messages);
    }

    @Override
    public void run(byte[] input) {
        Decoding.strictly(input, PeerMessage::read)
                .filter(this::passesFromSomeone)
                .ifPresent(message -> {
                    if (message instanceof HistoryReply reply) {
                        reply.ranges()
                                .forEach(range -> range.batches()
                                        .forEach(batch -> Subject.require(
                                                Recording.HONEST.isInLog(batch.header()), "false history passed")));
                    }
                });
    }

    private boolean passesFromSomeone(PeerMessage message) {
        return IntStream.range(1, Story.MEMBERS).anyMatch(sender -> {
            try {
                return inspector.inspect(sender, message).sender() == sender;
            } catch (InvalidProofException e) {
                return false;
            }
        });
    }
}
