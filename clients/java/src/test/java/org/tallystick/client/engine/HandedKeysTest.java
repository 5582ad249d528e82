package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.KeyMemory;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.MemberSecret;
import org.tallystick.config.TopicKeyring;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.KeyPass;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.KeyRefusal;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Apps hold no secret, and get their keys from the nodes of member 0, which owns the topic, and of member 1, which reads it. */
class HandedKeysTest {
    private static final String TOPIC = "member-0.payments";
    private static final AppSet READERS = AppSet.of("member-0", "member-1");
    private static final CreateTopic COMMAND =
            new CreateTopic(TOPIC, 8).with(new Access(AppSet.EVERYONE, READERS)).encrypted();

    private record Folder(Map<Digest, byte[]> files) implements KeyMemory {
        @Override
        public Optional<byte[]> load(Digest name) {
            return Optional.ofNullable(files.get(name));
        }

        @Override
        public void store(Digest name, byte[] value) {
            files.put(name, value);
        }
    }

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App desk = exchange.appOf(0, "desk");
    private final App courier = exchange.appOf(0, Courier.NAME);
    private final PublisherEngine publisher = desk.publisher();
    private final Folder folder = new Folder(new HashMap<>());
    private final Topic topic;
    private int motions;

    HandedKeysTest() {
        exchange.log.namesGovernanceHeights = true;
        for (int member = 0; member < 3; member++) {
            exchange.await(desk.engine
                    .encryption()
                    .announce(MemberSecret.announcement(
                            exchange.log.roster.exchange(),
                            "member-" + member,
                            List.of(exchange.log.authority(member)))));
        }
        topic = exchange.await(desk.engine.createTopic(COMMAND)).topic();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRevokedAppOpensNoLaterMessageWithAllThatItHasStoredAndNoOwnerActs(int member) {
        Receipt before = send("before");
        App thief = read(remembering(exchange.appOf(member, "stolen")), 1);
        App running = read(exchange.appOf(1, "reader"), 1);

        revoke(member, "stolen");
        exchange.runFor(120_000);
        Receipt after = send("after");

        TopicKeys stolen = keysOf(thief);
        assertThat(stolen.lacksKeyOf(sealed(before))).isFalse();
        assertThat(stolen.lacksKeyOf(sealed(after))).isTrue();
        assertThat(exchange.nodes).allMatch(node -> askForKey(node, thief) instanceof ToClient.KeyRefused);
        exchange.runUntil(() -> running.messages.size() == 2);
        assertThat(read(exchange.appOf(1, "new"), 2).texts()).containsExactly("before", "after");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anUnlistedAppOpensNoLaterMessageWithAllThatItHasStored(int member) {
        send("before");
        App unlisted = read(remembering(exchange.appOf(member, "clerk")), 1);

        setReaders(AppSet.of("member-0/desk", "member-1/treasury"));
        exchange.runFor(120_000);
        Receipt after = send("after");

        assertThat(keysOf(unlisted).lacksKeyOf(sealed(after))).isTrue();
        assertThat(askForKey(exchange.nodes.get(member), unlisted)).isEqualTo(refusal(KeyRefusal.FORBIDDEN));
        assertThat(exchange.failureOf(
                        exchange.appOf(member, "clerk").publisher().send(text("mine"))))
                .returns(Failure.NO_KEY, ClientException::failure)
                .hasMessageContaining("has not listed this app");
        assertThat(read(exchange.appOf(1, "treasury"), 2).texts()).containsExactly("before", "after");
    }

    @Test
    void anOwnerThatListsNoneOfItsAppsStillPublishes() {
        setReaders(AppSet.of("member-1"));
        exchange.runFor(120_000);
        send("for the reader");

        assertThat(read(exchange.appOf(1, "reader"), 1).texts()).containsExactly("for the reader");
    }

    @Test
    void aBusyPublisherLeavesTheRevokedAppsKeyWithinSeconds() {
        send("before");
        revoke(1, "stolen");
        for (int second = 0; second < 8; second++) {
            exchange.runFor(1_000);
            send("second " + second);
        }

        assertThat(sealed(send("last")).keyId().step()).isEqualTo(1);
    }

    @Test
    void onlyAReadersFirstRevocationOfAnAppMovesTheStep() {
        revoke(2, "stranger");
        revoke(1, "stolen");
        revoke(1, "stolen");

        assertThat(lastGrant().step()).isEqualTo(1);
    }

    @Test
    void aCredentialOpensNothingWithoutAPassOfItsOwnFromItsOwnMember() {
        App app = exchange.appOf(1, "reader");
        AppId id = app.identity.credential().app();
        List<KeyPass> wrong = List.of(
                KeyPass.NONE,
                exchange.appOf(1, "reader").identity.keyring().pass(),
                KeyPass.issue(exchange.log.roster.exchange(), List.of(exchange.log.authority(0)), id));

        for (KeyPass pass : wrong) {
            var query = new ToNode.KeyQuery(
                    0,
                    app.identity.credential(),
                    pass,
                    topic.firstPartition(),
                    lastGrant().terms().keyId());
            assertThat(exchange.home().answerWithSecret(id, query)).isEqualTo(refusal(KeyRefusal.FORBIDDEN));
        }
        assertThat(askForKey(exchange.home(), app)).isInstanceOf(ToClient.HandedKey.class);
    }

    @Test
    void aNodeHandsOutNothingUnderAListThatTheOwnerHasNotSigned() {
        setReaders(AppSet.of("member-0", "member-1/treasury"));
        KeyGrant.Terms real = lastGrant().terms();
        var widened = new KeyGrant.Terms(
                real.topic(), 2, READERS, real.keyId(), real.commitment(), real.wrappedKeys(), real.earlierKeys());
        exchange.await(courier.publisher()
                .sendCommand(KeyGrant.sign(exchange.log.roster.exchange(), TOPIC, exchange.log.authority(2), widened)));

        assertThat(lastGrant().terms().readers()).isEqualTo(READERS);
        assertThat(askForKey(exchange.home(), exchange.appOf(1, "clerk"))).isInstanceOf(ToClient.KeyRefused.class);
    }

    @Test
    void aRestartedAppReadsEverythingFromOneMemberThatIsNoReader() {
        send("first");
        setReaders(READERS);
        revoke(1, "stolen");
        exchange.runFor(120_000);
        send("second");
        App reader = read(remembering(exchange.appOf(1, "reader")), 2);
        reader.engine.close();
        IntStream.range(0, 7)
                .filter(member -> member != 5)
                .forEach(member -> exchange.nodes.get(member).crashes());

        assertThat(read(exchange.secondProcessOf(reader, ClientOptions.DEFAULT), 2)
                        .texts())
                .containsExactly("first", "second");
    }

    @Test
    void aDamagedStoredKeyIsAskedForAgain() {
        send("first");
        App reader = read(remembering(exchange.appOf(1, "reader")), 1);
        assertThat(folder.files).hasSize(1);
        folder.files.values().forEach(file -> file[40] ^= 1);

        assertThat(read(exchange.secondProcessOf(reader, ClientOptions.DEFAULT), 1)
                        .texts())
                .containsExactly("first");
    }

    @Test
    void anAppWaitsWhileEveryReadersNodeIsDownAndCallsNothingUnreadable() {
        send("first");
        exchange.nodes.subList(0, 2).forEach(ScriptedNode::crashes);
        App reader = exchange.appOf(1, "reader");
        reader.subscriber().seek(new TopicPartition(TOPIC, 0), Start.beginning());
        CompletableFuture<Receipt> patient =
                exchange.appOf(1, "patient").publisher().send(text("second"));
        PublisherEngine hasty = exchange.appOf(1, "hasty")
                .engine
                .newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(20)));

        assertThat(exchange.failureOf(hasty.send(text("too early"))))
                .returns(Failure.TIMED_OUT, ClientException::failure)
                .hasMessageContainingAll("node of member-0 in group 0", "node of member-1 in group 0");
        assertThat(reader.errors).isEmpty();

        exchange.nodes.get(0).isDown = false;
        exchange.await(patient);
        exchange.runUntil(() -> reader.messages.size() == 2);
        assertThat(reader.errors).isEmpty();
    }

    @Test
    void aSubscriberThatWaitsForAKeySaysOnceWhichNodesItNeedsAndWhy() {
        send("first");
        exchange.nodes.get(0).says =
                answer -> answer instanceof ToClient.HandedKey handed ? new ToClient.Pong(handed.id()) : answer;
        exchange.nodes.get(1).hasItsSecret = false;
        App reader = exchange.appOf(1, "reader");
        reader.subscriber().seek(new TopicPartition(TOPIC, 0), Start.beginning());
        exchange.runFor(60_000);

        assertThat(reader.keyWaits)
                .singleElement()
                .asString()
                .contains(TOPIC, "member-0 in group 0 runs an earlier release", "tally keys secret");
        exchange.nodes.get(1).hasItsSecret = true;
        exchange.runUntil(() -> reader.messages.size() == 1);
        assertThat(reader.errors).isEmpty();
    }

    @Test
    void aWaitingSubscriberGoesOnOnceTheOwnerListsAMemberWhoseNodeIsUp() {
        send("first");
        exchange.nodes.subList(0, 2).forEach(ScriptedNode::crashes);
        App reader = exchange.appOf(1, "reader");
        reader.subscriber().seek(new TopicPartition(TOPIC, 0), Start.beginning());
        exchange.runFor(30_000);
        assertThat(reader.messages).isEmpty();

        setReaders(AppSet.of("member-0", "member-1", "member-2"));
        exchange.runFor(30_000);

        assertThat(reader.texts()).containsExactly("first");
        assertThat(reader.errors).isEmpty();
    }

    /** P5: the processes of one app share a folder, and one of them may ask a node that lags. */
    @Test
    void aStoredKeyIsNeverReplacedByAnEarlierOne() throws InvalidProofException {
        App reader = remembering(exchange.appOf(1, "reader"));
        var behind = new KeyHolder(reader.identity);
        assertThat(new TopicKeys(topic, exchange.log.catalog, behind).owed()).isNotNull();
        var early = (ToClient.HandedKey) askForKey(exchange.home(), reader);
        revoke(1, "stolen");
        exchange.runFor(120_000);
        Receipt later = send("later");
        read(reader, 1);

        behind.take(early, lastGrant().terms(), topic);

        assertThat(keysOf(reader).lacksKeyOf(sealed(later))).isFalse();
    }

    @Test
    void aLyingReaderCanNeitherHandOutAFalseKeyNorAnOldOne() {
        App app = exchange.appOf(1, "teller");
        var old = (ToClient.HandedKey) askForKey(exchange.home(), app);
        revoke(0, "stolen");
        byte[] madeUp = KeyWrapping.wrap(
                new byte[KeyWrapping.KEY_BYTES],
                app.identity.keys().publicKeys().agreement(),
                new KeyHolder(app.identity)
                        .judge.wrappingContext(topic, lastGrant().presentKey()));

        for (ToClient.HandedKey lie : List.of(old, new ToClient.HandedKey(0, 1, madeUp))) {
            exchange.nodes.get(1).says = answer -> answer instanceof ToClient.HandedKey handed
                    ? new ToClient.HandedKey(handed.id(), lie.step(), lie.wrapped())
                    : answer;
            Receipt receipt = exchange.await(exchange.secondProcessOf(app, ClientOptions.DEFAULT)
                    .publisher()
                    .send(text("true")));
            assertThat(sealed(receipt).keyId().step()).isEqualTo(1);
        }
        assertThat(read(exchange.appOf(0, "reader"), 2).texts()).containsExactly("true", "true");
    }

    @Test
    void aForgottenSecretIsNamedAtOnceAndTakesNoTopicsName() {
        exchange.nodes.forEach(node -> node.hasItsSecret = false);
        long startMillis = exchange.wallMillis();

        assertThat(exchange.failureOf(exchange.appOf(1, "teller").publisher().send(text("secret"))))
                .returns(Failure.NO_KEY, ClientException::failure)
                .hasMessageContaining("tally keys secret");
        assertThatThrownBy(() -> exchange.await(desk.engine.createTopic(new CreateTopic("other", 1).encrypted())))
                .hasMessageContainingAll("Nothing was created", "tally keys secret");
        assertThat(exchange.log.catalog.topic("other")).isEmpty();
        assertThat(exchange.wallMillis() - startMillis).isLessThan(1_000);
    }

    /** After 20 the first message's key is no longer among those that are tried unasked. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aResendAfterRevocationsGetsTheOriginalReceipt(int revocations) {
        Receipt original = send("once");
        IntStream.range(0, revocations).forEach(number -> revoke(1, "stolen-" + number));
        PublisherEngine restarted =
                exchange.secondProcessOf(desk, ClientOptions.DEFAULT).publisher();

        assertThat(exchange.await(restarted.send(text("once").withSequence(0))).record())
                .isEqualTo(original.record());
        assertThat(exchange.failureOf(restarted.send(text("other").withSequence(0)))
                        .failure())
                .isEqualTo(Failure.SEQUENCE_CONFLICT);
    }

    /** An owner that lists none of its own apps has such publishers. A gateway finds a producer's earlier batches by conflicts. */
    @Test
    void anAppThatMayNotReadTellsAResendFromAConflictAfterManyRevocations() {
        Receipt original = send("once");
        IntStream.range(0, 20).forEach(number -> revoke(1, "stolen-" + number));
        for (ScriptedNode node : exchange.nodes) {
            node.says = answer ->
                    answer instanceof ToClient.Fetched fetched && fetched.partition() != Catalog.GOVERNANCE_PARTITION
                            ? new ToClient.Failed(fetched.id(), fetched.partition(), QueryError.FORBIDDEN)
                            : answer;
        }
        PublisherEngine restarted =
                exchange.secondProcessOf(desk, ClientOptions.DEFAULT).publisher();

        assertThat(exchange.await(restarted.send(text("once").withSequence(0))).record())
                .isEqualTo(original.record());
        assertThat(exchange.failureOf(restarted.send(text("other").withSequence(0)))
                        .failure())
                .isEqualTo(Failure.SEQUENCE_CONFLICT);
    }

    @Test
    void aResendIsRecognisedUnderAStepThatItsProcessHasYetToLearn() {
        PublisherEngine behind =
                exchange.secondProcessOf(desk, ClientOptions.DEFAULT).publisher();
        exchange.await(behind.send(text("takes a lease").withPartition(1)));
        revoke(1, "stolen");
        Receipt original = exchange.await(exchange.secondProcessOf(desk, ClientOptions.DEFAULT)
                .publisher()
                .send(text("once").withSequence(0)));

        assertThat(exchange.await(behind.send(text("once").withSequence(0))).record())
                .isEqualTo(original.record());
    }

    @Test
    void aMessageUnderAStepThatARecoveryHasLostOpensOnceTheOwnerHasStatedTheReaders() {
        int kept = exchange.log.of(Catalog.GOVERNANCE_PARTITION).size();
        revoke(1, "stolen");
        Receipt lost = exchange.await(exchange.appOf(0, "second").publisher().send(text("under the lost step")));
        exchange.log.loseGovernanceAbove(kept);
        exchange.statePlacements();

        assertThat(sealed(lost).keyId().step()).isGreaterThan((int) lastGrant().step());
        exchange.await(exchange.appOf(0, Courier.NAME).engine.encryption().setReaders(TOPIC, READERS));
        assertThat(read(exchange.appOf(1, "reader"), 1).texts()).containsExactly("under the lost step");
    }

    @Test
    @KnownBug("KEYS-2101")
    void madeUpKeysOfAnEndedSeriesCostAReaderLittle() {
        TopicKeyId real = lastGrant().presentKey();
        int kept = exchange.log.of(Catalog.GOVERNANCE_PARTITION).size();
        revoke(1, "stolen");
        exchange.log.loseGovernanceAbove(kept);
        exchange.statePlacements();
        exchange.await(exchange.appOf(0, Courier.NAME).engine.encryption().setReaders(TOPIC, READERS));
        TopicKeys keys = keysOf(courier);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();

        long startNanos = threads.getCurrentThreadCpuTime();
        for (long salt = 0; salt < 200; salt++) {
            keys.recall(new TopicKeyId(real.version(), real.series(), salt, 0));
        }

        assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos))
                .isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aNodeWritesNoFirstGrantThatWouldHoldTheSeedsOfALostOne() {
        int grantHeight = exchange.log.of(Catalog.GOVERNANCE_PARTITION).size();
        exchange.log.loseGovernanceAbove(grantHeight - 1);
        exchange.statePlacements();
        var query =
                (ToNode.KeyRequest) new KeyHolder(desk.identity).askForFirstGrant(0, topic.firstPartition(), READERS);

        assertThat(exchange.log.catalog.keys().grantsOf(topic)).isEmpty();
        assertThat(exchange.home().answerWithSecret(desk.identity.credential().app(), query))
                .isEqualTo(refusal(KeyRefusal.FORBIDDEN));
    }

    @Test
    void aProfileThatHoldsItsMembersSecretNeedsNoNodeForAnyStep() {
        revoke(0, "stolen");
        exchange.nodes.forEach(node -> node.hasItsSecret = false);
        App issued = exchange.appOf(1, "old");
        App old = exchange.withKeyring(
                issued,
                TopicKeyring.withSecrets(
                        exchange.log.roster.exchange(),
                        List.of(exchange.log.authority(1)),
                        issued.identity.credential().app()));

        assertThat(sealed(exchange.await(old.publisher().send(text("as ever"))))
                        .keyId()
                        .step())
                .isEqualTo(1);
        assertThat(read(old, 1).texts()).containsExactly("as ever");
    }

    @Test
    void nothingIsSealedOnceRevocationsHaveUsedUpTheChain() {
        int lastStep = TopicKeyId.Version.CHAINED.lastStep;

        assertThat(keysAtStep(lastStep).canSeal()).isTrue();
        assertThat(keysAtStep(lastStep + 1).canSeal()).isFalse();
        assertThat(keysAtStep(lastStep + 1).objectionToSealing()).contains("tally topic readers");
        assertThat(keysAtStep(lastStep + 1).awaitsItsOwner()).isFalse();
    }

    @Test
    void aChainedGrantCountsOnlyFromLevelFour() {
        TopicGrants.Members then = lastGrant().before();
        var atLevelThree = new TopicGrants.Members(then.roster(), 0, 3, then.announcements(), then.endings());

        assertThat(keysWith(new TopicGrants.Grant(lastGrant().signed(), atLevelThree, 0))
                        .objectionToSealing())
                .contains("does not trust");
    }

    @Test
    void aKeyKeepsItsPartitionAfterAStep() {
        List<Integer> before = partitionsOfKeys();
        revoke(1, "stolen");
        exchange.runFor(120_000);

        assertThat(partitionsOfKeys()).isEqualTo(before);
    }

    private List<Integer> partitionsOfKeys() {
        return IntStream.range(0, 16)
                .mapToObj(key -> OutgoingMessage.ofText(TOPIC, "").withKey(new byte[] {(byte) key}))
                .map(message -> exchange.await(publisher.send(message)).partition())
                .toList();
    }

    private TopicKeys keysAtStep(long step) {
        return keysWith(new TopicGrants.Grant(lastGrant().signed(), lastGrant().before(), step));
    }

    private TopicKeys keysWith(TopicGrants.Grant grant) {
        return new TopicKeys(
                new TopicGrants(topic, true, exchange.log.catalog.keys().members(), List.of(grant)),
                new KeyHolder(courier.identity));
    }

    private TopicGrants.Grant lastGrant() {
        List<TopicGrants.Grant> grants =
                exchange.log.catalog.keys().viewOf(topic).grants();
        return grants.get(grants.size() - 1);
    }

    /** With the whole log, as a liar would supply it. */
    private TopicKeys keysOf(App app) {
        return new TopicKeys(topic, exchange.log.catalog, new KeyHolder(app.identity));
    }

    private ToClient askForKey(ScriptedNode node, App app) {
        var query = (ToNode.KeyRequest)
                new KeyHolder(app.identity).askForKey(0, lastGrant().terms());
        return node.answerWithSecret(app.identity.credential().app(), query);
    }

    private static ToClient refusal(KeyRefusal reason) {
        return new ToClient.KeyRefused(0, reason);
    }

    private App remembering(App app) {
        return exchange.withKeyring(app, app.identity.keyring().rememberingIn(folder));
    }

    private void revoke(int member, String app) {
        var motion = new Motion(
                member,
                ++motions,
                exchange.wallMillis() + 60_000,
                "",
                List.of(new Revoke("member-" + member, app, null)));
        exchange.write(
                Catalog.GOVERNANCE_PARTITION, List.of(exchange.log.open(motion).encode()));
    }

    private void setReaders(AppSet readers) {
        exchange.await(courier.engine.encryption().setReaders(TOPIC, readers));
    }

    private static SealedRecord sealed(Receipt receipt) {
        return SealedRecord.decode(ByteBuffer.wrap(receipt.record()));
    }

    private static OutgoingMessage text(String value) {
        return OutgoingMessage.ofText(TOPIC, value).withPartition(0);
    }

    private Receipt send(String value) {
        return exchange.await(publisher.send(text(value)));
    }

    private App read(App reader, int count) {
        reader.subscriber().seek(new TopicPartition(TOPIC, 0), Start.beginning());
        exchange.runUntil(() -> reader.messages.size() + reader.errors.size() >= count);
        return reader;
    }
}
