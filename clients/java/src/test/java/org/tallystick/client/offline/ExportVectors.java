package org.tallystick.client.offline;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.trust.Provenance;

final class ExportVectors extends ProofVector.Maker {
    List<ProofVector> make() throws InvalidProofException {
        CertifiedRange start = proofFactory.certified(first);
        CertifiedRange rest = proofFactory.certified(second, third);
        CertifiedRange checkpoint = proofFactory.certified(proofFactory.checkpoint(List.of(first, second, third)));
        byte[] good = export(proofFactory, start, rest, checkpoint);
        valid(
                "whole-log",
                good,
                "'topic':'customs.releases','partition':1,'group':0,'firstOffset':'0','nextOffset':'7','firstHeight':'1','lastHeight':'4'");
        valid("from-the-middle", export(proofFactory, rest), "'firstOffset':'5','nextOffset':'7'");
        valid("only-a-checkpoint", export(proofFactory, checkpoint), "'firstOffset':'7','nextOffset':'7'");
        CraftedSignatures.badKeys(proofFactory.app.signing()).forEach((name, key) -> {
            Batch batch = proofFactory.batch(
                    genesis, ReceiptVectors.underBadKey(proofFactory, key), proofFactory.slice(0, "Signed"));
            valid("unsigned-" + name, export(proofFactory, proofFactory.certified(batch)), "'unsigned':'2'");
        });
        invalid("no-parts", export(proofFactory), "empty");
        invalid("without-its-end", resized(good, -4), "what follows the batch at height 4");
        invalid("bytes-left-over", resized(good, 1), "after the export's end");
        invalid("altered-record", replace(good, "Pay 200", "Pay 900"), "damaged in the batch at height 3 (offset 6)");
        invalid("part-missing", export(proofFactory, start, checkpoint), "comes where height 2 should");
        invalid("part-twice", export(proofFactory, start, start), "comes where height 2 should");
        invalid(
                "batch-missing",
                export(proofFactory, proofFactory.certified(first, third)),
                "comes where height 2 should");
        invalid(
                "another-exchange",
                export(proofFactory, rest),
                new ProofFactory("rival", 7).roster,
                "signature is wrong");
        Batch rival = proofFactory.batch(genesis, "Release MSKU-6666");
        invalid("two-histories", export(proofFactory, proofFactory.certified(rival), rest), "as its parent");
        var weak = new CertifiedRange(List.of(first), proofFactory.votes(Phase.ATTEST, 1, first, 0, 1, 2, 3));
        invalid(
                "first-part-uncertified",
                export(proofFactory, weak, rest),
                "height 1 (offsets 0 to 4) is not certified");
        var elsewhere = new ChainHead(ProofFactory.PARTITION, 0, 0, 0, 0, first.hash());
        invalid(
                "false-start",
                export(proofFactory, proofFactory.certified(proofFactory.batch(elsewhere, "x"))),
                "does not begin a log");
        var early = new ChainHead(ProofFactory.PARTITION, 1, 5, 0, 0, first.hash());
        Batch backdated = Batch.after(early, 0, 0, 1, 0, second.slices());
        invalid("time-falls", export(proofFactory, start, proofFactory.certified(backdated)), "an offset or a time");

        ProofFactory grown = ProofFactory.ofSeven();
        grown.addGroup();
        Batch ofGroupOne = grown.batch(first.head(), "From group 1");
        valid("added-group", export(grown, grown.certified(ofGroupOne)), "'firstHeight':'2'");
        invalid(
                "two-groups",
                export(
                        grown,
                        grown.certified(ofGroupOne),
                        proofFactory.certified(proofFactory.batch(ofGroupOne.head(), "x"))),
                "another group");

        ProofFactory later = rotated(4);
        valid(
                "across-changes",
                export(later, start, later.certified(later.batch(first.head(), "Later"))),
                "'conclusive':true");
        valid("keys-retired", export(later, start, rest), "'conclusive':false");
        CertifiedRange ofLate = later.certified(later.batch(genesis, "Later"));
        valid(
                "placement-keys-retired",
                export(new Provenance(later.rosterProof(), proofFactory.placement()), ofLate),
                "'conclusive':false");

        invalid(
                "another-topic",
                export(
                        new Provenance(proofFactory.rosterProof(), proofFactory.prove(proofFactory.placements(), 2)),
                        start),
                "not in the topic");
        invalid("altered-topic", replace(good, ProofFactory.TOPIC, "customs.refusals"), "not in the checkpoint");
        invalid(
                "another-groups-partition",
                export(new Provenance(grown.rosterProof(), proofFactory.placement()), grown.certified(ofGroupOne)),
                "another group hosts");
        Credential selfMade = Credential.issue(
                founding.exchange(),
                proofFactory.app.signing(),
                proofFactory.credential().app());
        Batch impostors =
                proofFactory.batch(first.head(), proofFactory.slice(5, "True"), proofFactory.slice(selfMade, "False"));
        invalid(
                "app-issued-by-nobody",
                export(proofFactory, start, proofFactory.certified(impostors)),
                "credential is not from");
        ProofFactory succeeded = ProofFactory.ofSeven();
        succeeded.changeSeat(0, "newcomer");
        valid(
                "across-a-succession",
                export(succeeded, start, succeeded.certified(succeeded.batch(first.head(), "Ours"))),
                "'nextOffset':'6'");
        Batch leftOver = succeeded.batch(first.head(), proofFactory.slice(5, "Theirs"));
        invalid(
                "former-members-app-afterwards",
                export(succeeded, start, succeeded.certified(leftOver)),
                "credential is not from");
        return vectors;
    }

    static byte[] export(ProofFactory exchange, CertifiedRange... ranges) {
        return export(exchange.provenance(), ranges);
    }

    private static byte[] export(Provenance provenance, CertifiedRange... ranges) {
        try {
            var file = new ByteArrayOutputStream();
            var writer = new ExportWriter(file, provenance);
            for (CertifiedRange range : ranges) {
                writer.add(range);
            }
            writer.finish();
            return file.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
