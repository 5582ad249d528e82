package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

class PublishingTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();

    @Test
    void messagesAreLoggedInOrderAndEachReceiptVerifiesOffline() throws InvalidProofException {
        var receipts = new ArrayList<CompletableFuture<Receipt>>();
        for (int i = 0; i < 20; i++) {
            receipts.add(publisher.send(text("m" + i)));
            exchange.runFor(i % 3);
        }
        exchange.await(publisher.flush());

        for (int i = 0; i < 20; i++) {
            assertThat(receipts.get(i)).isCompleted();
            Receipt receipt = Receipt.verified(receipts.get(i).join().encode(), exchange.log.roster);
            assertThat(List.of(receipt.offset(), receipt.sequence())).containsOnly((long) i);
            assertThat(exchange.loggedTexts(FIRST_ID).get(i)).isEqualTo("m" + i);
        }
    }

    @Test
    void noBitOfAReceiptCanBeChanged() {
        publisher.send(text("neighbour"));
        byte[] file = exchange.await(publisher.send(text("release 4711"))).encode();

        for (int i = 0; i < file.length; i++) {
            byte[] damaged = file.clone();
            damaged[i] ^= (byte) (1 << (i % 8));
            assertThatThrownBy(() -> Receipt.verified(damaged, exchange.log.roster), "byte %d", i)
                    .isInstanceOf(InvalidProofException.class);
        }
        assertThatThrownBy(() -> Receipt.verified(Arrays.copyOf(file, 90), exchange.log.roster))
                .hasMessageContaining("damaged");
    }

    @Test
    void aCertifiedSliceThatThePublisherDidNotSignGivesNoValidReceipt() {
        Slice real = exchange.sliceOf(FIRST_ID, List.of(new byte[] {1}));
        var unsigned = new Authorship(
                real.authorship().path(), new Signature(new byte[Signature.BYTES]), real.issuerSignature());
        CertifiedRange range = exchange.log.append(new Slice(real.header(), unsigned, real.records()), 0);

        var receipt = new Receipt(
                exchange.log.provenanceOf(FIRST_ID),
                new byte[] {1},
                new MerklePath(0, 1, List.of()),
                SliceProof.of(range, 0, 0));

        assertThatThrownBy(() -> receipt.verify(exchange.log.roster)).hasMessageContaining("publisher's signature");
    }

    @Test
    void oneSignatureCoversTheSlicesOfARequest() {
        publisher.send(text("a"));
        exchange.await(publisher.send(text("b").withPartition(1)));

        assertThat(exchange.home().received).hasSize(2);
        assertThat(exchange.home().received.stream()
                        .map(sent -> sent.slice().authorship().signature())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void keysGoToThePartitionsThatKafkaWouldPick() {
        exchange.createTopic("wide", 1000);
        int first = exchange.await(app.engine.topic("wide")).firstPartition();

        Receipt receipt = exchange.await(
                publisher.send(OutgoingMessage.ofText("wide", "x").withKey("foobar".getBytes(StandardCharsets.UTF_8))));

        // Kafka's murmur2 of "foobar" is -790332482.
        assertThat(receipt.partitionId() - first).isEqualTo((-790332482 & Integer.MAX_VALUE) % 1000);
    }

    @Test
    void anIdlePublisherHasItsMemberTwoStandbysAndNoTimer() {
        exchange.await(publisher.send(text("a")));
        exchange.runFor(20_000);

        assertThat(app.wakeAtMicros).isEqualTo(ClientEngine.NEVER);
        assertThat(exchange.connectionsAccepted()).isEqualTo(3);
    }

    @Test
    void anAcknowledgementEndsTheTimersThatWaitedForIt() {
        exchange.await(publisher.send(text("a")));
        exchange.runFor(20_000);
        exchange.await(publisher.send(text("b")));

        assertThat(app.wakeAtMicros).isEqualTo(ClientEngine.NEVER);
    }

    @Test
    void noMoreThanFourMebibytesAreInFlight() {
        exchange.await(publisher.send(text("first")));
        exchange.isOrdering = false;
        for (int i = 0; i < 10; i++) {
            publisher.send(OutgoingMessage.of(TOPIC, new byte[Limits.MIB]).withPartition(0));
        }
        exchange.runFor(1_000);
        assertThat(exchange.home().received).hasSize(1 + 3);

        exchange.isOrdering = true;
        assertThat(exchange.await(publisher.send(text("last"))).offset()).isEqualTo(11);
    }

    @Test
    void afterBusyTheSameSlicesAreSentAgainInOrder() {
        exchange.await(publisher.send(text("a")));
        exchange.home().answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.BUSY);
        publisher.send(text("b"));
        exchange.runFor(20);
        publisher.send(text("c"));
        exchange.runFor(200);
        exchange.home().answersInstead = slice -> null;
        exchange.await(publisher.flush());

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "c");
        assertThat(exchange.home().received.stream().map(Submission::header).distinct())
                .hasSize(3);
        assertThat(app.changes).isEmpty();
    }

    @Test
    void aTimeoutSaysWhetherTheMessageMayBeLoggedAndBreaksNoOrder() {
        PublisherEngine impatient = app.engine.newPublisher(
                PublisherOptions.DEFAULT.withInstance(1).withDeliveryTimeout(Duration.ofSeconds(5)));
        exchange.await(impatient.send(text("a")));
        exchange.isOrdering = false;
        var sent = impatient.send(text("b"));
        exchange.runFor(100);
        exchange.nodes.forEach(node -> node.becomes(Standing.CUT_OFF));
        exchange.runFor(100);
        var neverSent = impatient.send(text("c"));

        assertThat(exchange.failureOf(sent).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        assertThat(exchange.failureOf(neverSent).failure()).isEqualTo(Failure.TIMED_OUT);

        exchange.isOrdering = true;
        exchange.nodes.forEach(node -> node.becomes(Standing.CURRENT));
        assertThat(exchange.await(impatient.send(text("d"))).sequence()).isEqualTo(2);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "d");
    }

    @Test
    void everyAcceptedByteIsReleasedWhateverTheOutcome() {
        long[] held = {0};
        PublisherEngine counted =
                app.engine.newPublisher(PublisherOptions.DEFAULT.withInstance(1), bytes -> held[0] -= bytes);
        Consumer<OutgoingMessage> send = message -> {
            PendingMessage pending = PendingMessage.of(message, Compression.NONE);
            held[0] += pending.costBytes();
            counted.send(pending);
        };
        List.of(
                        text("a"),
                        text("b").withSequence(0),
                        text("c").withSequence(9),
                        text("d").withPartition(5))
                .forEach(send);
        send.accept(OutgoingMessage.ofText("missing", "e"));
        exchange.await(counted.flush());
        exchange.isOrdering = false;
        send.accept(text("f"));
        exchange.runFor(10);
        send.accept(text("g"));
        counted.close();
        exchange.runFor(10);

        assertThat(held[0]).isZero();
    }

    @Test
    void aResendGetsItsOriginalReceiptFromTheExchange() {
        publisher.send(text("a"));
        var original = publisher.send(text("b"));
        exchange.await(publisher.send(text("c")));
        int sentBefore = exchange.home().received.size();

        assertThat(exchange.await(publisher.send(text("b").withSequence(1)))).isEqualTo(original.join());
        assertThat(exchange.home().received).hasSize(sentBefore + 1);
        assertThat(exchange.await(publisher.send(text("d"))).sequence()).isEqualTo(3);
        assertThat(exchange.await(publisher.nextSequence(FIRST))).isEqualTo(4);
    }

    @Test
    void otherBytesUnderAUsedNumberAreAConflictWithProof() {
        exchange.await(publisher.send(text("a")));

        ClientException error = exchange.failureOf(publisher.send(text("not a").withSequence(0)));

        assertThat(error.failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        assertThat(error.evidence().orElseThrow().firstOffset()).isZero();
        assertThat(exchange.await(publisher.send(text("b"))).offset()).isEqualTo(1);
    }

    @Test
    void aSkippedNumberIsRefusedAndCannotBeSlippedInLater() {
        ClientException error = exchange.failureOf(publisher.send(text("early").withSequence(1)));
        Slice kept = exchange.home().received.get(0).slice();
        exchange.await(publisher.send(text("a")));

        assertThat(error.isDueTo(Failure.SEQUENCE_GAP)).isTrue();
        assertThat(kept.header().firstSequence()).isEqualTo(1);
        assertThat(exchange.offer(kept)).isFalse();
        assertThat(exchange.await(publisher.send(text("b"))).sequence()).isEqualTo(1);
    }

    @Test
    void twoLiarsAndTwoMembersThatAreBehindCannotMakeAGap() {
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.BUSY));
        for (int i = 0; i < 4; i++) {
            exchange.nodes.get((ScriptedExchange.HOME + i) % 7).answersInstead =
                    slice -> ToClient.Refused.of(slice.header(), Refusal.SEQUENCE_GAP);
        }

        var doubted = publisher.send(text("early").withSequence(2));
        exchange.runUntil(() -> exchange.nodes.stream().noneMatch(node -> node.received.isEmpty()));
        exchange.runFor(100);
        assertThat(doubted).isNotDone();

        exchange.nodes.forEach(node -> node.answersInstead = slice -> null);
        assertThat(exchange.failureOf(doubted).isDueTo(Failure.SEQUENCE_GAP)).isTrue();
    }

    @Test
    void twoMembersRefusalsAreNotBelievedButThreeAre() {
        Function<Slice, @Nullable ToClient> refuse =
                slice -> ToClient.Refused.of(slice.header(), Refusal.NOT_AUTHENTIC);
        exchange.nodes.subList(0, 2).forEach(node -> node.answersInstead = refuse);
        assertThat(exchange.await(publisher.send(text("a"))).offset()).isZero();

        exchange.nodes.forEach(node -> node.answersInstead = refuse);
        assertThat(exchange.failureOf(publisher.send(text("b"))).failure()).isEqualTo(Failure.NOT_AUTHENTIC);
    }

    @Test
    void anAcknowledgementWithFourSignaturesIsALie() {
        exchange.home().answersInstead = slice -> ToClient.Logged.of(exchange.log.certify(slice, 0, 4), 0, 0);

        Receipt receipt = exchange.await(publisher.send(text("a")));

        assertThat(receipt.signers()).hasSize(5);
        assertThat(app.reasons()).containsExactly("0 LYING");
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a");
    }

    @Test
    void aPublisherThatOutlivesANodesKeysTagsItsSlicesForTheNewOnes() {
        exchange.await(publisher.send(text("before")));
        Roster founding = exchange.log.roster;
        PrivateKeys keys = PrivateKeys.generate(new SplittableRandom(7));
        NodeEntry old = founding.group(0).node(6);
        var node = new SeatChange.Node(0, new NodeEntry(keys.publicKeys(), old.peerAddress(), old.clientAddress()));
        var change = new SeatChange(1, 6, founding.members().get(6), true, List.of(node));
        exchange.latestRoster = founding.with(new Amendment(change, 1_000, out -> {}));
        exchange.await(publisher.send(text("its answer brings the news")));

        exchange.await(publisher.send(text("after")));

        AppId author = app.identity.credential().app();
        TagKey key = keys.agreement()
                .agree(author.keys().agreement(), founding.exchange(), author)
                .orElseThrow();
        Submission last = exchange.home().received.get(2);
        assertThat(last.authenticator().hasValidTag(6, key, last.slice().digest()))
                .isTrue();
    }
}
