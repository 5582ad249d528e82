package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.SetAppBytes;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.Refusal;

/** No member's apps, even with a lying home and leader, can take more than their share of the governance log or the disks (P9). */
class SharesTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int GOVERNANCE = Catalog.GOVERNANCE_PARTITION;
    private static final int LIAR = 1;
    private static final int BANK = 4;
    private static final List<byte[]> MEBIBYTE = List.of(new byte[Limits.MIB]);
    private static final List<byte[]> TINY = List.of(new byte[1]);

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host witness = group.hosts.get(2);
    private final MemoryGroup.Host bank = group.hosts.get(BANK);

    @Test
    void aStolenAppOrCourierCannotUseUpItsMembersShareOfTheGovernanceLog() {
        List<byte[]> padding = Collections.nCopies(1_000, new byte[0]);
        for (String stolen : List.of("widget", Courier.NAME)) {
            MemoryGroup.App thief = group.newApp(BANK, stolen);
            for (int slice = 0; slice < 20; slice++) {
                bank.submit(List.of(thief.slice(GOVERNANCE, 1_000L * slice, padding)));
            }
            group.runFor(3 * SECOND);
            assertThat(bank.refusals).contains(Refusal.OVER_QUOTA);
            bank.refusals.clear();
        }

        publish(group.newApp(BANK, "payments"), GOVERNANCE, 0, padding);
        publish(group.newApp(BANK, Courier.NAME), GOVERNANCE, 0, padding);
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    /** Proposed all at once, each batch would fit by the certified log. */
    @ParameterizedTest
    @ValueSource(longs = {0, 20_000})
    void aLyingLeaderOfTheGovernanceLogCannotExceedAShare(long gapMicros) {
        MemoryGroup.App padder = group.newApp(0, "padder");
        List<byte[]> padding = Collections.nCopies(1_000, new byte[100]);
        ChainHead tip = ChainHead.genesis(group.roster.exchange(), GOVERNANCE);

        for (int slice = 0; slice < 10; slice++) {
            tip = propose(0, tip, 0, padder.slice(GOVERNANCE, 1_000L * slice, padding));
            group.runFor(gapMicros);
        }
        group.runFor(SECOND);

        assertThat(witness.height(GOVERNANCE))
                .as("slices of 168 kB in a quarter of 2 MiB")
                .isEqualTo(3);
    }

    @Test
    void aVoteFindsMemoryWhenOtherTrafficHasTakenAllThatItMay() {
        group.createPartitions(MEMBERS);
        // These slices are each their publisher's next, and stay where they are because no other node hears of them.
        bank.sends = _ -> false;
        IntStream.range(0, 45)
                .forEach(app -> bank.submit(List.of(group.newApp(BANK, "app").slice(LIAR, 0, MEBIBYTE))));
        group.runFor(1_000);
        assertThat(bank.refusals).contains(Refusal.BUSY);
        bank.refusals.clear();

        bank.submit(List.of(group.newApp(BANK, Courier.NAME).slice(GOVERNANCE, 0, TINY)));
        group.runFor(1_000);

        assertThat(bank.refusals).isEmpty();
    }

    @Test
    void aLiarsSlicesForUnknownPartitionsPushOutOnlyItsOwn() {
        // The witness will lead partition 2. The slice is relayed only this once, and overtakes the news of its topic.
        bank.deliver(2, new Relay(List.of(group.newApp(BANK, "payments").slice(2, 0, TINY)), false));
        MemoryGroup.App flood = group.newApp(LIAR, "flood");
        for (int sequence = 0; sequence < 12; sequence++) {
            group.hosts.get(LIAR).deliver(2, new Relay(List.of(flood.slice(3, sequence, MEBIBYTE)), false));
        }
        group.runFor(10_000);

        group.createPartitions(MEMBERS);
        group.runFor(SECOND);

        assertThat(witness.height(2)).isEqualTo(1);
        assertThat(witness.height(3)).as("the liar's first slices are gone").isZero();
    }

    @Test
    void aMemberThatHasFilledItsShareOfTheDisksWaitsAloneUntilItsRecordsAreTrimmed() {
        group.createPartitions(MEMBERS);
        group.enact(new SetLimit(Limit.RETAINED_BYTES, "", 3L * Limits.MIB));
        MemoryGroup.App flood = group.newApp(BANK, "flood");
        IntStream.rangeClosed(1, 3).forEach(partition -> publish(flood, partition, 0, MEBIBYTE));

        bank.submit(List.of(flood.slice(5, 0, TINY)));
        publish(group.newApp(BANK + 1, "payments"), 1, 0, MEBIBYTE);
        assertThat(bank.refusals).containsExactly(Refusal.OVER_DISK_SHARE);
        assertThat(witness.replica.gauges().sharesInUse().get(BANK).disk().usedBytes())
                .isGreaterThan(3L * Limits.MIB);

        group.enact(new SetRetention("topic", Retention.SHORTEST));
        group.runUntil(
                () -> bank.replica.gauges().sharesInUse().get(BANK).disk().usedBytes() == 0);
        publish(flood, 5, 0, TINY);
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    /** Returns its only partition. */
    private int createRegistersOfTheBank(long shareMib) {
        group.createPartitions(MEMBERS);
        group.enact(new SetLimit(Limit.RETAINED_BYTES, "", shareMib * Limits.MIB));
        String name = TopicCreationRules.registersOf(group.roster.memberName(BANK));
        publish(
                group.newApp(BANK, "admin"),
                GOVERNANCE,
                0,
                List.of(new CreateTopic(name, 1)
                        .ownedBy(group.roster.memberName(BANK))
                        .encode()));
        group.runFor(5 * SECOND);
        return MEMBERS + 1;
    }

    private int mebibytesTakenIn(int partition) {
        return mebibytesTakenFrom("filler", partition);
    }

    private int mebibytesTakenFromThreeApps(int partition) {
        return IntStream.range(0, 3)
                .map(app -> mebibytesTakenFrom("app-" + app, partition))
                .sum();
    }

    /** Under new keys. */
    private int mebibytesTakenFrom(String name, int partition) {
        MemoryGroup.App app = group.newApp(BANK, name);
        bank.refusals.clear();
        int sent = 0;
        while (sent < 200 && !bank.refusals.contains(Refusal.OVER_DISK_SHARE)) {
            bank.submit(List.of(app.slice(partition, sent++, MEBIBYTE)));
            group.runFor(SECOND / 10);
        }
        return sent - 1;
    }

    @Test
    void registersHaveABoundedReserveBeyondAFullShare() {
        int registers = createRegistersOfTheBank(3);

        assertThat(mebibytesTakenIn(1)).isEqualTo(3);
        assertThat(mebibytesTakenFromThreeApps(registers)).isEqualTo(32);
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    void registersAloneLeaveHalfOfTheShareToPublishers() {
        int registers = createRegistersOfTheBank(70);

        assertThat(mebibytesTakenFromThreeApps(registers)).isEqualTo(35);
        assertThat(mebibytesTakenIn(1)).isEqualTo(35);
    }

    /** CORE-206. */
    @Test
    void aCappedAppLeavesItsMembersOtherAppsRoomInTheRegisters() {
        int registers = createRegistersOfTheBank(3);
        var cap = new SetAppBytes(group.roster.memberName(BANK), "debug", 2 * Limits.MIB);
        var motion = new Motion(BANK, 0, Retention.UNLIMITED, "", List.of(cap));
        publish(
                group.newApp(BANK, "courier"),
                GOVERNANCE,
                0,
                List.of(group.proposal(motion).encode()));

        assertThat(mebibytesTakenFrom("debug", registers)).isEqualTo(16);
        assertThat(mebibytesTakenFrom("reader", registers)).isEqualTo(14);
    }

    @Test
    void soDoesOneWithoutACap() {
        int registers = createRegistersOfTheBank(3);

        assertThat(mebibytesTakenFrom("busy", registers)).isEqualTo(28);
        assertThat(mebibytesTakenFrom("reader", registers)).isEqualTo(4);
    }

    private void capAlone(String app, long mebibytes) {
        var cap = new SetAppBytes(group.roster.memberName(BANK), app, mebibytes * Limits.MIB);
        group.govern(group.proposal(new Motion(BANK, mebibytes, Retention.UNLIMITED, "", List.of(cap))));
    }

    @Test
    void anAppAtTheCapThatItsMemberHasSetWaitsAloneUntilItsRecordsAreTrimmed() {
        group.createPartitions(MEMBERS);
        capAlone(SetAppBytes.EACH_APP, 4);
        capAlone("payments", 9);

        assertThat(mebibytesTakenFrom("debug", 1)).isEqualTo(4);
        assertThat(mebibytesTakenFrom("debug", 2)).isZero();
        assertThat(mebibytesTakenFrom("payments", 1)).isEqualTo(9);
        assertThat(witness.replica.gauges().sharesInUse().get(BANK).fullestAppPercent())
                .isEqualTo(100);
        publish(group.newApp(BANK + 1, "debug"), 1, 0, TINY);

        group.enact(new SetRetention("topic", Retention.SHORTEST));
        group.runUntil(() -> bank.replica.gauges().sharesInUse().get(BANK).fullestAppPercent() == 0);
        publish(group.newApp(BANK, "debug"), 5, 0, TINY);
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    void anAppsSmallMessagesAllOverManyPartitionsCountTowardsItsCap() {
        group.createPartitions(200);
        capAlone("debug", 20);
        MemoryGroup.App debug = group.newApp(BANK, "debug");

        for (int partition = 1; partition <= 200; partition++) {
            publish(debug, partition, 0, List.of(new byte[Limits.MIB / 20]));
        }

        assertThat(bank.replica.gauges().sharesInUse().get(BANK).fullestAppPercent())
                .isBetween(40L, 60L);
    }

    @Test
    void aLyingHomeGetsNoHonestLeaderToExceedItsShareOrToBeBlamed() {
        group.createPartitions(MEMBERS);
        group.enact(new SetLimit(Limit.RETAINED_BYTES, "", 3L * Limits.MIB));
        MemoryGroup.App flood = group.newApp(LIAR, "flood");

        for (int sequence = 0; sequence < 20; sequence++) {
            var relay = new Relay(List.of(flood.slice(3, sequence, MEBIBYTE)));
            group.hosts.get(LIAR).deliver(3, relay);
        }
        group.runFor(SECOND);
        group.hosts.get(LIAR).broadcast(new Relay(List.of(flood.slice(5, 0, MEBIBYTE))));
        group.runFor(10 * SECOND);

        assertThat(witness.height(3)).isBetween(3L, 12L);
        assertThat(witness.height(5)).isZero();
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    void followersDoNotBlameALeaderForASliceWhoseShareFilledWhileItWaited() {
        group.createPartitions(MEMBERS);
        group.enact(new SetLimit(Limit.RETAINED_BYTES, "", Limits.MIB / 2));
        MemoryGroup.App flood = group.newApp(LIAR, "flood");
        var relay = new Relay(List.of(flood.slice(5, 0, TINY)));
        List.of(0, 2, 3, 4, 6).forEach(follower -> {
            group.hosts.get(follower).sends = message -> !(message instanceof Relay);
            group.hosts.get(LIAR).deliver(follower, relay);
        });

        publish(flood, 3, 0, MEBIBYTE);
        group.hosts.forEach(host -> host.sends = _ -> true);
        group.runFor(20 * SECOND);

        assertThat(witness.height(5)).isZero();
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLyingLeaderCannotTakeMuchMoreThanItsShareOfTheDisks() {
        group.createPartitions(200 * MEMBERS);
        group.enact(new SetLimit(Limit.RETAINED_BYTES, "", Limits.MIB));

        floodAsLeader(200);

        assertThat(witness.heldBytes).isBetween(100L * Limits.MIB, 135L * Limits.MIB);
        publish(group.newApp(BANK, "payments"), 2, 0, MEBIBYTE);
    }

    /** A proposal may come without admissions, and so without credentials, since that is how a view's inherited batch comes. */
    @ParameterizedTest
    @ValueSource(ints = {MEMBERS, 255})
    void aProposedSliceOfAMemberThatDoesNotExistStopsNoReplica(int nobody) {
        group.createPartitions(MEMBERS);
        Slice real = group.newApp(LIAR, "app").slice(LIAR, 0, TINY).slice();
        var publisher = new PublisherId(
                new AppId(nobody, "app", real.header().publisher().app().keys()), 0);
        var header = new SliceHeader(publisher, LIAR, 0, 0, 1, real.records().root());
        Batch batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), LIAR),
                0,
                0,
                group.wallMillis(),
                witness.height(GOVERNANCE),
                List.of(new Slice(header, real.authorship(), real.records())));

        var proposal = new Proposal(List.of(new Proposal.Entry(0, batch, List.of())));

        assertThatThrownBy(
                        () -> witness.replica.onPeerMessage(group.inspectorOf(2).inspect(LIAR, proposal)))
                .isInstanceOf(InvalidProofException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"LOW", "EXHAUSTED"})
    void aLyingLeaderCannotUseTheReserveOfFullDisks(DiskSpace space) {
        group.createPartitions(10 * MEMBERS);
        group.hosts.forEach(host -> host.replica.setDiskSpace(space));

        floodAsLeader(10);

        assertThat(witness.heldBytes).isLessThan(Limits.MIB);
        publish(group.newApp(BANK, Courier.NAME), GOVERNANCE, 0, TINY);
    }

    @Test
    void onFullDisksALeaderThatStallsGovernanceIsReplaced() {
        group.hosts.forEach(host -> host.replica.setDiskSpace(DiskSpace.EXHAUSTED));
        group.hosts.getFirst().sends = message -> !(message instanceof Proposal);

        publish(group.newApp(BANK, Courier.NAME), GOVERNANCE, 0, TINY);

        assertThat(witness.replica.status().leaderChanges()).isPositive();
    }

    @Test
    void aNodeWithNoRoomForRecordsStillFetchesTheGovernanceThatItMissed() {
        int partitions = 4 * HistoryQuery.MAX_PARTITIONS;
        group.createPartitions(partitions);
        MemoryGroup.Host full = group.hosts.get(6);
        full.replica.setDiskSpace(DiskSpace.EXHAUSTED);
        MemoryGroup.App payments = group.newApp(BANK, "payments");
        publish(payments, 1, 0, MEBIBYTE);
        IntStream.rangeClosed(2, partitions)
                .forEach(partition -> bank.submit(List.of(payments.slice(partition, 0, TINY))));
        group.runUntil(() -> witness.log.size() > partitions);
        var queries = new ArrayList<PeerMessage>();
        full.sends = message -> !(message instanceof HistoryQuery) || queries.add(message);
        group.runFor(4 * SECOND);
        assertThat(queries).as("what it asks for in vain").hasSizeBetween(1, 3 * MEMBERS);
        MemoryGroup.Host leader = group.hosts.getFirst();
        leader.sends = message -> {
            if (message instanceof Proposal) {
                IntStream.range(1, 6).forEach(to -> leader.deliver(to, message));
            }
            return !(message instanceof Proposal);
        };

        publish(group.newApp(BANK, Courier.NAME), GOVERNANCE, 0, TINY);

        assertThat(group.runUntil(() -> full.height(GOVERNANCE) >= 2)).isLessThan(3 * SECOND);
        assertThat(full.heldBytes).isLessThan(Limits.MIB);
    }

    private void floodAsLeader(int partitions) {
        MemoryGroup.App flood = group.newApp(LIAR, "flood");
        for (int partition = LIAR; partition < partitions * MEMBERS; partition += MEMBERS) {
            propose(
                    LIAR,
                    ChainHead.genesis(group.roster.exchange(), partition),
                    witness.height(GOVERNANCE),
                    flood.slice(partition, 0, MEBIBYTE));
            group.runFor(20_000);
        }
    }

    /** Proposes a batch that the leader's own replica would not have, and returns its head. */
    private ChainHead propose(int leader, ChainHead parent, long governanceHeight, Submission slice) {
        Batch batch = Batch.after(parent, 0, 0, group.wallMillis(), governanceHeight, List.of(slice.slice()));
        group.hosts
                .get(leader)
                .broadcast(new Proposal(List.of(new Proposal.Entry(0, batch, List.of(slice.authenticator())))));
        return batch.head();
    }

    private void publish(MemoryGroup.App app, int partition, long sequence, List<byte[]> records) {
        long before = witness.height(partition);
        group.hosts.get(app.id().member()).submit(List.of(app.slice(partition, sequence, records)));
        group.runUntil(() -> witness.height(partition) > before);
        group.runFor(10_000);
    }
}
