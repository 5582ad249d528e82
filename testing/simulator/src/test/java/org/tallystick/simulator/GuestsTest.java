package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.AllowGuests;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.SetGuestRight;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.app.GuestApp;
import org.tallystick.simulator.app.PryingGuest;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

class GuestsTest extends SevenMemberStory {
    private static final long LIFE_MILLIS = 60_000;

    private final SimulatedMembers.App identity =
            exchange.newGuest(EAST_BANK, exchange.context().world().trueDateMillis() + LIFE_MILLIS);
    private final GuestApp guest = exchange.enrolled(new GuestApp(exchange.context(), identity));
    private final List<String> read = new ArrayList<>();
    private final List<ClientException> stops = new ArrayList<>();

    GuestsTest() {
        enact(CUSTOMS, new AllowGuests("releases", true));
        set(Right.PUBLISH, true);
        set(Right.READ, true);
        guestPublishes();
    }

    @Test
    void aLyingLeaderCannotLogItsSliceOnceTheGrantIsTakenBack() {
        set(Right.PUBLISH, false);

        assertThat(smuggle()).hasMessageContaining("may not publish");
    }

    @Test
    void norOnceTheOwnerForbidsGuests() {
        enact(CUSTOMS, new AllowGuests("releases", false));

        assertThat(smuggle().failure()).isEqualTo(Failure.FORBIDDEN);
    }

    @Test
    void norOnceItsMemberHasLostTheRight() {
        enact(CUSTOMS, new SetAccess("releases", Right.PUBLISH, AppSet.of("customs")));

        assertThat(smuggle()).hasMessageContaining("may not publish");
    }

    @Test
    void norOnceItIsRevoked() {
        enact(EAST_BANK, new Revoke("east-bank", guest.id().name(), null));

        assertThat(smuggle()).hasMessageContaining("was revoked");
    }

    @Test
    void norOnceItHasExpired() {
        exchange.runFor((LIFE_MILLIS + 31_000) * World.MILLISECOND);
        // A liar names the governance height of the last batch, and must not be caught out by an old one.
        publishAndWait("first");

        assertThat(smuggle()).hasMessageContaining("expired at");
    }

    private ClientException smuggle() {
        List<String> before = readAt(SOUTH_PORT);
        liar(NORTH_PORT, Lie.FORBIDDEN_SLICE);
        liar(SHIPPING_LINE, Lie.VOTES_FOR_EVERYTHING);
        guestPublishes();
        exchange.runFor(4 * SECOND);
        publishAndWait("release");

        assertHappened(Lie.FORBIDDEN_SLICE);
        assertThat(readAt(SOUTH_PORT))
                .startsWith(before.toArray(String[]::new))
                .hasSize(before.size() + 1)
                .endsWith("release");
        return guest.failures().getFirst();
    }

    @Test
    void expiryEndsTheReadingOfAnIdlePartition() {
        subscribe();
        exchange.runFor(10 * SECOND);
        assertThat(stops).isEmpty();

        exchange.runFor((LIFE_MILLIS + 31_000) * World.MILLISECOND);

        assertThat(stops).extracting(ClientException::failure).containsExactly(Failure.REVOKED);
    }

    @Test
    void takingTheRightBackEndsItToo() {
        subscribe();
        set(Right.READ, false);
        exchange.runFor(SECOND);
        publishAndWait("not for the guest");
        exchange.runFor(SECOND);

        assertThat(stops).extracting(ClientException::failure).containsExactly(Failure.FORBIDDEN);
        assertThat(read).hasSize(1);
    }

    /** Its own library would stop asking. The audit sees what the node sends. */
    @Test
    void aClientThatAsksOnIsShownNothingAfterItsRight() {
        PryingGuest.askAbout(List.of(releases), exchange.context(), CUSTOMS, guest.id());
        set(Right.READ, false);
        publishEverywhereAndWait(releases, "not for the guest");
        PryingGuest.askAbout(List.of(releases), exchange.context(), CUSTOMS, guest.id());
        exchange.runFor(SECOND);

        assertHappened(Milestone.GUEST_REFUSED);
    }

    @Test
    void twoLiarsCannotMakeItGiveUp() {
        liar(EAST_BANK, Lie.FORGED_ANSWER, Lie.SLICE_ANSWERED_UNSEEN);
        liar(WEST_BANK, Lie.FORGED_ANSWER, Lie.SLICE_ANSWERED_UNSEEN);
        IntStream.range(0, 20).forEach(_ -> subscribe());
        IntStream.range(0, 10).forEach(_ -> guestPublishes());

        assertHappened(Lie.FORGED_ANSWER);
        assertThat(guest.failures()).isEmpty();
        assertThat(stops).isEmpty();
    }

    @Test
    void itReadsFromTheOneMemberThatIsLeft() {
        exchange.runUntilCaughtUp(exchange.machines());
        exchange.machines().stream()
                .filter(machine -> machine.member() != INSURER)
                .forEach(SimulatedMachine::cutPower);
        subscribe();

        assertThat(stops).isEmpty();
    }

    @Test
    void itIsToldNothingOfAnotherTopic() {
        Topic payments = topicOf("customs.payments", 1);
        publishEverywhereAndWait(payments, "payment");
        for (int round = 0; round < 10; round++) {
            PryingGuest.askAbout(List.of(payments), exchange.context(), CUSTOMS, guest.id());
        }
        exchange.runFor(SECOND);

        assertHappened(Milestone.GUEST_REFUSED);
    }

    @Test
    void guestsRaceWithFaultsAndLies() {
        var coverage = new Coverage();
        IntStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(GuestsTest::passing)
                .toList()
                .forEach(coverage::add);

        assertThat(coverage.seen(Milestone.class))
                .contains(
                        Milestone.GUEST_SERVED,
                        Milestone.END_OF_A_TOPIC_SIGNED,
                        Milestone.GUEST_REFUSED,
                        Milestone.PUBLISHER_FORBIDDEN);
    }

    private static Coverage passing(int seed) {
        int groups = seed % 4 == 0 ? 2 : 1;
        Simulation.Outcome outcome = Simulation.run(seed, groups, Set.of(Variant.GUESTS), null);
        if (outcome.violation() != null) {
            throw new AssertionError(
                    "To see how: ./tally simulate " + seed + " --guests --groups " + groups + " --trace",
                    outcome.violation());
        }
        return outcome.coverage();
    }

    /** Returns once it has the first message. */
    private void subscribe() {
        var process = new AppProcess(exchange.context(), identity, ClientOptions.DEFAULT);
        var handler = new MessageHandler() {
            @Override
            public void onMessage(Message message) {
                read.add(AppAudit.textOf(message.plainRecord()));
            }

            @Override
            public void onGap(Gap gap) {}

            @Override
            public void onError(ClientException error) {
                stops.add(error);
            }
        };
        process.use(client -> process.whenDone(
                client.newSubscriber(handler).subscribe("releases", Start.beginning()), _ -> {}, stops::add));
        int before = read.size();
        exchange.runUntil(() -> read.size() > before || !stops.isEmpty());
    }

    private void guestPublishes() {
        guest.publish(releases, 0);
        exchange.runUntilAppsAreDone();
    }

    private void set(Right right, boolean isGranted) {
        enact(EAST_BANK, new SetGuestRight("east-bank", guest.id().name(), "releases", right, isGranted));
    }

    private void enact(int proposer, Change change) {
        var done = new ArrayList<Change>();
        exchange.enact(proposer, List.of(change), () -> done.add(change));
        exchange.runUntil(() -> !done.isEmpty());
    }
}
