package org.tallystick.fuzz;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.simulator.invariant.SequenceModel;

/** Any bytes as a proof about trimming. What the verifier accepts must be a true checkpoint, and true at its trim point. */
final class CheckpointSubject implements Subject {
    private static final int CHECKPOINT = 0;
    private static final int SEQUENCE = 1;
    private static final int LOG_START = 2;

    private final Recording truth = Recording.TRIMMED;
    private final Verifier verifier = new Verifier(Recording.FOUNDERS.roster(), new SignatureCache(4096));

    @Override
    public List<byte[]> seeds() {
        var seeds = new TreeMap<Integer, byte[]>();
        MessageParts.walk(List.of(truth.answers, truth.peerMessages), part -> {
            int kind = List.of(CertifiedCheckpoint.class, SequenceProof.class, LogStart.class)
                    .indexOf(part.getClass());
            if (kind >= 0) {
                seeds.put(kind, Subject.choosing(kind, ((Encodable) part).encode()));
            }
        });
        Subject.require(
                seeds.keySet().equals(Set.of(CHECKPOINT, SEQUENCE, LOG_START)),
                "the story lacks a kind of proof: it has " + seeds.keySet());
        return List.copyOf(seeds.values());
    }

    @Override
    public void run(byte[] input) {
        byte[] bytes = Subject.restOf(input);
        Function<ByteReader, Encodable> read = switch (Subject.choiceOf(input, 3)) {
            case CHECKPOINT -> CertifiedCheckpoint::read;
            case SEQUENCE -> SequenceProof::read;
            default -> LogStart::read;
        };
        try {
            judge(Decoding.strictly(bytes, read).orElse(null));
        } catch (InvalidProofException expected) {
            // The lie was caught.
        }
    }

    private void judge(@Nullable Encodable proof) throws InvalidProofException {
        if (proof instanceof CertifiedCheckpoint checkpoint) {
            verifier.verify(checkpoint);
            trueSequences(checkpoint);
        } else if (proof instanceof SequenceProof sequence) {
            verifier.verify(sequence);
            Subject.require(
                    trueSequences(sequence.trim()).contains(sequence.entry()), "a false sequence number passed");
        } else if (proof instanceof LogStart start) {
            verifier.verify(start);
            Subject.require(
                    trueSequences(start.trim()).equals(Set.copyOf(start.sequences())), "a false sequence table passed");
        }
    }

    /** Each publisher's state at the trim point, worked out from the log. Fails if the checkpoint is not in it. */
    private Set<SequenceEntry> trueSequences(CertifiedCheckpoint proof) {
        BatchHeader header = proof.batch().header();
        Subject.require(truth.isInLog(header), "a checkpoint that was never certified passed");
        List<Batch> log = truth.messageRecord.log(header.partition());
        Subject.require(
                proof.checkpoint().equals(log.get((int) header.height() - 1).checkpoint()),
                "an altered checkpoint passed");
        return Set.copyOf(SequenceModel.after(
                log.subList(0, (int) proof.checkpoint().start().height())));
    }
}
