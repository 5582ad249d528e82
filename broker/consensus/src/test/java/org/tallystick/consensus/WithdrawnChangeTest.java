package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.rules.PublishRights;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.AddGroup;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.SeatChange;

/** Members 2, 3 and 4 approve a new authority key and think better of it. Liars 0 and 1 have kept their signatures. */
class WithdrawnChangeTest {
    private static final long SECOND = 1_000_000;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;

    private final MemoryGroup group = new MemoryGroup(7);
    private final MemoryGroup.Host witness = group.hosts.getLast();
    private final Member holder =
            new Member("member-6", SigningKey.generate(new Random(2)).verifyingKey());
    private final Motion motion = new Motion(
            2, 0, Retention.UNLIMITED, "", List.of(new ChangeSeat(new SeatChange(1, 6, holder, true, List.of()))));

    WithdrawnChangeTest() {
        group.createPartitions(1);
        group.govern(group.proposal(motion));
        group.govern(group.vote(motion, 3, true));
        group.govern(group.vote(motion, 4, true));
    }

    @Test
    void aRejectionByAMemberWhoseApprovalIsNotUsedStopsNothing() {
        group.govern(group.vote(motion, 5, false));
        relay(enactment());

        assertThat(epochInTheLog()).isOne();
    }

    @Test
    void anApprovalThatWasTakenBackEnactsNothingAndGetsNoLeaderBlamed() {
        group.govern(group.vote(motion, 4, false));
        relay(enactment());

        assertThat(epochInTheLog()).isZero();
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    void anEnactmentThatWaitedIsDroppedWithTheRejection() {
        Submission behindAGap =
                group.slices(1, LOG, IntStream.of(0), 1, record()).getFirst();
        group.hosts.get(1).broadcast(new Relay(List.of(behindAGap), false));
        group.govern(group.vote(motion, 4, false));
        relay(group.firstSlices(1, LOG, IntStream.of(0), new byte[1]));

        assertThat(epochInTheLog()).isZero();
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLyingLeaderCannotEnactAProposalThatOthersHaveClosed() {
        long before = witness.height(LOG);
        IntStream.of(1, 5, 6).forEach(member -> group.govern(group.vote(motion, member, false)));
        group.runFor(PublishRights.GRACE_MICROS + SECOND);

        Submission slice = enactment().getFirst();
        Batch head = Objects.requireNonNull(witness.log.get(LOG)).getLast().last();
        Batch batch = Batch.after(head.head(), 0, 0, group.wallMillis(), before + 2, List.of(slice.slice()));
        group.hosts
                .getFirst()
                .broadcast(new Proposal(List.of(new Proposal.Entry(0, batch, List.of(slice.authenticator())))));
        group.runFor(5 * SECOND);

        assertThat(epochInTheLog()).isZero();
    }

    /** KB-10. The approvals were signed offline, so the log did not know of them when the group was added. */
    @Test
    void aMemberIsNotReplacedWhileItWouldKeepItsNodeInAnAddedGroup() {
        var random = new Random(3);
        var address = new Address("localhost", 1);
        Supplier<NodeEntry> newNode =
                () -> new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address);
        var added = new Group(Stream.generate(newNode).limit(7).toList());
        byte[] terms = new Charter(1, added, List.of()).message(group.roster.exchange());
        group.govern(new AddGroup(new Charter(
                1, added, group.authorities.stream().map(key -> key.sign(terms)).toList())));

        var change = new SeatChange(
                1,
                6,
                new Member("newcomer", holder.authority()),
                false,
                List.of(new SeatChange.Node(0, newNode.get())));
        relay(group.firstSlices(
                1,
                LOG,
                IntStream.of(0),
                recordOf(new Motion(2, 1, Retention.UNLIMITED, "", List.of(new ChangeSeat(change))))));

        assertThat(epochInTheLog()).isZero();
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    private byte[] record() {
        return recordOf(motion);
    }

    private byte[] recordOf(Motion motion) {
        return new Enactment(
                        motion,
                        IntStream.range(0, 5)
                                .mapToObj(member -> group.vote(motion, member, true))
                                .toList())
                .encode();
    }

    private List<Submission> enactment() {
        return group.firstSlices(1, LOG, IntStream.of(0), record());
    }

    private void relay(List<Submission> slices) {
        group.hosts.get(1).broadcast(new Relay(slices, true));
        group.runFor(10 * SECOND);
    }

    private int epochInTheLog() {
        var catalog = new Catalog(group.roster);
        Objects.requireNonNull(witness.log.get(LOG))
                .forEach(range -> range.batches().forEach(catalog::apply));
        return catalog.roster().epoch();
    }
}
