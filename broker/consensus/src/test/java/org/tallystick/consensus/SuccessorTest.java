package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.Refusal;

/** Seat 6 has just gone to a newcomer. Readers name a message's member by its batch's epoch, so that must be the new one. */
class SuccessorTest {
    private static final long SECOND = 1_000_000;
    private static final int SEAT = 6;
    private static final int PARTITION = 1;
    private static final int LEADER = 1;

    private final MemoryGroup group = new MemoryGroup(7);
    private final MemoryGroup.Host witness = group.hosts.get(3);
    private final long heightBeforeTheChange;
    private final List<Submission> newcomers;

    SuccessorTest() {
        group.createPartitions(1);
        heightBeforeTheChange = witness.height(Catalog.GOVERNANCE_PARTITION);
        giveTheSeatToANewcomer(group);
        newcomers = group.firstSlices(SEAT, PARTITION, IntStream.of(0), new byte[1]);
    }

    private static void giveTheSeatToANewcomer(MemoryGroup group) {
        SigningKey authority = SigningKey.generate(new Random(2));
        var change = new SeatChange(1, SEAT, new Member("newcomer", authority.verifyingKey()), false, List.of());
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new ChangeSeat(change)));
        group.govern(new Enactment(
                motion,
                IntStream.range(0, 5)
                        .mapToObj(member -> group.vote(motion, member, true))
                        .toList()));
        group.authorities.set(SEAT, authority);
    }

    @Test
    void aLyingLeaderCannotLogTheNewcomersMessageUnderItsPredecessorsName() {
        Submission slice = newcomers.getFirst();
        Batch backdated = Batch.after(
                ChainHead.genesis(group.roster.exchange(), PARTITION),
                0,
                0,
                group.wallMillis(),
                heightBeforeTheChange,
                List.of(slice.slice()));

        group.hosts
                .get(LEADER)
                .broadcast(new Proposal(List.of(new Proposal.Entry(0, backdated, List.of(slice.authenticator())))));
        group.runFor(5 * SECOND);

        assertThat(witness.height(PARTITION)).isZero();
    }

    @Test
    void anHonestLeaderLogsItInTheNewEpoch() {
        witness.submit(newcomers);
        group.runUntil(() -> witness.height(PARTITION) == 1);

        Batch logged =
                Objects.requireNonNull(witness.log.get(PARTITION)).getFirst().first();
        assertThat(group.latest.memberNameIn(logged.header().epoch(), SEAT)).isEqualTo("newcomer");
    }

    @Test
    void theNewcomerIsNotChargedForItsPredecessorsMessages() {
        var used = new MemoryGroup(7);
        used.createPartitions(1);
        used.enact(new SetLimit(Limit.RETAINED_BYTES, "", 8 * Limits.MIB));
        MemoryGroup.Host home = used.hosts.get(3);
        for (int app = 0; app < 8; app++) {
            home.submit(used.firstSlices(SEAT, PARTITION, IntStream.of(1 + app), new byte[Limits.MIB]));
            used.runFor(SECOND);
        }
        giveTheSeatToANewcomer(used);

        home.submit(used.firstSlices(SEAT, PARTITION, IntStream.of(0), new byte[1]));
        used.runFor(SECOND);

        assertThat(home.refusals).isEmpty();

        for (int app = 0; app < 9; app++) {
            home.submit(used.firstSlices(SEAT, PARTITION, IntStream.of(11 + app), new byte[Limits.MIB]));
            used.runFor(10 * SECOND);
        }
        assertThat(home.refusals)
                .as("refusals, once it has filled a share of its own")
                .hasSize(1);
    }

    /** A connection brings a change of the roster sooner than the governance log does. */
    @Test
    void aGroupWhoseGovernanceLogLacksTheChangeAsksTheNewcomerToWaitAndBlamesNoLeader() {
        var lagging = new MemoryGroup(7);
        lagging.createPartitions(1);
        lagging.latest = group.latest;
        MemoryGroup.Host home = lagging.hosts.get(3);

        home.submit(newcomers);
        lagging.runFor(10 * SECOND);

        assertThat(home.refusals).containsExactly(Refusal.BUSY);
        assertThat(home.replica.status().leaderChanges()).isZero();
    }
}
