package org.tallystick.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Any bytes between client and node, and any receipt file. Whatever the verifier accepts must be in the true log. */
final class ClientMessageSubject implements Subject {
    private static final int REQUEST = 0;
    private static final int ANSWER = 1;
    private static final int RECEIPT = 2;
    private static final int FRAME = 3;

    private final Recording truth = Recording.HONEST;
    private final Roster roster = Recording.FOUNDERS.roster();
    private final SignatureCache signatures = new SignatureCache(4096);
    private final Verifier verifier = new Verifier(roster, signatures);
    private final Inspector inspector = new Inspector(
            new Seat(roster, 0, 0),
            new Seat(roster, 0, 0)::roster,
            Recording.FOUNDERS.nodeKeys(0).agreement(),
            signatures,
            () -> System.nanoTime() / 1000);

    @Override
    public List<byte[]> seeds() {
        var answers = new ArrayList<>(truth.answers);
        answers.add(
                new ToClient.HeadProof(1, 1, CertifiedHeader.of(truth.ranges().getLast(), 0)));
        var seeds = new ArrayList<byte[]>();
        Recording.samples(truth.requests).forEach(bytes -> seeds.add(Subject.choosing(REQUEST, bytes)));
        Recording.samples(answers).forEach(bytes -> seeds.add(Subject.choosing(ANSWER, bytes)));
        Recording.samples(truth.receipts).forEach(bytes -> seeds.add(Subject.choosing(RECEIPT, bytes)));
        List<ToClient> proofs = answers.stream().filter(ProofFrame::canHold).toList();
        for (int from = 0; from + 3 <= proofs.size(); from += 1 + proofs.size() / 8) {
            seeds.add(Subject.choosing(FRAME, new ProofFrame(proofs.subList(from, from + 3)).encode()));
        }
        return seeds;
    }

    @Override
    public void run(byte[] input) {
        byte[] bytes = Subject.restOf(input);
        try {
            switch (Subject.choiceOf(input, 4)) {
                case REQUEST -> Decoding.strictly(bytes, ToNode::read).ifPresent(this::inspect);
                case ANSWER -> verify(Decoding.strictly(bytes, ToClient::read).orElse(null));
                case FRAME -> verifyFrame(bytes);
                default -> requireLogged(Receipt.verified(bytes, roster));
            }
        } catch (InvalidProofException expected) {
            // The lie was caught.
        }
    }

    private void verifyFrame(byte[] bytes) throws InvalidProofException {
        try {
            for (ToClient part : ByteReader.decode(bytes, ProofFrame::messagesOf)) {
                verify(part);
            }
        } catch (MalformedException expected) {
            // The one promised way to fail.
        }
    }

    private void inspect(ToNode request) {
        if (request instanceof ToNode.Publish publish) {
            publish.submissions().stream()
                    .filter(submission -> inspector.inspect(submission, false) instanceof AuthenticSlice)
                    .forEach(submission -> Subject.require(
                            truth.messageRecord
                                    .authenticatorOf(submission.slice())
                                    .isPresent(),
                            "a forged slice passed"));
        }
    }

    private void verify(@Nullable ToClient answer) throws InvalidProofException {
        if (answer instanceof ToClient.Deliver(CertifiedRange range)) {
            verifier.verify(range);
            range.batches()
                    .forEach(batch -> Subject.require(
                            Arrays.equals(
                                    batch.encode(), trueBatch(batch.header()).encode()),
                            "an altered batch passed"));
        } else if (answer instanceof ToClient.HeadProof head && head.proof() != null) {
            verifier.verify(head.proof());
            Subject.require(truth.isInLog(head.proof().header()), "a false head passed");
        } else if (answer instanceof ToClient.Logged logged) {
            verify(logged.proof());
        } else if (answer instanceof ToClient.Latest latest && latest.proof() != null) {
            verify(latest.proof());
        }
    }

    private void verify(SliceProof proof) throws InvalidProofException {
        verifier.verify(proof);
        Subject.require(trueSlice(proof).header().equals(proof.header()), "a false acknowledgement passed");
    }

    private void requireLogged(Receipt receipt) {
        Slice slice = trueSlice(receipt.proof());
        byte[] record = slice.records().toList().get(receipt.path().index());
        Subject.require(
                slice.header().equals(receipt.proof().header()) && Arrays.equals(record, receipt.record()),
                "a false receipt passed");
    }

    private Slice trueSlice(SliceProof proof) {
        BatchHeader header = proof.batch().header();
        long offset = header.firstOffset();
        for (Slice slice : trueBatch(header).slices()) {
            if (offset == proof.firstOffset()) {
                return slice;
            }
            offset += slice.header().count();
        }
        throw new AssertionError("a slice passed at an offset where none starts");
    }

    private Batch trueBatch(BatchHeader header) {
        Subject.require(truth.isInLog(header), "a batch that was never certified passed");
        return truth.messageRecord.log(header.partition()).get((int) header.height() - 1);
    }
}
