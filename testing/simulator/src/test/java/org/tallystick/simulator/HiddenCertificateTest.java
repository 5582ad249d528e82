package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.simulator.machine.SimulatedMachine;

/** P8: a lie about heights ends with the lying. Heartbeats list only what has changed, so the others must ask again. */
class HiddenCertificateTest extends SevenMemberStory {
    private boolean isLying = true;
    private long heightBefore;

    private final Behaviour hidesItsHeights = new Behaviour() {
        @Override
        public List<PeerMessage> say(int peer, PeerMessage message) {
            if (isLying && message instanceof Heartbeat real) {
                return List.of(new Heartbeat(
                        real.boot(),
                        real.number(),
                        real.fitToLead(),
                        real.wantsSurvey(),
                        real.survey(),
                        real.opinion(),
                        List.of()));
            }
            boolean wouldTell =
                    VoteFilter.carries(message, Phase.ATTEST) || member(INSURER).height(0) > heightBefore;
            return isLying && wouldTell ? List.of() : List.of(message);
        }
    };

    /** Any other batch would be certified along with the next one. */
    @Test
    void aBareQuorumGetsPastAChangeOfTheRosterThatOnlyAFormerLiarHasCertified() {
        publishAndWait("first");
        exchange.runUntilCaughtUp(exchange.machines());
        heightBefore = member(INSURER).height(0);
        member(INSURER).setBehaviour(hidesItsHeights);
        List<SimulatedMachine> others = exchange.machines().subList(0, INSURER);
        Runnable mend = loseVotes(Phase.ATTEST, others);
        var holder = new Member(
                "customs",
                exchange.context().keyring().newAuthority(exchange.context().dice()));
        new RandomRosterChanges(exchange, true).enact(new SeatChange(1, CUSTOMS, holder, true, List.of()), _ -> {});
        exchange.runUntil(() -> member(INSURER).height(0) > heightBefore);
        // After a restart they no longer repeat their votes, to which the holder would answer.
        others.forEach(SimulatedMachine::kill);
        members(CUSTOMS, NORTH_PORT, SHIPPING_LINE, EAST_BANK).forEach(SimulatedMachine::start);
        exchange.runFor(5 * SECOND);
        assertThat(member(INSURER).epochKnown()).isOne();
        assertThat(member(EAST_BANK).height(0)).isEqualTo(heightBefore);

        mend.run();
        isLying = false;

        assertThat(exchange.reaches(() -> member(EAST_BANK).height(0) > heightBefore, 60 * SECOND))
                .isTrue();
    }
}
