package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/** A partition is either read, or shown as held up. */
class UnservedPartitionsTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();
    private final SubscriberEngine subscriber = app.subscriber();

    @Test
    void morePartitionsThanOneConnectionTakesAreAllRead() {
        Topic last = null;
        for (int member = 0; member < 6; member++) {
            var command = new CreateTopic("member-" + member + ".wide", 2_750).with(Access.OPEN);
            last = exchange.await(exchange.appOf(member, "desk").engine.createTopic(command))
                    .topic();
            exchange.await(subscriber.subscribe(last.name(), Start.beginning()));
        }
        exchange.write(Objects.requireNonNull(last).partitionId(2_749), "in the last");
        exchange.runFor(1_000);

        assertThat(app.texts()).containsExactly("in the last");
        assertThat(subscriber.isHeldUp()).isFalse();
    }

    @Test
    void aPartitionThatEveryMemberRefusesIsHeldUpUntilOneTakesIt() {
        exchange.nodes.forEach(node -> node.says = message -> {
            if (message instanceof ToClient.Subscribed subscribed) {
                var busy = new ToClient.Failed(subscribed.id(), ScriptedExchange.FIRST_ID, QueryError.BUSY);
                exchange.afterOneHop(() -> node.sessions.forEach(session -> session.say(busy)));
            }
            return message;
        });
        exchange.await(subscriber.seek(ScriptedExchange.FIRST, Start.beginning()));
        for (int millis = 0; millis < 3_000; millis++) {
            exchange.runFor(1);
            assertThat(subscriber.isHeldUp() || millis < 100).isTrue();
        }

        exchange.nodes.forEach(node -> node.says = message -> message);
        exchange.runUntil(() -> !subscriber.isHeldUp());
    }

    @Test
    void oneThatBeginsInAnOutageIsHeldUpUntilThatEnds() {
        exchange.nodes.forEach(ScriptedNode::crashes);
        subscriber.subscribe(ScriptedExchange.FIRST.topic(), Start.beginning());
        exchange.runFor(12_000);
        assertThat(subscriber.isHeldUp()).isTrue();

        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runUntil(() -> !subscriber.isHeldUp());
    }

    @Test
    void itIsHeldUpWhileNoMemberCanBeReached() {
        exchange.await(subscriber.seek(ScriptedExchange.FIRST, Start.beginning()));
        exchange.runFor(1_000);
        assertThat(subscriber.isHeldUp()).isFalse();

        exchange.nodes.forEach(ScriptedNode::crashes);
        exchange.runFor(1_000);
        assertThat(subscriber.isHeldUp()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBacklogThatHasYetToArriveIsNoIdleness(boolean isAllSilent) {
        exchange.await(subscriber.seek(ScriptedExchange.FIRST, Start.beginning()));
        exchange.runFor(1_000);
        assertThat(exchange.await(subscriber.isHeldUpOrBehind())).isFalse();

        exchange.nodes.forEach(node ->
                node.says = message -> isAllSilent || message instanceof ToClient.Deliver ? null : message);
        exchange.write(ScriptedExchange.FIRST_ID, "on its way");

        assertThat(exchange.await(subscriber.isHeldUpOrBehind())).isTrue();
    }

    /** For want of a quorum that remembers what it has attested, the member in use decides, unless more than f contradict it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersThatAreUnsureStillShowIdlenessUnlessOthersOweABatch(boolean isOwed) {
        exchange.await(subscriber.seek(ScriptedExchange.FIRST, Start.beginning()));
        exchange.runFor(1_000);
        var owed = List.of(new PartitionHeight(ScriptedExchange.FIRST_ID, 1));
        exchange.nodes.forEach(node -> node.says = message -> message instanceof ToClient.Heads heads
                ? new ToClient.UnsureHeads(heads.id(), heads.heights())
                : message);
        exchange.nodes
                .subList(4, isOwed ? 7 : 4)
                .forEach(node -> node.says = message ->
                        message instanceof ToClient.Heads heads ? new ToClient.Heads(heads.id(), owed) : message);

        assertThat(exchange.await(subscriber.isHeldUpOrBehind())).isEqualTo(isOwed);
    }

    @Test
    void twoLiarsCannotMakeABacklogUp() {
        exchange.nodes.get(6).crashes();
        var invented = List.of(new PartitionHeight(ScriptedExchange.FIRST_ID, 9));
        exchange.nodes
                .subList(1, 3)
                .forEach(liar -> liar.says = message ->
                        message instanceof ToClient.Heads heads ? new ToClient.Heads(heads.id(), invented) : message);
        exchange.await(subscriber.seek(ScriptedExchange.FIRST, Start.beginning()));
        exchange.runFor(1_000);

        assertThat(exchange.await(subscriber.isHeldUpOrBehind())).isFalse();
    }
}
