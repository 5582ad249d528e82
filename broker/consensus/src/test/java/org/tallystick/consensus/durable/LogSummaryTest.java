package org.tallystick.consensus.durable;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;

class LogSummaryTest {
    private static final int MEMBERS = 3;
    private static final long SECOND = 1000;
    private static final ChainHead GENESIS = ChainHead.genesis(Accumulator.EMPTY_ROOT, 1);
    private static final PrivateKeys KEYS = PrivateKeys.generate(new Random(1));

    private final List<Batch> batches = new ArrayList<>();

    private final List<Accumulator> histories = new ArrayList<>(List.of(new Accumulator()));
    private final LogSummary summary = LogSummary.empty(GENESIS);
    private Retention retention = new Retention(100 * SECOND, Retention.UNLIMITED);
    private ChainHead head = GENESIS;
    private long now = 1_800_000_000_000L;
    private boolean putsOffTrims;
    private long leaptMillis;
    private int epoch;
    private int recordBytes = 1000;
    private int level = FormatLevel.LATEST;

    @Test
    void aPartitionThatWasNeverWrittenNeedsNoCheckpoint() {
        assertThat(summary.checkpointDueAtMillis(retention)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void recordsGoSoonAfterTheirRetentionAndNeverBefore() {
        for (int second = 0; second < 1000; second++) {
            passSecond(true);
            if (summary.start().height() > 0) {
                assertThat(now - summary.start().head().timeMillis()).isBetween(104 * SECOND, 125 * SECOND);
            }
        }
        assertThat(summary.start().height()).isPositive();
    }

    @Test
    void marksDoNotPileUpWhileTrimsArePutOff() {
        putsOffTrims = true;
        IntStream.range(0, 500).forEach(_ -> passSecond(true));
        int size = summary.encode().length;
        IntStream.range(0, 1000).forEach(_ -> passSecond(true));
        assertThat(summary.encode().length).isLessThan(size * 3 / 2);
        assertThat(summary.start().height()).isZero();

        putsOffTrims = false;
        addCheckpoint();
        assertThat(now - summary.start().head().timeMillis()).isBetween(104 * SECOND, 125 * SECOND);
    }

    @Test
    void anIdlePartitionShrinksToOneCheckpointAndThenCostsNothing() {
        IntStream.range(0, 30).forEach(_ -> passSecond(true));
        IntStream.range(0, 130).forEach(_ -> passSecond(false));
        assertThat(summary.start().height()).isEqualTo(head.height() - 1);
        assertThat(summary.checkpointDueAtMillis(retention)).isEqualTo(Long.MAX_VALUE);
    }

    /** A checkpoint cannot say that its topic is deleted, so a late one allows for clocks that are 30 s apart, as in any topic. */
    @Test
    void aDeletedTopicsRecordsGoInSecondsOrAfterALateCheckpointInAbout35() {
        assertThat(secondsToTrimIfDeletedAfter(10)).isEqualTo(6);
        assertThat(secondsToTrimIfDeletedAfter(30)).isEqualTo(34);
    }

    private int secondsToTrimIfDeletedAfter(int idleSeconds) {
        retention = Retention.DEFAULT;
        passSecond(true);
        IntStream.range(0, idleSeconds).forEach(_ -> passSecond(false));
        retention = Retention.SHORTEST;
        int seconds = 0;
        for (; summary.start().head().nextOffset() < head.nextOffset(); seconds++) {
            passSecond(false);
        }
        return seconds;
    }

    @Test
    void aSizeLimitKeepsAtLeastThatMuch() {
        retention = new Retention(Retention.UNLIMITED, 100_000);
        IntStream.range(0, 1000).forEach(_ -> passSecond(true));
        long kept = batches.stream()
                .skip(summary.start().height())
                .mapToLong(Batch::sizeBytes)
                .sum();
        assertThat(kept).isBetween(100_000L, 120_000L);
    }

    @Test
    void aNewSizeLimitAlsoFreesWhatWasLoggedJustBeforeIt() {
        retention = Retention.DEFAULT;
        recordBytes = 1_000_000;
        IntStream.range(0, 30).forEach(_ -> passSecond(true));

        retention = new Retention(retention.millis(), 2L * recordBytes);
        IntStream.range(0, 600).forEach(_ -> passSecond(false));

        assertThat(head.nextOffset() - summary.start().head().nextOffset())
                .as("records kept")
                .isBetween(2L, 4L);
    }

    @Test
    void aFloodPushesOutNothingBeforeTheLeastAgeAndPilesUpNoMarks() {
        retention = new Retention(Retention.UNLIMITED, 2000, 3000 * SECOND);
        IntStream.range(0, 3060).forEach(_ -> passSecond(true));
        assertThat(summary.start().height()).isZero();
        assertThat(summary.encode().length).isLessThan(10_000);

        for (int second = 0; second < 6000; second++) {
            passSecond(second < 2000);
            assertThat(now - summary.start().head().timeMillis()).isGreaterThanOrEqualTo(3060 * SECOND);
        }
        long keptBytes = batches.stream()
                .skip(summary.start().height())
                .filter(batch -> batch.checkpoint() == null)
                .mapToLong(Batch::sizeBytes)
                .sum();
        assertThat(keptBytes).as("the limit, and at most one least step").isBetween(2000L, 2000L + (1 << 20));
        assertThat(summary.checkpointDueAtMillis(retention)).isGreaterThan(Retention.UNLIMITED);
    }

    /** The first gap is one that a delay could explain. The others are short beside a retention of 30 days, and long beside the least age. */
    @ParameterizedTest
    @CsvSource({
        "2, true, 110",
        "2, true, 500",
        "2, true, 7200",
        "2, false, 110",
        "2, false, 7200",
        "3, true, 110",
        "3, true, 500",
        "3, true, 7200",
        "3, false, 110",
        "3, false, 7200"
    })
    void aLeapOfTheClocksDoesNotShortenTheLeastAge(int atLevel, boolean hasLimitByAge, long leapSeconds) {
        level = atLevel;
        retention =
                new Retention(hasLimitByAge ? Retention.DEFAULT.millis() : Retention.UNLIMITED, 2000, 3000 * SECOND);
        passSecond(true);
        long firstLoggedAt = now;
        // So that the next mark lies in another of the least steps.
        IntStream.range(0, 1100).forEach(_ -> passSecond(false));
        IntStream.range(0, 5).forEach(_ -> passSecond(true));

        leap(leapSeconds * SECOND);
        for (int second = 0; second < 6000 && summary.start().height() == 0; second++) {
            passSecond(false);
        }

        assertThat(now - leapSeconds * SECOND - firstLoggedAt).isBetween(3000 * SECOND, 3300 * SECOND);
        IntStream.range(0, 1500).forEach(_ -> passSecond(false));
        assertThat(summary.checkpointDueAtMillis(retention) - now)
                .as("the wait for the next checkpoint, once all is older than the least age")
                .isGreaterThan(36_000 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"60, 0, 60", "479, 0, 60", "480, 0, 0", "600, 60, 60", "2000, 480, 0"})
    void aWaryTrimWaitsAMinuteLongerForABriefRetentionOrLeastAge(long seconds, long leastSeconds, long laterSeconds) {
        retention =
                new Retention(seconds * SECOND, leastSeconds > 0 ? 2000 : Retention.UNLIMITED, leastSeconds * SECOND);
        putsOffTrims = true;
        long heldSeconds = 0;
        boolean isTrimmedWarily = false;

        for (int second = 0; second < 1000 && !isTrimmedWarily; second++) {
            passSecond(true);
            var due = summary.checkpointAt(now, head, new SequenceTable(List.of()), retention, RowRemoval.NONE);
            isTrimmedWarily = summary.withItsTrim(due, now, true).start().height() > 0;
            heldSeconds += due.start().height() > 0 && !isTrimmedWarily ? 1 : 0;
        }

        assertThat(isTrimmedWarily).isTrue();
        assertThat(heldSeconds).isEqualTo(laterSeconds);
        long awaitedMillis = (leastSeconds > 0 ? leastSeconds : seconds) * SECOND;
        assertThat(Ageing.mustBeWary(awaitedMillis - 1, retention)).isEqualTo(laterSeconds > 0);
        assertThat(Ageing.mustBeWary(awaitedMillis, retention)).isFalse();
    }

    /** Voters accept a checkpoint a minute, since a publisher may have asked for it. A leader needs no right to publish for that. */
    @Test
    void checkpointsThatCoverNothingPushNoRecordOutOfASizeLimit() {
        retention = new Retention(Retention.UNLIMITED, 100_000);
        IntStream.range(0, 20).forEach(_ -> passSecond(true));

        for (int minute = 0; minute < 600; minute++) {
            now += 60 * SECOND;
            addCheckpoint();
            passSecond(minute % 50 == 0);
        }

        assertThat(summary.start().head().nextOffset()).isZero();
    }

    @Test
    void replicasAgreeWhateverTheRetentionsDatesAndCheckpointsWereAndWhereverTheyBegan() {
        var random = new Random(3);
        long[] ages = {20 * SECOND, 600 * SECOND, 86_400 * SECOND, 864_000 * SECOND, Retention.UNLIMITED};
        long[] sizes = {4000, 30_000, 200_000, Retention.UNLIMITED};
        var others = new ArrayList<LogSummary>();
        int late = 0;
        for (int step = 0; step < 4000; step++) {
            if (random.nextInt(150) == 0) {
                retention = new Retention(ages[random.nextInt(ages.length)], sizes[random.nextInt(sizes.length)]);
            }
            int before = batches.size();
            if (random.nextInt(10) == 0) {
                now += random.nextLong(1L << random.nextInt(12, 24));
                late += summary.checkpointDueAtMillis(retention) < now - 20 * SECOND ? 1 : 0;
                addCheckpoint();
            }
            passSecond(random.nextInt(4) > 0);
            for (Batch batch : batches.subList(before, batches.size())) {
                others.forEach(other -> other.add(batch));
            }
            Checkpoint last =
                    batches.size() == before ? null : batches.getLast().checkpoint();
            if (last != null && last.start().height() > 0) {
                var unchecked = new QuorumProof(
                        Phase.ATTEST, Leaf.of(0, batches.getLast()), new MerklePath(0, 1, List.of()), List.of());
                var trim = CertifiedCheckpoint.of(new CertifiedRange(List.of(batches.getLast()), unchecked), 0);
                LogSummary rebuilt = LogSummary.at(
                        new LogStart(trim, histories.get((int) last.start().height()), List.of()));
                batches.stream().skip(last.start().height()).forEach(batch -> rebuilt.add(batch));
                others.addAll(List.of(rebuilt, summary.copy(), ByteReader.decode(summary.encode(), LogSummary::read)));
                others.subList(0, Math.max(0, others.size() - 6)).clear();
            }
            for (LogSummary other : others) {
                assertThat(other).isEqualTo(summary);
                assertThat(other.checkpointDueAtMillis(retention)).isEqualTo(summary.checkpointDueAtMillis(retention));
            }
        }
        assertThat(others).isNotEmpty();
        assertThat(late).isGreaterThan(50);
    }

    @Test
    void eachMemberIsChargedExactlyWhatItHasAboveTheTrimPoint() {
        retention = new Retention(100 * SECOND, 50_000);
        for (int second = 0; second < 1000; second++) {
            passSecond(second % 400 < 250);
            var expected = new long[MEMBERS];
            var unsealed = new BitSet();
            for (Batch batch : batches.subList((int) summary.start().height(), batches.size())) {
                for (Slice slice : batch.slices()) {
                    expected[slice.header().publisher().app().member()] += RetainedBytes.costOf(slice);
                    unsealed.set(slice.header().publisher().app().member());
                }
                if (batch.checkpoint() != null) {
                    unsealed.stream().forEach(member -> expected[member] += RetainedBytes.CHECKPOINT_BYTES);
                    unsealed.clear();
                }
            }
            var charged = new long[MEMBERS];
            summary.addRetainedTo(charged, 1, new int[charged.length]);
            assertThat(charged).isEqualTo(expected);
        }
    }

    @Test
    void aPredecessorsBytesStayApartThroughThinningAndARestart() {
        retention = Retention.FOREVER;
        IntStream.range(0, 100).forEach(_ -> passSecond(true));
        addCheckpoint();
        long before = chargedInAll();
        epoch = 1;
        IntStream.range(0, 300).forEach(_ -> passSecond(true));

        var charged = new long[MEMBERS];
        ByteReader.decode(summary.encode(), LogSummary::read).addRetainedTo(charged, 1, new int[] {1, 1, 1});

        assertThat(LongStream.of(charged).sum()).isEqualTo(chargedInAll() - before);
    }

    @Test
    void messagesThatEachBringACheckpointPayForIt() {
        retention = Retention.FOREVER;
        for (int second = 0; second < 6200; second++) {
            passSecond(second % 62 == 0);
        }

        assertThat(batches).hasSize(200);
        assertThat(chargedInAll())
                .isGreaterThanOrEqualTo(
                        batches.stream().mapToLong(Batch::sizeBytes).sum());
    }

    @Test
    void anIdsFirstSlicePaysForTheCheckpointsThatNoteAndRemoveItsRow() {
        retention = Retention.FOREVER;
        for (int second = 0; second < 62; second++) {
            passSecond(second == 0);
        }

        assertThat(batches).hasSize(2);
        assertThat(chargedInAll())
                .isGreaterThanOrEqualTo(
                        batches.getFirst().sizeBytes() + 3L * batches.getLast().sizeBytes());
    }

    private long chargedInAll() {
        var charged = new long[MEMBERS];
        summary.addRetainedTo(charged, 1, new int[charged.length]);
        return LongStream.of(charged).sum();
    }

    @Test
    void aReplicaThatStartsAtAnyTrimPointEndsUpWithTheSameSummary() {
        var random = new Random(2);
        int tried = 0;
        retention = new Retention(20 * SECOND, 12_000);
        for (int second = 0; second < 2000; second++) {
            passSecond(second % 100 < 60 && random.nextInt(100) < second % 97);
            Checkpoint last = batches.isEmpty() ? null : batches.getLast().checkpoint();
            if (last != null && last.start().height() > 0) {
                var unchecked = new QuorumProof(
                        Phase.ATTEST, Leaf.of(0, batches.getLast()), new MerklePath(0, 1, List.of()), List.of());
                var trim = CertifiedCheckpoint.of(new CertifiedRange(List.of(batches.getLast()), unchecked), 0);
                LogSummary rebuilt = LogSummary.at(
                        new LogStart(trim, histories.get((int) last.start().height()), List.of()));
                batches.stream().skip(last.start().height()).forEach(batch -> rebuilt.add(batch));
                assertThat(ByteReader.decode(rebuilt.encode(), LogSummary::read))
                        .isEqualTo(summary);
                tried++;
            }
        }
        assertThat(tried).isGreaterThan(500);
    }

    @Test
    void marksThatAreThinnedOutStayFewAndExactAndServeAnyShorterRetention() {
        long day = 86_400 * SECOND;
        retention = Retention.FOREVER;
        for (int i = 0; i < 3000; i++) {
            now += day / 24;
            passSecond(true);
        }
        assertThat(summary.encode().length).as("about 40 marks").isLessThan(10_000);

        for (long days : new long[] {60, 20, 7, 1}) {
            retention = new Retention(days * day, Retention.UNLIMITED);
            now += 60 * SECOND;
            passSecond(false);

            long start = summary.start().height();
            assertThat(now - summary.start().head().timeMillis()).isBetween(days * day, 2 * days * day);
            var unchecked = new QuorumProof(
                    Phase.ATTEST, Leaf.of(0, batches.getLast()), new MerklePath(0, 1, List.of()), List.of());
            var trim = CertifiedCheckpoint.of(new CertifiedRange(List.of(batches.getLast()), unchecked), 0);
            LogSummary rebuilt = LogSummary.at(new LogStart(trim, histories.get((int) start), List.of()));
            batches.stream().skip(start).forEach(batch -> rebuilt.add(batch));
            assertThat(rebuilt).isEqualTo(summary);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "30, 1, 3600, true",
        "30, 1, 3600, false",
        "30, 5, 3600, true",
        "30, 1, 110, true",
        "0, 1, 31000000, true",
        "0, 3, 3600, false"
    })
    void leapsThatCountedUnderALongRetentionDoNotCutAShorterOne(
            long days, int leaps, long leapSeconds, boolean isBusy) {
        assertThat(secondsKeptIfCutTo20Minutes(days, leaps, leapSeconds, isBusy))
                .isBetween(1200L, 2100L);
    }

    @Test
    void aLogOfLevelTwoIsStillJudgedAsItsVotersJudgedIt() {
        level = FormatLevel.SECOND;

        assertThat(secondsKeptIfCutTo20Minutes(30, 1, 3600, true)).isLessThan(300);
    }

    private long secondsKeptIfCutTo20Minutes(long days, int leaps, long leapSeconds, boolean isBusy) {
        retention = days == 0 ? Retention.FOREVER : new Retention(days * 86_400 * SECOND, Retention.UNLIMITED);
        return secondsKeptAfter(leaps, leapSeconds, isBusy, new Retention(1200 * SECOND, Retention.UNLIMITED));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void leapsThatPassForLateCheckpointsDoNotAddUp(boolean isBusy) {
        retention = new Retention(3600 * SECOND, Retention.UNLIMITED);

        assertThat(secondsKeptAfter(10, 600, isBusy, retention)).isBetween(3600L, 4600L);
    }

    /** Every node replays those logs, so this verdict cannot change. The vote for level 3 is the remedy. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void atLevelTwoEachOfThemCountsForAStrideAndNoMore(boolean isBusy) {
        level = FormatLevel.SECOND;
        retention = new Retention(3600 * SECOND, Retention.UNLIMITED);

        long counted = 10 * Ageing.strideMillis(retention) / SECOND;
        assertThat(secondsKeptAfter(10, 600, isBusy, retention) + counted).isBetween(3600L, 4600L);
    }

    @Test
    void manySmallLeapsDoNotAddUp() {
        retention = new Retention(3600 * SECOND, Retention.UNLIMITED);

        assertThat(secondsKeptAfter(30, 40, true, retention)).isGreaterThanOrEqualTo(3600);
    }

    /** The true age at which the first record goes. */
    private long secondsKeptAfter(int leaps, long leapSeconds, boolean isBusy, Retention afterwards) {
        passSecond(true);
        long loggedAt = now;
        for (int leap = 0; leap <= leaps; leap++) {
            IntStream.range(0, 66).forEach(second -> passSecond(isBusy || second == 0));
            leap(leap < leaps ? leapSeconds * SECOND : 0);
        }
        retention = afterwards;
        for (int second = 0; second < 10_000 && summary.start().height() == 0; second++) {
            passSecond(isBusy && second % 10 == 0);
        }
        return (now - loggedAt) / SECOND - leaps * leapSeconds;
    }

    private void passSecond(boolean withRecord) {
        now += SECOND;
        if (withRecord) {
            var records = Records.of(List.of(new byte[recordBytes]));
            var header = new SliceHeader(
                    new PublisherId(new AppId((int) (head.nextOffset() % MEMBERS), "app", KEYS.publicKeys()), 0),
                    1,
                    0,
                    head.nextOffset(),
                    1,
                    records.root());
            add(Batch.after(
                    head,
                    0,
                    epoch,
                    now,
                    1,
                    List.of(new Slice(
                            header,
                            Authorship.sign(
                                            GENESIS.hash(),
                                            Credential.issue(
                                                    GENESIS.hash(),
                                                    KEYS.signing(),
                                                    header.publisher().app()),
                                            KEYS.signing(),
                                            List.of(header))
                                    .getFirst(),
                            records))));
        }
        if (now >= summary.checkpointDueAtMillis(retention)) {
            addCheckpoint();
        }
    }

    private void leap(long millis) {
        now += millis;
        leaptMillis += millis;
    }

    private void addCheckpoint() {
        var due = summary.checkpointAt(now, head, new SequenceTable(List.of()), retention, RowRemoval.NONE);
        if (level >= FormatLevel.THIRD) {
            due = summary.withItsTrim(due.watchedFor(now - summary.lastCheckpointMillis() - leaptMillis), now, false);
        }
        leaptMillis = 0;
        add(Batch.checkpointAfter(
                head, 0, epoch, now, 1, putsOffTrims ? due.keepingRecordsAfter(summary.start()) : due));
    }

    private void add(Batch latest) {
        Batch batch = latest.atLevel(level);
        assertThat(batch.encode()).hasSize(batch.sizeBytes());
        summary.add(batch);
        batches.add(batch);
        histories.add(summary.history());
        head = batch.head();
    }
}
