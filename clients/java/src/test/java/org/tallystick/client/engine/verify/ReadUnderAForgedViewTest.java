package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.CertifiedLog;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** The first three members' keys have leaked. A subscriber reads one anchored batch, and only then hears what a recovery kept. */
class ReadUnderAForgedViewTest {
    private static final int PARTITION = Catalog.GOVERNANCE_PARTITION;
    private static final long AFTER_RECOVERY_1 = LeaderSchedule.firstViewOf(1, 7);
    private static final Digest OTHER = new Digest(1, 2, 3, 4);

    // The first signers of a quorum that the thieves can make, and of one that they cannot.
    private static final int THIEVES = 0;
    private static final int IN_USE = 2;

    private final CertifiedLog log = new ScriptedExchange().log;
    private final MemberSet members = MemberSet.of(log.newApp("desk"), ClientOptions.DEFAULT);
    private final TrustedRoster trusted =
            new TrustedRoster(withThreeKeysRetired(), members, new ProofCache(64), same -> same, grown -> {});
    private final KnownRecovery known = new KnownRecovery(trusted, 0);
    private final Cursor cursor =
            new Cursor(trusted, new TopicPartition("topic", 0), PARTITION, Start.beginning(), known);

    @Test
    void aBatchFromAfterTheRecoveryIsNotTakenForALostOne() throws InvalidProofException {
        readInView0(THIEVES, IN_USE);
        hear(new RecoveryBases(1, List.of(new RecoveryBases.Base(PARTITION, 0, 0, OTHER))));

        assertThatCode(cursor::checkNothingReadIsLost).doesNotThrowAnyException();
    }

    @Test
    void norForAnAncestorOfWhatAFurtherRecoveryHasBroughtBack() throws InvalidProofException {
        readInView0(THIEVES, IN_USE);
        hear(new RecoveryBases(2, List.of(new RecoveryBases.Base(PARTITION, 0, 2, OTHER))));

        assertThatThrownBy(cursor::checkNothingReadIsLost).isInstanceOf(ClientException.class);
    }

    @Test
    void aMadeUpAnchorDoesNotHideTheLossOfABatchWhoseCertificateStandsAlone() throws InvalidProofException {
        readInView0(IN_USE, THIEVES);
        hear(new RecoveryBases(1, List.of(new RecoveryBases.Base(PARTITION, 0, 0, OTHER))));

        assertThatThrownBy(cursor::checkNothingReadIsLost).isInstanceOf(ClientException.class);
    }

    /** The library would look there for the effect of a command that was logged after the recovery, and say that it had none. */
    @Test
    void norDoesItPassALostGovernanceLogOffAsTheNewOne() throws InvalidProofException {
        var governance = new GovernanceLog(trusted);
        governance.append(inView0(IN_USE, THIEVES));

        assertThat(governance.recovery()).isZero();
    }

    @Test
    void butAnAnchorOnWhichTheCertificateRestsDoesShowTheRecovery() throws InvalidProofException {
        var governance = new GovernanceLog(trusted);
        governance.append(inView0(THIEVES, IN_USE));

        assertThat(governance.recovery()).isOne();
    }

    @Test
    void unlessTheThievesHaveMadeThatAnchorToo() {
        var governance = new GovernanceLog(trusted);

        assertThatThrownBy(() -> governance.append(inView0(THIEVES, THIEVES)))
                .isInstanceOf(InvalidProofException.class);
        assertThat(governance.recovery()).isZero();
    }

    @Test
    void norCanTheyDateALostBatchAfterTheRecoveryOnItsTrueAnchor() {
        log.of(PARTITION).clear();
        Batch lost = log.checkpoint(PARTITION, 0, 1, RowRemoval.NONE).first();
        Batch next = log.checkpoint(PARTITION, 0, 2, RowRemoval.NONE).first();
        var anchor = new Anchor(
                log.proveHistory(PARTITION, 1, 1), CertifiedCheckpoint.of(log.certify(next, 0, IN_USE, 5), 0));
        var redated = new CertifiedRange(
                List.of(lost),
                log.certify(lost, AFTER_RECOVERY_1, THIEVES, 5).certificate().with(anchor));

        assertThatThrownBy(() -> new GovernanceLog(trusted).append(redated))
                .hasMessageContaining("later view than its anchor");
    }

    @Test
    void aTrimPointFromAfterTheRecoveryIsNotTakenForALostOne() throws InvalidProofException {
        log.of(PARTITION).clear();
        log.checkpoint(PARTITION, 0, 1, RowRemoval.NONE);
        Batch trim = log.checkpoint(PARTITION, 1, 2, RowRemoval.NONE).first();
        cursor.onTrimmed(CertifiedCheckpoint.of(anchoredInView0(trim, THIEVES, IN_USE), 0), 0);
        hear(new RecoveryBases(1, List.of(new RecoveryBases.Base(PARTITION, 0, 0, OTHER))));

        assertThatCode(cursor::checkNothingReadIsLost).doesNotThrowAnyException();
    }

    private void readInView0(int firstSigner, int firstSignerOfAnchor) throws InvalidProofException {
        cursor.onDelivered(inView0(firstSigner, firstSignerOfAnchor), new Message.Source(0, false));
    }

    private CertifiedRange inView0(int firstSigner, int firstSignerOfAnchor) {
        log.of(PARTITION).clear();
        return anchoredInView0(
                log.checkpoint(PARTITION, 0, 1, RowRemoval.NONE).first(), firstSigner, firstSignerOfAnchor);
    }

    /** The log's last batch, anchored in a further checkpoint from after recovery 1. */
    private CertifiedRange anchoredInView0(Batch last, int firstSigner, int firstSignerOfAnchor) {
        Batch next =
                log.checkpoint(PARTITION, 0, last.height() + 1, RowRemoval.NONE).first();
        var anchor = new Anchor(
                log.proveHistory(PARTITION, last.height(), last.height()),
                CertifiedCheckpoint.of(log.certify(next, AFTER_RECOVERY_1, firstSignerOfAnchor, 5), 0));
        return new CertifiedRange(
                List.of(last),
                log.certify(last, 0, firstSigner, 5).certificate().with(anchor));
    }

    private void hear(RecoveryBases kept) {
        trusted.learnRecovery(0, 0, log.sign(kept, 5));
        known.conclude(Collections.nCopies(5, kept.number()));
    }

    private Roster withThreeKeysRetired() {
        var random = new SplittableRandom(2);
        Roster roster = log.roster;
        for (int member = 0; member < 3; member++) {
            NodeEntry old = roster.group(0).node(member);
            var next = new NodeEntry(PrivateKeys.generate(random).publicKeys(), old.peerAddress(), old.clientAddress());
            var change = new SeatChange(
                    member + 1, member, roster.members().get(member), true, List.of(new SeatChange.Node(0, next)));
            roster = roster.with(new Amendment(change, 10 + member, null));
        }
        return roster;
    }
}
