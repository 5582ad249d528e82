package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.HOME;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The client's home lies, and so does the first member that the client hedges with. The five others are prompt. */
class TwoLiarsTest {
    private static final long USUAL_MILLIS = 30;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();

    private long publish(int partition) {
        return exchange.runUntil(publisher.send(text("trade").withPartition(partition))::isDone);
    }

    /** One late leader makes the client connect to a standby. */
    private ScriptedNode accomplice() {
        exchange.orderingMillis = partition -> 900;
        publish(0);
        exchange.orderingMillis = partition -> USUAL_MILLIS;
        IntStream.range(0, 30).forEach(i -> publish(i % 2));
        return exchange.nodes.stream()
                .skip(1)
                .filter(node -> !node.sessions.isEmpty())
                .findFirst()
                .orElseThrow();
    }

    /** The accomplice ends each race by logging the younger slice, at a moment when it claims to be cut off. */
    @Test
    void theyCannotKeepOnePartitionOutByLoggingAnother() {
        ScriptedNode accomplice = accomplice();
        exchange.home().answersInstead = slice -> new ToClient.Pong(0);
        accomplice.hears = message -> {
            if (!(message instanceof ToNode.Publish publish)) {
                return message;
            }
            accomplice.becomes(Standing.CUT_OFF);
            publish.submissions().stream()
                    .filter(submission -> submission.header().partition() == SECOND_ID)
                    .map(Submission::slice)
                    .forEach(exchange::offer);
            accomplice.becomes(Standing.CURRENT);
            return null;
        };

        publisher.send(text("other").withPartition(1));
        exchange.runFor(10);
        var censored = publisher.send(text("censored"));
        long startMillis = exchange.wallMillis();
        while (!censored.isDone() && exchange.wallMillis() - startMillis < 300_000) {
            publisher.send(text("other").withPartition(1));
            exchange.runFor(100);
        }

        assertThat(exchange.loggedTexts(FIRST_ID)).contains("censored");
        assertThat(exchange.wallMillis() - startMillis).isLessThan(2_500);
    }

    /** They log each slice just before the client would try a third member, so that the exchange looks overloaded. */
    @Test
    void theyCannotPassOffTheirOwnDelayAsAnOverload() {
        List<ScriptedNode> liars = List.of(exchange.home(), accomplice());
        long slowMessages = 0;
        for (int i = 0; i < 100; i++) {
            long patienceMillis = ((ControlState.Hedging) app.engine.controls().get(0))
                    .patience()
                    .toMillis();
            // Every other slice needs no hedge, so the home does not seem to rely on them.
            long holdMillis = patienceMillis + (i % 2 == 0 ? Math.min(patienceMillis, 700) : 0) - 2 * USUAL_MILLIS;
            liars.forEach(liar -> liar.relayMillis = holdMillis);
            slowMessages += publish(0) > 1_100 ? 1 : 0;
        }

        assertThat(slowMessages).isZero();
    }

    /** It delivers all the time, and each batch before a minute has passed since a standby proved it. */
    @ParameterizedTest
    @ValueSource(ints = {5, 30, 50})
    void aHomeCannotKeepAReturningSubscriberSomeSecondsBehindForEver(int seconds) {
        int written = 0;
        for (int second = 0; second < 70 + 300; second++) {
            if (second == 70) {
                app.subscriber().subscribe(TOPIC, Start.beginning());
            }
            exchange.home().hidesTheLast(FIRST_ID, seconds);
            exchange.write(FIRST_ID, "news");
            written++;
            exchange.runFor(1_000);
            if (second > 70 + 65) {
                assertThat(app.messages.size()).as("after %d s", second - 70).isGreaterThanOrEqualTo(written - 1);
            }
        }
    }

    /** The others serve history at three times the live rate. The home trickles, and hangs up before its minute is over. */
    @Test
    void aHomeCannotKeepTakingBackASubscriberThatHasABacklog() {
        for (int second = 0; second < 300; second++) {
            exchange.write(FIRST_ID, "old");
            exchange.runFor(1_000);
        }
        List<Trickle> members = exchange.nodes.stream().map(Trickle::new).toList();
        app.subscriber().subscribe(TOPIC, Start.beginning());

        int secondsAtHome = 0;
        for (int second = 0; second < 600; second++) {
            exchange.write(FIRST_ID, "news");
            members.stream().skip(1).forEach(member -> member.deliver(3));
            members.get(HOME).deliver(second % 5 == 0 ? 1 : 0);
            secondsAtHome = app.member == HOME ? secondsAtHome + 1 : 0;
            if (secondsAtHome == 50) {
                exchange.home().crashes();
                exchange.home().isDown = false;
            }
            exchange.runFor(1_000);
        }

        assertThat(app.messages.size()).isGreaterThan(900 - 5);
    }

    /** Holds back what a member would deliver, and lets it go a few batches at a time. */
    private static final class Trickle {
        private final ScriptedNode node;
        private final ArrayDeque<ToClient> held = new ArrayDeque<>();
        private boolean isDelivering;

        Trickle(ScriptedNode node) {
            this.node = node;
            node.says = message -> {
                if (message instanceof ToClient.Subscribed) {
                    held.clear();
                }
                boolean isHeld = !isDelivering
                        && message instanceof ToClient.Deliver deliver
                        && deliver.range().partition() == FIRST_ID;
                return isHeld && held.add(message) ? null : message;
            };
        }

        void deliver(int batches) {
            isDelivering = true;
            for (int i = 0; i < batches && !held.isEmpty(); i++) {
                ToClient next = held.remove();
                node.sessions.forEach(session -> session.say(next));
            }
            isDelivering = false;
        }
    }

    @Test
    void aHomeCannotHideAPartitionFromAnApplicationThatOftenPauses() {
        SubscriberEngine subscriber = app.subscriber();
        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        exchange.home().hidesNewBatchesOf(FIRST_ID);
        exchange.write(FIRST_ID, "hidden");

        for (int i = 0; i < 300; i++) {
            exchange.write(SECOND_ID, "other");
            exchange.runFor(390);
            subscriber.pauseAll();
            exchange.runFor(10);
            subscriber.resumeAll();
        }

        assertThat(app.texts().contains("hidden")).isTrue();
    }
}
