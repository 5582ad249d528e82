package org.tallystick.fuzz;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Seat;

/** Any bytes from a peer, through the decoder and the inspector. Slices and history that pass must be the true ones. */
final class PeerMessageSubject implements Subject {
    private final Inspector inspector = new Inspector(
            new Seat(Recording.FOUNDERS.roster(), 0, 0),
            new Seat(Recording.FOUNDERS.roster(), 0, 0)::roster,
            Recording.FOUNDERS.nodeKeys(0).agreement(),
            new SignatureCache(4096),
            () -> System.nanoTime() / 1000);

    @Override
    public List<byte[]> seeds() {
        var messages = new ArrayList<>(Recording.HONEST.peerMessages);
        CertifiedRange range = Recording.HONEST.ranges().getLast();
        messages.add(new HistoryReply(Purpose.CATCH_UP, 1, List.of(range)));
        messages.add(new LockChain(range.certificate(), range.batches()));
        for (PeerMessage message : Recording.HONEST.peerMessages) {
            if (message instanceof Relay relay) {
                var first = relay.submissions().getFirst();
                messages.add(BadSignature.of(first.slice(), first.authenticator()));
            }
        }
        return Recording.samples(messages);
    }

    @Override
    public void run(byte[] input) {
        Decoding.strictly(input, PeerMessage::read).ifPresent(message -> {
            for (int sender = 1; sender < FuzzScenario.MEMBERS; sender++) {
                try {
                    requireTruth(inspector.inspect(sender, message));
                } catch (InvalidProofException rejected) {
                    // It may yet pass as another member's.
                }
            }
        });
    }

    private static void requireTruth(InspectedMessage passed) {
        passed.slices().forEach(slice -> requireSent(slice.submission().slice()));
        if (passed.message() instanceof Proposal proposal) {
            passed.admitted().stream()
                    .forEach(entry ->
                            proposal.entries().get(entry).batch().slices().forEach(PeerMessageSubject::requireSent));
        } else if (passed.message() instanceof HistoryReply reply) {
            for (CertifiedRange range : reply.ranges()) {
                range.batches()
                        .forEach(batch ->
                                Subject.require(Recording.HONEST.isInLog(batch.header()), "false history passed"));
            }
        }
        Subject.require(!passed.isProofOfMalice(), "an honest app was framed");
    }

    private static void requireSent(Slice slice) {
        Subject.require(Recording.HONEST.messageRecord.authenticatorOf(slice).isPresent(), "a forged slice passed");
    }
}
