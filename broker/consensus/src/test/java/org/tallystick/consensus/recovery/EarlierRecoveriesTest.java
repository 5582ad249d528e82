package org.tallystick.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** The 18th recovery of a group with 6,000 partitions. A plan has room for all the bases of 16 earlier ones. */
class EarlierRecoveriesTest {
    private static final int MEMBERS = 7;
    private static final int PARTITIONS = 6_000;
    private static final int NUMBER = 18;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final Digest HASH = new Digest(1, 2, 3, 4);
    private static final Roster ROSTER = newRoster();

    private final EarlierRecoveries earlier = new EarlierRecoveries(ROSTER, 0, NUMBER);

    EarlierRecoveriesTest() {
        IntStream.range(1, NUMBER).forEach(number -> earlier.addApproved(new RecoveryBases(number, basesOf(number))));
    }

    private static Roster newRoster() {
        var random = new Random(1);
        List<Member> members = IntStream.range(0, MEMBERS)
                .mapToObj(seat ->
                        new Member("member-" + seat, SigningKey.generate(random).verifyingKey()))
                .toList();
        List<NodeEntry> nodes = IntStream.range(0, MEMBERS)
                .mapToObj(seat -> new Address("localhost", 1 + seat))
                .map(address -> new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address))
                .toList();
        return Roster.founding("test", members, List.of(new Group(nodes)));
    }

    /** Recovery n keeps 10 n batches of each partition. */
    private static List<RecoveryBases.Base> basesOf(int recovery) {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> RecoveryBases.Base.of(leafAfter(recovery - 1, partition, 10L * recovery)))
                .toList();
    }

    private static Leaf leafAfter(int recovery, int partition, long height) {
        return new Leaf(partition, LeaderSchedule.firstViewOf(recovery, MEMBERS), height, HASH);
    }

    @Test
    void nobodyCanSignAPlanThatHasNoRoomForWhatTheFirstGaveUp() throws InvalidProofException {
        assertThat(earlier.behind(basesOf(NUMBER), new Seams()).unknown()).containsExactly(1L);
    }

    @Test
    void logsThatHaveBeenTrimmedMakeRoomAndAllThatWasLostStaysLost() throws InvalidProofException {
        var seams = new Seams();
        IntStream.range(LOG + 1, PARTITIONS).forEach(partition -> seams.add(15, partition, leafAfter(0, partition, 0)));

        EarlierRecoveries.Line line = earlier.behind(basesOf(NUMBER), seams);

        assertThat(line.unknown()).isEmpty();
        assertThat(line.unsettled()).as("so it takes --without-earlier").hasSize(15);
        var plan = new RecoveryBases(NUMBER, basesOf(NUMBER), line.stated());
        for (int recovery = 1; recovery <= NUMBER; recovery++) {
            long kept = 10L * recovery;
            assertThat(plan.givesUp(leafAfter(recovery - 1, LOG, kept + 1))).isTrue();
            assertThat(plan.givesUp(leafAfter(recovery - 1, LOG, kept))).isFalse();
            assertThat(plan.givesUp(leafAfter(recovery - 1, 1, kept + 1))).isTrue();
            assertThat(plan.givesUp(leafAfter(recovery - 1, 1, kept))).isEqualTo(recovery <= 15);
        }
    }

    /** A member that signs after a quorum has done so has only their plan to go by. */
    @Test
    void suchAPlanLeadsToItselfAgain() throws InvalidProofException {
        var seams = new Seams();
        IntStream.range(LOG + 1, PARTITIONS).forEach(partition -> seams.add(15, partition, leafAfter(0, partition, 0)));
        List<RecoveryBases> stated = earlier.behind(basesOf(NUMBER), seams).stated();
        var again = new EarlierRecoveries(ROSTER, 0, NUMBER);
        again.addApproved(new RecoveryBases(NUMBER, basesOf(NUMBER), stated));

        assertThat(again.behind(basesOf(NUMBER), null).stated())
                .hasSize(NUMBER - 1)
                .isEqualTo(stated);
    }

    @Test
    @KnownBug("CORE-804")
    void aGroupWhoseLogsReachBackBeyondAllOfThemCanBeRecoveredToo() throws InvalidProofException {
        assertThat(earlier.behind(basesOf(NUMBER), new Seams()).unknown()).isEmpty();
    }
}
