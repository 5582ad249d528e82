package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.engine.publish.PendingMessage;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PartitionOrder;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.MemberSecret;
import org.tallystick.config.SecretTopics;
import org.tallystick.config.grants.GrantWriter;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Member 0 owns the topic, members 1 and 2 read it, and member 3 does not. The scripted nodes serve anybody, as liars would. */
class EncryptedTopicTest {
    private static final String TOPIC = "member-0.payments";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final AppSet ALL_THREE = AppSet.of("member-0", "member-1", "member-2");
    private static final AppSet WITHOUT_2 = AppSet.of("member-0", "member-1");
    private static final CreateTopic COMMAND = new CreateTopic(TOPIC, 16)
            .with(new Access(AppSet.EVERYONE, ALL_THREE))
            .encrypted();

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App owner = exchange.appOf(0, "desk");
    private final ScriptedExchange.App courier = exchange.appOf(0, Courier.NAME);
    private final PublisherEngine publisher = owner.publisher();
    private final int partitionId;

    EncryptedTopicTest() {
        exchange.log.namesGovernanceHeights = true;
        for (int member = 0; member < 4; member++) {
            exchange.await(owner.engine
                    .encryption()
                    .announce(MemberSecret.announcement(
                            exchange.log.roster.exchange(),
                            "member-" + member,
                            List.of(exchange.log.authority(member)))));
        }
        partitionId = exchange.await(owner.engine.createTopic(COMMAND)).topic().firstPartition();
    }

    @Test
    void onlyReadersOpenItAndEqualMessagesLookUnrelated() {
        Receipt first = send("pay 100");
        Receipt second = send("pay 100");

        assertThat(read(1, 2).texts()).containsExactly("pay 100", "pay 100");
        assertThat(SealedRecord.decode(ByteBuffer.wrap(first.record())).ciphertext())
                .isNotEqualTo(
                        SealedRecord.decode(ByteBuffer.wrap(second.record())).ciphertext());
        assertThat(read(3, 2).errors)
                .hasSize(2)
                .allMatch(error -> error.toString().contains("has not given the key to member-3"));
        assertThat(exchange.failureOf(exchange.appOf(3, "rival").publisher().send(text("mine")))
                        .failure())
                .isEqualTo(Failure.NO_KEY);
        assertThat(exchange.failureOf(exchange.app().publisher().send(text("no secret"))))
                .hasMessageContaining("lacks a pass");
        assertThat(exchange.log.slices(partitionId)).hasSize(2);
    }

    @Test
    void aNewReaderGetsTheHistoryAndARunningOneTheNewKey() {
        send("first");
        ScriptedExchange.App running = read(1, 1);
        setReaders(WITHOUT_2);
        setReaders(AppSet.of("member-1", "member-3"));
        exchange.await(exchange.appOf(0, "later").publisher().send(text("second")));

        assertThat(read(3, 2).texts()).containsExactly("first", "second");
        assertThat(read(2, 2).texts()).containsExactly("first");
        exchange.runUntil(() -> running.messages.size() == 2);
        assertThat(running.errors).isEmpty();
    }

    @Test
    void aRevokedAppOpensNoLaterMessageWhileTheOthersReadOn() throws InvalidProofException {
        var revocation =
                new Motion(1, 1, exchange.wallMillis() + 60_000, "", List.of(new Revoke("member-1", "stolen", null)));
        ScriptedExchange.App stolen = exchange.appOf(1, "stolen");
        var thief = new KeyHolder(stolen.identity);
        SealedRecord earlier =
                SealedRecord.decode(ByteBuffer.wrap(send("earlier").record()));
        askForTheKey(thief, stolen);
        exchange.write(
                Catalog.GOVERNANCE_PARTITION,
                List.of(exchange.log.open(revocation).encode()));
        exchange.runFor(120_000);

        SealedRecord later = SealedRecord.decode(ByteBuffer.wrap(send("later").record()));
        askForTheKey(thief, stolen);

        assertThat(read(2, 2).texts()).containsExactly("earlier", "later");
        Catalog catalog = exchange.log.catalog;
        var stolenKeys = new TopicKeys(catalog.topic(TOPIC).orElseThrow(), catalog, thief);
        assertThat(Stream.of(earlier, later).filter(stolenKeys::lacksKeyOf)).containsExactly(later);
    }

    /** Of every member, with a client that heeds no revocation. */
    private void askForTheKey(KeyHolder holder, ScriptedExchange.App app) throws InvalidProofException {
        Topic topic = exchange.log.catalog.topic(TOPIC).orElseThrow();
        KeyGrant.Terms grant =
                exchange.log.catalog.keys().grantsOf(topic).get(0).terms();
        for (ScriptedNode node : exchange.nodes) {
            if (node.answerWithSecret(app.identity.credential().app(), (ToNode.KeyRequest) holder.askForKey(0, grant))
                    instanceof ToClient.HandedKey handed) {
                holder.take(handed, grant, topic);
            }
        }
    }

    @Test
    void anAppThatIsNoLongerListedOpensNoLaterMessage() {
        setReaders(AppSet.of("member-0", "member-1/treasury"));
        send("later");

        assertThat(read(1, 1).texts()).isEmpty();
    }

    /** KC-8. The same keys have certified both logs, which takes more than f liars. */
    @Test
    void aQuorumsSecondGovernanceLogDrawsPlainTextOnlyFromANewClientThatDoesNotListTheTopicAsSecret() {
        var second = new ScriptedExchange(TOPIC);
        assertThat(second.log.roster.exchange()).isEqualTo(exchange.log.roster.exchange());

        PublisherEngine careful =
                second.appOf(0, "careful", new SecretTopics(TOPIC, "member-0")).publisher();
        assertThat(second.failureOf(careful.send(text("kept secret")))).hasMessageContaining("is not encrypted");
        assertThat(second.slicesReceived()).isZero();

        assertThat(second.await(second.appOf(0, "desk").publisher().send(text("disclosed")))
                        .isSealed())
                .isFalse();
        assertThat(second.loggedTexts(ScriptedExchange.FIRST_ID)).containsExactly("disclosed");
    }

    @Test
    void anIdlePublisherLeavesTheOldKeyBeforeItsNextMessage() {
        send("before");
        setReaders(WITHOUT_2);
        exchange.runFor(60_000);
        send("after");

        assertThat(read(2, 2).texts()).containsExactly("before");
    }

    @Test
    void aBusyPublisherHearsOfTheNewKeyFromItsAcknowledgements() {
        send("before");
        setReaders(WITHOUT_2);
        for (int second = 0; second < 10; second++) {
            exchange.runFor(1_000);
            send("second " + second);
        }

        assertThat(read(2, 11).texts()).contains("before").doesNotContain("second 7", "second 8", "second 9");
    }

    @Test
    void aKeyStaysInItsPartitionWhenAReaderIsRemoved() {
        List<Integer> before = partitionsOfKeys(publisher);
        setReaders(WITHOUT_2);

        assertThat(partitionsOfKeys(exchange.appOf(1, "later").publisher())).isEqualTo(before);
        assertThat(Set.copyOf(before)).hasSizeGreaterThan(4);
    }

    /** Kafka's producers and Streams' repartition topics place a key as a plain topic does, and a join counts on that. */
    @Test
    void aKeyHasThePartitionThatAJoinExpects() {
        List<Integer> stored = partitionsOfKeys(publisher);
        PartitionOrder order = orderSeenBy(1);

        assertThat(stored.stream().map(order::kafkasNumberOf)).isEqualTo(partitionsOfKeysInAPlainTopic());
    }

    @Test
    void theSecretOrderOutlastsAChangeOfReadersAndAGrowth() {
        PartitionOrder before = orderSeenBy(1);
        setReaders(AppSet.of("member-0", "member-3"));
        exchange.await(courier.engine.growTopic(new GrowTopic(TOPIC, 32)));

        PartitionOrder after = orderSeenBy(3);

        assertThat(IntStream.range(0, 16).map(after::partitionOf))
                .isEqualTo(
                        IntStream.range(0, 16).map(before::partitionOf).boxed().toList());
        List<Integer> added = IntStream.range(16, 32).boxed().toList();
        assertThat(added.stream().map(after::partitionOf).toList())
                .containsExactlyInAnyOrderElementsOf(added)
                .isNotEqualTo(added);
        assertThatThrownBy(() -> orderSeenBy(4)).hasMessageContaining("is secret");
    }

    private PartitionOrder orderSeenBy(int member) {
        Topic topic = exchange.log.catalog.topic(TOPIC).orElseThrow();
        return exchange.await(
                exchange.appOf(member, "gateway").engine.encryption().partitionOrderOf(topic));
    }

    @Test
    void aRivalCannotWorkOutWhichPartitionAGuessedKeyGoesTo() {
        var rivalsToo = new CreateTopic("member-0.notices", 16)
                .with(new Access(AppSet.EVERYONE, AppSet.of("member-0", "member-3")))
                .encrypted();
        exchange.await(owner.engine.createTopic(rivalsToo));

        assertThat(partitionsOfKeys(publisher))
                .isNotEqualTo(partitionsOfKeysInAPlainTopic())
                .isNotEqualTo(partitionsOfKeys(exchange.appOf(3, "rival").publisher(), rivalsToo.name()));
    }

    private List<Integer> partitionsOfKeysInAPlainTopic() {
        exchange.await(owner.engine.createTopic(new CreateTopic("member-0.plain", 16)));
        return partitionsOfKeys(publisher, "member-0.plain");
    }

    private List<Integer> partitionsOfKeys(PublisherEngine sender) {
        return partitionsOfKeys(sender, TOPIC);
    }

    private List<Integer> partitionsOfKeys(PublisherEngine sender, String topic) {
        return IntStream.range(0, 32)
                .mapToObj(key -> exchange.await(
                                sender.send(OutgoingMessage.ofText(topic, "").withKey(new byte[] {(byte) key})))
                        .partition())
                .toList();
    }

    @Test
    void aResendAfterAChangeOfKeyGetsTheOriginalReceipt() {
        Receipt original = send("once");
        setReaders(WITHOUT_2);
        PublisherEngine restarted =
                exchange.secondProcessOf(owner, ClientOptions.DEFAULT).publisher();

        assertThat(exchange.await(restarted.send(text("once").withSequence(0))).record())
                .isEqualTo(original.record());
        ClientException conflict =
                exchange.failureOf(restarted.send(text("other").withSequence(0)));
        assertThat(conflict.evidenceHolds(0, text("once").content().encode(Compression.NONE)))
                .isTrue();
        assertThat(conflict.evidenceHolds(0, text("other").content().encode(Compression.NONE)))
                .isFalse();
        assertThat(exchange.log.slices(partitionId)).hasSize(1);
    }

    @Test
    void plainCopiedAndSpoiltRecordsAreErrorsThatReadingGoesPast() {
        byte[] copied = send("first").record();
        byte[] unknownKey = copied.clone();
        unknownKey[TopicKeyId.BYTES] ^= 1;
        exchange.write(partitionId, "plain");
        exchange.write(partitionId, List.of(copied, unknownKey, new byte[0]));
        send("last");

        ScriptedExchange.App reader = read(1, 6);
        assertThat(reader.texts()).containsExactly("first", "last");
        assertThat(reader.errors)
                .map(error -> error.unreadable().orElseThrow())
                .allMatch(message -> message.value() == null)
                .map(Message::offset)
                .containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void aRecoveryThatLosesARemovalNeitherUndoesItNorLosesAMessage() {
        send("first");
        int kept = exchange.log.of(Catalog.GOVERNANCE_PARTITION).size();
        setReaders(WITHOUT_2);
        exchange.await(exchange.appOf(0, "second").publisher().send(text("under the lost key")));
        exchange.log.loseGovernanceAbove(kept);
        exchange.statePlacements();

        PublisherEngine after = exchange.appOf(0, "third").publisher();
        CompletableFuture<Receipt> last = after.send(text("last"));
        PublisherEngine hasty = exchange.appOf(0, "hasty")
                .engine
                .newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(30)));
        assertThat(exchange.failureOf(hasty.send(text("too early")))).hasMessageContaining("must state them again");
        assertThat(exchange.log.slices(partitionId)).hasSize(2);
        exchange.await(exchange.appOf(0, Courier.NAME).engine.encryption().setReaders(TOPIC, WITHOUT_2));
        exchange.await(last);

        assertThat(read(1, 3).texts()).containsExactly("first", "under the lost key", "last");
        assertThat(read(2, 3).texts()).containsExactly("first");
    }

    @Test
    void aResendOfAMessageWhoseKeyARecoveryHasLostGetsTheOriginalReceipt() {
        int kept = exchange.log.of(Catalog.GOVERNANCE_PARTITION).size();
        setReaders(WITHOUT_2);
        Receipt original = send("under the lost key");
        exchange.log.loseGovernanceAbove(kept);
        exchange.statePlacements();
        exchange.await(exchange.appOf(0, Courier.NAME).engine.encryption().setReaders(TOPIC, WITHOUT_2));
        PublisherEngine restarted =
                exchange.secondProcessOf(owner, ClientOptions.DEFAULT).publisher();

        assertThat(exchange.await(restarted.send(text("under the lost key").withSequence(0)))
                        .record())
                .isEqualTo(original.record());
        assertThat(exchange.failureOf(restarted.send(text("other").withSequence(0)))
                        .failure())
                .isEqualTo(Failure.SEQUENCE_CONFLICT);
    }

    @Test
    void keysOutliveTheTrimmingOfAllThatCameBefore() {
        send("trimmed");
        exchange.trimEverything(partitionId);
        send("kept");

        assertThat(read(1, 1).texts()).containsExactly("kept");
    }

    @Test
    void messagesThatFillASliceWhenPlainAreDividedAgain() {
        List<Content> contents = Collections.nCopies(4000, new Content(null, new byte[260], List.of(), null));
        PendingMessage.together(PARTITION, null, contents, Compression.NONE).forEach(publisher::send);

        assertThat(read(1, 4000).messages).hasSize(4000);
        assertThat(exchange.log.slices(partitionId)).hasSize(2);
        OutgoingMessage largest = OutgoingMessage.of(TOPIC, null).withKey(new byte[Limits.MAX_RECORD_BYTES - 10]);
        assertThat(exchange.failureOf(publisher.send(largest))).hasMessageContaining("Encryption adds");
    }

    @Test
    void noTopicIsMadeForAReaderWithoutAKeyAndOnlyTheOwnersAuthorityChangesReaders() {
        CreateTopic other = new CreateTopic("member-0.other", 1)
                .with(new Access(WITHOUT_2, AppSet.of("member-5")))
                .encrypted();

        assertThatThrownBy(() -> exchange.await(owner.engine.createTopic(other)))
                .hasMessageContaining("member-5 has no encryption key");
        assertThat(exchange.log.catalog.topic(other.name())).isEmpty();
        assertThatThrownBy(() -> exchange.await(owner.engine.encryption().setReaders(TOPIC, WITHOUT_2)))
                .hasMessageContaining("takes the authority key");
        assertThatThrownBy(() -> exchange.await(
                        exchange.appOf(1, Courier.NAME).engine.encryption().setReaders(TOPIC, WITHOUT_2)))
                .hasMessageContaining("only member-0");
    }

    @Test
    void aGrantThatTheOwnersPinnedKeyHasNotSignedStopsPublishers() {
        KeyGrant.Terms real = exchange.log
                .catalog
                .keys()
                .grantsOf(exchange.log.catalog.topic(TOPIC).orElseThrow())
                .get(0)
                .terms();
        KeyGrant forged = KeyGrant.sign(
                exchange.log.roster.exchange(),
                TOPIC,
                exchange.log.authority(3),
                new KeyGrant.Terms(
                        partitionId,
                        1,
                        AppSet.of("member-3"),
                        real.keyId(),
                        real.commitment(),
                        real.wrappedKeys(),
                        real.earlierKeys()));
        exchange.await(courier.publisher().sendCommand(forged));

        assertThat(exchange.failureOf(publisher.send(text("secret")))).hasMessageContaining("does not trust");
        assertThat(exchange.log.slices(partitionId)).isEmpty();
    }

    @Test
    void creatingItAgainBringsNoRemovedReaderBack() {
        setReaders(WITHOUT_2);
        assertThat(exchange.await(owner.engine.createTopic(COMMAND)).alreadyExisted())
                .isTrue();
        send("secret");

        assertThat(read(2, 1).texts()).isEmpty();
    }

    @Test
    void aResendIsRecognisedUnderAKeyThatItsProcessHasYetToLearn() {
        PublisherEngine behind =
                exchange.secondProcessOf(owner, ClientOptions.DEFAULT).publisher();
        exchange.await(behind.send(text("takes a lease").withPartition(1)));
        setReaders(WITHOUT_2);
        PublisherEngine ahead =
                exchange.secondProcessOf(owner, ClientOptions.DEFAULT).publisher();
        Receipt original = exchange.await(ahead.send(text("once").withSequence(0)));

        assertThat(exchange.await(behind.send(text("once").withSequence(0))).record())
                .isEqualTo(original.record());
        assertThat(exchange.log.slices(partitionId)).hasSize(1);
    }

    @Test
    void twoLiarsThatHideARemovalCannotKeepAPublisherOnTheOldKey() {
        send("before");
        exchange.nodes.subList(0, 2).forEach(liar -> liar.hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION));
        setReaders(WITHOUT_2);
        for (int second = 0; second < 70; second += 10) {
            exchange.runFor(10_000);
            send("second " + second);
        }

        assertThat(read(2, 8).texts()).contains("before").doesNotContain("second 60");
    }

    @Test
    void aLeaseDoesNotOutlastASuspendedMachine() {
        send("before");
        setReaders(WITHOUT_2);
        owner.clockErrorMillis = 20_000;
        exchange.runFor(1);
        send("after");

        assertThat(read(2, 2).texts()).containsExactly("before");
    }

    @Test
    void aPreparedPublisherSealsItsFirstMessageAtOnceAndNeverReadsTheLogFromItsStartAgain() {
        ScriptedExchange.App teller = exchange.appOf(1, "teller");
        exchange.await(teller.engine.prepareToPublish(TOPIC));
        exchange.runFor(20_000);
        var readFromHeights = new ArrayList<Long>();
        exchange.nodes.forEach(node -> node.hears = request -> {
            if (request instanceof ToNode.Subscribe subscribe) {
                subscribe.after().forEach(start -> readFromHeights.add(start.height()));
            }
            return request;
        });
        PublisherEngine prepared = teller.publisher();

        exchange.await(prepared.send(text("first")));
        assertThat(readFromHeights).isEmpty();

        exchange.createTopic("noise", 1);
        exchange.runFor(70_000);
        exchange.await(prepared.send(text("after the lease")));
        assertThat(readFromHeights).isNotEmpty().doesNotContain(0L);
    }

    @Test
    void otherCommandsInTheLogMakeABusyPublisherAskNoQuorum() {
        send("first");
        var asked = new AtomicInteger();
        exchange.nodes.get(5).hears = request -> {
            asked.addAndGet(request instanceof ToNode.HeadProofQuery ? 1 : 0);
            return request;
        };
        for (int second = 0; second < 150; second += 3) {
            exchange.createTopic("noise-" + second, 1);
            exchange.runFor(3_000);
            send("second " + second);
        }

        assertThat(asked).hasValue(0);
    }

    @Test
    void aMadeUpKeyHoldsUpOnlyItsOwnPartitionWhileThereIsNoQuorum() {
        byte[] madeUp = send("first").record().clone();
        madeUp[TopicKeyId.BYTES] ^= 1;
        ScriptedExchange.App reader = exchange.appOf(1, "reader");
        SubscriberEngine subscriber = reader.subscriber();
        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runUntil(() -> reader.messages.size() == 1);
        exchange.nodes.subList(3, 7).forEach(node -> node.isFrozen = true);
        exchange.write(partitionId, List.of(madeUp));
        send("behind it");
        exchange.await(publisher.send(text("elsewhere").withPartition(1)));
        exchange.runFor(20_000);

        assertThat(reader.texts()).containsExactly("first", "elsewhere");
        assertThat(reader.errors).isEmpty();
        assertThat(subscriber.isHeldUp()).isTrue();

        exchange.nodes.forEach(ScriptedNode::thaws);
        exchange.runUntil(() -> reader.messages.size() == 3);
        assertThat(reader.texts()).endsWith("behind it");
        assertThat(reader.errors).singleElement().returns(Failure.UNREADABLE, ClientException::failure);
    }

    @Test
    void aProfileThatKnowsATopicAsEncryptedSendsNothingToAPlainOrARivalsOne() {
        PublisherEngine careful = exchange.appOf(
                        1, "careful", new SecretTopics("*", "member-1"), new SecretTopics("member-0.pay*", "member-0"))
                .publisher();
        PublisherEngine misled =
                exchange.appOf(1, "misled", new SecretTopics(TOPIC, "member-2")).publisher();
        int received = exchange.slicesReceived();

        assertThat(exchange.failureOf(careful.send(ScriptedExchange.text("secret"))))
                .hasMessageContaining("is not encrypted");
        assertThat(exchange.failureOf(misled.send(text("secret")))).hasMessageContaining("is owned by member-0");
        assertThat(exchange.slicesReceived()).isEqualTo(received);
        assertThat(exchange.await(careful.send(text("secret"))).isSealed()).isTrue();
    }

    @Test
    void aProfileThatKnowsANameAsSecretCreatesNoPlainTopicWithItNorTakesItFromItsOwner() {
        ClientEngine careful = exchange.appOf(
                        0,
                        "careful",
                        new SecretTopics("member-0.*", "member-0"),
                        new SecretTopics("theirs", "member-1"))
                .engine;

        assertThat(exchange.failureOf(careful.createTopic("member-0.wages", 1)))
                .hasMessageContaining("must be an encrypted topic of member-0");
        assertThatThrownBy(() -> exchange.await(careful.createTopic(new CreateTopic("theirs", 1).encrypted())))
                .hasMessageContaining("must be an encrypted topic of member-1");
        assertThat(exchange.await(careful.createTopic(new CreateTopic("member-0.wages", 1).encrypted()))
                        .alreadyExisted())
                .isFalse();
    }

    @Test
    void aGrantCountsOnlyForTheNameThatItWasSignedFor() {
        Topic topic = exchange.log.catalog.topic(TOPIC).orElseThrow();
        KeyGrant grant = exchange.log.catalog.keys().grantsOf(topic).get(0);
        MemberKey key =
                exchange.log.catalog.keys().announcementsOf("member-0").get(0).key();

        assertThat(grant.isSignedBy(key, exchange.log.roster.exchange(), TOPIC)).isTrue();
        assertThat(grant.isSignedBy(key, exchange.log.roster.exchange(), "member-0.other"))
                .isFalse();
    }

    @Test
    void aReaderOpensNoReceiptThatPassesOneMessageOffAsAnother() {
        Receipt disputed = send("disputed");
        Receipt other = send("private");
        var forged = new Receipt(
                other.provenance(),
                other.record(),
                other.path(),
                new SliceProof(
                        other.proof().header(),
                        other.proof().authorship(),
                        0,
                        other.proof().path(),
                        disputed.proof().batch()));
        EncryptionEngine reader = exchange.appOf(1, "reader").engine.encryption();

        assertThat(forged.offset()).isEqualTo(disputed.offset());
        assertThatThrownBy(() -> exchange.await(reader.open(forged))).hasMessageContaining("is not valid");
        assertThat(exchange.await(reader.open(disputed)).content().value())
                .asString()
                .isEqualTo("disputed");
    }

    @Test
    void anAuthorityKeyAnnouncesOneEncryptionKey() {
        KeyAnnouncement first =
                exchange.log.catalog.keys().announcementsOf("member-3").get(0);
        MemberKey key = first.key();
        KeyAnnouncement second = KeyAnnouncement.sign(
                exchange.log.roster.exchange(),
                new MemberKey(key.member(), key.authority(), key.wrapping(), key.authority()),
                List.of(exchange.log.authority(3)));
        exchange.write(Catalog.GOVERNANCE_PARTITION, List.of(second.encode(), first.encode()));

        assertThat(exchange.log.catalog.keys().announcementsOf("member-3")).containsExactly(first);
    }

    @Test
    void whetherAGrantCountsFollowsFromTheBatchesAlone() {
        exchange.statesPlacements = false;
        CreateTopic early = new CreateTopic("member-0.early", 1)
                .with(new Access(WITHOUT_2, WITHOUT_2))
                .encrypted();
        exchange.await(courier.publisher().sendCommand(early));
        Topic topic = exchange.log.catalog.topic(early.name()).orElseThrow();
        var holder = new KeyHolder(courier.identity);
        KeyGrant grant = new GrantWriter(
                        holder.judge,
                        holder.secrets(),
                        exchange.log.catalog.keys().members(),
                        WITHOUT_2)
                .next(exchange.log.catalog.keys().viewOf(topic), 1, KeyWrapping::wrap);
        exchange.await(courier.publisher().sendCommand(grant));
        assertThat(exchange.log.catalog.keys().grantsOf(topic)).isEmpty();
        exchange.statePlacements();
        exchange.await(courier.publisher().sendCommand(grant));

        // This replayer is shown no certificates or ranges.
        var replayed = new Catalog(exchange.log.roster);
        exchange.log
                .of(Catalog.GOVERNANCE_PARTITION)
                .forEach(range -> range.batches().forEach(replayed::apply));
        assertThat(replayed.keys().grantsOf(topic)).hasSize(1);
        assertThat(exchange.await(publisher.send(OutgoingMessage.ofText(early.name(), "secret")))
                        .isSealed())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 40})
    void messagesThatWaitForAnAddedPartitionAndThenForTheLeaseKeepTheirOrder(int cutSeconds) {
        send("before");
        exchange.runFor(55_000);
        owner.engine.disconnect();
        exchange.await(courier.engine.growTopic(new GrowTopic(TOPIC, 17)));
        var sent = new ArrayList<CompletableFuture<Receipt>>();
        for (int second = 0; second < cutSeconds; second++) {
            sent.add(publisher.send(text("second " + second).withPartition(16)));
            exchange.runFor(1_000);
        }
        owner.engine.reconnect();

        assertThat(sent.stream()
                        .map(receipt -> exchange.await(receipt).offset())
                        .toList())
                .isSorted();
    }

    private void setReaders(AppSet readers) {
        exchange.await(courier.engine.encryption().setReaders(TOPIC, readers));
    }

    private static OutgoingMessage text(String value) {
        return OutgoingMessage.ofText(TOPIC, value).withPartition(0);
    }

    private Receipt send(String value) {
        return exchange.await(publisher.send(text(value)));
    }

    /** A new app of the member, once it has had so many messages or errors. */
    private ScriptedExchange.App read(int member, int count) {
        ScriptedExchange.App reader = exchange.appOf(member, "reader");
        reader.subscriber().seek(PARTITION, Start.beginning());
        exchange.runUntil(() -> reader.messages.size() + reader.errors.size() >= count);
        return reader;
    }
}
