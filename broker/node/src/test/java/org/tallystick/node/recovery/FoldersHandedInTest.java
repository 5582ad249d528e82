package org.tallystick.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.node.recovery.MadeUpFolders.ALL;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.storage.Store;

/** A recovery keeps all that any folder holds, however that is handed in. */
class FoldersHandedInTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final int PARTITION = 1;

    private final Path root;
    private final MadeUpFolders exchange;
    private final List<Batch> log;

    FoldersHandedInTest(@TempDir Path root) {
        this.root = root;
        exchange = new MadeUpFolders(root, 2);
        log = exchange.log(0, PARTITION, 6, 0);
    }

    private enum Way {
        REPORTED,
        NAMED_WITH_FROM,
        SET_ASIDE_BEFORE_THE_REPORTS,
        SET_ASIDE_AFTER_THE_SUPPLIES
    }

    /** Each folder has certificates up to some height, in blocks of its own, and may have a lock beyond. A view lasts four batches. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void howeverTheFoldersOfACrashAreDealtOutThePlanKeepsTheirHighestLocks(int seed) throws IOException {
        var dice = new Random(seed * 0x9E3779B97F4A7C15L);
        int group = seed % 2;
        var highest = new TreeMap<Integer, Leaf>();
        var ways = new ArrayList<Way>();
        var backups = new ArrayList<List<Path>>();
        for (int member : ALL) {
            ways.add(Way.values()[dice.nextInt(Way.values().length)]);
            backups.add(new ArrayList<>());
            for (int older = dice.nextInt(2); older > 0; older--) {
                crash(member, group, dice, highest);
                backups.getLast().add(exchange.moveAway(member, group));
            }
            crash(member, group, dice, highest);
            if (ways.getLast() == Way.NAMED_WITH_FROM) {
                backups.getLast().add(exchange.moveAway(member, group));
            } else if (ways.getLast() == Way.SET_ASIDE_BEFORE_THE_REPORTS) {
                exchange.setAside(member, group);
            }
        }

        exchange.reportAll(group);
        for (int member : ALL) {
            exchange.supply(member, group, backups.get(member).toArray(Path[]::new));
        }
        for (int member : ALL) {
            if (ways.get(member) == Way.SET_ASIDE_AFTER_THE_SUPPLIES) {
                exchange.setAside(member, group);
                exchange.recoveryOf(member, group, group).report(1);
                exchange.supply(member, group, backups.get(member).toArray(Path[]::new));
            }
        }
        RecoveryReview first = exchange.review(group);
        for (int member : ALL) {
            if (first.shortcomings().containsKey(member)
                    || first.emptiedWithoutASupply().contains(member)) {
                exchange.supply(member, group, backups.get(member).toArray(Path[]::new));
            }
        }

        RecoveryReview review = exchange.review(group);
        assertThat(review.shortcomings()).as("with " + ways).isEmpty();
        assertThat(review.losses()).as("with " + ways).isEmpty();
        exchange.sign(group);
        RecoveryBases kept = new RecoveryFolder(exchange.folder(group), exchange.files.roster())
                .approved()
                .bases();
        assertThat(kept.bases().stream().map(RecoveryBases.Base::leaf))
                .as("with " + ways)
                .containsExactlyElementsOf(highest.values());
        var held = new ArrayList<Leaf>();
        for (int member : ALL) {
            for (int partition : highest.keySet()) {
                held.add(exchange.enact(member, group, partition));
            }
        }
        assertThat(held).as("with " + ways).containsAll(highest.values());
    }

    private void crash(int member, int group, Random dice, Map<Integer, Leaf> highest) {
        var records = new ArrayList<JournalRecord>();
        for (int partition = 1; partition <= 3; partition++) {
            List<Batch> all = exchange.log(group, partition, 12, 0);
            int certified = dice.nextInt(10);
            int locked = certified + dice.nextInt(3);
            for (int from = 0, to; from < certified; from = to) {
                to = Math.min(certified, from + 1 + dice.nextInt(4));
                records.addAll(exchange.proven(Phase.ATTEST, to / 4, all.subList(from, to)));
            }
            if (locked > certified) {
                records.addAll(exchange.proven(Phase.PREPARE, locked / 4, all.subList(certified, locked)));
            }
            if (locked > 0) {
                highest.merge(partition, Leaf.of(locked / 4, all.get(locked - 1)), (a, b) -> b.outranks(a) ? b : a);
            }
        }
        exchange.store(member, group, records);
    }

    @Test
    void aSuppliedFoldersLastBatchIsKeptAlthoughItHasOnlyALock() throws IOException {
        exchange.certify(3, 0, log.subList(0, 5));
        exchange.store(3, 0, exchange.proven(Phase.PREPARE, 0, log.subList(5, 6)));
        Path old = exchange.moveAway(3, 0);
        exchange.reportAll(0);

        exchange.supply(3, 0, old);

        assertThatAnEmptyNodeGets(Leaf.of(0, log.getLast()));
    }

    /** OPS-2501. */
    @Test
    void aSupplyThatIsCutShortOnItsWayIsAProblemOfItsMember() throws IOException {
        exchange.certify(3, 0, log);
        Path backup = exchange.moveAway(3, 0);
        for (int member : List.of(2, 3)) {
            exchange.certify(member, 0, log.subList(0, 2));
        }
        exchange.reportAll(0);
        exchange.supply(3, 0, backup);
        Path file = exchange.recoveryOf(3, 0, 0).batchesFile();
        byte[] whole = Files.readAllBytes(file);
        int firstLine = RecoveryFolder.Kind.BATCHES.firstLine().length;

        for (int length : List.of(0, firstLine, whole.length / 2, whole.length - 1, whole.length + 1)) {
            Files.write(file, Arrays.copyOf(whole, length));
            assertThat(exchange.review(0).shortcomings()).containsOnlyKeys(3);
        }

        Files.write(file, whole);
        assertThat(exchange.review(0).shortcomings()).isEmpty();
    }

    @Test
    void aSupplyCountsWhereAnotherMembersLeadsUpToIt() throws IOException {
        supplyAboveAFloorThatTwoMembersMake();
        exchange.setAside(2, 0);
        exchange.recoveryOf(2, 0, 0).report(1);

        exchange.supply(2, 0);

        assertThatAnEmptyNodeGets(Leaf.of(0, log.getLast()));
    }

    @Test
    void aSupplyThatNothingLeadsUpToIsAskedForAgain() throws IOException {
        Path backup = supplyAboveAFloorThatTwoMembersMake();

        Files.delete(exchange.recoveryOf(2, 0, 0).reportFile());

        assertThat(exchange.review(0).shortcomings().get(0)).contains("before the reports changed");
        exchange.supply(0, 0, backup);
        assertThat(exchange.review(0).shortcomings()).containsOnlyKeys(2);
        assertThat(exchange.review(0).losses()).isEmpty();
    }

    private Path supplyAboveAFloorThatTwoMembersMake() throws IOException {
        for (int member : List.of(0, 1, 2)) {
            exchange.certify(member, 0, log.subList(0, 3));
        }
        exchange.certify(0, 0, log.subList(3, 6));
        Path backup = exchange.moveAway(0, 0);
        exchange.reportAll(0);
        exchange.supply(0, 0, backup);
        return backup;
    }

    @Test
    void aLockOnABranchThatAnEarlierRecoveryGaveUpDoesNotComeBack() throws IOException {
        exchange.certify(0, 0, log.subList(0, 2));
        exchange.certify(0, 0, log.subList(2, 5));
        exchange.store(0, 0, exchange.proven(Phase.PREPARE, 0, log.subList(5, 6)));
        Path lostBranch = exchange.moveAway(0, 0);
        exchange.certify(1, 0, log.subList(0, 2));
        exchange.reportAll(0);
        exchange.supply(1, 0);
        assertThatAnEmptyNodeGets(Leaf.of(0, log.get(1)));
        exchange.enact(1, 0, PARTITION);
        long view = LeaderSchedule.firstViewOf(1, ALL.size());
        List<Batch> later = exchange.after(log.get(1).head(), 0, 1, 0, "later");
        exchange.store(1, 0, exchange.proven(Phase.ATTEST, view, later));
        Path keptBranch = exchange.moveAway(1, 0);
        exchange.moveAway(3, 0);

        exchange.number = 2;
        exchange.reportAll(0);
        exchange.supply(0, 0, lostBranch);
        exchange.supply(1, 0, keptBranch);

        assertThat(exchange.review(0).shortcomings()).isEmpty();
        assertThat(exchange.review(0).losses()).containsExactly(new RecoveryPlan.Loss(PARTITION, 3, 5));
        exchange.sign(0);
        assertThat(exchange.enact(3, 0, PARTITION)).isEqualTo(Leaf.of(view, later.getLast()));
    }

    @Test
    void anOldFolderThatCannotBeReadIsAProblemOfItsMemberAndHoldsUpNoRescue() throws IOException {
        exchange.certify(3, 0, log);
        Path backup = exchange.moveAway(3, 0);
        Path unreadable = Files.createDirectory(Path.of(exchange.files.dataFolder(3, 0) + ".before-recovery-1"));
        exchange.reportAll(0);
        assertThatThrownBy(() -> exchange.supply(3, 0)).hasMessageContaining("is incomplete");

        RecoveryReview review = exchange.review(0);

        assertThat(review.shortcomings().get(3)).contains("could not read");
        assertThat(review.mayNameItself(3)).isTrue();
        exchange.sign(0);
        var found = new ArrayList<Rescue.Found>();
        List<Path> unread = new Rescue(exchange.configOf(3, 0), exchange.folder(0), exchange.notes::add)
                .writeTo(sinkInto(found), List.of(backup));
        assertThat(unread).containsExactly(unreadable.toRealPath());
        assertThat(found).hasSameSizeAs(log);
    }

    @Test
    void aStoreIsSuppliedBesideAFolderThatWasSetAsideAndTheEmptyOneStaysSo() throws IOException {
        exchange.addColdStore(3, 1);
        List<Batch> ofGroupOne = exchange.log(1, PARTITION, 6, 0);
        exchange.certify(3, 1, ofGroupOne);
        exchange.upload(3, 1);
        exchange.moveAway(3, 1);
        exchange.certify(3, 1, ofGroupOne.subList(0, 2));
        exchange.setAside(3, 1);
        for (int member : ALL) {
            new NodeRecovery(exchange.configOf(member, 1), exchange.folder(1), false, _ -> {}).report(1);
        }

        exchange.supply(3, 1);

        try (Store own = exchange.storeOf(3, 1)) {
            assertThat(own.recovered().partitions()).isEmpty();
        }
        exchange.sign(1);
        assertThat(exchange.enact(0, 1, PARTITION)).isEqualTo(Leaf.of(0, ofGroupOne.getLast()));
    }

    @Test
    void theGovernanceLogInAnotherGroupsOldFoldersIsKept() throws IOException {
        List<Batch> decisions = exchange.log(0, LOG, 6, 0);
        exchange.certify(2, 1, decisions.subList(0, 4));
        exchange.setAside(2, 1);
        exchange.certify(3, 1, decisions);
        Path backup = exchange.moveAway(3, 1);
        exchange.reportAllEarlierInGroupZero();

        exchange.supplyGovernance(2, 1);
        exchange.supplyGovernance(3, 1, backup);

        assertThat(exchange.review(0).governanceCopiesFrom(1))
                .containsEntry(2, 4L)
                .containsEntry(3, 6L);
        exchange.sign(0);
        assertThat(exchange.enact(0, 0, LOG)).isEqualTo(Leaf.of(0, decisions.getLast()));
    }

    @Test
    void copiesFromEmptiedOrRestoredFoldersDoNotStandInForTheOthers() throws IOException {
        exchange.certify(1, 1, exchange.log(0, LOG, 2, 0));
        Path backup = exchange.moveAway(1, 1);
        exchange.reportAllEarlierInGroupZero();
        exchange.supplyGovernance(0, 1);
        exchange.supplyGovernance(1, 1, backup);

        assertThat(exchange.review(0).owingACopyFrom(1)).containsExactly(2, 3);

        for (int member : List.of(2, 3)) {
            exchange.supplyGovernance(member, 1);
        }
        assertThat(exchange.review(0).owingACopyFrom(1)).isEmpty();
    }

    @Test
    void decisionsThatAnotherGroupsBatchesNameAreALossOfGroupZero() throws IOException {
        exchange.certify(3, 1, exchange.log(1, PARTITION, 2, 7));
        Path backup = exchange.moveAway(3, 1);
        exchange.reportAll(0);
        exchange.reportAll(1);

        exchange.supply(3, 1, backup);

        assertThat(exchange.review(0).losses()).containsExactly(new RecoveryPlan.Loss(LOG, 0, 7));
    }

    @Test
    void aTopicOfAnotherGroupThatLosesItsCreationIsRescued() throws IOException {
        exchange.certify(3, 1, exchange.creationOfATopicIn(1));
        List<Batch> messages = exchange.log(1, PARTITION, 3, 2);
        exchange.certify(3, 1, messages);
        exchange.reportAll(0);
        exchange.reportAll(1);
        exchange.supply(3, 1);
        exchange.sign(0);
        exchange.sign(1);

        var found = new ArrayList<Rescue.Found>();
        new Rescue(exchange.configOf(3, 1), exchange.folder(1), exchange.notes::add)
                .writeTo(sinkInto(found), List.of());

        assertThat(found)
                .map(Rescue.Found::batch)
                .containsExactlyElementsOf(messages.stream().map(Batch::header).toList());
    }

    @Test
    void aMemberThatReportsFromABackupBesideAFolderThatItHasSetAsideMustSupply() throws IOException {
        exchange.certify(3, 0, log);
        exchange.setAside(3, 0);
        exchange.certify(3, 0, log.subList(0, 2));
        exchange.certify(2, 0, log.subList(0, 2));

        exchange.reportAll(0);

        assertThat(exchange.review(0).emptiedWithoutASupply()).contains(3).doesNotContain(2);
    }

    @Test
    void anOldFolderForWhichOnlyRetiredKeysVouchIsAProblemOfItsMember() throws IOException {
        exchange.certify(3, 1, exchange.log(1, PARTITION, 2, 0));
        Path backup = exchange.moveAway(3, 1);
        exchange.reportAll(1);
        exchange.supply(3, 1, backup);
        Roster roster = exchange.files.roster();
        for (int voter = 0; voter < 3; voter++) {
            NodeEntry old = roster.group(1).node(voter);
            var renewed = new NodeEntry(
                    PrivateKeys.generate(new Random(100 + voter)).publicKeys(), old.peerAddress(), old.clientAddress());
            var change = new SeatChange(
                    voter + 1, voter, roster.members().get(voter), false, List.of(new SeatChange.Node(1, renewed)));
            roster = roster.with(new Amendment(change, voter + 1, null));
        }
        Roster latest = roster;

        var review = new RecoveryReview(exchange.folder(1), _ -> latest, 3, Map.of(), List.of(), false);

        assertThat(review.partitions()).isZero();
        assertThat(review.shortcomings().get(3)).contains("only retired keys");
        assertThat(review.mayNameItself(3)).isTrue();
    }

    @Test
    void aFolderThatWasSetAsideWithinABackupIsReadToo() throws IOException {
        exchange.certify(3, 0, log);
        Path backup = Files.createDirectory(root.resolve("backup"));
        Files.move(exchange.moveAway(3, 0), backup.resolve("group-0.before-recovery-1"));
        exchange.reportAll(0);

        exchange.supply(3, 0, backup);

        assertThatAnEmptyNodeGets(Leaf.of(0, log.getLast()));
    }

    @Test
    void aBackupOfSeveralGroupsMayLackOne() throws IOException {
        exchange.certify(3, 0, log);
        Path backup = Files.createDirectory(root.resolve("backup"));
        Path ofGroupZero = Files.move(exchange.moveAway(3, 0), backup.resolve("group-0"));
        exchange.reportAllEarlierInGroupZero();

        exchange.supplyGovernance(3, 1, backup, ofGroupZero);

        assertThat(exchange.review(0).governanceCopiesFrom(1)).containsEntry(3, 0L);
    }

    private void assertThatAnEmptyNodeGets(Leaf base) throws IOException {
        assertThat(exchange.review(0).shortcomings()).isEmpty();
        assertThat(exchange.review(0).losses()).isEmpty();
        exchange.sign(0);
        assertThat(exchange.enact(3, 0, base.partition())).isEqualTo(base);
    }

    private static Rescue.Sink sinkInto(List<Rescue.Found> found) {
        return new Rescue.Sink() {
            @Override
            public void add(Rescue.Found next) {
                found.add(next);
            }

            @Override
            public void sync() {}
        };
    }
}
