package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.engine.route.Network.Connection;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.wire.ToNode;

/** Kafka's members and native readers of one name. A member here never asks for its offsets, like one that sets its own. */
@SuppressWarnings("NullAway.Init")
class OneKindOfReaderTest extends GatewayStory {
    private static final String KAFKAS = "Kafka's consumers";
    private static final Duration LEASE = Duration.ofSeconds(23);

    private SimulatedGateway gateway;
    private String name = "billing";

    private void start() {
        gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
    }

    private void publish() {
        assertThat(produce(gateway, plainBatch("order"))).isEqualTo(Errors.NONE);
        pass(Duration.ofSeconds(1));
    }

    private ScriptedMember member() {
        return new ScriptedMember(this, name, gateway);
    }

    private void joinOnceItMay(ScriptedMember member) {
        for (int tries = 0; member.join() != Errors.NONE; tries++) {
            assertThat(tries).isLessThan(20);
        }
    }

    /** It can be kept from writing while it goes on reading. */
    private final class LoneReader {
        final List<Message> handled = new ArrayList<>();
        final TallyClient client = now(() -> gateway.connectByAnotherRoute(this::unlessMuted));
        final SavedPositions saved = now(() -> client.savedPositions(name));
        final Subscriber subscriber;
        boolean isMuted;

        LoneReader(boolean polls) {
            subscriber = now(() -> polls ? client.newSubscriber() : client.newSubscriber(handled::add));
        }

        CompletableFuture<Void> beginToResume(String topic) {
            return begin(
                    gateway,
                    () -> client.topic(topic).thenCompose(found -> saved.resume(subscriber, found, Start.earliest())));
        }

        LoneReader resume(String topic) {
            CompletableFuture<Void> resumed = beginToResume(topic);
            exchange.runUntil(resumed::isDone);
            resumed.join();
            return this;
        }

        List<Message> poll() {
            return now(() -> subscriber.poll(Duration.ZERO));
        }

        void close() {
            gateway.clientThread.runNow(subscriber::close);
            gateway.clientThread.runNow(saved::close);
            pass(Duration.ofSeconds(1));
        }

        private Connection unlessMuted(Connection connection) {
            return new Connection() {
                @Override
                public void send(ToNode message) {
                    if (!isMuted || !(message instanceof ToNode.Publish)) {
                        connection.send(message);
                    }
                }

                @Override
                public void close() {
                    connection.close();
                }
            };
        }
    }

    private <T> T now(Supplier<T> call) {
        return in(gateway, () -> CompletableFuture.completedFuture(call.get()));
    }

    private LoneReader reader() {
        return new LoneReader(true).resume(TOPIC);
    }

    @Test
    void aMemberGetsNoPartitionsUntilTheNativeReaderHasEnded() {
        start();
        LoneReader reader = reader();
        ScriptedMember member = member();

        for (int tries = 0; tries < 15; tries++) {
            assertThat(member.join()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        }
        reader.close();

        assertThat(member.join()).isEqualTo(Errors.NONE);
    }

    @Test
    void aMemberKeepsNativeReadersOutUntilItLeaves() {
        start();
        ScriptedMember member = member();
        assertThat(member.join()).isEqualTo(Errors.NONE);

        assertThatThrownBy(this::reader).hasMessageContaining(KAFKAS);
        GroupSubscriber share = now(() -> gateway.connect(gateway.profile()).joinGroup(name, TOPIC, Start.earliest()));
        exchange.runUntil(share.whenStarted()::isDone);
        assertThatThrownBy(share.whenStarted()::join).hasMessageContaining(KAFKAS);
        member.leave();

        reader();
    }

    @Test
    void ofTwoThatStartTogetherJustOneReads() {
        start();
        reader().close();
        int membersFirst = 0;
        int rounds = 40;
        for (int round = 0; round < rounds; round++) {
            name = "race-" + round;
            var reader = new LoneReader(true);
            ScriptedMember member = member();
            member.joinOnly();

            CompletableFuture<Void> resumed = reader.beginToResume(TOPIC);
            pass(Duration.ofMillis(round * round / 4));
            CompletableFuture<ApiMessage> synced = member.sync();
            exchange.runUntil(() -> resumed.isDone() && synced.isDone());

            boolean isAssigned = ((SyncGroupResponseData) synced.join()).errorCode() == Errors.NONE.code();
            assertThat(resumed.isCompletedExceptionally()).as(name).isEqualTo(isAssigned);
            membersFirst += isAssigned ? 1 : 0;
            member.leave();
            reader.close();
        }
        assertThat(membersFirst).isStrictlyBetween(0, rounds);
    }

    /** Its first write is logged before the member asks for its partitions, and the others after. */
    @Test
    void ofAMemberAndTheFirstSharedGroupOfItsNameJustOneReads() {
        start();
        reader().close();
        publish();
        name = "moved";
        ScriptedMember member = member();
        assertThat(member.join()).isEqualTo(Errors.NONE);
        assertThat(member.commit(0)).isEqualTo(Errors.NONE);
        member.leave();
        var writes = new ArrayList<Runnable>();
        var isSlow = new AtomicBoolean(true);
        TallyClient client = now(() -> gateway.connectByAnotherRoute(connection -> new Connection() {
            @Override
            public void send(ToNode message) {
                if (isSlow.get() && message instanceof ToNode.Publish) {
                    writes.add(() -> connection.send(message));
                } else {
                    connection.send(message);
                }
            }

            @Override
            public void close() {
                connection.close();
            }
        }));
        GroupSubscriber share = now(() -> client.joinGroup(name, TOPIC, Start.earliest()));
        exchange.runUntil(() -> !writes.isEmpty());
        writes.removeFirst().run();
        pass(Duration.ofMillis(500));
        assertThat(writes).isNotEmpty();

        assertThat(member().join()).isEqualTo(Errors.NONE);
        isSlow.set(false);
        writes.forEach(Runnable::run);
        pass(Duration.ofSeconds(7));

        assertThatThrownBy(() -> now(() -> share.poll(Duration.ZERO))).hasMessageContaining(KAFKAS);
    }

    @Test
    void aLoneReaderThatCannotRenewItsLeasePausesAndThenGoesOn() {
        start();
        LoneReader polling = reader();
        name = "audit";
        LoneReader handling = new LoneReader(false).resume(TOPIC);

        polling.isMuted = true;
        handling.isMuted = true;
        pass(LEASE);
        publish();

        assertThat(polling.poll()).isEmpty();
        assertThat(handling.handled).isEmpty();
        assertThat(in(gateway, polling.subscriber::isHeldUp)).isTrue();
        polling.isMuted = false;
        handling.isMuted = false;
        pass(LEASE);
        assertThat(polling.poll()).hasSize(1);
        assertThat(handling.handled).hasSize(1);
    }

    @Test
    void aResumeThatIsClosedBeforeItHasItsLeaseLeavesItsSubscriberFreeToRead() {
        start();
        var reader = new LoneReader(true);
        reader.isMuted = true;
        CompletableFuture<Void> resumed = reader.beginToResume(TOPIC);
        pass(Duration.ofMillis(500));
        gateway.clientThread.runNow(reader.saved::close);
        reader.isMuted = false;
        exchange.runUntil(resumed::isDone);
        assertThatThrownBy(resumed::join).hasMessageContaining("closed");

        in(gateway, () -> reader.subscriber.subscribe(TOPIC, Start.earliest()));
        pass(LEASE);
        publish();

        assertThat(reader.poll()).hasSize(1);
    }

    @Test
    void aLoneReaderThatMembersHaveFollowedGetsNothingMore() {
        start();
        LoneReader reader = reader();
        reader.isMuted = true;
        ScriptedMember member = member();

        joinOnceItMay(member);
        publish();
        assertThat(reader.poll()).isEmpty();
        reader.isMuted = false;
        pass(LEASE);

        assertThatThrownBy(reader::poll).hasMessageContaining(KAFKAS);
        assertThat(member.heartbeat()).isEqualTo(Errors.NONE);
    }

    @Test
    void aSecondLoneReaderThatEndsFreesNoNameUnderWhichTheFirstStillReads() {
        start();
        LoneReader first = reader();
        first.isMuted = true;
        reader().close();

        joinOnceItMay(member());
        publish();

        assertThat(first.poll()).isEmpty();
    }

    @Test
    void membersLoseTheirPartitionsToAReaderThatBeganWhileTheirGatewayWasCutOff() {
        start();
        ScriptedMember member = member();
        assertThat(member.join()).isEqualTo(Errors.NONE);

        gateway.cutOff();
        long cutAtMicros = simulation.world.nowMicros();
        reader();
        assertThat((simulation.world.nowMicros() - cutAtMicros) / 1000).isGreaterThan(ScriptedMember.SESSION_MILLIS);
        gateway.isCutOff = false;
        pass(Duration.ofSeconds(20));

        member.connectTo(gateway);
        assertThat(member.heartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(member.join()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void aMemberThatTheNextGatewayAwaitsKeepsReadersOutOfItsOwnTopicOnly() {
        start();
        assertThat(create(gateway, "refunds", 1, Map.of())).isEqualTo(Errors.NONE);
        assertThat(member().join()).isEqualTo(Errors.NONE);

        gateway.kill();
        gateway = startGateway(0);

        new LoneReader(true).resume("refunds");
        assertThatThrownBy(this::reader).hasMessageContaining(KAFKAS);
    }
}
