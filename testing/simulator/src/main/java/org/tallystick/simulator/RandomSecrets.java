package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.EncryptionEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.MemberSecret;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.invariant.SecretsAudit;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SeededWrapper;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** An owner who keeps changing the readers of an encrypted topic, while its apps and those of a lasting reader use it, and both revoke others. */
final class RandomSecrets {
    private static final String TOPIC = "sealed";

    private final SimulatedExchange exchange;
    private final World world;
    private final Dice dice;
    private final SimulatedMembers founders;
    private final SecretsAudit audit;
    private final int owner;
    private final int lastingReader;
    private final List<PublisherApp> publishers = new ArrayList<>();
    private @Nullable Topic topic;
    private boolean isChanging;
    private boolean needsEnoughReaders;
    private int readersListed;
    private int messages;
    private int revocations;
    private Set<Integer> lastReaders = Set.of();

    RandomSecrets(SimulatedExchange exchange) {
        this.exchange = exchange;
        world = exchange.context().world();
        dice = world.dice();
        founders = exchange.context().founders();
        audit = exchange.context().checker().apps().secrets();
        owner = exchange.context().anyHome();
        audit.expectKeysOf(founders.roster().exchange(), founders.authority(owner));
        lastingReader = exchange.context().anyHome();
        for (int home : List.of(owner, lastingReader)) {
            publishers.add(exchange.publisherAt(home, true));
        }
        audit.whenKeysAreOutdated(this::restateReaders);
    }

    void addTopic() {

        announceFrom(0);
    }

    private void announceFrom(int member) {
        if (member == founders.size()) {
            create();
            return;
        }
        var record = MemberSecret.announcement(
                founders.roster().exchange(),
                founders.roster().memberName(member),
                List.of(founders.authority(member)));
        asTheOwner(engine -> engine.announce(record), _ -> announceFrom(member + 1));
    }

    private void create() {
        Retention retention =
                dice.oneOf(List.of(Retention.DEFAULT, new Retention(dice.anyScale(1_000, 8_000), Retention.UNLIMITED)));
        var access = new Access(AppSet.EVERYONE, drawReaders());
        var command = new CreateTopic(TOPIC, dice.nextInt(1, 4), retention, false, dice.nextInt(1, 3), access);
        asTheOwner(engine -> engine.create(command.encrypted()), _ -> {
            topic = exchange.context().checker().placedTopic(TOPIC).orElseThrow();
            exchange.subscriberAt(lastingReader, topic);
        });
    }

    boolean isSettled() {
        return topic != null && !isChanging;
    }

    void flow(long durationMicros, BooleanSupplier goesOn) {
        world.repeat(durationMicros / dice.nextInt(20, 80), goesOn, this::publish);
        world.repeat(durationMicros / dice.nextInt(2, 8), goesOn, this::changeReaders);
        world.repeat(durationMicros / dice.nextInt(2, 12), goesOn, this::revokeAnApp);
        world.repeat(durationMicros / 10, goesOn, () -> dice.oneOf(publishers).resendAnOldMessage());
    }

    void grow(RandomTraffic traffic) {
        if (topic != null) {
            traffic.grow(topic, true, grown -> topic = grown);
        }
    }

    void publish() {
        Topic target = topic;
        if (target != null) {
            dice.oneOf(publishers).publish(target, dice.nextInt(target.partitionCount()), "secret " + messages++, 10);
        }
    }

    /** The liars get more than the promised time in which to keep a publisher on a retired key. A new app then reads all. */
    void outlastARemoval() {
        if (dice.nextBoolean()) {
            changeReaders();
        } else {
            revokeAnApp();
        }
        exchange.runUntil(this::isSettled);
        long untilMicros = world.nowMicros() + SecretsAudit.REMOVAL_MICROS + 10 * World.SECOND;
        world.repeat(
                dice.anyScale(World.SECOND, 40 * World.SECOND), () -> world.nowMicros() < untilMicros, this::publish);
        exchange.runFor(untilMicros - world.nowMicros());
        publish();
        exchange.subscriberAt(
                owner, exchange.context().checker().placedTopic(TOPIC).orElseThrow());
    }

    /** Publishers seal nothing under a key that a former member has, so the guide has the owner give the topic another. */
    void onLeft(int member) {
        if (lastReaders.contains(member)) {
            restateReaders();
        }
    }

    private void restateReaders() {
        world.after(World.SECOND, () -> {
            if (isSettled()) {
                changeReaders();
            } else {
                restateReaders();
            }
        });
    }

    private void changeReaders() {
        if (isSettled()) {
            isChanging = true;
            Runnable retire = audit.prepareToRetireKeys();
            AppSet readers = drawReaders();
            asTheOwner(engine -> engine.setReaders(TOPIC, readers), _ -> {
                world.record(Milestone.READERS_CHANGED, "owner");
                retire.run();
                isChanging = false;
            });
        }
    }

    /** Nobody uses that name, but no other app can know that. */
    private void revokeAnApp() {
        if (isSettled()) {
            isChanging = true;
            Runnable retire = audit.prepareToRetireKeys();
            int member = dice.oneOf(List.of(owner, lastingReader));
            var revoke = new Revoke(founders.roster().memberName(member), "stolen-" + revocations++, null);
            Function<ClientEngine, CompletableFuture<Decision>> propose = client -> client.admin()
                    .propose(OpenMotion.sign(
                            founders.roster().exchange(),
                            founders.authority(member),
                            new Motion(member, dice.nextLong(), Retention.UNLIMITED, "", List.of(revoke))));
            asTheCourierOf(member, propose, _ -> {
                retire.run();
                isChanging = false;
            });
        }
    }

    /** An app needs one reader's node for each new key. So progress is owed only once the list has more members than can fail. */
    void listEnoughReaders() {
        needsEnoughReaders = true;
        if (readersListed <= mostAway()) {
            restateReaders();
        }
    }

    /** How many a bare quorum leaves out. That is f among 3f + 1, and may be one more among other numbers. */
    private int mostAway() {
        return Math.min(exchange.context().members().size() - exchange.context().quorum(), homes().size() - 1);
    }

    /** In the storm they may all be down, or lie. */
    private AppSet drawReaders() {
        var readers = new LinkedHashSet<>(List.of(owner, lastingReader));
        readers.addAll(dice.someOf(homes(), dice.oneOf(List.of(0.0, 0.5))));
        while (needsEnoughReaders && readers.size() <= mostAway()) {
            readers.add(exchange.context().anyHome());
        }
        readersListed = readers.size();
        founders.members().stream()
                .filter(member -> !homes().contains(member)
                        && exchange.context().checker().honestMembers().isStaying(member))
                .filter(_ -> dice.nextBoolean())
                .forEach(readers::add);
        lastReaders = readers;
        return AppSet.of(readers.stream().map(founders.roster()::memberName).toList());
    }

    private List<Integer> homes() {
        return exchange.context().keyring().homes();
    }

    private <T> void asTheOwner(Function<EncryptionEngine, CompletableFuture<T>> command, Consumer<T> then) {
        asTheCourierOf(owner, client -> command.apply(client.encryption().wrappingWith(new SeededWrapper(dice))), then);
    }

    /** A recovery may come between a grant's making and its logging. The member then runs the command again. */
    private <T> void asTheCourierOf(
            int member, Function<ClientEngine, CompletableFuture<T>> command, Consumer<T> then) {
        var courier = new AppProcess(exchange.context(), founders.app(member, Courier.NAME), ClientOptions.DEFAULT);
        courier.use(client -> courier.whenDone(
                command.apply(client),
                result -> {
                    courier.kill();
                    then.accept(result);
                },
                error -> {
                    if (!audit.hasSeenARecovery()) {
                        courier.onUnexpected(error);
                    }
                    courier.kill();
                    world.after(World.SECOND, () -> asTheCourierOf(member, command, then));
                }));
    }
}
