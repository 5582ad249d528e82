package org.tallystick.simulator.app;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Publishes under IDs that expire. No order is promised between two such processes, so each run is an app of its own. */
public final class ExpiringIdApp implements SimulatedApp {
    public enum Kind {
        /** The default options. Every message must be acknowledged. */
        PATIENT,
        /** The same, with a delivery timeout. */
        IMPATIENT,
        /** One ID, which expires within seconds. */
        JOB
    }

    private static final Duration SHORTEST_LIFE = Duration.ofMinutes(5);

    private final GroupContext context;
    private final AppAudit audit;
    private final Dice dice;
    private final Supplier<SimulatedMembers.App> identities;
    private final Kind kind;
    private Run run;

    public ExpiringIdApp(GroupContext context, Supplier<SimulatedMembers.App> identities, Kind kind) {
        this.context = context;
        this.audit = context.checker().apps();
        this.dice = context.dice();
        this.identities = identities;
        this.kind = kind;
        run = new Run();
    }

    private final class Run {
        final AppProcess process = new AppProcess(context, identities.get(), ClientOptions.DEFAULT);
        final Set<Publication> waiting = new LinkedHashSet<>();
        boolean hasMetALoss;
        Optional<PublisherEngine> engine = Optional.empty();

        PublisherOptions drawOptions() {
            if (kind == Kind.JOB) {
                return PublisherOptions.DEFAULT.withId(
                        0, context.world().trueDateMillis() + dice.anyScale(500, 20_000));
            }
            Duration life = dice.chance(0.3) ? PublisherOptions.DEFAULT_ID_LIFE : SHORTEST_LIFE;
            return PublisherOptions.DEFAULT
                    .withIdLife(life)
                    .withDeliveryTimeout(kind == Kind.PATIENT ? null : Duration.ofMillis(dice.anyScale(100, 10_000)));
        }

        /**
         * A storm is far shorter than an ID's life. So the clock may begin late, which dates the first ID as if it were old, and be
         * put right a little later. That brings on a renewal, or an expiry, with messages under way.
         */
        void ageTheFirstId(Duration life) {
            long rightMillis = process.dateMillis() - context.world().trueDateMillis();
            long leftMillis = dice.nextBoolean() ? dice.anyScale(500, 20_000) : life.toMillis() / 4;
            process.clock().setDateError(leftMillis - life.toMillis());
            context.world()
                    .after(
                            dice.anyScale(World.SECOND / 2, 20 * World.SECOND),
                            () -> process.clock().setDateError(rightMillis));
        }

        PublisherEngine engine() {
            if (engine.isEmpty()) {
                PublisherOptions options = drawOptions();
                if (options.ids() instanceof PublisherOptions.RenewedIds(Duration life) && dice.chance(0.7)) {
                    ageTheFirstId(life);
                }
                process.use(client -> engine = Optional.of(client.newPublisher(options)));
            }
            return engine.orElseThrow();
        }

        void send(Publication publication) {
            PublisherEngine publisher = engine();
            waiting.add(publication);
            process.use(_ -> {
                audit.onSent(publisher.id(), publication.text);
                process.whenDone(
                        publisher.send(publication.message()),
                        receipt -> {
                            waiting.remove(publication);
                            if (!audit.onAcknowledged(publication.text, publication.partition(), receipt)) {
                                audit.onLostBatchAcknowledged(publication.text, process.startedAtMicros());
                            }
                        },
                        failure -> onFailure(publication, failure));
            });
        }

        void onFailure(Publication publication, ClientException failure) {
            waiting.remove(publication);
            Failure reason = failure.failure();
            if (reason == Failure.RECEIPT_EXPIRED) {
                audit.onExpired(publication.text, publication.partition());
            } else if ((reason == Failure.ID_EXPIRED && kind == Kind.JOB)
                    || (reason == Failure.TIMED_OUT && kind == Kind.IMPATIENT)) {
                audit.onDisowned(publication.text);
                context.world().coverage().count(Milestone.MESSAGE_DISOWNED);
            } else if (reason != Failure.OUTCOME_UNKNOWN
                    || (kind != Kind.IMPATIENT && !hasMetALoss && !audit.hasTrimmed(publication.partition()))) {
                process.onUnexpected(failure);
            } else if (kind == Kind.JOB) {
                // The proof of its ID's expiry is trimmed, so each further slice would take as long.
                restart();
            }
        }
    }

    public void publish(Topic topic, int partitionIndex, String text, int paddingBytes) {
        if (kind == Kind.JOB && run.waiting.isEmpty() && dice.chance(0.2)) {
            restart();
        }
        run.send(new Publication(text, topic, partitionIndex, paddingBytes));
    }

    @Override
    public void restart() {
        context.world().record(Accident.APP_RESTART, run.process);
        run.process.kill();
        run = new Run();
    }

    /** One that goes on may be ahead of the log. What it has out then fails, and what it sends later must be acknowledged. */
    @Override
    public void onLoss() {
        if (dice.nextBoolean()) {
            restart();
        }
        run.hasMetALoss = true;
    }

    @Override
    public AppProcess process() {
        return run.process;
    }

    @Override
    public Optional<String> unfinished() {
        return run.waiting.stream()
                .findFirst()
                .map(first -> "'" + first.text + "' of " + run.process + " (" + kind + ") has no outcome in partition "
                        + first.partition());
    }
}
