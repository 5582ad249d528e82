package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.Register;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.PositionWarning.Reason;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.client.positions.StoredValue;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.node.local.LocalExchange;

/** Saved positions outlive an app's keys and a quiet topic. Where they do not, the reader is told. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
class LastingPositionsTest {
    /** This member's registers expire within seconds. */
    private static final int FORGETFUL = 1;

    private final ClientRuntime runtime = new ClientRuntime(2);
    private final Map<TallyClient, ClientProfile> profiles = new HashMap<>();
    private final List<PositionWarning> warnings = new CopyOnWriteArrayList<>();
    private LocalExchange exchange;
    private String briefRegisters;

    @BeforeAll
    void start(@TempDir Path folder) {
        exchange = LocalExchange.start(folder.resolve("exchange"), 4);
        briefRegisters = Register.topicOf(exchange.roster().memberName(FORGETFUL));
        newKeys(FORGETFUL, "admin")
                .governance()
                .propose(
                        exchange.folder().authority(FORGETFUL),
                        "for the test",
                        new CreateTopic(briefRegisters, 1, new Retention(10_000, Retention.UNLIMITED))
                                .ownedBy(exchange.roster().memberName(FORGETFUL)))
                .join();
    }

    @BeforeEach
    void forgetWarnings() {
        warnings.clear();
    }

    @AfterAll
    void stop() {
        runtime.close();
        exchange.close();
    }

    private TallyClient newKeys(int member, String app) {
        ClientProfile profile = exchange.folder().issue(member, app);
        TallyClient client = runtime.connect(profile, ClientOptions.DEFAULT);
        profiles.put(client, profile);
        return client;
    }

    private void revoke(TallyClient whom, TallyClient through) {
        revoke(whom, through, false);
    }

    private void revoke(TallyClient whom, TallyClient through, boolean isReplaced) {
        var app = Objects.requireNonNull(profiles.get(whom)).credential().app();
        var change = new Revoke(
                exchange.roster().memberName(app.member()),
                app.name(),
                app.keys().signing(),
                isReplaced);
        through.governance()
                .propose(exchange.folder().authority(app.member()), "leaked", change)
                .join();
    }

    private static Topic topic(TallyClient client, String name, int partitions) {
        return client.createTopic(name, partitions).join().topic();
    }

    private static long publish(TallyClient client, String topic, String text) {
        try (var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            return publisher
                    .send(OutgoingMessage.ofText(topic, text).withPartition(0))
                    .join()
                    .offset();
        }
    }

    private static Map<TopicPartition, Bookmark> at(String topic, long... offsets) {
        var all = new HashMap<TopicPartition, Bookmark>();
        for (int index = 0; index < offsets.length; index++) {
            all.put(new TopicPartition(topic, index), new Bookmark(offsets[index], null, ""));
        }
        return all;
    }

    private Subscriber resume(TallyClient client, Topic topic, Start otherwise) {
        Subscriber subscriber = client.newSubscriber();
        try (SavedPositions saved = client.savedPositions("billing", warnings::add)) {
            saved.resume(subscriber, topic, otherwise).join();
        }
        return subscriber;
    }

    private static String next(Subscriber subscriber) {
        return subscriber.poll(Duration.ofSeconds(60)).stream()
                .map(Message::text)
                .findFirst()
                .orElse("nothing");
    }

    /** Returns once all that the forgetful member's registers hold now has been trimmed. */
    private void outliveTheRetention(TallyClient client) {
        outliveTheRetention(client, briefRegisters);
    }

    private static void outliveTheRetention(TallyClient client, String topic) {
        long offset = publish(client, topic, "marker");
        while (client.span(new TopicPartition(topic, 0)).join().start().nextOffset() <= offset) {
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
        }
    }

    private static void assertFails(Failure failure, Runnable step) {
        assertThatThrownBy(step::run)
                .cause()
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.failure()).isEqualTo(failure));
    }

    @Test
    void newKeysGoOnWhereTheOldOnesLeftOff() {
        TallyClient old = newKeys(0, "rekeyed");
        Topic topic = topic(old, "rekeyed", 1);
        publish(old, "rekeyed", "before");
        resume(old, topic, Start.end());
        publish(old, "rekeyed", "during the change");

        assertThat(next(resume(newKeys(0, "rekeyed"), topic, Start.end()))).isEqualTo("during the change");
        assertThat(warnings).isEmpty();
        assertThat(newKeys(0, "another").savedPositions("billing").load().join().byPartition())
                .isEmpty();
        assertThat(newKeys(3, "rekeyed").savedPositions("billing").load().join().byPartition())
                .isEmpty();
    }

    @Test
    void aSaveUnderNewKeysFencesTheOldOnes() {
        SavedPositions old = newKeys(0, "fenced").savedPositions("billing");
        SavedPositions fresh = newKeys(0, "fenced").savedPositions("billing");
        old.save(at("fenced", 1, 1)).join();
        fresh.save(at("fenced", 2)).join();

        assertFails(Failure.FENCED, () -> old.save(at("fenced", 9)).join());
        assertThat(old.load().join().byPartition()).isEqualTo(at("fenced", 2, 1));
    }

    @Test
    void ofTwoKeysThatReplaceOneVersionJustOneSucceeds() {
        List<TallyClient> rivals = List.of(newKeys(0, "raced"), newKeys(0, "raced"));
        for (int round = 0; round < 30; round++) {
            List<Register> registers = rivals.stream()
                    .map(client -> client.appWideRegister("counter"))
                    .toList();
            List<StoredValue.Version> seen =
                    registers.stream().map(register -> register.latest().join()).toList();
            var writes = new ArrayList<CompletableFuture<Boolean>>();
            for (int rival = 0; rival < 2; rival++) {
                assertThat(seen.get(rival).writes()).isEqualTo(round);
                writes.add(registers
                        .get(rival)
                        .replace(seen.get(rival), new byte[] {(byte) rival})
                        .handle((_, error) -> error == null));
            }

            assertThat(writes).map(CompletableFuture::join).containsExactlyInAnyOrder(true, false);
            assertThat(registers.getFirst().read().join())
                    .hasValue(new byte[] {(byte) (writes.getFirst().join() ? 0 : 1)});
            registers.forEach(Register::close);
        }
    }

    @Test
    void aPositionThatARevokedKeySavedLastIsReportedUntilItIsSavedAgain() {
        TallyClient leaked = newKeys(0, "leaked");
        TallyClient fresh = newKeys(0, "leaked");
        Topic topic = topic(leaked, "leaked", 2);
        leaked.savedPositions("billing").save(at("leaked", 0, 500)).join();
        fresh.savedPositions("billing").save(at("leaked", 0)).join();
        revoke(leaked, fresh);

        resume(fresh, topic, Start.end());
        assertThat(warnings)
                .containsExactly(new PositionWarning(Reason.REVOKED_KEY, List.of(new TopicPartition("leaked", 1))));

        fresh.savedPositions("billing").save(at("leaked", 0, 500)).join();
        resume(fresh, topic, Start.end());
        assertThat(warnings).hasSize(1);
    }

    @Test
    void aReaderThatDoesNotListenStopsThereUnlessTheKeyWasOnlyReplaced() {
        TallyClient old = newKeys(0, "deaf");
        TallyClient fresh = newKeys(0, "deaf");
        Topic topic = topic(fresh, "deaf", 1);
        publish(fresh, "deaf", "first");
        publish(fresh, "deaf", "second");
        old.savedPositions("billing").save(at("deaf", 1)).join();
        Subscriber subscriber = fresh.newSubscriber();
        Runnable resume = () -> fresh.savedPositions("billing")
                .resume(subscriber, topic, Start.earliest())
                .join();

        revoke(old, fresh, true);
        resume.run();
        assertThat(next(subscriber)).isEqualTo("second");

        revoke(old, fresh);
        assertFails(Failure.POSITION_EXPIRED, resume);
    }

    @Test
    void aStandbyHearsOfSuchAPositionWhenThePartitionComesToIt() {
        TallyClient thief = newKeys(0, "standby");
        TallyClient own = newKeys(0, "standby");
        topic(own, "standby", 1);
        GroupSubscriber holder = own.joinGroup("billing", "standby", Start.end());
        awaitAPartition(holder);
        try (GroupSubscriber standby = own.joinGroup("billing", "standby", Start.end(), warnings::add)) {
            standby.whenStarted().join();
            thief.savedPositions("billing").save(at("standby", 500)).join();
            revoke(thief, own);
            holder.close();
            awaitAPartition(standby);
        }

        assertThat(warnings).map(PositionWarning::reason).containsExactly(Reason.REVOKED_KEY);
    }

    private static void awaitAPartition(GroupSubscriber subscriber) {
        while (subscriber.partitions().isEmpty()) {
            subscriber.poll(Duration.ofMillis(100));
        }
    }

    @Test
    void soIsAPositionThatARevokedKeyMayHaveCleared() {
        TallyClient thief = newKeys(0, "cleared");
        TallyClient fresh = newKeys(0, "cleared");
        Topic topic = topic(thief, "cleared", 1);
        var partition = new TopicPartition("cleared", 0);
        commitAsAGateway(thief, Map.of(partition, Optional.of(new Bookmark(0, null, ""))));
        publish(fresh, "cleared", "unread");
        commitAsAGateway(thief, Map.of(partition, Optional.empty()));
        commitAsAGateway(fresh, Map.of());
        revoke(thief, fresh);

        resume(fresh, topic, Start.end());
        resume(fresh, topic, Start.end());

        assertThat(warnings).containsExactly(new PositionWarning(Reason.REVOKED_KEY, List.of(partition)));
    }

    /** The slow reader's warning comes after it has read the positions, and before it saves its starts. */
    @Test
    void aSlowReaderSavesNoLaterStartInAPartitionThatWasAddedAfterItsGroupBegan() {
        TallyClient retired = newKeys(0, "slow");
        TallyClient quick = newKeys(0, "slow");
        topic(quick, "grown", 1);
        Topic grown = quick.growTopic("grown", 2).join().topic();
        try (var publisher = quick.newPublisher(PublisherOptions.DEFAULT)) {
            publisher
                    .send(OutgoingMessage.ofText("grown", "added").withPartition(1))
                    .join();
        }
        commitAsAGateway(retired, Map.of());
        revoke(retired, quick);

        try (var slow = TallyClient.connect(exchange.folder().issue(0, "slow"), ClientOptions.DEFAULT)) {
            slow.savedPositions(
                            "billing",
                            _ -> quick.savedPositions("billing")
                                    .save(at("grown", 0))
                                    .join())
                    .resume(slow.newSubscriber(), grown, Start.end())
                    .join();
        }

        assertThat(quick.savedPositions("billing").load().join().byPartition()).isEqualTo(at("grown", 0, 0));
    }

    private static void commitAsAGateway(TallyClient client, Map<TopicPartition, Optional<Bookmark>> changes) {
        try (var store = PositionStore.ofKafkaGroups(ClientForPositions.of(client), GroupTable.indexOf("billing"));
                var reader = PositionStore.ofReader(ClientForPositions.of(client), "billing")) {
            GroupTable saved = reader.readPositions().join();
            store.takeOver(last -> new GroupPositions("billing", last.table(), saved)
                            .afterCommit(changes, last.timeMillis())
                            .orElseThrow())
                    .join();
        }
    }

    @Test
    void aThiefWhoSpoilsTheRegisterShutsNobodyOutOnceItsKeyIsRevoked() {
        TallyClient thief = newKeys(0, "spoilt");
        TallyClient fresh = newKeys(0, "spoilt");
        Topic topic = topic(thief, "spoilt", 1);
        thief.appWideRegister("group/billing")
                .write("nonsense".getBytes(StandardCharsets.UTF_8))
                .join();
        assertFails(Failure.BAD_DATA, () -> resume(fresh, topic, Start.earliest()));

        revoke(thief, fresh);

        assertFails(Failure.POSITION_EXPIRED, () -> resume(fresh, topic, Start.end()));
        resume(fresh, topic, Start.earliest());
        assertThat(warnings).map(PositionWarning::reason).containsExactly(Reason.EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesOneWhoUsesUpTheCountOfSaves(boolean inTheGroupsTable) throws IOException {
        String app = "counted-" + inTheGroupsTable;
        TallyClient thief = newKeys(0, app);
        TallyClient fresh = newKeys(0, app);
        var lastOfAll = new Bookmarks(Map.of(), (1L << 62) - 1).withSaved(at(app, 1));
        thief.appWideRegister(inTheGroupsTable ? "groups/" + GroupTable.indexOf("billing") : "group/billing")
                .write(tableWithOneRow(inTheGroupsTable ? "billing" : "", lastOfAll))
                .join();
        revoke(thief, fresh);

        for (TallyClient reader : List.of(fresh, newKeys(0, app))) {
            try (SavedPositions saved = reader.savedPositions("billing")) {
                long offset = 1
                        + Objects.requireNonNull(
                                        saved.load().join().byPartition().get(new TopicPartition(app, 0)))
                                .nextOffset();
                saved.save(at(app, offset)).join();
                assertThat(saved.load().join().byPartition()).isEqualTo(at(app, offset));
            }
        }
        assertThat(fresh.savedPositions("billing").load().join().byPartition()).isEqualTo(at(app, 3));
    }

    /** The gateway's table has the count that a thief has left there while that partition's time was 5 s ahead. */
    @Test
    void aSaveThatFollowsSuchACountOutlastsTheNextChangeOfKeys() throws Exception {
        TallyClient own = newKeys(0, "ahead");
        long aheadMillis = System.currentTimeMillis() + 5000;
        byte[] commits = tableWithOneRow("billing", new Bookmarks(at("ahead", 1), aheadMillis * 1000));
        Register gateways = own.appWideRegister("groups/" + GroupTable.indexOf("billing"));
        gateways.write(commits).join();
        own.savedPositions("billing").save(at("ahead", 7)).join();
        Thread.sleep(Math.max(0, aheadMillis - System.currentTimeMillis()));
        gateways.write(commits).join();

        assertThat(newKeys(0, "ahead").savedPositions("billing").load().join().byPartition())
                .isEqualTo(at("ahead", 7));
    }

    /** A register's value with one layer, whose one row has one position. */
    private static byte[] tableWithOneRow(String group, Bookmarks bookmarks) throws IOException {
        var changes = new ByteWriter().i64(0).u8(0).u32(1).string(group).bool(true);
        changes.i64(0).bytes(bookmarks.encode()).u8(0).u32(0);
        try (var packed = new DeflaterInputStream(new ByteArrayInputStream(changes.toArray()))) {
            return new ByteWriter()
                    .u8(2)
                    .i64(1)
                    .i64(0)
                    .u32(0)
                    .raw(packed.readAllBytes())
                    .toArray();
        }
    }

    @Test
    void norDoesOneWhoPublishesSomethingElseUnderTheRegistersId() {
        TallyClient thief = newKeys(0, "misnamed");
        TallyClient fresh = newKeys(0, "misnamed");
        Topic topic = topic(thief, "misnamed", 1);
        thief.savedPositions("billing").save(at("misnamed", 0)).join();
        Subscriber registers = thief.newSubscriber();
        registers
                .subscribe(Register.topicOf(exchange.roster().memberName(0)), Start.beginning())
                .join();
        Message write = Stream.generate(() -> registers.poll(Duration.ofSeconds(1)))
                .flatMap(List::stream)
                .filter(message -> message.publisherApp().equals("misnamed"))
                .findFirst()
                .orElseThrow();
        var itsId = PublisherOptions.DEFAULT.withId(
                write.publisher().instance(), write.publisher().expiresAtMillis());
        try (var publisher = thief.newPublisher(itsId)) {
            publisher
                    .send(OutgoingMessage.ofText(write.topic(), "no key").withPartition(write.partition()))
                    .join();
        }
        assertFails(Failure.SEQUENCE_CONFLICT, () -> resume(fresh, topic, Start.earliest()));

        revoke(thief, fresh);

        resume(fresh, topic, Start.earliest());
        assertThat(warnings).map(PositionWarning::reason).containsExactly(Reason.EXPIRED);
    }

    @Test
    void theyLastWhileAReaderOfAQuietTopicRunsAndTheirExpiryIsReported() {
        TallyClient client = newKeys(FORGETFUL, "quiet");
        Topic topic = topic(client, "quiet", 1);
        resume(client, topic, Start.end());
        try (SavedPositions running = client.savedPositions("billing", warnings::add)) {
            running.resume(client.newSubscriber(), topic, Start.end()).join();
            outliveTheRetention(client);
        }
        publish(client, "quiet", "first in a long time");
        assertThat(next(resume(client, topic, Start.end()))).isEqualTo("first in a long time");
        assertThat(warnings).isEmpty();

        outliveTheRetention(client);

        assertFails(Failure.POSITION_EXPIRED, () -> resume(client, topic, Start.end()));
        assertThat(next(resume(client, topic, Start.earliest()))).isEqualTo("first in a long time");
        assertThat(warnings)
                .containsExactly(new PositionWarning(Reason.EXPIRED, List.of(new TopicPartition("quiet", 0))));
    }

    @Test
    void aRenewalTakesNothingBackFromALaterReader() {
        TallyClient client = newKeys(FORGETFUL, "replaced");
        try (SavedPositions earlier = client.savedPositions("billing");
                SavedPositions later = client.savedPositions("billing")) {
            earlier.save(at("replaced", 1)).join();
            later.save(at("replaced", 2)).join();
            outliveTheRetention(client);

            later.save(at("replaced", 3)).join();
            assertFails(Failure.FENCED, () -> earlier.save(at("replaced", 1)).join());
        }
    }

    @Test
    void theyAlsoLastAfterTheGroupsJobOnAnotherTopicHasEnded() {
        TallyClient client = newKeys(FORGETFUL, "outlived");
        topic(client, "outlived", 1);
        try (GroupSubscriber running = client.joinGroup("billing", "outlived", Start.end())) {
            awaitAPartition(running);
            resume(client, topic(client, "job", 1), Start.end());
            outliveTheRetention(client);

            assertThat(client.savedPositions("billing").load().join().byPartition())
                    .containsKey(new TopicPartition("outlived", 0));
        }
    }

    @Test
    void aGroupThatStartsAtATimeIsToldWhatHasExpiredSince() {
        TallyClient client = newKeys(0, "late");
        client.createTopic("fleeting", 1, new Retention(1000, Retention.UNLIMITED))
                .join();
        outliveTheRetention(client, "fleeting");

        try (GroupSubscriber share = client.joinGroup("billing", "fleeting", Start.time(1))) {
            share.whenStarted().join();
            publish(client, "fleeting", "later");

            assertThatThrownBy(() -> share.poll(Duration.ofSeconds(60)))
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            error ->
                                    assertThat(error.gap().map(Gap::fromOffset)).hasValue(0L));
        }
    }

    /** The bytes are those that level 1 wrote, under each key's own registers. */
    @Test
    void ofSeveralPositionsFromLevelOneARevokedKeysCountsOnlyWhereItIsAlone() {
        TallyClient first = newKeys(2, "upgraded");
        TallyClient second = newKeys(2, "upgraded");
        Topic topic = topic(first, "upgraded", 3);
        try (var publisher = first.newPublisher(PublisherOptions.DEFAULT)) {
            for (int number = 0; number < 120; number++) {
                publisher.send(OutgoingMessage.ofText("upgraded", "old").withPartition(number % 3));
            }
        }
        byte[] table = new ByteWriter()
                .u32(1)
                .string("billing")
                .i64(0)
                .bytes(new Bookmarks(at("upgraded", 5, 40, 7), 0).encode())
                .toArray();
        first.register("groups/" + GroupTable.indexOf("billing")).write(table).join();
        second.register("group/billing")
                .write(Bookmarks.NONE
                        .asNextNativeSave()
                        .withSaved(at("upgraded", 1, 1))
                        .encode())
                .join();
        second.register("group/billing")
                .write(new Bookmarks(Map.of(), 2)
                        .withSaved(at("upgraded", 10, 20))
                        .encode())
                .join();
        newKeys(2, "neighbour")
                .register("group/billing")
                .write(new Bookmarks(at("upgraded", 0, 0, 0), 1).encode())
                .join();
        revoke(first, second);

        resume(second, topic, Start.end());

        assertThat(warnings)
                .containsExactly(new PositionWarning(Reason.REVOKED_KEY, List.of(new TopicPartition("upgraded", 2))));
        SavedPositions third = newKeys(2, "upgraded").savedPositions("billing");
        assertThat(third.load().join().byPartition()).isEqualTo(at("upgraded", 10, 20, 7));
        third.save(at("upgraded", 50)).join();
        assertThat(newKeys(2, "upgraded")
                        .savedPositions("billing")
                        .load()
                        .join()
                        .byPartition())
                .isEqualTo(at("upgraded", 50, 20, 7));
    }
}
