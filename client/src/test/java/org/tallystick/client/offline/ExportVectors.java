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
import org.tallystick.ledger.proof.Provenance;
import org.tallystick.ledger.roster.Credential;

final class ExportVectors extends Vector.Maker {
    List<Vector> make() throws InvalidProofException {
        CertifiedRange start = mint.certified(first);
        CertifiedRange rest = mint.certified(second, third);
        CertifiedRange checkpoint = mint.certified(mint.checkpoint(List.of(first, second, third)));
        byte[] good = export(mint, start, rest, checkpoint);
        valid(
                "whole-log",
                good,
                "'topic':'customs.releases','partition':1,'group':0,'firstOffset':'0','nextOffset':'7','firstHeight':'1','lastHeight':'4'");
        valid("from-the-middle", export(mint, rest), "'firstOffset':'5','nextOffset':'7'");
        valid("only-a-checkpoint", export(mint, checkpoint), "'firstOffset':'7','nextOffset':'7'");
        CraftedSignatures.badKeys(mint.app.signing()).forEach((name, key) -> {
            Batch batch = mint.batch(genesis, ReceiptVectors.underBadKey(mint, key), mint.slice(0, "Signed"));
            valid("unsigned-" + name, export(mint, mint.certified(batch)), "'unsigned':'2'");
        });
        invalid("no-parts", export(mint), "empty");
        invalid("without-its-end", resized(good, -4), "what follows the batch at height 4");
        invalid("bytes-left-over", resized(good, 1), "after the export's end");
        invalid("altered-record", replace(good, "Pay 200", "Pay 900"), "damaged in the batch at height 3 (offset 6)");
        invalid("part-missing", export(mint, start, checkpoint), "comes where height 2 should");
        invalid("part-twice", export(mint, start, start), "comes where height 2 should");
        invalid("batch-missing", export(mint, mint.certified(first, third)), "comes where height 2 should");
        invalid("another-exchange", export(mint, rest), new Mint("rival", 7).roster, "signature is wrong");
        Batch rival = mint.batch(genesis, "Release MSKU-6666");
        invalid("two-histories", export(mint, mint.certified(rival), rest), "as its parent");
        var weak = new CertifiedRange(List.of(first), mint.votes(Phase.ATTEST, 1, first, 0, 1, 2, 3));
        invalid("first-part-uncertified", export(mint, weak, rest), "height 1 (offsets 0 to 4) is not certified");
        var elsewhere = new ChainHead(Mint.PARTITION, 0, 0, 0, 0, first.hash());
        invalid("false-start", export(mint, mint.certified(mint.batch(elsewhere, "x"))), "does not begin a log");
        var early = new ChainHead(Mint.PARTITION, 1, 5, 0, 0, first.hash());
        Batch backdated = Batch.after(early, 0, 0, 1, 0, second.slices());
        invalid("time-falls", export(mint, start, mint.certified(backdated)), "an offset or a time");

        Mint grown = Mint.ofSeven();
        grown.addGroup();
        Batch ofGroupOne = grown.batch(first.head(), "From group 1");
        valid("added-group", export(grown, grown.certified(ofGroupOne)), "'firstHeight':'2'");
        invalid(
                "two-groups",
                export(grown, grown.certified(ofGroupOne), mint.certified(mint.batch(ofGroupOne.head(), "x"))),
                "another group");

        Mint later = rotated(4);
        valid(
                "across-changes",
                export(later, start, later.certified(later.batch(first.head(), "Later"))),
                "'conclusive':true");
        valid("keys-retired", export(later, start, rest), "'conclusive':false");
        CertifiedRange ofLate = later.certified(later.batch(genesis, "Later"));
        valid(
                "placement-keys-retired",
                export(new Provenance(later.setting(), mint.placement()), ofLate),
                "'conclusive':false");

        invalid(
                "another-topic",
                export(new Provenance(mint.setting(), mint.prove(mint.placements(), 2)), start),
                "not in the topic");
        invalid("altered-topic", replace(good, Mint.TOPIC, "customs.refusals"), "not in the checkpoint");
        invalid(
                "another-groups-partition",
                export(new Provenance(grown.setting(), mint.placement()), grown.certified(ofGroupOne)),
                "another group hosts");
        Credential selfMade = Credential.issue(
                founding.exchange(), mint.app.signing(), mint.credential().app());
        Batch impostors = mint.batch(first.head(), mint.slice(5, "True"), mint.slice(selfMade, "False"));
        invalid("app-issued-by-nobody", export(mint, start, mint.certified(impostors)), "credential is not from");
        Mint succeeded = Mint.ofSeven();
        succeeded.changeSeat(0, "newcomer");
        valid(
                "across-a-succession",
                export(succeeded, start, succeeded.certified(succeeded.batch(first.head(), "Ours"))),
                "'nextOffset':'6'");
        Batch leftOver = succeeded.batch(first.head(), mint.slice(5, "Theirs"));
        invalid(
                "former-members-app-afterwards",
                export(succeeded, start, succeeded.certified(leftOver)),
                "credential is not from");
        return vectors;
    }

    private static byte[] export(Mint exchange, CertifiedRange... ranges) {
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
