package org.tallystick.client.offline;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.ArchiveStamp;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;

/** Five of the seven founding keys are retired by now, so their thieves can certify anything for epoch 0. */
final class RenewalVectors extends ProofVector.Maker {
    private final ProofFactory now = rotated(5);

    RenewalVectors() throws InvalidProofException {}

    List<ProofVector> make() throws InvalidProofException {
        byte[] receipt = proofFactory.receipt(proofFactory.certified(second)).encode();
        byte[] export = ExportVectors.export(proofFactory, proofFactory.certified(first, second));
        Renewal timely = stamp(proofFactory, receipt);
        valid("under-the-same-keys", join(timely, receipt), "'kind':'receipt','conclusive':true");
        valid("not-renewed-since", join(timely, receipt), now.roster, "'conclusive':false");
        valid("receipt", join(anchored(timely), receipt), "'kind':'receipt','conclusive':true");
        valid("export", join(anchored(stamp(proofFactory, export)), export), "'kind':'export','conclusive':true");
        valid("stamped-after-one-change", join(anchored(stamp(rotated(1), receipt)), receipt), "'conclusive':true");
        byte[] period = PeriodVectors.idle(proofFactory, proofFactory, ProofFactory.QUORUM);
        valid("period", join(anchored(stamp(proofFactory, period)), period), "'kind':'period','conclusive':true");
        valid(
                "period-stamped-after-one-change",
                join(anchored(stamp(rotated(1), period)), period),
                "'kind':'period','conclusive':false");

        byte[] forged = proofFactory
                .receipt(proofFactory.certified(proofFactory.batch(first.head(), "Pay 900")))
                .encode();
        valid("forgery-stamped-today", join(stamp(now, forged), forged), "'conclusive':false");
        Renewal backdated = stamp(proofFactory, forged);
        valid("forgery-with-a-forged-stamp", join(backdated, forged), now.roster, "'conclusive':false");
        invalid("forgery-under-a-true-stamp", join(anchored(timely), forged), "for another file");
        QuorumProof borrowed = backdated
                .stamp()
                .certificate()
                .with(anchored(timely).stamp().certificate().anchor());
        var underATrueAnchor = new Renewal(
                now.rosterProof(),
                backdated.path(),
                new CertifiedRange(backdated.stamp().batches(), borrowed));
        invalid("forged-stamp-under-a-true-anchor", join(underATrueAnchor, forged), "does not extend");
        // A lying leader can give a topic's batch an old epoch.
        Slice record = proofFactory.slice(
                ProofFactory.PARTITION,
                0,
                timely.stamp().first().slice(0).records().toList());
        var inATopic =
                new Renewal(now.rosterProof(), timely.path(), now.certified(proofFactory.batch(genesis, record)));
        invalid("stamp-in-a-topic", join(inATopic, receipt), "not from the governance log");
        invalid("renewed-twice", join(timely, join(timely, receipt)), "cannot read");
        invalid("cut-in-its-renewal", resized(timely.prefix(), -1), "in its renewal");
        invalid(
                "altered-original",
                join(timely, replace(receipt, "Pay 100", "Pay 900")),
                "not the one that was logged");
        return vectors;
    }

    /** For the second file of three. */
    private Renewal stamp(ProofFactory exchange, byte[] file) {
        Digest leaf;
        try {
            leaf = Renewal.examine(new ByteArrayInputStream(file), founding, ProofFiles.Listener.NONE)
                    .leaf();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var tree = new MerkleTree(List.of(founding.exchange(), leaf, founding.exchange()));
        CertifiedRange stamp = exchange.certified(exchange.command(new ArchiveStamp(tree.root())));
        return new Renewal(
                exchange.rosterProof(), new InclusionProof(1, 3, tree.path(1).siblings()), stamp);
    }

    private Renewal anchored(Renewal old) {
        Batch batch = old.stamp().last();
        Anchor anchor = now.anchor(Collections.nCopies((int) batch.height(), batch), batch.height(), 1);
        return new Renewal(
                now.rosterProof(),
                old.path(),
                new CertifiedRange(List.of(batch), old.stamp().certificate().with(anchor)));
    }

    private static byte[] join(Renewal renewal, byte[] file) {
        return new ByteWriter().raw(renewal.prefix()).raw(file).toArray();
    }
}
