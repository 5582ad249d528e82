package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;

/** Replicas take a tag in place of a signature. Publishers and relays that abuse this cost the others next to nothing. */
class TagsTest extends SevenMemberStory {
    private static final List<Integer> EVERYONE = List.of(0, 1, 2, 3, 4, 5, 6);
    /** Half of the least patience: the timers play no part. */
    private static final long BRIEF = SECOND / 4;

    private final List<List<Statement.AskView>> asks = EVERYONE.stream()
            .map(member -> statementsOf(member, Statement.AskView.class))
            .toList();

    @Test
    void aBadSignatureThatOnlyTheLeaderAcceptsCostsOneRenewalAndNeverAnother() {
        publishAndWait("first");

        publishUnsigned(INSURER, EAST_BANK, EAST_BANK, NORTH_PORT);
        long slowest = slowestOf(20);
        long renewals = exchange.count(Milestone.VIEW_CHANGE);
        for (int home : EVERYONE) {
            publishUnsigned(INSURER, home, home, NORTH_PORT);
            slowest = Math.max(slowest, slowestOf(20));
        }

        assertThat(renewals).isOne();
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isOne();
        assertThat(slowest).isLessThan(BRIEF);
        assertNobodyIsBlamed();
    }

    @Test
    void twoMembersAppsAttackingInTurnDeposeNobody() {
        publishAndWait("first");

        publishUnsigned(INSURER, NORTH_PORT, NORTH_PORT);
        exchange.runUntil(() -> exchange.count(Milestone.VIEW_CHANGE) == 1);
        publishUnsigned(WEST_BANK, NORTH_PORT, NORTH_PORT);

        assertThat(slowestOf(20)).isLessThan(2 * BRIEF);
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isEqualTo(2);
        assertNobodyIsBlamed();
    }

    @Test
    void aMisledHomeBlamesNobodyEvenIfItNeverHearsOfTheDoubts() {
        exchange.network().block((_, _, message) -> message instanceof BadSignature);
        var doubts = messagesFrom(NORTH_PORT, BadSignature.class);

        publishUnsigned(INSURER, EAST_BANK, EAST_BANK);
        exchange.runFor(5 * SECOND);

        assertThat(doubts).isNotEmpty();
        assertNobodyIsBlamed();
    }

    /** Replicas in different views once left each other with no late copy, and so with no right to complain. */
    @Test
    void aReplicaThatIsShownNoLateCopyChecksItsOwnAndBlames() {
        publishAndWait("first");
        exchange.network().block((_, _, message) -> message instanceof Relay);

        publish("never relayed");

        exchange.runUntil(() -> asks.get(CUSTOMS).stream().anyMatch(Statement.AskView::blames));
    }

    @Test
    void aRogueAppDoesNotKeepOutTheOtherAppsOfItsMember() {
        publishAndWait("first");

        publishUnsigned(CUSTOMS, CUSTOMS, CUSTOMS, NORTH_PORT);

        assertThat(slowestOf(20)).isLessThan(SECOND);
        assertHappened(Milestone.MALICE_PROVEN);
        assertNobodyIsBlamed();
    }

    @Test
    void aBadSignatureThatAllAcceptIsLoggedAndHoldsUpNoSubscriber() {
        var reader = exchange.subscriberAt(SOUTH_PORT, releases);
        publishUnsigned(INSURER, EAST_BANK, EVERYONE.toArray(Integer[]::new));
        exchange.runUntil(() -> member(CUSTOMS).height(RELEASES) == 1);

        Publication release = publishAndWait("release");

        assertThat(release.receipt().offset()).isOne();
        assertThat(exchange.reaches(() -> reader.unfinished().isEmpty(), SECOND))
                .isTrue();
    }

    @Test
    @KnownBug("KC-10")
    void noSubscriberIsGivenAMessageThatCanHaveNoValidReceipt() {
        List<Message> given = subscribeToReleases();

        publishUnsigned(INSURER, EAST_BANK, EVERYONE.toArray(Integer[]::new));
        exchange.runFor(5 * SECOND);

        assertThat(given).map(Message::offset).isEmpty();
    }

    @Test
    void aSubscriberCanTellAMessageWithNoValidReceiptFromASignedOne() {
        List<Message> given = subscribeToReleases();
        publishUnsigned(INSURER, EAST_BANK, EVERYONE.toArray(Integer[]::new));
        exchange.runUntil(() -> member(CUSTOMS).height(RELEASES) == 1);

        publishAndWait("release");
        exchange.runUntil(() -> given.size() == 2);

        assertThat(given).map(Message::isSigned).containsExactly(false, true);
    }

    private List<Message> subscribeToReleases() {
        var given = new ArrayList<Message>();
        var handler = new MessageHandler() {
            @Override
            public void onMessage(Message message) {
                given.add(message);
            }

            @Override
            public void onUnreadable(ClientException error) {
                onMessage(error.unreadable().orElseThrow());
            }

            @Override
            public void onError(ClientException error) {}
        };
        new AppProcess(exchange.context(), exchange.newApp(SOUTH_PORT, "reader"), ClientOptions.DEFAULT).use(client -> {
            var _ = client.newSubscriber(handler).subscribe(releases.name(), Start.beginning());
        });
        return given;
    }

    @Test
    void aTopicThatChecksSignaturesKeepsOutWhatALyingLeaderAndAllTagsVouchFor() {
        var created = new ArrayList<Topic>();
        exchange.createTopic(
                new CreateTopic("payments", 7, Retention.DEFAULT, true).with(Access.OPEN), CUSTOMS, created::add);
        exchange.runUntil(() -> !created.isEmpty());
        Topic payments = created.getFirst();
        liar(NORTH_PORT, Lie.GOOD_TAGS_ON_A_BAD_SIGNATURE);

        for (int index = 0; index < payments.partitionCount(); index++) {
            exchange.conspiracy().rogueApps().publishUnsigned(INSURER, payments.partitionId(index), index, EVERYONE);
        }
        publishEverywhereAndWait(payments, "payment");

        // The invariant SIGNED_WHERE_PROMISED has looked at every batch.
        assertHappened(Lie.GOOD_TAGS_ON_A_BAD_SIGNATURE);
    }

    @ParameterizedTest
    @EnumSource(names = {"TAGS_STRIPPED", "BAD_SIGNATURES_RELAYED", "FALSE_DOUBT"})
    void lyingRelaysAndLeadersCostNoMoreThanOneBriefInterruption(Lie lie) {
        Topic wide = topicOf("wide", 7);
        liar(CUSTOMS, lie);
        liar(INSURER, lie);
        publishEverywhereAndWait(wide, "first");

        long slowest = 0;
        for (long end = nowMicros() + 3 * SECOND; nowMicros() < end; ) {
            long start = nowMicros();
            publishEverywhereAndWait(wide, "at " + start);
            slowest = Math.max(slowest, nowMicros() - start);
        }

        assertHappened(lie);
        assertThat(slowest).isLessThan(SECOND);
        for (SimulatedMachine honest : exchange.honest()) {
            assertThat(exchange.leaderOf(
                            wide.firstPartition() + Math.floorMod(honest.member() - wide.firstPartition(), 7)))
                    .isEqualTo(honest.member());
        }
    }

    private void publishUnsigned(int issuer, int home, Integer... goodTagsFor) {
        exchange.conspiracy().rogueApps().publishUnsigned(issuer, RELEASES, home, List.of(goodTagsFor));
    }

    /** Publishes that many in a row, and returns the longest wait. */
    private long slowestOf(int messages) {
        long slowest = 0;
        for (int i = 0; i < messages; i++) {
            long start = nowMicros();
            publishAndWait("release at " + start);
            slowest = Math.max(slowest, nowMicros() - start);
        }
        return slowest;
    }

    private void assertNobodyIsBlamed() {
        exchange.runFor(3 * SECOND);
        assertThat(asks).allSatisfy(said -> assertThat(said).noneMatch(Statement.AskView::blames));
        assertThat(exchange.leaderOf(RELEASES)).isEqualTo(NORTH_PORT);
    }
}
