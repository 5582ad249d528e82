package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.MemberRows;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;

/** Each false proof here would make a client send a message again that is in the log, or may yet get there. */
class FinalSequenceTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final Verifier verifier = new Verifier(exchange.log.roster, new SignatureCache(64));
    private final PublisherEngine engine = exchange.app().engine.newPublisher(PublisherOptions.DEFAULT);
    private final PublisherId publisher;
    private final MemberRows rows;

    FinalSequenceTest() {
        var receipt = engine.send(text("logged"));
        exchange.runUntil(receipt::isDone);
        publisher = receipt.join().publisher();
        long session = receipt.join().proof().header().session();
        rows = new SequenceTable(List.of(new SequenceEntry(publisher, session, 1))).prove(publisher.rowKey());
    }

    private CertifiedCheckpoint checkpointAt(long timeMillis, long removedUpToMillis) {
        var removal = new RowRemoval(removedUpToMillis, timeMillis, RowRemoval.NONE.rows());
        return CertifiedCheckpoint.of(exchange.log.checkpoint(FIRST_ID, 0, timeMillis, removal), 0);
    }

    @Test
    void aCheckpointFromTheExpiryOnProvesHowFarTheIdCame() throws InvalidProofException {
        long expiry = publisher.expiresAtMillis();
        var proof = new FinalSequenceProof(rows, checkpointAt(expiry, expiry - 1));

        assertThat(verifier.verify(proof, publisher)).isEqualTo(1);
        assertThat(verifier.verify(proof, new PublisherId(publisher.app(), 1, expiry)))
                .isZero();
        assertThatThrownBy(() -> verifier.verify(
                        new FinalSequenceProof(new MemberRows(rows.hashes(), List.of()), proof.checkpoint()),
                        publisher))
                .hasMessageContaining("not the checkpoint's");
    }

    @Test
    void oneInWhichARenewalHasTheRowDoesNotShowTheIdAsAbsent() {
        exchange.runFor(8 * 60_000);
        SliceHeader renewal =
                exchange.await(engine.send(text("renewed"))).proof().header();
        var table = new SequenceTable(rows.entries());
        table.add(renewal);
        var proof =
                new FinalSequenceProof(table.prove(publisher.rowKey()), checkpointAt(publisher.expiresAtMillis(), 0));

        assertThatThrownBy(() -> verifier.verify(proof, publisher)).hasMessageContaining("has taken over");
    }

    @Test
    void oneFromBeforeTheExpiryProvesNothing() {
        var proof = new FinalSequenceProof(rows, checkpointAt(publisher.expiresAtMillis() - 1, 0));

        assertThatThrownBy(() -> verifier.verify(proof, publisher)).hasMessageContaining("had not expired");
    }

    @Test
    void norDoesOneByWhichTheRowMayHaveGone() {
        long expiry = publisher.expiresAtMillis();
        var proof = new FinalSequenceProof(rows, checkpointAt(expiry + 200_000, expiry));

        assertThatThrownBy(() -> verifier.verify(proof, publisher)).hasMessageContaining("may have been removed");
    }
}
