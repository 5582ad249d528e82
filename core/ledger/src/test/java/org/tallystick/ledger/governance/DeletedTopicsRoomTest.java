package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** P9: liars can use up nothing that time or a quorum cannot give back. That includes a group's room for partitions. */
class DeletedTopicsRoomTest {
    private static final List<String> NAMES = List.of("customs", "port", "bank", "line", "rail", "thief", "fence");
    private static final int CUSTOMS = 0;
    private static final int SHARE = Catalog.MAX_PARTITIONS_PER_GROUP / NAMES.size();

    private final Random random = new Random(1);
    private final List<SigningKey> authorities =
            NAMES.stream().map(name -> SigningKey.generate(random)).toList();
    private final PrivateKeys appKeys = PrivateKeys.generate(random);
    private Roster roster = rosterOf(1);
    private Catalog catalog = new Catalog(roster);

    @Test
    void aQuorumCanGiveOneMemberAllTheRoom() {
        fillTheGroup(false);
    }

    @Test
    void aQuorumCanGiveBackTheRoomThatLiarsTook() {
        fillTheGroup(true);
    }

    @Test
    void alsoOnceTheOthersHaveDeletedAllThatTheFoundingLimitsAllow() {
        createAndDelete(5 * SHARE);
        fillTheGroup(true);
    }

    /** The others alone leave the whole room, so it is the liars' partitions that take it. */
    @Test
    @KnownBug("NEW-DISKS-12")
    void andOnceAQuorumHasLetThemDeleteAWholeGroupsWorth() {
        createAndDelete(Catalog.MAX_PARTITIONS_PER_GROUP);
        fillTheGroup(true);
    }

    @Test
    void aGroupHostsNoMoreThanItsSurveysAndRecoveriesCanList() {
        createAndDelete(Catalog.MAX_HOSTED_PER_GROUP);

        assertThat(log(CUSTOMS, new CreateTopic("customs.more", 1)))
                .containsExactly("no group has room for 1 more partitions");
    }

    @Test
    void deletingGivesNoMoreRoomThanAGroupHad() {
        fillTheGroup(true);
        enact(new SetLimit(Limit.PARTITIONS, "customs", Catalog.MAX_HOSTED_PER_GROUP));

        assertThat(log(CUSTOMS, new CreateTopic("customs.more", NAMES.size())))
                .containsExactly("no group has room for 7 more partitions");
    }

    @Test
    void aDryRunCountsItsEarlierTopicsTowardsTheGroupsRoom() {
        enact(new SetLimit(Limit.PARTITIONS, "customs", Catalog.MAX_HOSTED_PER_GROUP));

        assertDryRunAgreesWithTheLog(IntStream.range(0, 7)
                .mapToObj(n -> new CreateTopic("customs.t" + n, 9_000))
                .toList());
    }

    @Test
    void andCountsATopicThatIsNamedTwiceOnlyOnce() {
        int limit = (int) catalog.rules().limit(Limit.PARTITIONS, "customs");
        var twice = new CreateTopic("customs.twice", limit / 2);

        assertDryRunAgreesWithTheLog(
                List.of(twice, twice, new CreateTopic("customs.fits", limit / 2), new CreateTopic("customs.over", 2)));
    }

    private void assertDryRunAgreesWithTheLog(List<CreateTopic> commands) {
        Set<String> refused = TopicCreationRules.objectionsTo(
                        commands, new AppId(CUSTOMS, "admin", appKeys.publicKeys()), catalog)
                .keySet();

        commands.forEach(command -> log(CUSTOMS, command));

        assertThat(commands.stream()
                        .map(CreateTopic::name)
                        .filter(name -> catalog.topic(name).isEmpty()))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(refused);
    }

    @Test
    void aTopicFindsRoomThatWasGivenBackInAGroupThatHostsMore() {
        var table = new TopicTable();
        table.setGroupCount(2);
        for (int i = 0; i < 10; i++) {
            table.add(
                    table.place(new CreateTopic("full-" + i, 10_000), "port", 1).orElseThrow());
        }
        table.change("full-1", 2, Topic::deleted);
        table.add(table.place(new CreateTopic("half", 5_000), "port", 3).orElseThrow());

        assertThat(table.place(new CreateTopic("rest", 5_000), "port", 4)
                        .orElseThrow()
                        .groups())
                .containsExactly(1);
        assertThat(table.place(new CreateTopic("more", 5_001), "port", 4)).isEmpty();
    }

    /** A thousand machines are 142 groups. Partition IDs are never used again, and all groups draw on the same. */
    @Test
    void inManyGroupsLiarsCannotTakeTheOthersPartitionIds() {
        roster = rosterOf(142);
        catalog = new Catalog(roster);
        enact(new SetLimit(Limit.PARTITIONS, "", SHARE));
        var taken = new ArrayList<Integer>();

        for (int member = NAMES.size() - 1; member >= 0; member--) {
            int partitions = 0;
            for (int size = CreateTopic.MAX_PARTITIONS; size > 0; size /= 10) {
                while (log(member, new CreateTopic(NAMES.get(member) + ".t" + partitions, size))
                        .isEmpty()) {
                    partitions += size;
                }
            }
            taken.add(partitions);
        }

        assertThat(taken).as("what each member got, the liars first").containsOnly(40 * SHARE);
    }

    private Roster rosterOf(int groups) {
        return Roster.founding(
                "test",
                IntStream.range(0, NAMES.size())
                        .mapToObj(
                                i -> new Member(NAMES.get(i), authorities.get(i).verifyingKey()))
                        .toList(),
                IntStream.range(0, groups)
                        .mapToObj(group -> new Group(NAMES.stream()
                                .map(name -> new NodeEntry(
                                        PrivateKeys.generate(random).publicKeys(),
                                        new Address(name + group, 1),
                                        new Address(name + group, 2)))
                                .toList()))
                        .toList());
    }

    private void createAndDelete(int partitions) {
        enact(new SetLimit(Limit.PARTITIONS, "port", partitions + 1));
        for (int left = partitions; left > 0; left -= CreateTopic.MAX_PARTITIONS) {
            String name = "port.old-" + left;
            assertThat(log(1, new CreateTopic(name, Math.min(left, CreateTopic.MAX_PARTITIONS))))
                    .isEmpty();
            enact(new DeleteTopic(name));
        }
    }

    private void fillTheGroup(boolean doLiarsTakeIt) {
        enact(new SetLimit(Limit.PARTITIONS, "", SHARE));
        for (int liar = 5; doLiarsTakeIt && liar < NAMES.size(); liar++) {
            String junk = NAMES.get(liar) + ".junk";
            assertThat(log(liar, new CreateTopic(junk, SHARE))).isEmpty();
            enact(new DeleteTopic(junk));
        }
        assertThat(catalog.topics()).isEmpty();

        enact(new SetLimit(Limit.PARTITIONS, "customs", Catalog.MAX_PARTITIONS_PER_GROUP));

        for (int i = 0; i < NAMES.size(); i++) {
            assertThat(log(CUSTOMS, new CreateTopic("customs.part-" + i, SHARE)))
                    .as("with %d of %d partitions in use", i * SHARE, Catalog.MAX_PARTITIONS_PER_GROUP)
                    .isEmpty();
        }
    }

    private void enact(Change change) {
        var motion = new Motion(CUSTOMS, random.nextLong(), 1000, "a reason", List.of(change));
        assertThat(log(CUSTOMS, OpenMotion.sign(roster.exchange(), authorities.get(CUSTOMS), motion)))
                .isEmpty();
        for (int member = 1; member < 5; member++) {
            log(CUSTOMS, MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true));
        }
        assertThat(catalog.decisions().on(motion.digest()).orElseThrow().state())
                .isEqualTo(Decision.State.ENACTED);
    }

    /** Returns the objection, if the record has no effect. */
    private List<String> log(int member, Encodable command) {
        var records = Records.of(List.of(command.encode()));
        var app = new AppId(member, "admin", appKeys.publicKeys());
        var header = new SliceHeader(new PublisherId(app, 0), Catalog.GOVERNANCE_PARTITION, 1, 0, 1, records.root());
        Credential credential = Credential.issue(roster.exchange(), authorities.get(member), app);
        Authorship authorship = Authorship.sign(roster.exchange(), credential, appKeys.signing(), List.of(header))
                .get(0);
        var objections = new ArrayList<String>();
        catalog.apply(
                Batch.after(catalog.head(), 0, 0, 0, 0, List.of(new Slice(header, authorship, records))),
                (author, objection) -> objections.add(objection));
        return objections;
    }
}
