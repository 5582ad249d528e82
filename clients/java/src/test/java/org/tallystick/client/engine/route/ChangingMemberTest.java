package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.HOME;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

/** The times here are simulated, so they are the same on any machine. */
class ChangingMemberTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    private PublisherEngine connectedPublisher() {
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(text("first")));
        return publisher;
    }

    private void startTailing() {
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
    }

    @Test
    void aPublisherLeavesADeadHomeAndComesBack() {
        PublisherEngine publisher = connectedPublisher();
        exchange.home().crashes();
        assertThat(exchange.runUntil(publisher.send(text("second"))::isDone)).isLessThan(100);
        int refuge = app.member;

        exchange.home().isDown = false;
        exchange.runFor(20_000);
        exchange.await(publisher.send(text("third")));
        exchange.runFor(1_000);

        assertThat(app.member).isEqualTo(HOME);
        assertThat(app.reasons()).containsExactly("0 DOWN", refuge + " RETURNING_HOME");
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("first", "second", "third");
    }

    @Test
    void aPublisherLeavesAFrozenMemberInAboutASecond() {
        PublisherEngine publisher = connectedPublisher();
        exchange.runFor(60_000);
        exchange.home().isFrozen = true;

        assertThat(exchange.runUntil(publisher.send(text("second"))::isDone)).isLessThan(1_100);
        assertThat(app.reasons()).containsExactly("0 FROZEN");
    }

    @Test
    void aSubscriberLeavesAFrozenMemberInAboutASecond() {
        startTailing();
        exchange.home().isFrozen = true;
        exchange.write(FIRST_ID, "news");

        assertThat(exchange.runUntil(() -> !app.messages.isEmpty())).isLessThan(1_100);
        assertThat(app.reasons()).containsExactly("0 FROZEN");
    }

    @Test
    void aPublisherThatIsUsedToQuickAnswersLeavesAFrozenMemberInAQuarterOfASecond() {
        PublisherEngine publisher = connectedPublisher();
        exchange.await(publisher.send(text("second")));
        exchange.home().isFrozen = true;

        assertThat(exchange.runUntil(publisher.send(text("third"))::isDone)).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aBusySubscriberPassesOverAWitnessThatFrozeWithItsHome(int witness) {
        startTailing();
        for (int i = 0; i < 50; i++) {
            exchange.write(FIRST_ID, "trade " + i);
            exchange.runFor(10);
        }
        exchange.home().isFrozen = true;
        var inUse =
                exchange.nodes.stream().filter(node -> !node.sessions.isEmpty()).toList();
        inUse.get(witness).isFrozen = true;
        exchange.write(FIRST_ID, "news");

        assertThat(exchange.runUntil(() -> app.messages.size() == 51)).isLessThan(250);
        assertThat(app.reasons()).containsExactly("0 FROZEN");
    }

    @Test
    void aClientThatStartsWhileItsHomeIsFrozenGoesElsewhere() {
        exchange.home().isFrozen = true;

        assertThat(exchange.runUntil(app.publisher().send(text("a"))::isDone)).isLessThan(1_100);
        assertThat(app.reasons()).containsExactly("0 FROZEN");
    }

    @Test
    void aClientThatIsShortOfCpuDoesNotTakeItsOwnDelayForTheMembers() {
        PublisherEngine publisher = connectedPublisher();
        for (int i = 0; i < 5; i++) {
            var sent = publisher.send(text("trade " + i));
            while (!sent.isDone()) {
                exchange.starveClientsFor(1_500);
            }
        }

        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
    }

    @Test
    void aClientThatIsShortOfCpuStillLeavesAFrozenMember() {
        PublisherEngine publisher = connectedPublisher();
        exchange.home().isFrozen = true;
        var sent = publisher.send(text("second"));
        for (int i = 0; i < 50; i++) {
            exchange.starveClientsFor(200);
        }

        assertThat(sent).isCompleted();
    }

    @Test
    void aPublisherLeavesAMemberThatCensorsOnePartition() {
        PublisherEngine publisher = connectedPublisher();
        exchange.home().answersInstead = slice -> slice.header().partition() == FIRST_ID ? new ToClient.Pong(0) : null;

        var censored = publisher.send(text("second"));
        for (int i = 0; i < 100 && !censored.isDone(); i++) {
            exchange.runFor(100);
            publisher.send(text("other").withPartition(1));
        }

        assertThat(censored).isCompleted();
        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void aMemberThatIsCatchingUpOrCutOffIsPassedOver() {
        exchange.home().becomes(Standing.CATCHING_UP);
        PublisherEngine publisher = connectedPublisher();
        int second = app.member;
        exchange.nodes.get(second).becomes(Standing.CUT_OFF);

        assertThat(exchange.runUntil(publisher.send(text("second"))::isDone)).isLessThan(200);
        assertThat(app.reasons()).containsExactly("0 CATCHING_UP", second + " CUT_OFF");
    }

    @Test
    void aCensorCannotRestartTheClockForEver() {
        PublisherEngine publisher = connectedPublisher();
        exchange.home().answersInstead = slice -> new ToClient.Pong(0);
        // It is current again before any other member can have answered.
        exchange.nodes.forEach(node -> node.handshakeHops = 4);
        var censored = publisher.send(text("second"));
        for (int i = 0; i < 10 && !censored.isDone(); i++) {
            exchange.runFor(100);
            exchange.home().becomes(Standing.CUT_OFF);
            exchange.afterOneHop(() -> exchange.home().becomes(Standing.CURRENT));
        }

        assertThat(censored).isCompleted();
        assertThat(app.changes).singleElement().matches(left -> left.member() == HOME);
    }

    @Test
    void aLyingWitnessCannotKeepAnHonestOneFromBeingHeard() {
        startTailing();
        ScriptedNode accomplice = exchange.nodes.stream()
                .skip(1)
                .filter(node -> !node.sessions.isEmpty())
                .findFirst()
                .orElseThrow();
        accomplice.hidesNewBatchesOf(FIRST_ID);
        exchange.home().hidesNewBatchesOf(FIRST_ID);
        // The home stays a little behind in the other partition, so that the accomplice always has something true to
        // prove.
        exchange.home().hidesNewBatchesOf(SECOND_ID);
        exchange.write(FIRST_ID, "hidden");
        for (int i = 0; i < 100 && !app.texts().contains("hidden"); i++) {
            exchange.home().hidesTheLast(SECOND_ID, 5);
            exchange.write(SECOND_ID, "other");
            exchange.runFor(100);
        }

        assertThat(app.texts()).contains("hidden");
    }

    @Test
    void aReturningSubscriberWaitsItsTurnButNotForEver() {
        for (int i = 0; i < 40; i++) {
            exchange.write(FIRST_ID, "old");
            exchange.write(SECOND_ID, "old");
            exchange.runFor(10_000);
        }
        exchange.home().hidesTheLast(FIRST_ID, 39);
        exchange.home().hidesTheLast(SECOND_ID, 39);
        startTailing();
        for (int left = 37; left > 20; left -= 2) {
            exchange.home().hidesTheLast(SECOND_ID, left);
            exchange.runFor(5_000);
        }
        assertThat(app.changes).isEmpty();

        assertThat(exchange.runUntil(() -> app.messages.size() == 80)).isLessThan(35_000);
        assertThat(app.reasons()).containsExactly("0 STALE");
    }

    @Test
    void aMemberCannotKeepAReturningSubscriberBehindForEver() {
        // Each partition advances as fast as the log, so between them they seem to gain on it.
        Runnable staysAMinuteBehind = () -> {
            exchange.home().hidesTheLast(FIRST_ID, 60);
            exchange.home().hidesTheLast(SECOND_ID, 60);
            exchange.write(FIRST_ID, "news");
            exchange.write(SECOND_ID, "news");
            exchange.runFor(1_000);
        };
        for (int second = 0; second < 70; second++) {
            staysAMinuteBehind.run();
        }
        startTailing();

        for (int second = 0; second < 100; second++) {
            staysAMinuteBehind.run();
        }

        // The home is left after a minute, and gets another chance 30 s or more later. It must then be left again.
        assertThat(String.join(", ", app.reasons())).matches("0 STALE(, \\d RETURNING_HOME, 0 STALE)?");
        assertThat(app.messages).hasSize(2 * 170);
    }

    @Test
    void aProvenLiarIsNotGoneBackTo() {
        startTailing();
        exchange.home()
                .sessions
                .get(0)
                .say(new ToClient.Deliver(
                        exchange.log.certify(exchange.sliceOf(FIRST_ID, List.of(new byte[1])), 0, 2)));
        exchange.runFor(600_000);

        assertThat(app.reasons()).containsExactly("0 LYING");
        assertThat(exchange.home().connectionsAccepted).isEqualTo(1);
    }

    @Test
    void aMemberThatTakesALiarsSeatIsNotTakenForIt() {
        startTailing();
        var unproven = exchange.log.certify(exchange.sliceOf(FIRST_ID, List.of(new byte[1])), 0, 2);
        exchange.home().sessions.get(0).say(new ToClient.Deliver(unproven));
        exchange.runFor(60_000);
        assertThat(app.reasons()).containsExactly("0 LYING");

        var newcomer = new Member(
                "railway", SigningKey.generate(new SplittableRandom(7)).verifyingKey());
        var change = new SeatChange(1, HOME, newcomer, false, List.of());
        exchange.latestRoster = exchange.log.roster.with(new Amendment(change, 1_000, out -> {}));
        exchange.runFor(60_000);

        assertThat(app.member).isEqualTo(HOME);
        assertThat(app.changes).noneMatch(left -> left.memberName().equals("railway"));
    }

    @Test
    void withholdingOnePartitionIsNoticedEvenIfAWitnessColludes() {
        startTailing();
        exchange.nodes.stream()
                .filter(node -> !node.sessions.isEmpty())
                .limit(2)
                .forEach(node -> node.hidesNewBatchesOf(FIRST_ID));
        exchange.write(FIRST_ID, "hidden");

        for (int i = 0; i < 50 && !app.texts().contains("hidden"); i++) {
            exchange.write(SECOND_ID, "other");
            exchange.runFor(100);
        }

        assertThat(app.texts()).contains("hidden");
        assertThat(app.reasons()).startsWith("0 STALE");
    }

    @Test
    void unprovenClaimsNeverDriveASubscriberFromAnHonestMember() {
        int[] lies = {0};
        exchange.nodes
                .subList(1, 7)
                .forEach(node -> node.says = message -> {
                    if (message instanceof ToClient.Heads heads) {
                        lies[0]++;
                        return new ToClient.Heads(heads.id(), List.of(new PartitionHeight(FIRST_ID, 1_000_000)));
                    }
                    return message;
                });
        startTailing();
        for (int i = 0; i < 100; i++) {
            exchange.write(FIRST_ID, "news");
            exchange.runFor(150);
        }

        assertThat(lies[0]).isGreaterThan(10);
        assertThat(app.changes).isEmpty();
        assertThat(app.messages).hasSize(100);
    }

    @Test
    void oneMemberAloneIsReadFromAndMarkedPossiblyStale() {
        exchange.write(FIRST_ID, "old");
        exchange.nodes.forEach(node -> node.isDown = true);
        exchange.nodes.get(5).isDown = false;
        exchange.nodes.get(5).becomes(Standing.CUT_OFF);
        startTailing();

        assertThat(app.texts()).containsExactly("old");
        assertThat(app.messages.get(0).possiblyStale()).isTrue();
        assertThat(app.messages.get(0).sourceMember()).isEqualTo(5);
    }

    @Test
    void aLostQuorumCausesNoStormAndEndsAtOnce() {
        PublisherEngine publisher = connectedPublisher();
        exchange.nodes.forEach(node -> node.becomes(Standing.CUT_OFF));
        var waiting = publisher.send(text("second"));
        exchange.runFor(60_000);
        assertThat(exchange.connectionsAccepted()).isLessThan(12);
        assertThat(app.member).isEqualTo(HOME);

        exchange.nodes.forEach(node -> node.becomes(Standing.CURRENT));
        assertThat(exchange.runUntil(waiting::isDone)).isLessThan(10);
    }

    @Test
    void aStuckLeaderCausesNoStorm() {
        PublisherEngine publisher = connectedPublisher();
        exchange.isOrdering = false;
        var waiting = publisher.send(text("second"));
        exchange.runFor(490);
        assertThat(exchange.connectionsAccepted()).as("within a leader change").isEqualTo(1);
        exchange.runFor(1_410);
        assertThat(exchange.connectionsAccepted()).as("f hedges").isEqualTo(3);
        exchange.runFor(58_000);
        assertThat(exchange.connectionsAccepted()).isLessThan(10);
        assertThat(app.changes).isEmpty();

        exchange.isOrdering = true;
        assertThat(exchange.await(waiting).offset()).isEqualTo(1);
    }

    @Test
    void afterABlackoutItIsBackWithinTwoSeconds() {
        PublisherEngine publisher = connectedPublisher();
        exchange.nodes.forEach(ScriptedNode::crashes);
        var waiting = publisher.send(text("second"));
        exchange.runFor(45_000);
        exchange.nodes.forEach(node -> node.isDown = false);

        assertThat(exchange.runUntil(waiting::isDone)).isLessThan(2_000);
    }

    @Test
    void afterABlackoutItGoesStraightHomeAndBearsWithABusyMember() {
        PublisherEngine publisher = connectedPublisher();
        exchange.nodes.forEach(ScriptedNode::crashes);
        var waiting = publisher.send(text("second"));
        exchange.runFor(6_000);
        int connections = exchange.connectionsAccepted();

        exchange.isOrdering = false;
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(6_000);
        exchange.isOrdering = true;
        exchange.await(waiting);

        assertThat(app.member).isEqualTo(HOME);
        assertThat(exchange.connectionsAccepted()).isEqualTo(connections + 1);
    }

    @Test
    void aDeadMembersClientsSpreadOverTheOthers() {
        exchange.home().crashes();
        var members = new TreeSet<Integer>();
        for (int i = 0; i < 30; i++) {
            App other = exchange.app();
            exchange.await(other.engine.topic(TOPIC));
            members.add(other.member);
        }

        assertThat(members).containsExactly(1, 2, 3, 4, 5, 6);
    }
}
