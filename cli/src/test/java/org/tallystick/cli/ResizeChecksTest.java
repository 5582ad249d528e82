package org.tallystick.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** What the commands make of the nodes' answers around a new or vacated seat. The first seats state a counter, and the last are silent. */
class ResizeChecksTest {
    private static final long GIB = 1L << 30;
    private static final String USED = "shares.disk.used-bytes.0";
    private static final String CAUGHT_UP = "roster.candidate-caught-up";
    private static final String REACHED = "roster.candidate-reached";
    private static final String AWAITING = "roster.partitions-awaiting-rekey";

    private final Random random = new Random(1);

    @Test
    void aNewcomerMustFetchALongHistoryBeforeItsSeatBegins() {
        checks(4, 0, 4, Map.of(USED, GIB)).beforeEnacting(false);
        checks(4, 0, 4, Map.of(USED, 2 * GIB)).beforeApproving();
        checks(4, 0, 4, Map.of(USED, 2 * GIB, CAUGHT_UP, 1L, REACHED, 1L)).beforeEnacting(false);

        assertThatThrownBy(() -> checks(4, 0, 2, Map.of(USED, 2 * GIB, CAUGHT_UP, 1L, REACHED, 1L))
                        .beforeEnacting(false))
                .hasMessageContainingAll("yet to fetch", "joining");
        assertThatThrownBy(() -> checks(4, 0, 4, Map.of(USED, 2 * GIB, CAUGHT_UP, 1L, REACHED, 1L))
                        .beforeEnacting(true))
                .hasMessageContaining("Another proposal for this seat");
    }

    @Test
    void theLargerQuorumMustBeThereWithoutANewcomerThatIsNot() {
        checks(4, 1, 3, Map.of(CAUGHT_UP, 1L, REACHED, 1L)).beforeEnacting(false);

        assertThatThrownBy(() -> checks(4, 1, 0, Map.of()).beforeEnacting(false))
                .hasMessageContaining("5 members need 4 votes, and only 3");
        assertThatThrownBy(checks(4, 0, 2, Map.of("recovery.awaited", 1L))::beforeApproving)
                .hasMessageContaining("would halt");
        assertThatThrownBy(checks(5, 0, 2, Map.of(AWAITING, 9L))::beforeApproving)
                .hasMessageContaining("not complete")
                .hasMessageNotContaining("--overlap");
    }

    @Test
    void aNewcomerThatNoQuorumHasReachedIsNoVoter() {
        assertThatThrownBy(() ->
                        checks(4, 1, 3, Map.of(CAUGHT_UP, 1L, REACHED, 0L)).beforeEnacting(false))
                .hasMessageContainingAll("would halt", "No quorum has reached the node of member-4 at localhost:1");
        assertThatThrownBy(() ->
                        checks(4, 0, 4, Map.of(USED, 2 * GIB, CAUGHT_UP, 1L)).beforeEnacting(false))
                .hasMessageContainingAll("would count as a failed member", "No quorum has reached");
    }

    @Test
    void noMemberIsLeftBeyondItsShareAndNoRecoveryToTheLiars() {
        checks(8, 0, 8, Map.of("recovery.missing-signatures", 3L)).beforeApproving();

        assertThatThrownBy(checks(9, 0, 9, Map.of("recovery.missing-signatures", 3L))::beforeApproving)
                .hasMessageContainingAll("only 3 authority keys", "3 of 10");
        assertThatThrownBy(checks(4, 0, 2, Map.of(USED, 7 * GIB))::beforeApproving)
                .hasMessageContainingAll("member-0 holds 7", "fall to 6");
    }

    @Test
    void liarsAloneCannotKeepANewcomerOut() {
        checks(7, 0, 2, Map.of(USED, 7 * GIB, "recovery.missing-signatures", 5L, "recovery.awaited", 1L))
                .beforeApproving();
    }

    @Test
    void aLargerFIsBorneOnlyOnceEveryNodeIsDone() {
        assertThat(borne(4, 0, 0)).isEqualTo(" It bears 1 further fault.");
        assertThat(borne(5, 1, 0)).isEqualTo(" It bears no further fault.");
        assertThat(borne(6, 0, 6)).isEqualTo(" It bears 1 further fault.");
        assertThat(borne(7, 0, 1)).isEqualTo(" It bears 1 further fault until `tally roster status` succeeds.");
        assertThat(borne(7, 1, 0)).isEqualTo(" It bears 1 further fault.");
        assertThat(borne(7, 0, 0)).isEqualTo(" It bears 2 further faults.");
        assertThat(borne(9, 0, 9)).isEqualTo(" It bears 2 further faults.");
        // A silent founder may still be one of four, and would make up their quorum with two liars.
        assertThat(borne(9, 1, 0)).startsWith(" It bears 1 further fault");
    }

    @Test
    void aDeadLinkBetweenTwoVotersCountsAsAFault() {
        RosterProgress four = withADeadLink(progress(4, 0, 0, Map.of()));
        RosterProgress seven = withADeadLink(progress(7, 0, 0, Map.of()));

        assertThat(new ExchangeStatus(four.roster(), four.nodes()).faultsBorneBy(0))
                .isEqualTo(" It bears no further fault.");
        assertThat(new ExchangeStatus(seven.roster(), seven.nodes()).faultsBorneBy(0))
                .isEqualTo(" It bears 1 further fault.");
        assertThatThrownBy(() -> new ResizeChecks(four, newSeat(4), Collections.nCopies(4, GIB)).beforeEnacting(false))
                .hasMessageContaining("5 members need 4 votes, and only 3");
    }

    /** The first member does not hear the second. */
    private static RosterProgress withADeadLink(RosterProgress well) {
        var nodes = new ArrayList<>(well.nodes());
        NodeStatus first = requireNonNull(nodes.getFirst().status());
        List<Boolean> alive =
                IntStream.range(0, nodes.size()).mapToObj(other -> other != 1).toList();
        var deaf = new NodeStatus(
                Standing.CURRENT, 1, 0, 0, nodes.size() - 1, 0, 0, 0, 99, alive, List.of(), first.counters(), Map.of());
        nodes.set(0, new MemberStatus(0, 0, "member-0", deaf));
        return new RosterProgress(well.roster(), nodes);
    }

    @Test
    void thoseWhoStayMustBeTheSmallerQuorum() {
        leaving(4, 5, 1, Map.of()).beforeEnacting(false);
        leaving(0, 8, 2, Map.of()).beforeEnacting(false);

        assertThatThrownBy(leaving(0, 6, 2, Map.of())::beforeApproving)
                .hasMessageContaining("5 members need 4 votes, and only 3 of its nodes besides that of member-0");
    }

    @Test
    void aLeaveMayNotPutProvenLiarsOrARecoveryBeyondTheSmallerF() {
        Map<String, Long> twoLiars = Map.of("evidence.cases.1", 1L, "evidence.cases.2", 3L);
        leaving(1, 7, 0, twoLiars).beforeApproving();
        leaving(0, 8, 0, twoLiars).beforeApproving();
        leaving(0, 5, 0, Map.of("recovery.missing-signatures", 1L)).beforeApproving();

        assertThatThrownBy(leaving(0, 7, 0, twoLiars)::beforeApproving)
                .hasMessageContaining("evidence against member-1, member-2, and of 6 members only 1 may lie");
        assertThatThrownBy(leaving(0, 5, 0, Map.of("recovery.missing-signatures", 2L))::beforeApproving)
                .hasMessageContainingAll("only 2 authority keys", "Signing again");
    }

    @Test
    void theLeaverCountsAsAFaultUntilEveryNodeIsDone() {
        assertThat(borneAfterALeave(7, 0)).isEqualTo(" It bears 1 further fault.");
        assertThat(borneAfterALeave(7, 6)).isEqualTo(" It bears 1 further fault.");
        assertThat(borneAfterALeave(5, 0)).isEqualTo(" It bears 1 further fault.");
        assertThat(borneAfterALeave(5, 1))
                .isEqualTo(" It bears no further fault until `tally roster status` succeeds.");
        assertThat(borneAfterALeave(8, 7)).isEqualTo(" It bears 1 further fault until `tally roster status` succeeds.");
    }

    @Test
    void aGuestIsToldNoCountOfFaultsEvenIfTheLiarsShowItCounters() {
        RosterProgress complete = progress(7, 0, 0, Map.of());
        List<MemberStatus> shown = complete.nodes().stream()
                .map(node -> node.member() < 2
                        ? node
                        : new MemberStatus(
                                node.group(),
                                node.member(),
                                node.memberName(),
                                requireNonNull(node.status()).forAGuest()))
                .toList();

        assertThat(new ExchangeStatus(complete.roster(), shown).faultsBorneBy(0))
                .isEmpty();
    }

    @Test
    void aNewSeatIsNoRetiredKeyInTheWarningAtAChangeOfKeys() {
        Roster six = progress(6, 0, 0, Map.of()).roster();
        SeatChange first = seat(3, 0, six.members().get(0));
        SeatChange second = seat(4, 1, six.members().get(1));

        assertThat(WeakenedFiles.warningFor(six, first).orElseThrow())
                .contains("a period NOT CONCLUSIVE if it was exported before epoch 3 ")
                .doesNotContain("Receipts", "retired a key");
        assertThat(WeakenedFiles.warningFor(six.supposing(first), second).orElseThrow())
                .contains("member-0, member-1 will all have retired a key since epoch 0.", "before epoch 1 ");
    }

    @Test
    void aRefusalStandsOnlyIfTheSilentStaySilent() {
        var rounds = new ArrayDeque<>(List.of(progress(8, 3, 0, Map.of()), progress(8, 2, 0, Map.of())));
        RosterProgress.require(rounds::remove, RosterProgress::requireComplete);

        assertThatThrownBy(() ->
                        RosterProgress.require(() -> progress(8, 3, 0, Map.of()), RosterProgress::requireComplete))
                .hasMessageContainingAll("not complete", "No answer came from nodes of member-5, member-6, member-7.");
    }

    /** The last of so many members has left. */
    private String borneAfterALeave(int members, int unfinished) {
        RosterProgress before = progress(members, 0, unfinished, Map.of(AWAITING, 1L), members - 3);
        Roster roster =
                before.roster().with(new Amendment(SeatChange.leaving(members - 3, members - 1), members, null));
        return new ExchangeStatus(roster, before.nodes().subList(0, members - 1)).faultsBorneBy(0);
    }

    private ResizeChecks leaving(int seat, int members, int silent, Map<String, Long> statedByAll) {
        return new ResizeChecks(
                progress(members, silent, members, statedByAll),
                SeatChange.leaving(members - 3, seat),
                Collections.nCopies(members, Long.MAX_VALUE));
    }

    private String borne(int members, int silent, int unfinished) {
        RosterProgress progress = progress(members, silent, unfinished, Map.of(AWAITING, 1L));
        return new ExchangeStatus(progress.roster(), progress.nodes()).faultsBorneBy(0);
    }

    private ResizeChecks checks(int members, int silent, int stating, Map<String, Long> stated) {
        RosterProgress progress = progress(members, silent, stating, stated);
        return new ResizeChecks(progress, newSeat(members), Collections.nCopies(members, 6 * GIB));
    }

    private RosterProgress progress(int members, int silent, int stating, Map<String, Long> stated) {
        return progress(members, silent, stating, stated, members - 4);
    }

    private RosterProgress progress(int members, int silent, int stating, Map<String, Long> stated, long knownEpoch) {
        List<SeatChange> seats = IntStream.range(0, 4)
                .mapToObj(this::member)
                .map(member -> seat(1, 0, member))
                .toList();
        Roster roster = Roster.founding(
                "test",
                seats.stream().map(SeatChange::holder).toList(),
                List.of(new Group(seats.stream()
                        .map(seat -> seat.nodes().getFirst().entry())
                        .toList())));
        for (int seat = 4; seat < members; seat++) {
            roster = roster.with(new Amendment(newSeat(seat), seat, null));
        }
        List<MemberStatus> nodes = IntStream.range(0, members)
                .mapToObj(member -> {
                    var counters = new HashMap<>(Map.of("roster.epoch", knownEpoch, AWAITING, 0L));
                    counters.putAll(member < stating ? stated : Map.of());
                    var status = new NodeStatus(
                            Standing.CURRENT,
                            1,
                            0,
                            0,
                            members - silent,
                            0,
                            0,
                            0,
                            99,
                            List.of(),
                            List.of(),
                            counters,
                            Map.of());
                    return new MemberStatus(0, member, "member-" + member, member < members - silent ? status : null);
                })
                .toList();
        return new RosterProgress(roster, nodes);
    }

    private SeatChange newSeat(int seat) {
        return seat(seat - 3, seat, member(seat));
    }

    private SeatChange seat(int epoch, int seat, Member holder) {
        var address = new Address("localhost", 1);
        var node = new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address);
        return new SeatChange(epoch, seat, holder, false, List.of(new SeatChange.Node(0, node)));
    }

    private Member member(int seat) {
        return new Member("member-" + seat, SigningKey.generate(random).verifyingKey());
    }
}
