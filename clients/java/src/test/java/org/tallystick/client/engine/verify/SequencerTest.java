package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.CertifiedLog;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.EndedRows;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.wire.ToClient;

/** Drives a sequencer by hand, as a faulty sender might. Its one message is in a slice, under an ID that then expires. */
class SequencerTest implements Sequencer.Results<OutgoingRecord>, Sequencer.Listener<OutgoingRecord> {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final CertifiedLog log = exchange.log;
    private final Identity identity = log.newApp("desk");
    private final PublisherId publisher =
            new PublisherId(identity.credential().app(), 1, exchange.wallMillis() + 60_000);
    private final TrustedRoster trusted = new TrustedRoster(
            log.roster, MemberSet.of(identity, ClientOptions.DEFAULT), new ProofCache(64), known -> known, grown -> {});
    private final OutgoingRecord message = new OutgoingRecord(new byte[] {7}, null) {};
    private final List<String> outcomes = new ArrayList<>();
    private final Sequencer<OutgoingRecord> sequencer =
            new Sequencer<>(FIRST_ID, trusted, new OneId(publisher), this, this);

    @BeforeEach
    void learnTheTopic() {
        trusted.learnHosts(log.catalog.topic(ScriptedExchange.TOPIC).orElseThrow());
    }

    private InFlightSlice<OutgoingRecord> cut() {
        sequencer.add(message);
        return sequencer.cut(Limits.MIB, Limits.MIB);
    }

    @Test
    void fourSignaturesAcknowledgeNothingAndFiveDo() throws InvalidProofException {
        InFlightSlice<OutgoingRecord> cut = cut();
        List<Authorship> shares = Authorship.sign(
                log.roster.exchange(), identity.credential(), identity.keys().signing(), List.of(cut.header));
        var slice = new Slice(cut.header, shares.get(0), cut.records);

        assertThatThrownBy(() -> sequencer.onLogged(ToClient.Logged.of(log.certify(slice, 0, 4), 0, 0)))
                .isInstanceOf(InvalidProofException.class);
        assertThat(outcomes).isEmpty();

        sequencer.onLogged(ToClient.Logged.of(log.certify(slice, 0, 5), 0, 0));
        assertThat(outcomes).containsExactly("acknowledged");
    }

    @Test
    void commandsThatGatherGetASliceEach() {
        var commands = new Sequencer<>(Catalog.GOVERNANCE_PARTITION, trusted, new OneId(publisher), this, this);
        commands.add(new OutgoingRecord(new byte[2 * Catalog.MAX_COMMAND_BYTES], null) {});
        commands.add(new OutgoingRecord(new byte[2 * Catalog.MAX_COMMAND_BYTES], null) {});

        assertThat(commands.cut(Limits.MIB, Limits.MIB).header.count()).isOne();
    }

    @Test
    void aMessageCanBeWithdrawnOnlyUntilItIsInASlice() {
        sequencer.add(message);
        assertThat(sequencer.withdraw(message)).isTrue();

        cut();
        assertThat(sequencer.withdraw(message)).isFalse();
    }

    @Test
    void anAbsenceCountsOnlyOnceTheGovernanceLogReachesItsCheckpoint() throws InvalidProofException {
        cut();
        ProvenAbsence absence = absence(publisher, FIRST_ID);

        sequencer.onAbsent(absence, new Catalog(log.roster));
        assertThat(outcomes).isEmpty();

        sequencer.onAbsent(absence, log.catalog);
        assertThat(outcomes).containsExactly("ID_EXPIRED");
    }

    @Test
    void theAbsenceOfAnotherIdOrInAnotherPartitionSettlesNothing() throws InvalidProofException {
        cut();

        sequencer.onAbsent(
                absence(new PublisherId(publisher.app(), 2, publisher.expiresAtMillis()), FIRST_ID), log.catalog);
        sequencer.onAbsent(absence(publisher, SECOND_ID), log.catalog);
        sequencer.onAbsent(new ProvenAbsence(trusted, publisher, FIRST_ID), log.catalog);

        assertThat(outcomes).isEmpty();
    }

    @Test
    void anAbsenceSettlesNothingOnceARevocationMayHaveRemovedTheRow() throws InvalidProofException {
        cut();
        var revocation =
                new Motion(0, 1, exchange.wallMillis() + 60_000, "", List.of(new Revoke("member-0", "desk", null)));
        exchange.write(
                Catalog.GOVERNANCE_PARTITION, List.of(log.open(revocation).encode()));

        sequencer.onAbsent(absence(publisher, FIRST_ID), log.catalog);

        assertThat(outcomes).isEmpty();
    }

    @Test
    void norIfARecoveryHasLostThatRevocation() throws InvalidProofException {
        cut();
        RowKey key = publisher.rowKey();
        var lost = EndedRows.of(key, 1, new Digest(1, 2, 3, 4));

        sequencer.onAbsent(absence(publisher, FIRST_ID, lost), log.catalog);

        assertThat(outcomes).isEmpty();
    }

    /** From a checkpoint without rows, made when the ID expires and at the present governance height. */
    private ProvenAbsence absence(PublisherId id, int partition, EndedRows... ended) throws InvalidProofException {
        var removal = new RowRemoval(0, id.expiresAtMillis(), RowRemoval.NONE.rows(), List.of(ended));
        CertifiedRange range = log.checkpoint(
                partition, 0, id.expiresAtMillis(), log.catalog.head().height(), removal);
        var proof = new FinalSequenceProof(
                new SequenceTable(List.of()).prove(id.rowKey()), CertifiedCheckpoint.of(range, 0));
        var absence = new ProvenAbsence(trusted, id, partition);
        absence.accept(new ToClient.FinalSequence(1, partition, proof));
        assertThat(absence.isShown()).isTrue();
        return absence;
    }

    private record OneId(PublisherId id) implements Sequencer.Ids {
        @Override
        public PublisherId current(int partition) {
            return id;
        }

        @Override
        public boolean areRenewed() {
            return false;
        }

        @Override
        public boolean hasSurelyExpired(PublisherId publisher, int partition) {
            return false;
        }

        @Override
        public long firstSession() {
            return 1;
        }

        @Override
        public boolean isSessionFixed() {
            return true;
        }

        @Override
        public void onAcknowledged(long timeMillis) {}

        @Override
        public boolean isOfASuccessor(long session, long timeMillis, int level) {
            return false;
        }

        @Override
        public long sessionAbove(long logged) {
            return logged + 1;
        }
    }

    @Override
    public boolean isWanted(OutgoingRecord any) {
        return true;
    }

    @Override
    public void acknowledge(OutgoingRecord any, LoggedRecord logged) {
        outcomes.add("acknowledged");
    }

    @Override
    public void fail(OutgoingRecord any, ClientException error) {
        outcomes.add(error.failure().name());
    }

    @Override
    public void release(OutgoingRecord any) {
        outcomes.add("released");
    }

    @Override
    public void onSettled(InFlightSlice<OutgoingRecord> slice, boolean isNumberLogged) {}

    @Override
    public boolean mayGetRoomIn(int partition) {
        return false;
    }

    @Override
    public void onRenumbered(int times) {}

    @Override
    public void onFenced(ClientException error) {}

    @Override
    public void onNotAuthentic(ClientException error) {}
}
