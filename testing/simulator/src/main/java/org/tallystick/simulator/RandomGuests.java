package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AllowGuests;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetGuestRight;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.app.EndsAsker;
import org.tallystick.simulator.app.GuestApp;
import org.tallystick.simulator.app.PryingGuest;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/**
 * Members who admit guests. Those of the usual topics keep their rights, so every promise holds for them. Those of one further topic gain and lose
 * their rights, or expire. All of them also ask about what is not theirs.
 */
final class RandomGuests {
    private static final String TOPIC = "customs.bookings";
    private static final long NEVER = 1L << 50;

    private final SimulatedExchange exchange;
    private final RandomTraffic traffic;
    private final GroupContext context;
    private final Dice dice;
    private final Roster roster;

    /** It keeps the leaders proposing, since a liar smuggles a slice only in a batch that it proposes anyway. */
    private final PublisherApp resident;

    private final List<GuestApp> shifting = new ArrayList<>();
    private final Set<AppId> granted = new HashSet<>();
    private final List<AppId> all = new ArrayList<>();
    private final List<Runnable> periodicSteps = new ArrayList<>();
    private @Nullable Topic topic;
    private boolean areAllowed;
    private boolean isDeciding = true;
    private int admissions;
    private int messages;

    RandomGuests(SimulatedExchange exchange, RandomTraffic traffic) {
        this.exchange = exchange;
        this.traffic = traffic;
        context = exchange.context();
        dice = context.dice();
        roster = context.founders().roster();
        resident = exchange.publisherAt(0, true);
    }

    void addTopic() {
        for (int i = 0; i < 3; i++) {
            long untilMillis = i == 0 ? context.world().trueDateMillis() + dice.anyScale(1_000, 20_000) : NEVER;
            int member = i == 0 ? 0 : context.anyHome();
            shifting.add(exchange.enrolled(new GuestApp(context, exchange.newGuest(member, untilMillis))));
            all.add(shifting.getLast().id());
        }
        exchange.createTopic(
                new CreateTopic(
                        TOPIC, dice.nextInt(1, roster.members().size() + 1), Retention.DEFAULT, false, 2, Access.OPEN),
                0,
                created -> {
                    topic = created;
                    changeRightOf(shifting.getFirst().id());
                });
    }

    boolean isSettled() {
        return !isDeciding && admissions == 0;
    }

    void flow(long durationMicros, BooleanSupplier goesOn) {
        World world = context.world();
        world.repeat(durationMicros / dice.nextInt(20, 60), goesOn, this::publish);
        world.repeat(durationMicros / dice.nextInt(3, 10), goesOn, this::decide);
        world.repeat(durationMicros / dice.nextInt(2, 4), goesOn, this::admitASteadyGuest);
        world.repeat(durationMicros / dice.nextInt(3, 10), goesOn, this::pry);
    }

    void publish() {
        Topic target = topic;
        if (target != null) {
            int index = dice.nextInt(target.partitionCount());
            dice.oneOf(shifting).publish(target, index);
            resident.publish(target, index, "host " + messages++, 10);
        }
        periodicSteps.forEach(Runnable::run);
    }

    private void decide() {
        if (isDeciding) {
            return;
        }
        AppId guest = dice.oneOf(shifting).id();
        if ((!areAllowed && guest.member() != 0) || dice.chance(0.15)) {
            areAllowed = !areAllowed;
            enact(0, List.of(new AllowGuests(TOPIC, areAllowed)));
        } else {
            changeRightOf(guest);
        }
    }

    private void changeRightOf(AppId guest) {
        boolean isGranted = granted.add(guest) || !granted.remove(guest);
        enact(
                guest.member(),
                Stream.of(Right.values())
                        .<Change>map(right -> new SetGuestRight(
                                roster.memberName(guest.member()), guest.name(), TOPIC, right, isGranted))
                        .toList());
    }

    private void enact(int member, List<Change> changes) {
        isDeciding = true;
        exchange.enact(member, changes, () -> isDeciding = false);
    }

    private void admitASteadyGuest() {
        if (traffic.topics().isEmpty()) {
            return;
        }
        Topic used = dice.oneOf(traffic.topics());
        int owner = roster.memberNames().indexOf(used.owner());
        if (owner < 0) {
            return;
        }
        SimulatedMembers.App identity = exchange.newGuest(owner, NEVER);
        AppId guest = identity.credential().app();
        all.add(guest);
        Right right = dice.oneOf(List.of(Right.values()));
        admissions++;
        exchange.enact(owner, List.of(new SetGuestRight(used.owner(), guest.name(), used.name(), right, true)), () -> {
            admissions--;
            if (right == Right.READ) {
                exchange.subscriberAs(identity, used);
                periodicSteps.add(() -> {
                    if (dice.chance(0.3)) {
                        EndsAsker.ask(
                                used, exchange.group(dice.oneOf(used.groups())).context(), guest);
                    }
                });
            } else {
                var publisher = exchange.enrolled(new PublisherApp(context, identity, ClientOptions.DEFAULT, true));
                periodicSteps.add(() ->
                        publisher.publish(used, dice.nextInt(used.partitionCount()), "guest's " + messages++, 10));
                periodicSteps.getLast().run();
            }
        });
    }

    private void pry() {
        List<Topic> topics = Stream.concat(traffic.topics().stream(), Stream.ofNullable(topic))
                .toList();
        PryingGuest.askAbout(
                topics, dice.oneOf(exchange.groups()).context(), dice.oneOf(context.members()), dice.oneOf(all));
    }
}
