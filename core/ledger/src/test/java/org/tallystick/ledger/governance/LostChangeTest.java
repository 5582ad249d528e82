package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.SeatChange;

/** A recovery has lost a change of the roster, so the log goes on from the epoch before it. */
class LostChangeTest {
    /** A receipt brings its changes along, so an offline verifier takes either branch's name for that key (P10). */
    @Test
    @KnownBug("KB-11")
    void aKeyBearsOneNameOnBothBranches() {
        List<Member> holders = Stream.of("lost-name", "kept-name")
                .map(LostChangeTest::holderAfterGivingASeatTo)
                .toList();

        assertThat(holders)
                .filteredOn(holder -> holder.authority().equals(holders.get(0).authority()))
                .containsOnly(holders.get(0));
    }

    /** Each such log has the same founders, and draws the same new keys. */
    private static Member holderAfterGivingASeatTo(String name) {
        var log = new ScriptedGovernance();
        var newcomer = new Member(name, SigningKey.generate(log.random).verifyingKey());
        log.log(
                0,
                log.enactmentOf(new SeatChange(1, 3, newcomer, false, List.of(new SeatChange.Node(0, log.newNode())))));
        return log.catalog.roster().members().get(3);
    }
}
