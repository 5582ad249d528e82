package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

class CatalogTest {
    private static final int MEMBERS = 7;

    private final Random random = new Random(1);
    private final List<SigningKey> authorities =
            Stream.generate(() -> SigningKey.generate(random)).limit(MEMBERS).toList();
    private final Roster founding = Roster.founding(
            "test",
            IntStream.range(0, MEMBERS)
                    .mapToObj(i -> new Member("member-" + i, authorities.get(i).verifyingKey()))
                    .toList(),
            List.of(newGroup()));
    private final Catalog catalog = new Catalog(founding);

    @Test
    void anAddedGroupTakesTheTopicsThatComeAfterIt() {
        List<Topic> topics = apply(
                new CreateTopic("before", 2),
                new AddGroup(signed(1, newGroup())),
                new CreateTopic("after", 1),
                new CreateTopic("spread", 3, Retention.DEFAULT, false, 9));

        assertThat(topics).extracting(Topic::groups).containsExactly(List.of(0), List.of(1), List.of(1, 0));
        assertThat(topics.get(2).lastPlacement().partitionsIn(1)).containsExactly(4, 6);
        assertThat(topics.get(2).lastPlacement().partitionsIn(0)).containsExactly(5);
    }

    @Test
    void aCharterHasNoEffectUnlessAllHaveSignedItAndItIsNext() {
        Charter good = signed(1, newGroup());
        var swapped = new ArrayList<>(good.group().nodes());
        swapped.set(3, newGroup().node(3));
        var oneSignsForAnother = new ArrayList<>(good.signatures());
        oneSignsForAnother.set(6, good.signatures().get(5));

        apply(
                new AddGroup(new Charter(1, new Group(swapped), good.signatures())),
                new AddGroup(new Charter(1, good.group(), oneSignsForAnother)),
                new AddGroup(new Charter(1, good.group(), good.signatures().subList(0, 6))),
                new AddGroup(signed(2, newGroup())),
                new AddGroup(signed(1, founding.group(0))));
        assertThat(catalog.roster()).isEqualTo(founding);

        apply(new AddGroup(good), new AddGroup(good), new AddGroup(signed(1, newGroup())));
        assertThat(catalog.roster().charters()).containsExactly(good);
    }

    @Test
    void knowingACharterEarlyDoesNotChangeWhereTopicsGo() {
        var informed = new Catalog(founding.with(signed(1, newGroup())));
        Batch batch = batchOf(new CreateTopic("one", 1), new CreateTopic("two", 1));

        informed.apply(batch);
        catalog.apply(batch);

        assertThat(informed.topics()).hasSize(2).isEqualTo(catalog.topics());
    }

    @Test
    void onlyASignedCharterMayBeLongAndItExcusesNoOtherRecord() {
        Charter charter = signed(1, newGroup());
        var unsigned = new Charter(2, charter.group(), charter.signatures());
        Encodable junk = out -> out.raw(new byte[3 * Catalog.MAX_COMMAND_BYTES]);

        assertThat(Catalog.isTooLong(sliceOf(new CreateTopic("one", 1), new AddGroup(charter)), founding))
                .isFalse();
        assertThat(Catalog.isTooLong(sliceOf(new AddGroup(unsigned)), founding)).isTrue();
        assertThat(Catalog.isTooLong(sliceOf(new AddGroup(charter), junk), founding))
                .isTrue();
    }

    @Test
    void oneRecordOfKeysMayBeLongAndItExcusesNoOther() {
        IntFunction<Encodable> grant = bytes -> out -> out.u8(KeyGrant.TYPE).raw(new byte[bytes - 1]);
        Encodable junk = out -> out.raw(new byte[3 * Catalog.MAX_COMMAND_BYTES]);

        assertThat(Catalog.isTooLong(sliceOf(grant.apply(Courier.MAX_COMMAND_BYTES)), founding))
                .isFalse();
        assertThat(Catalog.isTooLong(sliceOf(grant.apply(Courier.MAX_COMMAND_BYTES + 1)), founding))
                .isTrue();
        assertThat(Catalog.isTooLong(sliceOf(grant.apply(2000), grant.apply(2000)), founding))
                .isTrue();
        assertThat(Catalog.isTooLong(sliceOf(grant.apply(2000), junk), founding))
                .isTrue();
    }

    @Test
    void aRecoveryIsListedOnceAndOnlyIfAQuorumHasSignedThatVeryPlan() {
        RecoveryPlan plan = recoveryPlan(1);
        ApprovedRecovery good = approved(plan, 5);

        apply(approved(plan, 4), new ApprovedRecovery(recoveryPlan(2), good.approvals()));
        assertThat(catalog.recoveries().all()).isEmpty();

        apply(good, approved(plan, 6));
        assertThat(catalog.recoveries().all()).containsExactly(good);
    }

    @Test
    void theIdsThatARecoverySkipsBelongToNoTopic() {
        apply(new CreateTopic("before", 2));
        stateRecovery(3);

        assertThat(apply(new CreateTopic("after", 2)))
                .extracting(Topic::firstPartition)
                .containsExactly(6_000_001);
        assertThat(IntStream.of(0, 2, 3, 6_000_000, 6_000_002, 6_000_003)
                        .filter(id -> catalog.topicOf(id).isPresent()))
                .containsExactly(2, 6_000_002);
    }

    @Test
    void aRecoveryRenumbersTheTopicsThatNoCheckpointHasPlacedAndNoOthers() {
        apply(new CreateTopic("placed", 2));
        assertThat(catalog.apply(batchOf(new CreateTopic("first", 3), new CreateTopic("second", 1))))
                .isEmpty();

        assertThat(stateRecovery(1)).isEmpty();
        assertThat(stateRecovery(2)).isEmpty();

        assertThat(statePlacements()).extracting(Placement::firstPartition).containsExactly(4_000_001, 4_000_004);
        assertThat(IntStream.of(1, 3, 6, 2_000_001, 4_000_001)
                        .filter(id -> catalog.topicOf(id).isPresent()))
                .containsExactly(1, 4_000_001);
        var tree = new Accumulator();
        catalog.topics().forEach(topic -> tree.append(MerkleTree.leafHash(topic.lastPlacement())));
        assertThat(catalog.placements().stateIn(checkpoint(), Long.MAX_VALUE))
                .isEqualTo(checkpoint().stating(3, tree.root()));
    }

    @Test
    void aGrowthCountsOnceAndOnlyWhenItIsPlaced() {
        apply(new CreateTopic("member-0.orders", 2), new CreateTopic("between", 3));
        catalog.apply(batchOf(
                new GrowTopic("member-0.orders", 5),
                new GrowTopic("member-0.orders", 5),
                new GrowTopic("member-0.orders", 4)));
        long askedAt = catalog.head().height();

        assertThat(catalog.topic("member-0.orders").orElseThrow().partitionCount())
                .isEqualTo(2);
        assertThat(catalog.topicOf(6)).isEmpty();
        assertThat(statePlacements()).containsExactly(new Placement("member-0.orders", 2, 6, 3, List.of(0)));

        Topic grown = catalog.topicOf(8).orElseThrow();
        assertThat(IntStream.range(0, grown.partitionCount()).map(grown::partitionId))
                .containsExactly(1, 2, 6, 7, 8);
        assertThat(IntStream.of(2, 3, 6).map(grown::indexOf)).containsExactly(1, -1, 2);
        assertThat(catalog.createdAtHeight(6)).isEqualTo(askedAt);
        assertThat(catalog.topics()).extracting(Topic::name).containsExactly("member-0.orders", "between");
    }

    @Test
    void aRecoveryRenumbersAGrowthThatIsNotPlaced() {
        apply(new CreateTopic("member-0.old", 2));
        catalog.apply(batchOf(
                new GrowTopic("member-0.old", 3),
                new CreateTopic("member-0.new", 2),
                new GrowTopic("member-0.new", 4)));

        stateRecovery(1);

        assertThat(statePlacements())
                .extracting(Placement::firstPartition)
                .containsExactly(2_000_001, 2_000_002, 2_000_004);
        assertThat(catalog.topics()).extracting(Topic::partitionCount).containsExactly(3, 4);
        assertThat(catalog.isLost(3)).isTrue();
    }

    @Test
    void anAppGrowsOnlyWhatIsItsMembersOwnAffair() {
        apply(
                new CreateTopic("shared", 1).with(Access.OPEN),
                new CreateTopic("private", 1).ownedBy("member-0"),
                new CreateTopic("member-0.registers", 8),
                new CreateTopic("member-0.wide", 9_000));
        var ignored = new ArrayList<String>();

        catalog.apply(
                batchOf(
                        new GrowTopic("shared", 2),
                        new GrowTopic("member-0.registers", 9),
                        new GrowTopic("private", 2, List.of(1)),
                        new GrowTopic("private", 9_000),
                        new GrowTopic("private", 2)),
                (app, why) -> ignored.add(why));

        assertThat(ignored)
                .zipSatisfy(
                        List.of("common name", "register", "no group 1", "limit 'partitions'"),
                        (why, part) -> assertThat(why).contains(part));
        assertThat(statePlacements()).extracting(Placement::topic).containsExactly("private");
        var rival = new AppId(1, "admin", PrivateKeys.generate(random).publicKeys());
        assertThat(TopicGrowthRules.byApp(new GrowTopic("private", 3), rival, catalog)
                        .objection())
                .contains("belongs to member-0");
    }

    @Test
    void growthMultipliesNeitherAGenerousBudgetNorAssignedRows() {
        apply(new CreateTopic("member-0.small", 1));
        apply(new AssignRows("member-0.small", 50));
        apply(new GrowTopic("member-0.small", 1000));
        Topic topic = catalog.topic("member-0.small").orElseThrow();
        PublisherRules rules = catalog.publisherRules();
        var app = new AppId(0, "admin", PrivateKeys.generate(random).publicKeys());

        assertThat(rules.budget(topic, 1, 0, Long.MAX_VALUE)).isEqualTo(PublisherRules.MOST_USUAL_BUDGET + 50);
        assertThat(rules.budget(topic, 2, 0, Long.MAX_VALUE)).isEqualTo(PublisherRules.LEAST_USUAL_BUDGET);
        assertThat(catalog.rowStock().rowsLeft(0)).isEqualTo(RowStock.ROWS - 50);

        apply(catalog.rowStock().doubling(topic, 2, app).orElseThrow());

        assertThat(rules.budget(topic, 2, 0, Long.MAX_VALUE)).isEqualTo(PublisherRules.LEAST_USUAL_BUDGET + 50);
        assertThat(catalog.rowStock().rowsLeft(0)).isEqualTo(RowStock.ROWS - 50 * 1000);
    }

    @Test
    void partitionsGoToTheGroupsThatAreNamedWithinTheMembersShareOfEach() {
        apply(new AddGroup(signed(1, newGroup())));
        apply(
                new CreateTopic("member-0.a", 9_000).inGroups(List.of(1)),
                new CreateTopic("member-0.b", 9_000).inGroups(List.of(1)));
        apply(new GrowTopic("member-0.a", 9_001), new GrowTopic("member-0.a", 9_003, List.of(0, 1)));

        Topic topic = catalog.topic("member-0.a").orElseThrow();
        assertThat(IntStream.of(0, 9_000, 9_001, 9_002).map(topic::groupOf)).containsExactly(1, 1, 0, 1);
        assertThat(catalog.topic("member-0.b")).isEmpty();
    }

    @Test
    void noTopicTakesAnIdOfTheNextRecovery() {
        var topicTable = new TopicTable();
        topicTable.setGroupCount(100);
        for (int i = 0; i < TopicTable.IDS_PER_RECOVERY / CreateTopic.MAX_PARTITIONS; i++) {
            topicTable.add(topicTable
                    .place(new CreateTopic("wide-" + i, CreateTopic.MAX_PARTITIONS), "owner", 1)
                    .orElseThrow());
        }
        var oneMore = new CreateTopic("one-more", 1);

        assertThat(topicTable.place(oneMore, "owner", 1)).isEmpty();
        topicTable.follow(checkpoint().stating(topicTable.all().toList().size(), founding.exchange()), 2);
        topicTable.follow(checkpoint().afterRecovery(1), 3);
        assertThat(topicTable.place(oneMore, "owner", 1)).isPresent();
    }

    @Test
    void theUsualBudgetOfPublisherIdsCountsPartitionsAndNotSkippedIds() {
        apply(new CreateTopic("before", 60));
        stateRecovery(1);

        Topic after = apply(new CreateTopic("after", 4)).get(0);

        assertThat(catalog.publisherRules().budget(after, catalog.head().height()))
                .isEqualTo(32_768 / 64);
    }

    private List<Placement> stateRecovery(int number) {
        return state(checkpoint().afterRecovery(number));
    }

    private List<Placement> statePlacements() {
        return state(catalog.placements().stateIn(checkpoint(), catalog.head().height()));
    }

    private List<Placement> state(Checkpoint checkpoint) {
        return catalog.apply(
                Batch.checkpointAfter(catalog.head(), 0, 0, 0, catalog.head().height(), checkpoint));
    }

    private Checkpoint checkpoint() {
        Snapshot empty = Snapshot.empty(catalog.head());
        return new Checkpoint(empty, empty, Retention.FOREVER);
    }

    private RecoveryPlan recoveryPlan(int number) {
        List<RecoveryPlan.Reporter> reporters = IntStream.range(0, MEMBERS)
                .mapToObj(member -> new RecoveryPlan.Reporter(member, 1, founding.exchange()))
                .toList();
        return new RecoveryPlan(0, number, reporters, founding.exchange(), 0, List.of());
    }

    private ApprovedRecovery approved(RecoveryPlan plan, int signers) {
        return new ApprovedRecovery(
                plan,
                IntStream.range(0, signers)
                        .mapToObj(member -> ApprovedRecovery.Approval.sign(
                                founding.exchange(), authorities.get(member), member, plan))
                        .toList());
    }

    @Test
    void anAppAssignsRowsToItsOwnMemberFromThatHeightOn() {
        Topic topic = apply(new CreateTopic("wide", 512)).get(0);
        long before = catalog.head().height();

        apply(
                new AssignRows("wide", 64),
                new AssignRows("wide", 64),
                new AssignRows("wide", 1),
                new AssignRows("none", 1));

        assertThat(catalog.publisherRules().budget(topic, topic.firstPartition(), 0, before))
                .isEqualTo(64);
        assertThat(catalog.publisherRules().budget(topic, topic.firstPartition(), 0, before + 1))
                .isEqualTo(128);
        assertThat(catalog.publisherRules().budget(topic, topic.firstPartition(), 1, before + 1))
                .isEqualTo(64);
        assertThat(catalog.rowStock().rowsLeft(0)).isEqualTo(RowStock.ROWS - 64 * 512);
    }

    @Test
    void oneAppGetsAQuarterOfTheStockAndOnlyADeletionGivesRowsBack() {
        Topic topic = apply(new CreateTopic("wide", 512)).get(0);
        int quarter = RowStock.ROWS_OF_ONE_APP / 512;
        apply(new AssignRows("wide", quarter + 1));
        assertThat(catalog.rowStock().rowsLeft(0)).isEqualTo(RowStock.ROWS);

        for (int app = 1; app <= 5; app++) {
            Slice slice = sliceOf("app-" + app, new AssignRows("wide", app * quarter));
            catalog.apply(Batch.after(catalog.head(), 0, 0, 0, 0, List.of(slice)));
        }
        assertThat(catalog.publisherRules().budget(topic, topic.firstPartition(), 0, Long.MAX_VALUE))
                .isEqualTo(64 + 4 * quarter);
        assertThat(catalog.rowStock().rowsLeft(0)).isZero();

        new DeleteTopic("wide").effectOn(catalog).carryOut();
        apply(new AssignRows("wide", 4 * quarter + 1));
        assertThat(catalog.rowStock().rowsLeft(0)).isEqualTo(RowStock.ROWS);
    }

    @Test
    void noRowsAreAssignedWhereTheAppMayNotPublishOrAQuorumHasLoweredTheBudget() {
        var closed = new Access(AppSet.of("member-1"), AppSet.EVERYONE);
        Topic lowered = apply(
                        new CreateTopic("lowered", 1),
                        new CreateTopic("closed", 1, Retention.DEFAULT, false, 1, closed))
                .get(0);
        apply(new AssignRows("lowered", 1));
        new SetPublisherBudget("lowered", 6).effectOn(catalog).carryOut();

        apply(new AssignRows("lowered", 2), new AssignRows("closed", 2));

        assertThat(catalog.rowStock().rowsLeft(0)).isEqualTo(RowStock.ROWS - 1);
        assertThat(catalog.publisherRules().budget(lowered, lowered.firstPartition(), 0, Long.MAX_VALUE))
                .isEqualTo(6);
    }

    @Test
    void theSameBytesAssignedNothingAtLevelOne() {
        catalog.apply(
                batchOf(new CreateTopic("old", 1), new AssignRows("old", 1)).atLevel(1));

        assertThat(catalog.topic("old")).isPresent();
        assertThat(catalog.rowStock().rowsLeft(0)).isEqualTo(RowStock.ROWS);
    }

    private List<Topic> apply(Encodable... commands) {
        catalog.apply(batchOf(commands));
        return statePlacements().stream()
                .map(placed -> catalog.topicOf(placed.firstPartition()).orElseThrow())
                .toList();
    }

    private Batch batchOf(Encodable... commands) {
        return Batch.after(catalog.head(), 0, 0, 0, 0, List.of(sliceOf(commands)));
    }

    private Slice sliceOf(Encodable... commands) {
        return sliceOf("admin", commands);
    }

    private Slice sliceOf(String app, Encodable... commands) {
        var keys = PrivateKeys.generate(random);
        var records = Records.of(Stream.of(commands).map(Encodable::encode).toList());
        var header = new SliceHeader(
                new PublisherId(new AppId(0, app, keys.publicKeys()), 0),
                Catalog.GOVERNANCE_PARTITION,
                1,
                0,
                commands.length,
                records.root());
        return new Slice(
                header,
                Authorship.sign(
                                founding.exchange(),
                                Credential.issue(
                                        founding.exchange(),
                                        keys.signing(),
                                        header.publisher().app()),
                                keys.signing(),
                                List.of(header))
                        .get(0),
                records);
    }

    private Charter signed(int number, Group group) {
        byte[] message = new Charter(number, group, List.of()).message(founding.exchange());
        return new Charter(
                number,
                group,
                authorities.stream().map(key -> key.sign(message)).toList());
    }

    private Group newGroup() {
        var address = new Address("localhost", 1);
        return new Group(
                Stream.generate(() -> new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address))
                        .limit(MEMBERS)
                        .toList());
    }
}
