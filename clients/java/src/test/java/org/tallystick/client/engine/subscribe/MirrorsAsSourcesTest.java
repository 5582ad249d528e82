package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The app knows four mirrors, which hold different batches. Each batch has one message, so a message's offset is its height less one. */
class MirrorsAsSourcesTest {
    private static final int MIRRORS_MEMBER = 3;

    private final class Mirror {
        final List<CertifiedRange> held = new ArrayList<>();
        boolean isDown;
        long answerMillis;
        int mostRanges = Integer.MAX_VALUE;
        long rangeMillis;
        IntPredicate breaksAtFetch = fetch -> false;
        int fetches;

        void copies(int partition, LongPredicate heights) {
            exchange.log.of(partition).stream()
                    .filter(range -> heights.test(range.first().height()))
                    .forEach(held::add);
        }

        Network.Connection accept(Network.Receiver receiver) {
            exchange.afterOneHop(() -> {
                if (isDown) {
                    receiver.onClosed("it cannot connect");
                } else {
                    receiver.onMessage(new ToClient.StandingIs(Standing.CURRENT));
                }
            });
            return new Network.Connection() {
                @Override
                public void send(ToNode message) {
                    if (breaksAtFetch.test(fetches++)) {
                        exchange.afterOneHop(() -> receiver.onClosed("the connection broke"));
                        return;
                    }
                    List<ToClient> answers = answer((ToNode.Fetch) message);
                    for (int i = 0; i < answers.size(); i++) {
                        ToClient answer = answers.get(i);
                        exchange.after(
                                answerMillis + i * rangeMillis,
                                () -> exchange.afterOneHop(() -> receiver.onMessage(answer)));
                    }
                }

                @Override
                public void close() {}
            };
        }

        private List<ToClient> answer(ToNode.Fetch fetch) {
            var answers = new ArrayList<ToClient>();
            long reached = fetch.afterHeight();
            int bytesLeft = fetch.softLimitBytes();
            for (CertifiedRange range : held) {
                long height = range.first().height();
                if (range.partition() == fetch.partition()
                        && height > reached
                        && height <= Math.max(reached + 1, answers.isEmpty() ? fetch.untilHeight() : 0)
                        && bytesLeft > 0
                        && answers.size() < mostRanges) {
                    answers.add(new ToClient.Fetched(fetch.id(), fetch.partition(), range));
                    reached = height;
                    bytesLeft -= range.sizeBytes();
                }
            }
            answers.add(new ToClient.Fetched(fetch.id(), fetch.partition(), null));
            return answers;
        }
    }

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.appWithMirrors(4);
    private final SubscriberEngine subscriber = app.subscriber();
    private final List<Mirror> mirrors = Stream.generate(Mirror::new).limit(4).toList();
    private final Mirror copy = mirrors.get(0);

    @BeforeEach
    void openMirrors() {
        exchange.mirror = (port, receiver) -> mirrors.get(port - 1).accept(receiver);
    }

    private void write(int partition, int batches, String text) {
        for (int i = 0; i < batches; i++) {
            exchange.write(partition, text);
            exchange.runFor(10);
        }
    }

    /** The members keep the last ten of 40. */
    private void writeAndDropThirty() {
        write(FIRST_ID, 40, "old");
        exchange.checkpoint(FIRST_ID, 30);
        exchange.runFor(60_000);
    }

    private void read(Start start) {
        subscriber.seek(FIRST, start);
        exchange.runFor(3_000);
    }

    private List<Long> offsets() {
        return app.messages.stream().map(Message::offset).toList();
    }

    private static List<Long> offsetsIn(long... fromsAndTos) {
        var all = new ArrayList<Long>();
        for (int i = 0; i < fromsAndTos.length; i += 2) {
            LongStream.range(fromsAndTos[i], fromsAndTos[i + 1]).forEach(all::add);
        }
        return all;
    }

    private List<String> gaps() {
        return app.gaps.stream()
                .map(gap -> gap.fromOffset() + ".." + gap.toOffset())
                .toList();
    }

    private long fromMirrors() {
        return app.messages.stream()
                .filter(message -> message.sourceMember() == MIRRORS_MEMBER)
                .count();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void whatOneMirrorHoldsIsNoGapThoughTheOthersLackItOrAreDown(int holder) {
        writeAndDropThirty();
        mirrors.get(holder).copies(FIRST_ID, height -> true);
        mirrors.get((holder + 1) % 4).isDown = true;
        mirrors.get((holder + 2) % 4).isDown = true;

        read(Start.beginning());

        assertThat(offsets()).isEqualTo(offsetsIn(0, 40));
        assertThat(gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void onlyWhatNoSourceHoldsIsReportedAsAGap(int first) {
        writeAndDropThirty();
        mirrors.get(first).copies(FIRST_ID, height -> (height > 5 && height <= 10) || (height > 20 && height <= 25));
        mirrors.get((first + 1) % 4).copies(FIRST_ID, height -> height > 12 && height <= 22);
        mirrors.get((first + 2) % 4).copies(FIRST_ID, height -> height > 35);

        read(Start.beginning());

        assertThat(offsets()).isEqualTo(offsetsIn(5, 10, 12, 25, 30, 40));
        assertThat(gaps()).containsExactly("0..5", "10..12", "25..30");
        assertThat(app.mirrorFailures).isEmpty();
    }

    @Test
    void aReaderGoesOnFromTheEndOfAGapThatLiesInACopy() {
        writeAndDropThirty();
        copy.copies(FIRST_ID, height -> height > 5);
        read(Start.beginning());
        app.messages.clear();

        read(Position.decode(app.gaps.get(0).resumeAt().encode()));

        assertThat(offsets()).isEqualTo(offsetsIn(5, 40));
        assertThat(gaps()).containsExactly("0..5");
    }

    @Test
    void aCopyThatLacksOnlyCheckpointsHasNoGap() {
        write(FIRST_ID, 2, "before the lull");
        copy.copies(FIRST_ID, height -> true);
        exchange.trimEverything(FIRST_ID);
        exchange.trimEverything(FIRST_ID);
        write(FIRST_ID, 2, "after it");
        copy.copies(FIRST_ID, height -> height > 4);
        exchange.trimEverything(FIRST_ID);

        read(Start.beginning());

        assertThat(offsets()).isEqualTo(offsetsIn(0, 4));
        assertThat(gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStartAtADroppedOffsetOrTimeIsFoundInACopyByHalving(boolean isByTime) {
        write(FIRST_ID, 300, "old");
        exchange.checkpoint(FIRST_ID, 290);
        exchange.runFor(60_000);
        copy.copies(FIRST_ID, height -> height > 7);
        copy.mostRanges = 100;

        read(isByTime ? Start.time(exchange.log.headAt(FIRST_ID, 251).timeMillis()) : Start.offset(250));

        assertThat(offsets()).isEqualTo(offsetsIn(250, 300));
        assertThat(gaps()).isEmpty();
        assertThat(copy.fetches).isLessThan(15);
        assertThat(app.mirrorFailures).isEmpty();
    }

    @Test
    void aMirrorDoesNotAnswerForAMembersFalseWordOnWhereAnOffsetLies() {
        write(FIRST_ID, 40, "old");
        mirrors.forEach(mirror -> mirror.copies(FIRST_ID, height -> true));
        exchange.home().says = message -> message instanceof ToClient.Located located
                ? new ToClient.Located(located.id(), located.partition(), 20)
                : message;
        exchange.runFor(60_000);

        read(Start.offset(5));

        assertThat(offsets()).isEqualTo(offsetsIn(5, 40));
        assertThat(app.reasons()).containsExactly("0 LYING");
        assertThat(app.mirrorFailures).isEmpty();
    }

    @Test
    void historyThatNeedsAnAnchorIsNotHeldAgainstAMirror() {
        write(FIRST_ID, 40, "old");
        mirrors.forEach(mirror -> mirror.copies(FIRST_ID, height -> true));
        exchange.runFor(60_000);
        subscriber.subscribe(TOPIC, Start.end());
        exchange.runFor(1_000);
        List.of(1, 2, 3).forEach(exchange::retireKeyOf);

        read(Start.beginning());

        assertThat(mirrors).anyMatch(mirror -> mirror.fetches > 0);
        assertThat(fromMirrors()).isZero();
        assertThat(app.mirrorFailures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReaderThatHadPausedDuringARecoveryIsNotShownTheLostBranch(boolean isDropped) {
        write(FIRST_ID, 10, "kept");
        read(Start.beginning());
        subscriber.pause(FIRST);
        write(FIRST_ID, 20, "lost");
        mirrors.forEach(mirror -> mirror.copies(FIRST_ID, height -> true));
        exchange.log.recover(FIRST_ID, 10);
        write(FIRST_ID, 20, "new");
        if (isDropped) {
            exchange.checkpoint(FIRST_ID, 20);
        }
        exchange.runFor(60_000);

        subscriber.resume(FIRST);
        exchange.runFor(3_000);

        assertThat(mirrors).anyMatch(mirror -> mirror.fetches > 0);
        assertThat(app.texts()).doesNotContain("lost");
        assertThat(offsets()).isEqualTo(isDropped ? offsetsIn(0, 10, 20, 30) : offsetsIn(0, 30));
        assertThat(app.mirrorFailures).noneMatch(why -> why.contains("forged"));
        assertThat(app.errors).isEmpty();
    }

    @Test
    void whatAMirrorSentBeforeALongPauseIsJudgedByTheRecoveriesSince() {
        write(FIRST_ID, 10, "kept");
        write(FIRST_ID, 20, "lost");
        mirrors.forEach(mirror -> mirror.copies(FIRST_ID, height -> true));
        exchange.runFor(60_000);
        subscriber.seek(FIRST, Start.beginning());
        exchange.runUntil(() -> mirrors.stream().anyMatch(mirror -> mirror.fetches > 0));
        subscriber.pauseAll();
        exchange.log.recover(FIRST_ID, 10);
        write(FIRST_ID, 20, "new");
        exchange.runFor(60_000);

        subscriber.resumeAll();
        exchange.runFor(3_000);

        assertThat(app.texts()).hasSize(30).doesNotContain("lost");
        assertThat(fromMirrors()).isPositive();
    }

    @Test
    void aLostPositionDoesNotJumpIntoACopyOfTheKeptLog() {
        write(FIRST_ID, 15, "read");
        read(Start.beginning());
        Position lost = app.messages.get(14).positionAfter();
        subscriber.unsubscribe(FIRST);
        exchange.log.recover(FIRST_ID, 10);
        write(FIRST_ID, 30, "new");
        exchange.checkpoint(FIRST_ID, 30);
        copy.copies(FIRST_ID, height -> height > 20);

        read(lost);

        assertThat(copy.fetches).isPositive();
        assertThat(app.texts()).doesNotContain("new");
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNVERIFIABLE);
    }

    @Test
    void withoutAQuorumAReaderWaitsBeforeAGapThatACopyFills() {
        writeAndDropThirty();
        copy.copies(FIRST_ID, height -> true);
        exchange.await(subscriber.subscribe(TOPIC, Start.end()));
        exchange.nodes.subList(4, 7).forEach(node -> node.isFrozen = true);

        read(Start.beginning());
        exchange.runFor(30_000);
        assertThat(app.messages).isEmpty();
        assertThat(subscriber.isHeldUp()).isTrue();
        exchange.nodes.subList(4, 7).forEach(node -> node.thaws());
        exchange.runFor(30_000);

        assertThat(offsets()).isEqualTo(offsetsIn(0, 40));
        assertThat(gaps()).isEmpty();
    }

    @Test
    void withoutAQuorumAReaderPassesAGapThatNoMirrorFills() {
        writeAndDropThirty();
        exchange.await(subscriber.subscribe(TOPIC, Start.end()));
        exchange.nodes.subList(4, 7).forEach(node -> node.isFrozen = true);

        read(Start.beginning());
        exchange.runFor(10_000);

        assertThat(offsets()).isEqualTo(offsetsIn(30, 40));
    }

    @Test
    void aForgedBatchBeyondAHoleCostsNothingThatAnotherSourceHolds() {
        writeAndDropThirty();
        copy.copies(FIRST_ID, height -> height > 10);
        Batch fifth = exchange.log.of(FIRST_ID).get(4).first();
        mirrors.get(1).held.add(exchange.log.certify(fifth, 0, 0, 4));

        read(Start.beginning());

        assertThat(offsets()).isEqualTo(offsetsIn(10, 40));
        assertThat(gaps()).containsExactly("0..10");
        assertThat(app.mirrorFailures).singleElement().asString().contains("forged");
    }

    @Test
    void aRottenRangeInACopyCostsOnlyItsOwnMessages() {
        writeAndDropThirty();
        copy.copies(FIRST_ID, height -> true);
        copy.held.set(14, exchange.log.certify(copy.held.get(14).first(), 0, 0, 4));

        read(Start.beginning());

        assertThat(offsets()).isEqualTo(offsetsIn(0, 14, 15, 40));
        assertThat(gaps()).containsExactly("14..15");
    }

    @Test
    void aDamagedPartitionOrABrokenConnectionCostsNoOtherMessages() {
        write(SECOND_ID, 20, "other");
        exchange.trimEverything(SECOND_ID);
        writeAndDropThirty();
        copy.copies(FIRST_ID, height -> true);
        copy.mostRanges = 5;
        copy.breaksAtFetch = fetch -> fetch == 2 || fetch == 4;
        read(Start.beginning());
        assertThat(offsets()).isEqualTo(offsetsIn(0, 40));
        exchange.runFor(60_000);
        app.messages.clear();
        copy.held.add(exchange.log.certify(exchange.log.of(SECOND_ID).get(0).first(), 0, 0, 4));

        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);

        assertThat(offsets()).isEqualTo(offsetsIn(0, 40));
        assertThat(gaps()).containsExactly("0..20");
    }

    @Test
    void theOnlySourceMayLieBehindAThinLine() {
        for (int i = 0; i < 100; i++) {
            exchange.write(FIRST_ID, List.of(new byte[100 * Limits.KIB]));
        }
        copy.copies(FIRST_ID, height -> true);
        copy.rangeMillis = 1_000;
        exchange.trimEverything(FIRST_ID);

        read(Start.beginning());
        exchange.runFor(110_000);

        assertThat(offsets()).isEqualTo(offsetsIn(0, 100));
        assertThat(app.mirrorFailures).isEmpty();
    }

    @Test
    void aMirrorThatBreaksEveryConnectionAfterOneBatchIsGivenUp() {
        write(FIRST_ID, 400, "old");
        exchange.checkpoint(FIRST_ID, 390);
        copy.copies(FIRST_ID, height -> true);
        copy.mostRanges = 1;
        copy.breaksAtFetch = fetch -> fetch % 2 == 1;
        copy.answerMillis = 3_000;

        subscriber.seek(FIRST, Start.beginning());

        assertThat(exchange.runUntil(() -> offsets().contains(399L))).isLessThan(60_000);
    }

    @Test
    void theOnlySourceMayBeSlowButMayNotTrickle() {
        writeAndDropThirty();
        copy.copies(FIRST_ID, height -> true);
        copy.mostRanges = 1;
        copy.answerMillis = 9_000;

        subscriber.seek(FIRST, Start.beginning());

        assertThat(exchange.runUntil(() -> offsets().contains(39L))).isBetween(30_000L, 60_000L);
        assertThat(app.mirrorFailures).singleElement().asString().contains("more slowly");
    }

    /** Writes so many bytes in each second, and trims by the retention. */
    private void writeLive(int seconds, int batchBytes) {
        for (int i = 0; i < seconds; i++) {
            exchange.write(FIRST_ID, List.of(new byte[batchBytes]));
            long oldest = exchange.wallMillis() - exchange.log.retention.millis();
            exchange.checkpoint(FIRST_ID, (int) exchange.log.of(FIRST_ID).stream()
                    .filter(range -> range.last().timeMillis() < oldest)
                    .count());
            exchange.runFor(1_000);
        }
    }

    @Test
    void slowMirrorsDoNotKeepAReaderFromATopicThatIsKeptForSeconds() {
        exchange.log.retention = new Retention(4_500, Retention.UNLIMITED);
        mirrors.forEach(mirror -> mirror.answerMillis = 9_000);
        // By its own clock, every place is then old enough for a mirror.
        app.clockErrorMillis = 20_000;
        writeLive(20, 1);

        subscriber.seek(FIRST, Start.beginning());
        writeLive(60, 1);

        assertThat(offsets()).containsAll(offsetsIn(60, 80));
    }

    @Test
    void aSlowMirrorCostsNoMessageThatTheMembersAreAboutToDrop() {
        exchange.log.retention = new Retention(200_000, Retention.UNLIMITED);
        writeLive(210, 1);
        mirrors.forEach(mirror -> mirror.answerMillis = 9_000);

        subscriber.seek(FIRST, Start.earliest());
        writeLive(30, 1);

        assertThat(gaps()).isEmpty();
        assertThat(offsets()).contains(239L);
    }

    @Test
    void aReaderLeavesAMirrorThatIsSlowerThanTheLogGrows() {
        writeLive(60, Limits.MIB);
        for (Mirror mirror : mirrors) {
            mirror.copies(FIRST_ID, height -> true);
            mirror.answerMillis = 9_000;
            mirror.mostRanges = 4;
        }

        subscriber.seek(FIRST, Start.beginning());

        assertThat(exchange.runUntil(() -> app.messages.size() == 60)).isLessThan(60_000);
        assertThat(fromMirrors()).isPositive();
        assertThat(app.mirrorFailures).isEmpty();
    }
}
