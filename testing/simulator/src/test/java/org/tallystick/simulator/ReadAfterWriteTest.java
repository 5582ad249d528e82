package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.LogQueries;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;

/**
 * Nobody lies. A write is acknowledged, its home loses power, and a new process of the app then asks the six others. They have
 * all attested the write, but their attestations to each other may have been lost.
 */
class ReadAfterWriteTest extends SevenMemberStory {
    private static final long INSTANCE = 7;
    private static final TopicPartition FIRST = new TopicPartition("releases", 0);

    private final SimulatedMembers.App app = exchange.newApp(CUSTOMS, "billing");

    private void writeAndLoseTheHome(boolean losesAttestations) {
        Runnable lift = loseVotes(Phase.ATTEST, exchange.machines().subList(1, losesAttestations ? 7 : 1));
        var writer = new TestPublisher(exchange, app, PublisherOptions.DEFAULT.withInstance(INSTANCE));
        assertThat(writer.send(releases, 0, "saved").await().receipts).containsKey("saved");
        member(CUSTOMS).cutPower();
        lift.run();
    }

    /** Asks again after a failure, which claims nothing. */
    private Optional<Receipt> answerAfterTheWrite(
            boolean losesAttestations, Function<LogQueries, CompletableFuture<Optional<Receipt>>> question) {
        writeAndLoseTheHome(losesAttestations);
        var reader = new AppProcess(exchange.context(), app, ClientOptions.DEFAULT.withHome(NORTH_PORT));
        var answers = new ArrayList<Optional<Receipt>>();
        ask(reader, question, answers);
        exchange.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private static void ask(
            AppProcess reader,
            Function<LogQueries, CompletableFuture<Optional<Receipt>>> question,
            List<Optional<Receipt>> answers) {
        reader.use(client ->
                reader.whenDone(question.apply(client.queries()), answers::add, _ -> ask(reader, question, answers)));
    }

    @Test
    void aSubscriberThatLacksTheMessageIsNotCalledIdle() {
        writeAndLoseTheHome(true);
        loseVotes(Phase.ATTEST, exchange.machines());
        var reader = new AppProcess(exchange.context(), app, ClientOptions.DEFAULT.withHome(NORTH_PORT));
        var events = new ArrayList<String>();
        var subscribers = new ArrayList<SubscriberEngine>();
        reader.use(client -> {
            subscribers.add(client.newSubscriber(_ -> events.add("message")));
            var _ = subscribers.getFirst().seek(FIRST, Start.beginning());
        });
        exchange.runUntil(() -> !subscribers.getFirst().isHeldUp());

        reader.use(_ -> reader.whenDone(
                subscribers.getFirst().isHeldUpOrBehind(),
                isBehind -> events.add(isBehind ? "behind" : "idle"),
                reader::onUnexpected));

        exchange.runUntil(() -> !events.isEmpty());
        assertThat(events.getFirst()).isNotEqualTo("idle");
    }

    /** This is the question behind {@code Register.read} and {@code SavedPositions.load}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegisterIsNotReadAsEmpty(boolean losesAttestations) {
        assertThat(answerAfterTheWrite(losesAttestations, queries -> queries.lastOf(FIRST, INSTANCE)))
                .isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLogIsNotSaidToStopShortOfTheMessage(boolean losesAttestations) {
        assertThat(answerAfterTheWrite(losesAttestations, queries -> queries.receiptAt(FIRST, 0)))
                .isPresent();
    }

    /** Three of the six lose their disks, so the batch cannot be certified again. Two of the others never attested it. */
    @Test
    void membersThatHaveLostTheirDisksConfirmNoEnd() {
        Runnable mend = loseVotes(Phase.COMMIT, exchange.machines().subList(5, 7));
        writeAndLoseTheHome(true);
        exchange.machines().subList(1, 7).forEach(SimulatedMachine::cutPower);
        mend.run();
        exchange.machines().subList(1, 4).forEach(machine -> machine.storage().wipe());
        exchange.machines().subList(1, 7).forEach(SimulatedMachine::start);
        exchange.runFor(30 * SECOND);

        var reader = new AppProcess(exchange.context(), app, ClientOptions.DEFAULT.withHome(NORTH_PORT));
        var spans = new ArrayList<LogSpan>();
        reader.use(client -> reader.whenDone(client.queries().span(FIRST), spans::add, reader::onUnexpected));
        exchange.runUntil(() -> !spans.isEmpty());

        assertThat(spans.getFirst().holds(0)).isFalse();
        assertThat(spans.getFirst().possiblyStale()).isTrue();
    }

    /** CORE-1601. The member has attested nothing that it lacks, so only its standing marks its answers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientOfOnlyOneMemberIsToldWhetherThatIsCutOff(boolean isCutOff) {
        if (isCutOff) {
            exchange.network().block((from, to, _) -> (from.member() == INSURER) != (to.member() == INSURER));
            exchange.runUntil(() -> member(INSURER).is(Standing.CUT_OFF));
        }
        publishAndWait("saved");

        var reader = new AppProcess(exchange.context(), app, ClientOptions.DEFAULT.withOnlyMember(INSURER));
        var areMarked = new ArrayList<Boolean>();
        reader.use(client -> {
            reader.whenDone(
                    client.queries().span(FIRST), span -> areMarked.add(span.possiblyStale()), reader::onUnexpected);
            reader.whenDone(client.listTopics(), list -> areMarked.add(list.possiblyStale()), reader::onUnexpected);
        });
        exchange.runUntil(() -> areMarked.size() == 2);

        assertThat(areMarked).containsOnly(isCutOff);
    }

    /** The six then split into threes. A minute later each tells the client that it is cut off, which marks its answers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpanFromMembersThatAreAllCutOffIsRightOrMarked(boolean losesAttestations) {
        writeAndLoseTheHome(losesAttestations);
        exchange.network().block((from, to, _) -> (from.member() < EAST_BANK) != (to.member() < EAST_BANK));
        exchange.runFor(60 * SECOND);
        assertThat(exchange.machines().subList(1, 7)).allMatch(machine -> machine.is(Standing.CUT_OFF));

        var reader = new AppProcess(exchange.context(), app, ClientOptions.DEFAULT.withHome(NORTH_PORT));
        var isTruthful = new ArrayList<Boolean>();
        reader.use(client -> reader.whenDone(
                client.queries().span(FIRST),
                span -> isTruthful.add(span.holds(0) || span.possiblyStale()),
                _ -> isTruthful.add(true)));
        exchange.runUntil(() -> !isTruthful.isEmpty());

        assertThat(isTruthful).containsExactly(true);
    }
}
