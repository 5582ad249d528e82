package org.tallystick.cold;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.cold.PeersLog.PARTITION;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.cold.objects.FolderObjects;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.Seal;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentDraft;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.history.Remains;

class ColdFolderTest extends ColdHistoryContract {
    /** Even the smallest segment is uploaded by then. */
    private static final long DAY_MILLIS = 86_400_000;

    @Override
    ObjectStore emptyStore(Path scratch) throws IOException {
        return new FolderObjects(Files.createDirectory(scratch.resolve("cold")));
    }

    @Test
    void aFolderThatIsNotThereIsNoEmptyStore() {
        var unmounted = new FolderObjects(folder.resolve("missing"));

        assertThatThrownBy(() -> unmounted.put("a/b", new byte[1])).hasMessageContaining("mounted");
        assertThatThrownBy(() -> unmounted.list("a/", "a/", 1)).hasMessageContaining("mounted");
    }

    /** OPS-1402. */
    @Test
    void aRecoveryTakesNoObjectThatKeepsFailingForDamaged() throws IOException {
        ColdStore cold = storeWithTwentyBatches();
        objects.unreadable.addAll(objects.segments());

        Remains remains =
                cold.givenUpBy(log.seat()).lostIn(1, PARTITION, _ -> 0).getFirst();
        assertThatThrownBy(() -> remains.rangeWith(1))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("keeps failing");
        try (var empty = new ColdNode(Files.createDirectory(folder.resolve("empty")), log, null, ColdNode.SEAL)) {
            BackupUpdate update = cold.updateOf(empty.store, empty.store, log.seat(), _ -> {});
            assertThatThrownBy(() -> update.addWhatFollows(JournalRecord.RecoveryStatus.NONE))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("keeps failing");
        }
    }

    /** OPS-1405. */
    @Test
    void aRescueLeavesOutWhatWasRescuedAfterAnEarlierRecovery() throws IOException {
        ColdStore cold = storeWithTwentyBatches();
        GivenUpSegments first = cold.givenUpBy(log.seat());
        assertThat(first.lostIn(1, PARTITION, _ -> 10)).hasSize(1);
        assertThat(cold.givenUpBy(log.seat())
                        .lostIn(2, PARTITION, _ -> 5)
                        .getFirst()
                        .nextAfter(10))
                .isEqualTo(11);

        first.noteRescue();

        Remains second = cold.givenUpBy(log.seat()).lostIn(2, PARTITION, _ -> 5).getFirst();
        assertThat(second.nextAfter(9)).isEqualTo(10);
        assertThat(second.nextAfter(10)).isEqualTo(Long.MAX_VALUE);
        assertThat(cold.givenUpBy(log.seat())
                        .lostIn(1, PARTITION, _ -> 10)
                        .getFirst()
                        .nextAfter(0))
                .isEqualTo(11);
    }

    private ColdStore storeWithTwentyBatches() {
        log.publish(20, 1000);
        node.follow();
        goCold();
        return new ColdStore(objects, ColdNode.SEAL, ColdNode.SETTINGS);
    }

    @Test
    void aSegmentThatIsNotFullWaitsAndATinyOneWaitsLonger() {
        log.publish(1, 10);
        node.follow();
        node.pass(UPLOAD_MILLIS);
        assertThat(objects.segments()).isEmpty();
        node.pass(150 * UPLOAD_MILLIS);
        assertThat(objects.segments()).hasSize(1);

        log.publish(20, 1000);
        node.follow();

        node.pass(1000);
        assertThat(objects.segments()).hasSize(1);
        node.pass(UPLOAD_MILLIS);
        assertThat(objects.segments()).hasSize(2);
    }

    @Test
    void aThreadThatMustNotWaitReadsTheDiskAndIsToldOfTheRest() {
        grow(3, Retention.DEFAULT);
        goCold();

        ColdHistory.withoutWaiting(() -> {
            assertThat(node.store.read(PARTITION, log.head().height() - 1, 1)).isPresent();
            assertThatThrownBy(() -> node.store.read(PARTITION, 0, 1)).isInstanceOf(ColdReadException.class);
        });

        assertThat(node.store.damage()).isEmpty();
    }

    @Test
    void anotherSealChangesNothingAndIsNamedAndAFormerOneStillOpens() throws IOException {
        grow(3, Retention.DEFAULT);
        goCold();
        byte[] next = new byte[Seal.KEY_BYTES];
        next[0] = 1;
        List<String> keys = List.copyOf(objects.keys);

        restartOn("data", new Seal(List.of(next)));
        node.pass(KEEP_MILLIS);

        assertThatThrownBy(() -> node.store.read(PARTITION, 0, 1)).hasMessageContaining("sealed with another key");
        assertThat(node.store.damage()).isEmpty();
        assertThat(objects.keys).containsExactlyElementsOf(keys);
        restartOn("data", new Seal(List.of(next, new byte[Seal.KEY_BYTES])));
        grow(2, Retention.DEFAULT);
        goCold();
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void withoutItsColdHistoryARebuiltNodeFetchesAllOfItBackToTheDisk() throws IOException {
        grow(4, new Retention(Retention.UNLIMITED, 1_500_000));
        rebuild();
        node.close();

        node = new ColdNode(folder.resolve("empty"), log, null, ColdNode.SEAL);
        node.store.scrub(Limits.MIB);
        node.repair();

        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void aBranchThatARecoveryGaveUpIsNeverServedThoughThisNodeSealedIt() throws IOException {
        log.publish(300, 1000);
        grow(3, Retention.DEFAULT);
        log.close();
        log = new PeersLog(folder.resolve("recovered"));
        log.publish(300, 1000);
        log.recover();
        log.publish(1500, 999);
        restartOn("rebuilt", ColdNode.SEAL);
        ResumePoint lost = Objects.requireNonNull(node.resumePoint());
        assertThat(lost.isProvenBy(log.batches.get((int) lost.head().height()))).isFalse();
        grow(2, Retention.DEFAULT);
        goCold();
        assertThatAllIsAnsweredAsByThePeer();

        for (String key : objects.segments()) {
            if (FaultyObjects.nameOf(key).orElseThrow().recovery() == 1) {
                objects.delete(key);
            }
        }

        assertThat(node.store.read(PARTITION, 0, 1)).isPresent();
        assertThatThrownBy(() -> node.store.read(PARTITION, 500, 1)).isInstanceOf(DamagedHistoryException.class);
        IntStream.range(0, 3).forEach(_ -> node.pass(UPLOAD_MILLIS));
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void wholeSegmentsWhoseCertificatesARecoveryGaveUpAreAskedForAnewAndNotCalledDamaged() throws IOException {
        log.view = 1;
        grow(2, Retention.DEFAULT);
        goCold();
        // The reporters have only a lock of an earlier view on the last batch.
        log.view = 0;
        log.recover();
        log.publish(1, 10);
        node.follow();

        assertThatThrownBy(() -> node.store.read(PARTITION, 0, 1)).hasMessageContaining("is whole");
        assertThat(node.store.damage()).isNotEmpty().allMatch(node.store::lacksOnlyACertificate);
        node.repairsAtATime = 0;
        IntStream.range(0, 3).forEach(_ -> node.pass(UPLOAD_MILLIS));

        assertThat(node.warnings).isEmpty();
        assertThat(node.cold().counters().faults.sum()).isZero();

        for (String key : objects.segments()) {
            objects.delete(key);
        }
        IntStream.range(0, 3).forEach(_ -> node.pass(UPLOAD_MILLIS));
        assertThat(node.cold().counters().faults.sum()).isPositive();
        assertThat(node.store.damage()).isNotEmpty().noneMatch(node.store::lacksOnlyACertificate);
    }

    @Test
    void aLogThatLaterRecoveriesGaveUpStillReadsItsSegmentsFromBeforeAnEarlierOne() throws IOException {
        grow(2, Retention.DEFAULT);
        log.recover();
        grow(2, Retention.DEFAULT);
        goCold();

        log.beLeftAstrayBy(2);
        log.beLeftAstrayBy(3);
        node.follow();

        assertThatAllIsAnsweredAsByThePeer();
        restartOn("data", ColdNode.SEAL);
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void aLostBranchExpiresThoughTheLogNeverReachesItsHeights() throws IOException {
        log.publish(300, 1000);
        grow(3, Retention.DEFAULT);
        long lostAtMillis = log.clockMillis;
        log.close();
        log = new PeersLog(folder.resolve("recovered"));
        log.publish(300, 1000);
        log.recover();
        log.clockMillis = lostAtMillis;
        restartOn("rebuilt", ColdNode.SEAL);

        for (int i = 0; i < 3; i++) {
            log.checkpoint(Retention.SHORTEST);
            node.follow();
            node.pass(KEEP_MILLIS);
        }

        assertThat(objects.keys)
                .satisfiesExactly(
                        key -> assertThat(key).endsWith("/decisions"),
                        key -> assertThat(key).endsWith("/reserve"),
                        key -> assertThat(key).contains("/seals/"),
                        key -> assertThat(key).endsWith(StartName.ofOwn(node.store, PARTITION)));
    }

    @Test
    void aFolderOfALostBranchDeletesNothingThatWasLoggedSinceTheRecovery() throws IOException {
        log.publish(300, 1000);
        log.recover();
        grow(3, Retention.DEFAULT);
        goCold();
        List<String> segments = objects.segments();

        log.close();
        log = new PeersLog(folder.resolve("lost"));
        log.publish(300, 1000);
        log.publish(100, 999);
        restartOn("restored", ColdNode.SEAL);
        grow(4, new Retention(Retention.UNLIMITED, 500_000));

        assertThat(node.store.startHeight(PARTITION)).isGreaterThan(600);
        assertThat(objects.segments()).containsAll(segments);
    }

    @Test
    void aLogThatASecondRecoveryGaveUpDeletesNothingByItsTrimPoint() {
        grow(2, Retention.DEFAULT);
        log.recover();
        grow(2, Retention.DEFAULT);
        List<String> segments = objects.segments();

        log.checkpoint(new Retention(Retention.UNLIMITED, 500_000));
        log.beLeftAstrayBy(2);
        node.follow();
        node.pass(KEEP_MILLIS);

        assertThat(node.store.startHeight(PARTITION)).isGreaterThan(900);
        assertThat(objects.segments()).containsAll(segments);
    }

    @Test
    void aPeerMovesARestoredFoldersStartNoFurtherThanItsStoreHasBeenTrimmed() throws IOException {
        grow(5, Retention.DEFAULT);
        log.recover();
        List<List<JournalRecord>> backup = List.copyOf(log.flushes);
        grow(1, new Retention(Retention.UNLIMITED, 2_500_000));
        LogStart own = node.store.logStart(PARTITION).orElseThrow();
        log.checkpoint(new Retention(Retention.UNLIMITED, 1_000_000));
        LogStart further = log.store.logStart(PARTITION).orElseThrow();
        restartOn("restored", ColdNode.SEAL);
        backup.forEach(node.store::appendAndSync);

        assertThat(further.snapshot().height())
                .isStrictlyBetween(own.snapshot().height(), node.store.height(PARTITION));
        assertThat(node.cold().startGiven(further).map(LogStart::snapshot)).contains(own.snapshot());
        for (String key : List.copyOf(objects.keys)) {
            if (key.contains("/starts/")) {
                objects.delete(key);
            }
        }
        assertThat(node.cold().startGiven(further)).isEmpty();
    }

    @Test
    void noSegmentIsDeletedUntilItsTrimPointHasBeenReadBack() {
        grow(4, Retention.DEFAULT);
        goCold();
        List<String> segments = objects.segments();
        objects.spoilsUploads = true;

        grow(1, new Retention(Retention.UNLIMITED, 1_000_000));

        assertThat(objects.segments()).containsAll(segments);
        objects.spoilsUploads = false;
        node.pass(UPLOAD_MILLIS);
        assertThat(objects.segments()).doesNotContain(segments.getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecoveryTakesAllThatTheStoreHoldsBeyondABackupOrAnEmptyFolder(boolean isEmpty) throws IOException {
        grow(1, Retention.DEFAULT);
        List<List<JournalRecord>> backup = isEmpty ? List.of() : List.copyOf(log.flushes);
        grow(3, Retention.DEFAULT);
        node.pass(DAY_MILLIS);

        recoverFrom(backup);

        assertThat(node.store.height(PARTITION)).isEqualTo(log.head().height());
        assertThat(node.store.recovered().hasAmnesia()).isTrue();
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void aRecoveryCrossesWhatHasExpiredBetweenABackupAndItsStore() throws IOException {
        grow(1, Retention.DEFAULT);
        List<List<JournalRecord>> backup = List.copyOf(log.flushes);
        grow(6, new Retention(Retention.UNLIMITED, 1_500_000));
        node.pass(DAY_MILLIS);
        assertThat(log.store.startHeight(PARTITION)).isGreaterThan(900);

        recoverFrom(backup);

        assertThat(node.store.height(PARTITION)).isEqualTo(log.head().height());
        assertThat(node.store.startHeight(PARTITION)).isEqualTo(log.store.startHeight(PARTITION));
    }

    @Test
    void aRecoveryTakesALogThatWasTrimmedBeforeItsFirstUpload() throws IOException {
        for (int stretch = 0; stretch < 5; stretch++) {
            log.publish(450, 1000);
            log.checkpoint(new Retention(Retention.UNLIMITED, 1_000_000));
        }
        assertThat(log.store.startHeight(PARTITION)).isPositive();
        node.follow();
        node.isCatchingUp = true; // So no audit runs.
        node.pass(DAY_MILLIS);
        node.pass(DAY_MILLIS);

        recoverFrom(List.of());

        assertThat(node.store.height(PARTITION)).isEqualTo(log.head().height());
    }

    @Test
    void aTrimPointThatTheStoreHasLostIsWrittenAnew() throws IOException {
        grow(5, new Retention(Retention.UNLIMITED, 1_000_000));
        node.pass(DAY_MILLIS);
        objects.delete(objects.keys.last());
        assertThat(objects.keys).noneMatch(key -> key.contains("/starts/"));
        node.pass(DAY_MILLIS);

        recoverFrom(List.of());

        assertThat(node.store.height(PARTITION)).isEqualTo(log.head().height());
    }

    @Test
    void aRecoveryPassesAGapThatHasExpired() throws IOException {
        grow(5, Retention.DEFAULT);
        String second = objects.segments().get(1);
        grow(1, new Retention(Retention.UNLIMITED, 1_000_000));
        node.pass(DAY_MILLIS);
        for (String key : List.copyOf(objects.keys)) {
            if (key.equals(second) || key.contains("/starts/")) {
                objects.delete(key);
            }
        }

        recoverFrom(List.of());

        assertThat(node.store.height(PARTITION)).isEqualTo(log.head().height());
    }

    @Test
    void aRecoveryFindsAPartitionByItsSegmentsAlone() throws IOException {
        grow(2, Retention.DEFAULT);
        node.pass(DAY_MILLIS);
        for (String key : List.copyOf(objects.keys)) {
            if (FaultyObjects.nameOf(key).isEmpty()) {
                objects.delete(key);
            }
        }

        recoverFrom(List.of());

        assertThat(node.store.height(PARTITION)).isEqualTo(log.head().height());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeDoesNotPassForWholeUntilItsStoreHasShownWhatLeftTheDisk(boolean isEmptied) throws IOException {
        grow(4, Retention.DEFAULT);
        goCold();
        for (String key : isEmptied ? List.copyOf(objects.keys) : List.<String>of()) {
            objects.delete(key);
        }
        restartOn("data", ColdNode.SEAL);
        Runnable survey = () -> node.cold().surveys(() -> false).forEach(chore -> chore.step(0, 0));

        objects.isDown = true;
        node.store.findHoles(1000);
        survey.run();
        assertThat(node.store.findHoles(1000)).isFalse();

        objects.isDown = false;
        survey.run();
        assertThat(node.store.findHoles(1000)).isTrue();
        assertThat(node.store.damage().isEmpty()).isEqualTo(!isEmptied);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIfOnlyItsOldestSegmentIsLost(boolean isRebuilt) throws IOException {
        grow(4, Retention.DEFAULT);
        goCold();
        objects.delete(objects.segments().getFirst());
        if (isRebuilt) {
            rebuild();
        } else {
            restartOn("data", ColdNode.SEAL);
        }

        assertThat(node.store.findHoles(1000)).isFalse();
        node.cold().surveys(() -> false).forEach(chore -> chore.step(0, 0));

        assertThat(node.store.damage()).isNotEmpty();
    }

    @Test
    void aBlockIsWrittenAnewThoughItsStartAndItsBatchesSurviveInDifferentObjects() throws IOException {
        grow(3, Retention.DEFAULT);
        SegmentDraft again = new SegmentCutter(node.store, ColdNode.SETTINGS)
                .cut(PARTITION, 1, 1)
                .draft();
        goCold();
        var _ = new NodeBucket(
                        new ColdStore(objects, ColdNode.SEAL, ColdNode.SETTINGS), log.seat(), new ColdCounters(_ -> {}))
                .put(Objects.requireNonNull(again));
        for (int copy = 0; copy < 2; copy++) {
            String key = objects.segments().get(copy);
            byte[] bytes = objects.whole(key);
            bytes[FaultyObjects.nameOf(key).orElseThrow().directoryBytes() + 5000 * copy] ^= 1;
            objects.put(key, bytes);
        }

        IntStream.range(0, 3).forEach(_ -> node.pass(UPLOAD_MILLIS));
        long faults = node.cold().counters().faults.sum();
        node.pass(UPLOAD_MILLIS);

        assertThat(node.cold().counters().faults.sum()).isPositive().isEqualTo(faults);
    }

    @Test
    void aFullStoreStillExpiresAndThenTakesSegmentsAgain() {
        grow(6, Retention.DEFAULT);
        List<String> segments = objects.segments();
        objects.capacityBytes = objects.usedBytes();

        grow(3, new Retention(Retention.UNLIMITED, 500_000));

        assertThat(objects.segments()).isNotEmpty().doesNotContainAnyElementsOf(segments);
        assertThat(objects.keys).anyMatch(key -> key.endsWith("/reserve"));
    }

    @Test
    void aFalseNameBeyondTheHeadStopsNoResumePoint() throws IOException {
        grow(1, Retention.DEFAULT);
        String real = objects.segments().getFirst();
        var madeUp = new SegmentName(PARTITION, 1_000_000, 1_000_100, log.clockMillis, 0, 1000, 7);
        objects.put(real.substring(0, real.lastIndexOf('/') + 1) + madeUp.text(), new byte[2000]);
        restartOn("data", ColdNode.SEAL);

        grow(2, Retention.DEFAULT);

        assertThat(Objects.requireNonNull(node.resumePoint()).head().height())
                .isEqualTo(log.head().height() - 1);
    }

    @Test
    void whatARestoredFolderHeldBeforeItsJumpDoesNotCountAsOnTheDisk() throws IOException {
        grow(1, Retention.DEFAULT);
        List<List<JournalRecord>> backup = List.copyOf(log.flushes);
        grow(2, Retention.DEFAULT);
        restartOn("restored", ColdNode.SEAL);
        backup.forEach(node.store::appendAndSync);
        ResumePoint point = Objects.requireNonNull(node.resumePoint());

        node.store.appendAndSync(List.of(new JournalRecord.Resumed(point)));

        assertThat(node.firstOnDisk()).isGreaterThan(point.head().height());
    }

    @Test
    void aRecoveryDoesNotBringBackWhatAnEarlierOneGaveUp() throws IOException {
        grow(1, Retention.DEFAULT);
        node.pass(DAY_MILLIS);
        long kept = log.head().height();
        var survivors = new ArrayList<>(log.flushes);
        var bases = new RecoveryBases(1, List.of(RecoveryBases.Base.of(Leaf.of(0, log.batches.getLast()))));
        survivors.add(List.of(new JournalRecord.RecoveryStatus(0, 0, bases)));
        grow(2, Retention.DEFAULT);
        restartOn("after-the-loss", ColdNode.SEAL);
        survivors.forEach(node.store::appendAndSync);
        node.pass(UPLOAD_MILLIS);

        recoverFrom(List.of());

        assertThat(node.store.height(PARTITION)).isEqualTo(kept);
        assertThat(node.store.recovered().recovery().enacted()).isEqualTo(bases);
    }

    @Test
    void aFormerSealAloneIsRefusedOnceTheNextHasSealed() throws IOException {
        grow(1, Retention.DEFAULT);
        byte[] next = new byte[Seal.KEY_BYTES];
        next[0] = 1;
        restartOn("data", new Seal(List.of(next, new byte[Seal.KEY_BYTES])));
        grow(1, Retention.DEFAULT);

        assertThatThrownBy(() -> new ColdStore(objects, ColdNode.SEAL, ColdNode.SETTINGS).probe(log.seat()))
                .hasMessageContaining("sealed with another key");
    }

    /** OPS-1602. */
    @Test
    void whatNeverExpiresIsSealedAnewWhileTheFormerSealIsKnown() throws IOException {
        grow(4, Retention.DEFAULT);
        goCold();
        trimMostOfIt();
        node.pass(3 * ColdNode.SETTINGS.auditMillis());
        NodeBucket before = bucketUnder(ColdNode.SEAL);
        before.putRescued(List.of(new RescuedHeights(1, PARTITION, 0, 0, 1)));
        long governanceHeight = log.head().height() - 1;
        before.putGovernance(node.store.read(PARTITION, governanceHeight, 1).orElseThrow());
        String start = before.startsAfter(PARTITION, "").getLast();
        byte[] next = new byte[Seal.KEY_BYTES];
        next[0] = 1;

        restartOn("data", new Seal(List.of(next, new byte[Seal.KEY_BYTES])));
        node.pass(3 * ColdNode.SETTINGS.auditMillis());

        NodeBucket after = bucketUnder(new Seal(List.of(next)));
        assertThat(after.decisions()).isPresent();
        assertThat(after.start(PARTITION, start)).isPresent();
        assertThat(after.governanceAfter(governanceHeight)).isPresent();
        assertThat(after.rescued()).hasSize(1);
    }

    @Test
    void decisionsThatReachTheStoreLongAfterTheirPutHasFailedAreWrittenOverAtOnce() throws IOException {
        objects.delaysDecisions = true;
        node.pass(1);
        assertThat(node.cold().counters().isFailing()).isTrue();
        objects.delaysDecisions = false;
        log.publish(10, 1000);
        log.recover();
        node.follow();
        node.pass(1);
        assertThat(storedRecovery()).isEqualTo(1);
        assertThat(node.cold().counters().isFailing()).isFalse();

        for (var late : objects.delayed.entrySet()) {
            objects.put(late.getKey(), late.getValue());
        }
        assertThat(storedRecovery()).isZero();
        node.pass(1);

        assertThat(storedRecovery()).isEqualTo(1);
    }

    private int storedRecovery() throws IOException {
        return bucketUnder(ColdNode.SEAL).decisions().orElseThrow().enacted().number();
    }

    private NodeBucket bucketUnder(Seal seal) {
        return NodeBucket.forARecovery(new ColdStore(objects, seal, ColdNode.SETTINGS), log.seat());
    }

    @Test
    void noOtherUserCanReachAnObject() throws IOException {
        Path root = Files.createDirectory(folder.resolve("open"));
        Path earlier = Files.createDirectory(root.resolve("a"));
        Files.setPosixFilePermissions(earlier, PosixFilePermissions.fromString("rwxr-xr-x"));

        new FolderObjects(root).put("a/b", new byte[1]);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(earlier)))
                .isEqualTo("rwx------");
    }

    @Test
    void theRefillOfAnIdlePartitionLeavesTheDiskAsItComesAndTakesFewListings() throws IOException {
        grow(6, Retention.DEFAULT);
        goCold();
        for (String key : List.copyOf(objects.keys)) {
            objects.delete(key);
        }
        restartOn("data", ColdNode.SEAL);
        node.repairsAtATime = 1;
        int mostListings = 0;

        for (int step = 0; step < 3; step++) {
            node.pass(UPLOAD_MILLIS);
            int before = objects.listings;
            node.repair();
            mostListings = Math.max(mostListings, objects.listings - before);
        }

        assertThat(node.store.damage()).as("the refill is under way").isNotEmpty();
        assertThat(node.cold().counters().releasedBytes.sum()).isGreaterThan(800_000);
        assertThat(mostListings).isLessThanOrEqualTo(6);
    }

    private void recoverFrom(List<List<JournalRecord>> backup) throws IOException {
        restartOn("restored", ColdNode.SEAL);
        backup.forEach(node.store::appendAndSync);
        var notes = new ArrayList<String>();
        new ColdStore(objects, ColdNode.SEAL, ColdNode.SETTINGS)
                .updateOf(node.store, node.store, log.seat(), notes::add)
                .addWhatFollows(JournalRecord.RecoveryStatus.NONE);
        assertThat(notes).isEmpty();
        restartOn("restored", ColdNode.SEAL);
    }

    @Test
    void aNodeThatGivesUpColdHistoryFetchesItBackWithoutAReaderOrTheScrub() throws IOException {
        grow(4, Retention.DEFAULT);
        goCold();
        node.close();
        node = new ColdNode(folder.resolve("data"), log, null, ColdNode.SEAL);

        assertThat(node.store.findHoles(1000)).isTrue();
        assertThat(node.store.damage()).isNotEmpty();
        node.repair();

        assertThat(node.firstOnDisk()).isEqualTo(1);
        assertThatAllIsAnsweredAsByThePeer();
    }

    @Test
    void norDoesATrimMakeItForgetTheRestOfAHole() throws IOException {
        giveUpColdHistoryOf(5);
        node.store.findHoles(1000);

        trimMostOfIt();

        assertThat(node.store.damage()).isNotEmpty();
        node.repair();
        assertThatAllIsAnsweredAsByThePeer();
    }

    /** A repair ends by listing the next height, and a trim may have passed that meanwhile. */
    @Test
    void norDoesOneThatOvertakesARepair() throws IOException {
        giveUpColdHistoryOf(5);
        trimMostOfIt();

        node.store.listIfDamaged(PARTITION, 1);

        assertThat(node.store.damage()).isNotEmpty();
        node.repair();
        assertThatAllIsAnsweredAsByThePeer();
    }

    private void giveUpColdHistoryOf(int stretches) throws IOException {
        grow(stretches, Retention.DEFAULT);
        goCold();
        node.close();
        node = new ColdNode(folder.resolve("data"), log, null, ColdNode.SEAL);
    }

    private void trimMostOfIt() {
        log.checkpoint(new Retention(Retention.UNLIMITED, 1_500_000));
        node.store.appendAndSync(log.flushes.getLast());
        assertThat(node.store.startHeight(PARTITION)).isPositive();
    }

    @Test
    void aSegmentThatGoesBeyondTheResumePointInHandGetsAnother() {
        log.publish(450, 1000);
        node.follow();
        node.pass(1000);
        log.checkpoint(Retention.DEFAULT);
        log.publish(10, 1000);
        node.follow();
        node.pass(1000);

        log.checkpoint(Retention.DEFAULT);
        node.follow();
        node.pass(UPLOAD_MILLIS);

        assertThat(Objects.requireNonNull(node.resumePoint()).head().nextOffset())
                .isEqualTo(460);
    }

    @Test
    void aCheckpointProvesNoResumePointWithOtherSequenceNumbers() {
        grow(2, Retention.DEFAULT);
        ResumePoint point = Objects.requireNonNull(node.resumePoint());
        Batch checkpoint = log.batches.get((int) point.head().height());

        var lacksARow = new ResumePoint(
                point.head(),
                point.summary(),
                point.sequences().stream().skip(1).toList(),
                point.lastHeights());

        assertThat(point.isProvenBy(checkpoint)).isTrue();
        assertThat(lacksARow.isProvenBy(checkpoint)).isFalse();
    }

    @Test
    void aKilobyteOfPayloadTakesLittleMore() {
        log.publish(4000, 1024);

        assertThat(wholeLogAsOneSegment().bytes().length / (4000 * 1024.0)).isBetween(1.0, 1.15);
    }

    @Test
    void noFlippedBitGoesUnnoticed() {
        log.publish(4, 5);
        log.checkpoint(Retention.DEFAULT);
        SegmentDraft.Sealed segment = wholeLogAsOneSegment();
        open(segment.name(), segment.bytes());

        for (int bit = 0; bit < segment.bytes().length * Byte.SIZE; bit++) {
            byte[] flipped = segment.bytes().clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);

            assertThatThrownBy(() -> open(segment.name(), flipped), "bit %d", bit)
                    .isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void theOtherBatchesOfARottenBlockCanBeRescued() throws IOException {
        log.publish(20, 1000);
        node.follow();
        goCold();
        String key = objects.segments().getFirst();
        byte[] bytes = objects.get(key, 0, Limits.MIB).orElseThrow();
        byte[] signature = log.store
                .readBatch(PARTITION, 10)
                .orElseThrow()
                .batch()
                .slice(0)
                .authorship()
                .signature()
                .encode();
        bytes[new String(bytes, ISO_8859_1).indexOf(new String(signature, ISO_8859_1))] ^= 1;
        objects.put(key, bytes);

        Remains remains = new ColdStore(objects, ColdNode.SEAL, ColdNode.SETTINGS)
                .givenUpBy(log.seat())
                .lostIn(1, PARTITION, _ -> 3)
                .getFirst();

        assertThat(remains.nextAfter(3)).isEqualTo(4);
        assertThat(remains.rangeWith(10)).isEmpty();
        for (long height : new long[] {9, 11}) {
            assertThat(remains.fragmentsAt(height)
                            .getFirst()
                            .slices()
                            .getFirst()
                            .digest())
                    .isEqualTo(log.store
                            .readBatch(PARTITION, height)
                            .orElseThrow()
                            .batch()
                            .slice(0)
                            .digest());
        }
    }

    private SegmentDraft.Sealed wholeLogAsOneSegment() {
        SegmentDraft draft = new SegmentCutter(log.store, ColdSettings.DEFAULT)
                .cut(PARTITION, 1, Long.MAX_VALUE)
                .draft();
        return Objects.requireNonNull(draft).seal(ColdNode.SEAL, SegmentName::text);
    }

    private static void open(SegmentName name, byte[] bytes) {
        int from = name.directoryBytes();
        SegmentDirectory directory =
                ColdNode.SEAL.open(name.text(), Arrays.copyOf(bytes, from), SegmentDirectory::read);
        for (SegmentDirectory.Entry block : directory.blocks()) {
            var _ = directory.startOf(block, ByteBuffer.wrap(bytes, from + block.position(), block.startBytes()));
            var _ = directory.bodyOf(block, ByteBuffer.wrap(bytes, from + block.bodyPosition(), block.bodyBytes()));
        }
    }
}
