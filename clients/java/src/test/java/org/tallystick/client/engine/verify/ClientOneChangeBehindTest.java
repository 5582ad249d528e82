package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.MemberSecret;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Members 0 and 1 lie, and hold the retired node and authority keys of members 2 to 4. The client knows of all but the last change. Those five keys
 * sign whatever the scripted members log, so here that stands for a forgery (P1, P2).
 */
class ClientOneChangeBehindTest {
    private static final int LAST_ROTATED = 4;
    private static final List<Integer> HONEST = List.of(2, 3, 5, 6);

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();
    private final Map<Integer, PrivateKeys> newKeys = new HashMap<>();

    ClientOneChangeBehindTest() {
        retireKeyOf(2);
        retireKeyOf(3);
        exchange.await(app.engine.topic(ScriptedExchange.TOPIC));
        HONEST.forEach(honest -> exchange.nodes.get(honest).crashes());
    }

    @Test
    void aSubscriberThatHearsOnlyTheThievesMarksWhatTheyShowIt() {
        assertThat(readAForgery()).extracting(Message::possiblyStale).containsExactly(true);
    }

    @Test
    void oneThatReachesAnHonestMemberDeliversNoneOfItThoughTheThievesAnswerFirst() {
        letASlowHonestMemberBeReached();

        assertThat(readAForgery()).isEmpty();
    }

    @Test
    void norDoesAPublisherThatCouldReachOneTakeAForgedAcknowledgement() {
        letASlowHonestMemberBeReached();

        assertThat(isAcknowledged()).isFalse();
    }

    @Test
    void controlThePublisherKnowsOfTheLastChange() {
        retireKeyOf(LAST_ROTATED);

        assertThat(isAcknowledged()).isFalse();
    }

    @Test
    void aTrueAcknowledgementWithRetiredKeysIsTakenOnceAQuorumHasAnswered() {
        exchange.nodes.forEach(node -> node.isDown = false);

        assertThat(isAcknowledged()).isTrue();
    }

    /** It has looked the topic up while it heard only the thieves. */
    @Test
    void aForgedGovernanceLogIsDroppedOnceTheClientKnowsOfTheLastChange() {
        ScriptedExchange.App newcomer = exchange.app();
        exchange.await(newcomer.engine.topic(ScriptedExchange.TOPIC));
        retireKeyOf(LAST_ROTATED);
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.nodes.subList(2, 7).forEach(honest -> honest.hidesTheLast(Catalog.GOVERNANCE_PARTITION, 2));
        exchange.runFor(60_000);

        assertThat(succeeds(newcomer.engine.topic(ScriptedExchange.TOPIC))).isFalse();
    }

    @Test
    void aClientThatCouldReachAnHonestMemberFindsNoForgedTopic() {
        letASlowHonestMemberBeReached();

        assertThat(succeeds(exchange.app().engine.topic(ScriptedExchange.TOPIC)))
                .isFalse();
    }

    @Test
    void aPublisherSendsNothingToAnUnconfirmedTopic() {
        exchange.app().engine.newPublisher(PublisherOptions.DEFAULT).send(ScriptedExchange.text("secret"));
        exchange.runFor(10_000);

        assertThat(exchange.slicesReceived()).isZero();
    }

    @Test
    void aSubscriberStopsOnceItsTopicTurnsOutToBeForged() {
        ScriptedExchange.App newcomer = exchange.app();
        exchange.write(FIRST_ID, "forged");
        newcomer.subscriber().seek(FIRST, Start.beginning());
        exchange.runUntil(() -> !newcomer.messages.isEmpty());
        exchange.nodes.forEach(node -> node.hidesTheLast(Catalog.GOVERNANCE_PARTITION, 2));
        letTheHonestTakeOver();

        exchange.runUntil(() -> !newcomer.errors.isEmpty());
        assertThat(newcomer.messages).extracting(Message::possiblyStale).containsExactly(true);
        assertThat(newcomer.errors).extracting(ClientException::failure).containsExactly(Failure.NO_SUCH_TOPIC);
    }

    @Test
    void oneWhoseTopicTurnsOutToBeTrueReadsOnWithoutAMark() {
        ScriptedExchange.App newcomer = exchange.app();
        exchange.write(FIRST_ID, "true");
        newcomer.subscriber().seek(FIRST, Start.beginning());
        exchange.runUntil(() -> !newcomer.messages.isEmpty());
        letTheHonestTakeOver();
        exchange.runFor(30_000);
        exchange.write(FIRST_ID, "next");
        exchange.runFor(1_000);

        assertThat(newcomer.texts()).containsExactly("true", "next");
        assertThat(newcomer.messages).extracting(Message::possiblyStale).containsExactly(true, false);
        assertThat(newcomer.errors).isEmpty();
    }

    /** By that recovery, the whole log would be lost. */
    @Test
    void aForgedRecoveryIsNotKept() {
        exchange.runFor(100);
        SignedRecovery forged = exchange.log.sign(new RecoveryBases(1, List.of()), 5);
        for (ScriptedNode thief : exchange.nodes) {
            thief.says = message -> message instanceof ToClient.RecoveryProof asked
                    ? new ToClient.RecoveryProof(asked.id(), forged)
                    : message;
            thief.sessions.forEach(session -> session.say(new ToClient.StandingIs(Standing.CURRENT, 1)));
        }
        succeeds(app.engine.queries().span(FIRST));
        exchange.nodes.forEach(node -> node.says = message -> message);
        letTheHonestTakeOver();
        exchange.write(FIRST_ID, "kept");

        assertThat(exchange.await(app.engine.queries().span(FIRST)).end().nextOffset())
                .isEqualTo(1);
    }

    @Test
    void aSingleQueryGivesNoReceiptOnTheThievesWord() {
        exchange.write(FIRST_ID, "forged");

        var outcome = app.engine
                .queries()
                .receiptAt(FIRST, 0)
                .handle((receipt, error) -> Optional.ofNullable(error).map(Throwable::getCause));
        assertThat(exchange.await(outcome))
                .get()
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.failure()).isEqualTo(Failure.UNAVAILABLE));
    }

    @Test
    void aTrueReceiptWithRetiredKeysIsGivenOnceAQuorumHasAnswered() {
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.write(FIRST_ID, "true");

        assertThat(exchange.await(app.engine.queries().receiptAt(FIRST, 0))).isPresent();
    }

    @Test
    void aRunningSubscriberMarksWhatOnlyTheThievesShowIt() {
        startReadingWithAQuorum();
        exchange.write(FIRST_ID, "forged");
        exchange.runFor(10_000);

        assertThat(app.messages).extracting(Message::possiblyStale).containsExactly(false, true);
    }

    @Test
    void aRunningSubscriberThatCouldReachAnHonestMemberDeliversNoForgery() {
        startReadingWithAQuorum();
        letASlowHonestMemberBeReached();
        exchange.write(FIRST_ID, "forged");
        exchange.runFor(10_000);

        assertThat(app.texts()).containsExactly("true");
    }

    /** The true log is shorter than the forged one, as long, or longer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSubscriberThatHasTakenAForgeryIsToldOnceItKnowsOfTheLastChange(int trueBatches) {
        startReadingWithAQuorum();
        exchange.write(FIRST_ID, "forged");
        exchange.runUntil(() -> app.messages.size() == 2);
        exchange.log.of(FIRST_ID).remove(1);
        letTheHonestTakeOver();
        IntStream.range(0, trueBatches).forEach(any -> exchange.write(FIRST_ID, "other"));

        exchange.runUntil(() -> !app.errors.isEmpty());
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
        assertThat(app.reasons()).noneMatch(reason -> reason.endsWith("LYING"));
    }

    /** The true log has since been trimmed at the very offset that the forgery reached, so no gap is due. */
    @Test
    void aTrueTrimPointDoesNotBearOutAForgeryBeforeIt() {
        startReadingWithAQuorum();
        exchange.write(FIRST_ID, "forged");
        exchange.runUntil(() -> app.messages.size() == 2);
        exchange.log.of(FIRST_ID).remove(1);
        letTheHonestTakeOver();
        exchange.write(FIRST_ID, "other");
        exchange.checkpoint(FIRST_ID, 0);
        exchange.trimEverything(FIRST_ID);

        exchange.runUntil(() -> !app.errors.isEmpty());
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNVERIFIABLE);
    }

    @Test
    void aTrueGapThatWasTakenWithoutAQuorumOutlastsAChangeOfKeys() {
        readOnAfterATrueGapAndAChangeOfKeys(() -> {});
    }

    @Test
    void soDoesOneThatNoQuorumBearsOutForMinutes() {
        readOnAfterATrueGapAndAChangeOfKeys(() -> {
            List<ScriptedNode> away = exchange.nodes.subList(4, 7);
            away.forEach(ScriptedNode::crashes);
            exchange.runFor(180_000);
            away.forEach(node -> node.isDown = false);
        });
    }

    private void readOnAfterATrueGapAndAChangeOfKeys(Runnable meanwhile) {
        exchange.write(FIRST_ID, "trimmed");
        exchange.trimEverything(FIRST_ID);
        exchange.nodes.forEach(node -> node.says = message ->
                message instanceof ToClient.Deliver deliver && deliver.range().partition() == FIRST_ID
                        ? null
                        : message);
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runUntil(() -> !app.gaps.isEmpty());
        assertThat(app.gaps).extracting(Gap::possiblyStale).containsExactly(true);

        letTheHonestTakeOver();
        exchange.nodes.forEach(node -> node.says = message -> message);
        exchange.trimEverything(FIRST_ID);
        exchange.write(FIRST_ID, "last");
        meanwhile.run();
        exchange.runFor(60_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("last");
    }

    /** The client sees just what it sees in {@link #aTrueTrimPointDoesNotBearOutAForgeryBeforeIt}. */
    @Test
    void aTrueMessageThatCanNoLongerBeCheckedIsNotCalledBad() {
        startReadingWithAQuorum();
        exchange.write(FIRST_ID, "true too");
        exchange.runUntil(() -> app.messages.size() == 2);
        letTheHonestTakeOver();
        exchange.checkpoint(FIRST_ID, 0);
        exchange.trimEverything(FIRST_ID);
        exchange.runFor(60_000);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNVERIFIABLE);
    }

    /** The change has retired none of its signers, as a new seat does not either. */
    @Test
    void aMessageWhoseProofStillPassesIsConfirmedAcrossAGap() {
        startReadingWithAQuorum();
        exchange.write(FIRST_ID, "true too");
        exchange.runUntil(() -> app.messages.size() == 2);
        exchange.nodes.forEach(ScriptedNode::crashes);
        retireKeyOf(6);
        exchange.log.signWith(exchange.latestRoster, newKeys);
        exchange.checkpoint(FIRST_ID, 0);
        exchange.trimEverything(FIRST_ID);
        exchange.write(FIRST_ID, "last");
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(60_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("true", "true too", "last");
    }

    /** KC-11. The thieves hold a quorum of the only keys that it knows, and keep it from every honest member. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestartedAppThatCanStoreNothingMarksAForgeryAndTakesNoneOnceItsRosterIsUpdated(boolean isUpdated) {
        Roster inItsProfile = exchange.latestRoster;
        retireKeyOf(LAST_ROTATED);
        assertThat(isAcknowledged()).isFalse();
        app.engine.close();
        exchange.latestRoster = isUpdated ? exchange.latestRoster : inItsProfile;

        ScriptedExchange.App restarted = exchange.secondProcessOf(app, ClientOptions.DEFAULT);
        exchange.write(FIRST_ID, "forged");
        restarted.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(10_000);

        // The thieves have also logged the payment that the first process sent them.
        assertThat(restarted.texts()).isEqualTo(isUpdated ? List.of() : List.of("payment", "forged"));
        assertThat(restarted.messages).allMatch(Message::possiblyStale);
        assertThat(succeeds(restarted.publisher().send(ScriptedExchange.text("payment"))))
                .isFalse();
    }

    /** The other partition has read nothing on the thieves' word. */
    @Test
    void aRecoveryThatOnlyAForgedTrimPointShowedIsForgottenWithItsKeys() {
        var subscriber = startReadingWithAQuorum();
        exchange.await(subscriber.seek(SECOND, Start.beginning()));
        exchange.nodes.forEach(ScriptedNode::crashes);
        exchange.write(FIRST_ID, "hidden");
        exchange.log.nameView(LeaderSchedule.firstViewOf(1, 7));
        exchange.trimEverything(FIRST_ID);
        exchange.nodes.subList(0, 2).forEach(thief -> thief.isDown = false);
        exchange.runUntil(() -> !app.gaps.isEmpty());
        assertThat(app.gaps).extracting(Gap::possiblyStale).containsExactly(true);

        exchange.log.nameView(0);
        letTheHonestTakeOver();
        exchange.runFor(60_000);
        exchange.write(SECOND_ID, "later");
        exchange.runUntil(() -> app.messages.size() == 2);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNVERIFIABLE);
        assertThat(app.messages).extracting(Message::possiblyStale).containsExactly(false, false);
    }

    /** By the app's clock and the thieves', the ID of the refused slice is over. By the honest members' a liar can still have it logged. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void thievesWhoVouchForAWrongClockLetNothingOvertakeARefusedSlice(boolean useTheRetiredKey) {
        exchange.nodes.forEach(node -> node.isDown = false);
        var publisher = app.engine.newPublisher(PublisherOptions.DEFAULT);
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA));
        exchange.failureOf(publisher.send(ScriptedExchange.text("hold")));
        exchange.nodes.forEach(node -> node.answersInstead = slice -> null);

        HONEST.forEach(honest -> exchange.nodes.get(honest).crashes());
        if (!useTheRetiredKey) {
            exchange.nodes.get(LAST_ROTATED).crashes();
        }
        exchange.isOrdering = false;
        app.clockErrorMillis = 86_400_000;
        Stream.of(0, 1, LAST_ROTATED).forEach(thief -> exchange.nodes.get(thief).clockErrorMillis = 86_400_000);
        exchange.runFor(1);
        publisher.send(ScriptedExchange.text("under the next ID").withPartition(1));
        exchange.runFor(5_000);
        var receipt = publisher.send(ScriptedExchange.text("release"));
        exchange.runFor(10_000);

        exchange.isOrdering = true;
        letTheHonestTakeOver();
        exchange.await(receipt);
        exchange.offer(exchange.home().received.get(0).slice());

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("release");
    }

    @Test
    void aForgedTopicDoesNotDisplaceOneWhosePartitionsItClaims() {
        exchange.log.signWith(exchange.latestRoster, newKeys);
        exchange.runFor(100);
        var subscriber = app.subscriber();
        exchange.await(subscriber.seek(FIRST, Start.beginning()));
        exchange.runFor(60_000);
        var forgers = new ScriptedExchange("forged");
        exchange.log.of(Catalog.GOVERNANCE_PARTITION).clear();
        exchange.log.of(Catalog.GOVERNANCE_PARTITION).addAll(forgers.log.of(Catalog.GOVERNANCE_PARTITION));

        exchange.await(subscriber.seek(new TopicPartition("forged", 0), Start.beginning()));
        exchange.runFor(10_000);
        exchange.write(FIRST_ID, "true");
        exchange.runFor(10_000);

        assertThat(app.messages).extracting(Message::topicPartition).containsExactly(FIRST);
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.BAD_DATA);
    }

    @Test
    void aValueThatIsKeptNeverComesFromAnUnconfirmedLog() {
        var admin = exchange.app().engine.admin();

        assertThat(exchange.await(admin.read(Catalog::head)).possiblyStale()).isTrue();
        assertThat(succeeds(admin.read(Catalog::head, false))).isFalse();
    }

    /** The thieves add two honest members' answers to their own three, but those name the change. */
    @Test
    void relayedAnswersThatNameALaterRosterConfirmNothing() {
        exchange.write(FIRST_ID, "forged");
        exchange.home().hears = request -> {
            if (!(request instanceof ToNode.StandingsQuery query)) {
                return request;
            }
            List<SignedStanding> answers = Stream.of(0, 1, 4, 5, 6)
                    .map(member -> exchange.log.sign(
                            member,
                            MerkleTree.leafHash(query.nonce()),
                            new SignedStanding.Report(
                                    Standing.CURRENT, 0, member > LAST_ROTATED ? 3 : 2, exchange.wallMillis(), 0)))
                    .toList();
            exchange.home()
                    .sessions
                    .forEach(
                            session -> session.say(new ToClient.Standings(query.id(), MerkleTree.lonePath(), answers)));
            return null;
        };

        assertThat(readAForgery()).isNotEmpty().allMatch(Message::possiblyStale);
    }

    @Test
    void aGapOnTheThievesWordIsMarked() {
        exchange.write(FIRST_ID, "hidden");
        exchange.trimEverything(FIRST_ID);
        app.subscriber().seek(FIRST, Start.Landmark.EARLIEST);

        exchange.runUntil(() -> !app.gaps.isEmpty());
        assertThat(app.gaps).extracting(Gap::possiblyStale).containsExactly(true);
    }

    /** The honest members' heads have keys in use, and count. Their checkpoints do not, since no quorum answers a ping. */
    @Test
    void aSpanWhoseStartRestsOnTheThievesWordIsMarked() {
        exchange.write(FIRST_ID, "trimmed");
        exchange.trimEverything(FIRST_ID);
        exchange.log.signWith(exchange.latestRoster, newKeys);
        exchange.write(FIRST_ID, "kept");
        exchange.offersShortcuts = false;
        for (ScriptedNode honest : exchange.nodes.subList(2, 7)) {
            honest.isDown = false;
            honest.hears = request -> request instanceof ToNode.Ping ? null : request;
        }
        for (ScriptedNode thief : exchange.nodes.subList(0, 2)) {
            thief.hears = request -> request instanceof ToNode.HeadProofQuery ? null : request;
            thief.says = message -> message instanceof ToClient.LatestCheckpoint latest
                    ? new ToClient.LatestCheckpoint(latest.id(), latest.partition(), null, null)
                    : message;
        }

        LogSpan span = exchange.await(app.engine.queries().spanOfOffsets(FIRST));
        assertThat(span.start().nextOffset()).isZero();
        assertThat(span.end().nextOffset()).isEqualTo(2);
        assertThat(span.possiblyStale()).isTrue();
    }

    @Test
    void aRecordOfAnUnconfirmedTopicIsCalledUnreadableOnlyOnceTheTopicIsConfirmed() {
        ScriptedExchange.App reader = readPlainRecordsOfAnUnconfirmedEncryptedTopic();
        assertThat(reader.errors).isEmpty();

        letTheHonestTakeOver();
        exchange.runUntil(() -> reader.errors.size() >= 2);
        assertThat(reader.errors)
                .map(error -> error.unreadable().orElseThrow().offset())
                .containsExactly(0L, 1L);
    }

    @Test
    void aSubscriberThatWaitsAtSuchARecordIsToldIfTheTopicWasForged() {
        int trueHeight = exchange.log.of(Catalog.GOVERNANCE_PARTITION).size();
        ScriptedExchange.App reader = readPlainRecordsOfAnUnconfirmedEncryptedTopic();
        int forged = exchange.log.of(Catalog.GOVERNANCE_PARTITION).size() - trueHeight;
        exchange.nodes.forEach(node -> node.hidesTheLast(Catalog.GOVERNANCE_PARTITION, forged));
        letTheHonestTakeOver();

        exchange.runUntil(() -> !reader.errors.isEmpty());
        assertThat(reader.errors).extracting(ClientException::failure).containsExactly(Failure.NO_SUCH_TOPIC);
    }

    private ScriptedExchange.App readPlainRecordsOfAnUnconfirmedEncryptedTopic() {
        exchange.nodes.forEach(node -> node.isDown = false);
        ScriptedExchange.App owner = exchange.appOf(0, "desk");
        exchange.await(owner.engine
                .encryption()
                .announce(MemberSecret.announcement(
                        exchange.log.roster.exchange(), "member-0", List.of(exchange.log.authority(0)))));
        CreateTopic command = new CreateTopic("member-0.payments", 1)
                .with(new Access(AppSet.EVERYONE, AppSet.of("member-0")))
                .encrypted();
        int partition =
                exchange.await(owner.engine.createTopic(command)).topic().firstPartition();
        exchange.write(partition, "plain", "plain too");
        HONEST.forEach(honest -> exchange.nodes.get(honest).crashes());
        ScriptedExchange.App reader = exchange.appOf(0, "reader");
        exchange.await(reader.subscriber().seek(new TopicPartition(command.name(), 0), Start.beginning()));
        exchange.runFor(10_000);
        return reader;
    }

    @Test
    void proofsWithKeysInUseNeedNoOtherMember() {
        exchange.log.signWith(exchange.latestRoster, newKeys);
        exchange.write(FIRST_ID, "true");

        assertThat(succeeds(app.engine.newPublisher(PublisherOptions.DEFAULT).send(ScriptedExchange.text("payment"))))
                .isTrue();
        assertThat(exchange.await(app.engine.queries().receiptAt(FIRST, 0))).isPresent();
    }

    /** A new kind of message with a proof must be added to {@link RetiredKeys#vouchFor}, and then here. */
    @Test
    void theGateKnowsEveryMessageThatCarriesAProof() {
        assertThat(Stream.of(ToClient.class.getDeclaredClasses())
                        .filter(type -> holdsAProof(type, new HashSet<>()))
                        .map(Class::getSimpleName))
                .containsExactlyInAnyOrder(
                        "Deliver",
                        "Fetched",
                        "Trimmed",
                        "HeadProof",
                        "LatestCheckpoint",
                        "Latest",
                        "FinalSequence",
                        "RecoveryProof",
                        "Placed",
                        "Excerpt",
                        "Logged",
                        "SliceTrimmed");
    }

    private static boolean holdsAProof(Type type, Set<Type> seen) {
        if (type instanceof ParameterizedType list) {
            return Stream.of(list.getActualTypeArguments()).anyMatch(item -> holdsAProof(item, seen));
        }
        return type.equals(QuorumProof.class)
                || type.equals(SignedRecovery.class)
                || (type instanceof Class<?> own
                        && own.getName().startsWith("org.tallystick")
                        && seen.add(own)
                        && Stream.of(own.getDeclaredFields())
                                .anyMatch(field -> holdsAProof(field.getGenericType(), seen)));
    }

    private SubscriberEngine startReadingWithAQuorum() {
        exchange.runFor(100);
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.write(FIRST_ID, "true");
        SubscriberEngine subscriber = app.subscriber();
        subscriber.seek(FIRST, Start.beginning());
        exchange.runUntil(() -> !app.messages.isEmpty());
        HONEST.forEach(honest -> exchange.nodes.get(honest).crashes());
        return subscriber;
    }

    private void letTheHonestTakeOver() {
        exchange.nodes.forEach(ScriptedNode::crashes);
        retireKeyOf(LAST_ROTATED);
        exchange.log.signWith(exchange.latestRoster, newKeys);
        exchange.nodes.subList(2, 7).forEach(node -> node.isDown = false);
    }

    private List<Message> readAForgery() {
        exchange.write(FIRST_ID, "forged");
        exchange.await(app.subscriber().seek(FIRST, Start.beginning()));
        exchange.runFor(10_000);
        return app.messages;
    }

    private boolean isAcknowledged() {
        return succeeds(app.engine.newPublisher(PublisherOptions.DEFAULT).send(ScriptedExchange.text("payment")));
    }

    private boolean succeeds(CompletableFuture<?> call) {
        exchange.runFor(10_000);
        return call.isDone() && !call.isCompletedExceptionally();
    }

    /** Its handshake proves the last change. */
    private void letASlowHonestMemberBeReached() {
        exchange.runFor(60_000);
        ScriptedNode honest = exchange.nodes.get(5);
        honest.isDown = false;
        honest.handshakeHops = 400;
        honest.says = message -> {
            if (exchange.latestRoster.epoch() == 2) {
                retireKeyOf(LAST_ROTATED);
            }
            return message;
        };
    }

    private void retireKeyOf(int member) {
        newKeys.put(member, exchange.retireKeyOf(member));
    }
}
