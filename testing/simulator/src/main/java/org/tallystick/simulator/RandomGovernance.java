package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.simulator.app.GuestApp;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Members who keep changing one topic's publishers and retention, and revoking credentials, while guests publish to it. */
final class RandomGovernance {
    private static final String TOPIC = "customs.guarded";
    private static final int TEMPTATIONS = 4;

    private final SimulatedExchange exchange;
    private final World world;
    private final Dice dice;
    private final SimulatedMembers founders;
    /** It never loses its right, so every promise holds for it, whatever the liars make of the guests' slices. */
    private final PublisherApp resident;

    private final List<GuestApp> guests = new ArrayList<>();
    private @Nullable Topic topic;

    /** Every member leads one of its partitions, and so is tempted with a forbidden slice before any other lie can cost it the lead. */
    private @Nullable Topic closed;

    private int messages;
    private int temptations;
    private int pendingMotions;

    RandomGovernance(SimulatedExchange exchange) {
        this.exchange = exchange;
        world = exchange.context().world();
        dice = world.dice();
        founders = exchange.context().founders();
        resident = exchange.publisherAt(exchange.context().anyHome(), true);
        for (int i = 0; i < 3; i++) {
            guests.add(exchange.guestAt(exchange.context().anyHome()));
        }
    }

    void addTopic() {
        AppSet residentAlone =
                AppSet.of(founders.roster().memberName(resident.id().member()) + "/"
                        + resident.id().name());
        var command =
                new CreateTopic("customs.closed", founders.size()).with(new Access(residentAlone, AppSet.EVERYONE));
        GuestApp outsider = exchange.guestAt(exchange.context().anyHome());
        exchange.createTopic(command, 0, created -> {
            closed = created;
            IntStream.range(0, created.partitionCount()).forEach(index -> outsider.publish(created, index));
        });
        var access = new Access(drawPublishers(), AppSet.EVERYONE);
        exchange.createTopic(
                new CreateTopic(TOPIC, dice.nextInt(1, founders.size() + 1), drawRetention(), false, 2, access),
                0,
                created -> {
                    topic = created;
                    exchange.subscriberAt(exchange.context().anyHome(), created);
                });
    }

    boolean isSettled() {
        return topic != null && closed != null && pendingMotions == 0;
    }

    void flow(long durationMicros, BooleanSupplier goesOn) {
        world.repeat(durationMicros / dice.nextInt(20, 80), goesOn, this::publish);
        world.repeat(durationMicros / dice.nextInt(2, 8), goesOn, this::propose);
        world.repeat(World.SECOND / 4, () -> goesOn.getAsBoolean() && temptations < TEMPTATIONS, this::temptTheLeaders);
    }

    /** A liar smuggles a slice only in a batch that it proposes anyway. */
    private void temptTheLeaders() {
        Topic target = closed;
        if (target != null) {
            temptations++;
            IntStream.range(0, target.partitionCount())
                    .forEach(index -> resident.publish(target, index, "resident " + messages++, 10));
        }
    }

    void publish() {
        Topic target = topic;
        if (target != null) {
            int index = dice.nextInt(target.partitionCount());
            dice.oneOf(guests).publish(target, index);
            resident.publish(target, index, "resident " + messages++, 10);
        }
    }

    private void propose() {
        if (topic == null) {
            return;
        }
        int proposer = dice.nextBoolean() ? 0 : exchange.context().anyHome();
        Change change = new SetAccess(TOPIC, Right.PUBLISH, drawPublishers());
        if (dice.chance(0.3)) {
            AppId guest = dice.oneOf(guests).id();
            proposer = guest.member();
            change = new Revoke(
                    founders.roster().memberName(proposer),
                    guest.name(),
                    dice.nextBoolean() ? null : guest.keys().signing());
        } else if (dice.chance(0.3)) {
            change = new SetRetention(TOPIC, drawRetention());
        }
        pendingMotions++;
        exchange.enact(proposer, List.of(change), () -> pendingMotions--);
    }

    private AppSet drawPublishers() {
        return dice.chance(0.2)
                ? AppSet.EVERYONE
                : AppSet.of(Stream.concat(
                                Stream.of(resident.id()),
                                dice.someOf(guests, 0.5).stream().map(GuestApp::id))
                        .map(app -> founders.roster().memberName(app.member()) + "/" + app.name())
                        .toList());
    }

    private Retention drawRetention() {
        return dice.oneOf(List.of(
                Retention.DEFAULT,
                new Retention(dice.anyScale(1_000, 8_000), Retention.UNLIMITED),
                new Retention(Retention.UNLIMITED, dice.anyScale(Limits.KIB, 16 * Limits.KIB)),
                new Retention(16_000, Limits.KIB, 2_000)));
    }
}
