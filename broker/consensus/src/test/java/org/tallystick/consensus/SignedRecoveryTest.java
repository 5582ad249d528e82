package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Which signatures prove a recovery, and how they reach the nodes that lack them. */
class SignedRecoveryTest {
    private static final List<Integer> QUORUM = List.of(0, 1, 2, 3, 4);
    private static final RecoveryBases EMPTY = new RecoveryBases(1, List.of());
    private static final int REBUILT = 6;

    private final MemoryExchange exchange = new MemoryExchange(2);

    @Test
    void itTakesAQuorumForTheseBasesOfThisGroup() {
        SignedRecovery signed = exchange.sign(1, EMPTY, QUORUM);
        var otherBases = new RecoveryBases(1, List.of(new RecoveryBases.Base(1, 0, 1, new Digest(1, 2, 3, 4))));

        assertThat(signed.signersInUse(exchange.roster, 1)).isEqualTo(5);
        assertThat(signed.signersInUse(exchange.roster, 0)).isZero();
        assertThat(exchange.sign(1, EMPTY, QUORUM.subList(0, 4)).signersInUse(exchange.roster, 1))
                .isZero();
        assertThat(new SignedRecovery(signed.approved(), otherBases).signersInUse(exchange.roster, 1))
                .isZero();
    }

    @Test
    void aSignatureInAnothersNameDoesNotFillTheQuorum() {
        ApprovedRecovery four = exchange.sign(0, EMPTY, QUORUM.subList(0, 4)).approved();
        var approvals = new ArrayList<>(four.approvals());
        approvals.add(new ApprovedRecovery.Approval(4, approvals.getFirst().signature()));

        assertThat(new SignedRecovery(new ApprovedRecovery(four.plan(), approvals), EMPTY)
                        .signersInUse(exchange.roster, 0))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "2, 3", "3, 0", "5, 0"})
    void moreThanTwoOfTheKeysMustBeInUse(int retired, int counted) {
        var random = new Random(4711);
        Roster roster = exchange.roster;
        for (int member = 0; member < retired; member++) {
            var holder = new Member(
                    roster.memberName(member), SigningKey.generate(random).verifyingKey());
            roster = roster.with(
                    new Amendment(new SeatChange(member + 1, member, holder, true, List.of()), 10 + member, null));
        }

        assertThat(exchange.sign(0, EMPTY, QUORUM).signersInUse(roster, 0)).isEqualTo(counted);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneMemberThatShowsThemIsEnough(int group) {
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(group, member).isUp = false);
        exchange.start(group, 0, List.of(exchange.enacted(group, 1, EMPTY)));
        exchange.start(group, REBUILT, List.of());
        exchange.runFor(SECOND);
        assertThat(exchange.node(group, REBUILT).replica.enactedRecovery())
                .as("before it is sure of its roster")
                .isZero();

        // These have no signatures to show.
        exchange.node(group, 0).isUp = false;
        List.of(1, 2, 3).forEach(member -> exchange.start(group, member, List.of()));
        exchange.runFor(SECOND);

        assertThat(exchange.node(group, REBUILT).replica.enactedRecovery()).isOne();
    }

    /** The three members that have the signatures are heard first. */
    @Test
    void ifSomeOfTheKeysAreRetiredANodeFirstMakesSureOfItsRoster() {
        JournalRecord enacted = exchange.enacted(1, 1, EMPTY);
        List.of(2, 3).forEach(exchange::rotateAuthority);
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(1, member).isUp = false);
        List.of(0, 1, 2).forEach(member -> exchange.start(1, member, List.of(enacted)));
        exchange.start(1, REBUILT, List.of());
        exchange.runFor(SECOND);
        assertThat(exchange.node(1, REBUILT).replica.enactedRecovery()).isZero();

        List.of(0, 1, 2).forEach(member -> exchange.node(1, member).isUp = false);
        exchange.start(1, 3, List.of());
        exchange.runFor(SECOND);

        assertThat(exchange.node(1, REBUILT).replica.gauges().recoverySigners()).isEqualTo(3);
    }

    /** Member 0 signed a plan that was dropped. Members 1 and 2 lie, and complete it with the retired keys of 3 and 4. */
    @Test
    void anEmptyNodeFollowsNoPlanThatLiarsHaveCompletedWithRetiredKeys() {
        JournalRecord neverEnacted = exchange.enacted(1, 1, EMPTY);
        List.of(3, 4).forEach(exchange::rotateAuthority);

        List.of(1, 2).forEach(liar -> exchange.start(1, liar, List.of(neverEnacted)));
        exchange.start(1, REBUILT, List.of());
        exchange.runFor(5 * SECOND);

        assertThat(exchange.node(1, REBUILT).replica.enactedRecovery()).isZero();
    }

    @Test
    void aRebuiltNodeFollowsARecoveryThoughThreeOfItsSignersHaveNewKeys() {
        JournalRecord enacted = exchange.enacted(1, 1, EMPTY);
        IntStream.range(0, MEMBERS).forEach(member -> exchange.start(1, member, List.of(enacted)));
        List.of(2, 3, 4).forEach(exchange::rotateAuthority);

        exchange.start(1, REBUILT, List.of());
        exchange.runFor(30 * SECOND);

        assertThat(exchange.node(1, REBUILT).replica.enactedRecovery()).isOne();
    }

    /** The liars and their rival of the same number are heard first. */
    @Test
    void norDoesSuchAPlanKeepItFromTheOneThatWasEnacted() {
        JournalRecord enacted = exchange.enacted(1, 1, EMPTY);
        JournalRecord rival = exchange.enacted(
                1, 1, new RecoveryBases(1, List.of(new RecoveryBases.Base(1, 0, 1, new Digest(1, 2, 3, 4)))));
        List.of(3, 4).forEach(exchange::rotateAuthority);
        List.of(1, 2).forEach(liar -> exchange.start(1, liar, List.of(rival)));
        exchange.start(1, REBUILT, List.of());
        exchange.runFor(SECOND);

        List.of(3, 4, 5).forEach(member -> exchange.start(1, member, List.of(enacted)));
        exchange.runFor(5 * SECOND);

        assertThat(exchange.node(1, REBUILT).journal())
                .filteredOn(JournalRecord.RecoveryStatus.class::isInstance)
                .map(status -> ((JournalRecord.RecoveryStatus) status).enacted())
                .containsOnly(EMPTY);
    }

    @Test
    void fewerThanAQuorumCannotMakeOneUpWithRetiredKeys() {
        JournalRecord madeUp = exchange.enacted(1, 1, EMPTY);
        List.of(2, 3, 4).forEach(exchange::rotateAuthority);
        List.of(0, 1, 2, 3).forEach(member -> exchange.start(1, member, List.of(madeUp)));

        exchange.start(1, REBUILT, List.of());
        exchange.runFor(5 * SECOND);

        assertThat(exchange.node(1, REBUILT).replica.enactedRecovery()).isZero();
    }

    @Test
    void sixThatLackThemAreNotUntilOneEnactsAgain() {
        startAsAfterAnUpgrade();

        var journal = new ArrayList<>(exchange.node(1, 0).journal());
        journal.add(exchange.enacted(1, 1, EMPTY));
        exchange.start(1, 0, journal);

        assertThatAllCanProveIt();
    }

    @Test
    void orUntilTheGovernanceLogListsThePlan() {
        startAsAfterAnUpgrade();

        exchange.node(0, 0)
                .submit(exchange.slice(
                        0,
                        Catalog.GOVERNANCE_PARTITION,
                        exchange.app(0, Courier.NAME),
                        0,
                        0,
                        exchange.sign(1, EMPTY, QUORUM).approved().encode()));

        assertThatAllCanProveIt();
    }

    private void startAsAfterAnUpgrade() {
        for (int member = 0; member < REBUILT; member++) {
            exchange.start(1, member, List.of(new JournalRecord.RecoveryStatus(1, 1, EMPTY)));
        }
        exchange.runFor(5 * SECOND);
        assertThat(exchange.node(1, REBUILT).replica.enactedRecovery()).isZero();
    }

    private void assertThatAllCanProveIt() {
        exchange.runFor(5 * SECOND);
        for (int member = 0; member < MEMBERS; member++) {
            exchange.start(1, member, exchange.node(1, member).journal());
            assertThat(exchange.node(1, member).replica.gauges().recoverySigners())
                    .isEqualTo(5);
        }
    }
}
