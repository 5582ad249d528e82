package org.tallystick.gatewaysim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.SimulatedClients;
import org.tallystick.client.model.Content;
import org.tallystick.config.ClientProfile;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RecoveryLies;
import org.tallystick.faults.lies.RetiredKeyLies;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.roster.Address;
import org.tallystick.simulator.SimulatedExchange;
import org.tallystick.simulator.StagedRecoveries;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/**
 * One seed: Kafka clients use a cluster of gateways through a storm, in which gateways die, freeze and are cut off while nodes fail and lie.
 * Then all is mended but the lies, and everything must come right. Only {@link SimulatingLoader} may load it.
 */
public final class GatewaySimulation {
    static final String TOPIC = "orders";
    static final int PARTITIONS = 3;

    private static final List<Lie> LIES = Stream.of(Lie.values())
            .filter(lie -> !List.of(
                            Lie.FORBIDDEN_SLICE, Lie.FLOOD, Lie.SURVEY_BY_A_STOLEN_KEY, Lie.LEAVERS_VOUCH_FOR_A_BASE)
                    .contains(lie))
            .filter(lie -> !RetiredKeyLies.LIES.contains(lie) && !RecoveryLies.LIES.contains(lie))
            .toList();

    final World world;
    final SimulatedExchange exchange;
    final SimulatedClients clients;
    final List<Address> addresses;

    /** For the gateways that start from now on. */
    ClientProfile profile;

    private final Dice dice;
    private final StagedRecoveries recoveries;
    private final Map<Address, SimulatedGateway> gateways = new HashMap<>();
    private final List<SimulatedProducer> producers = new ArrayList<>();
    private final List<List<String>> logs =
            Stream.<List<String>>generate(ArrayList::new).limit(PARTITIONS).toList();
    private final CompletableFuture<Topic> topic = new CompletableFuture<>();
    private final GroupAudit audit = new GroupAudit(this);
    private boolean isStormy = true;

    GatewaySimulation(World world, SimulatedClients clients) {
        this.world = world;
        this.clients = clients;
        this.dice = world.dice();
        this.exchange = new SimulatedExchange(world, dice.oneOf(List.of(4, 4, 4, 7)), Tuning.DEFAULT);
        this.recoveries = new StagedRecoveries(exchange);
        SimulatedMembers members = exchange.context().founders();
        SimulatedMembers.App app = members.app(0, "desk");
        this.profile = new ClientProfile(members.roster(), app.keys(), app.credential(), 0);
        this.addresses = IntStream.range(0, dice.nextInt(2, 4))
                .mapToObj(n -> new Address("gateway-" + n, 9092))
                .toList();
    }

    /** Returns the run's fingerprint. */
    public static long run(long seed, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        try (var clients = new SimulatedClients()) {
            new GatewaySimulation(world, clients).run();
        }
        return world.fingerprint();
    }

    private void run() {
        List<SimulatedMachine> liars = dice.shuffled(exchange.machines())
                .subList(0, dice.nextInt(exchange.context().founders().maxFaulty() + 1));
        liars.forEach(liar -> exchange.conspiracy().recruit(liar, dice.someOf(LIES, 0.15), 0.4));
        exchange.conspiracy().setLying(false);
        startWithTheTopic();

        IntStream.range(0, dice.nextInt(2, 4)).forEach(_ -> audit.consumers.add(new SimulatedConsumer(this, audit)));

        exchange.conspiracy().setLying(true);
        world.repeat(World.SECOND, () -> isStormy, this::addProducer);
        world.repeat(dice.anyScale(World.SECOND, 6 * World.SECOND), () -> isStormy, this::strike);
        exchange.runFor(dice.nextLong(15 * World.SECOND, 50 * World.SECOND));
        isStormy = false;

        exchange.await(
                Invariant.PROGRESS,
                () -> producers.stream().allMatch(SimulatedProducer::isDone)
                        ? Optional.empty()
                        : Optional.of("a producer is stuck"));
        producers.forEach(producer -> producer.assertLoggedOnceInOrderAsAcknowledged(this));
        List<Integer> ends = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> logOf(partition).size())
                .toList();
        exchange.await(
                Invariant.PROGRESS,
                () -> audit.hasCommitted(ends) ? Optional.empty() : Optional.of("the group is stuck"));
    }

    void startWithTheTopic() {
        exchange.startAll();
        exchange.createTopic(TOPIC, PARTITIONS, 0, topic::complete);
        exchange.runUntil(topic::isDone);
        addresses.forEach(this::startGateway);
    }

    /** A producer's first batch takes another path than the rest, so most live briefly. */
    private void addProducer() {
        var producer = new SimulatedProducer(this, "producer-" + producers.size(), dice.nextInt(PARTITIONS));
        producers.add(producer);
        long untilMicros = world.nowMicros() + dice.anyScale(World.SECOND, 30 * World.SECOND);
        world.repeat(
                dice.anyScale(100 * World.MILLISECOND, 3 * World.SECOND),
                () -> isStormy && world.nowMicros() < untilMicros,
                producer::offerBatch);
    }

    void strike() {
        if (dice.chance(0.3) && !audit.consumers.isEmpty()) {
            world.after(dice.nextLong(2 * World.SECOND), dice.oneOf(audit.consumers)::loseTouch);
        }
        strike(dice.oneOf(addresses), 6);
    }

    /** It leaves the nodes alone. */
    void strikeAGateway() {
        strike(dice.oneOf(addresses), 5);
    }

    private void strike(Address address, int kinds) {
        SimulatedGateway gateway = Objects.requireNonNull(gatewayAt(address));
        switch (dice.nextInt(kinds)) {
            case 0 -> forAWhile(gateway, "dead", gateway::kill, () -> startGateway(address));
            case 1 -> forAWhile(gateway, "frozen", () -> gateway.isFrozen = true, () -> gateway.isFrozen = false);
            case 2 -> forAWhile(gateway, "cut off", gateway::cutOff, () -> gateway.isCutOff = false);
            case 3 ->
                forAWhile(
                        gateway,
                        "behind a firewall",
                        () -> gateway.isBehindAFirewall = true,
                        () -> gateway.isBehindAFirewall = false);
            case 4 -> dice.someOf(gateway.links, 0.7).forEach(KafkaLink::close);
            default -> {
                List<SimulatedMachine> some = dice.someOf(exchange.machines(), 0.35);
                forAWhile(
                        some,
                        "without power",
                        () -> some.forEach(SimulatedMachine::cutPower),
                        () -> some.forEach(SimulatedMachine::start));
            }
        }
    }

    private void forAWhile(Object victim, String state, Runnable begin, Runnable end) {
        long micros = dice.anyScale(500 * World.MILLISECOND, 15 * World.SECOND);
        world.trace(victim, () -> "** is " + state + " for " + micros / 1000 + " ms");
        begin.run();
        world.after(micros, end);
    }

    void startGateway(Address address) {
        SimulatedGateway last = gatewayAt(address);
        if (last == null || !last.isAlive) {
            gateways.put(address, new SimulatedGateway(this, address));
        }
    }

    /** As their service manager would. A gateway stops once a recovery has lost its claim. */
    void restartGatewaysThatHaveStopped() {
        for (Address address : addresses) {
            SimulatedGateway gateway = Objects.requireNonNull(gatewayAt(address));
            if (gateway.isAlive && gateway.apps.stopped().isDone()) {
                gateway.kill();
                startGateway(address);
            }
        }
    }

    /** The last process that has run there. */
    @Nullable
    SimulatedGateway gatewayAt(Address address) {
        return gateways.get(address);
    }

    StagedRecoveries.Backups backUp() {
        return recoveries.backUp();
    }

    /** All that the members have logged since those backups is lost, the gateways' claims and commits too. The gateways run on. */
    void recoverFrom(StagedRecoveries.Backups backups) {
        recoveries.recoverFrom(backups);
        logs.forEach(List::clear);
    }

    /** The values that the members have certified. */
    List<String> logOf(int partition) {
        List<String> values = logs.get(partition);
        for (Batch batch : exchange.context()
                .messageRecord()
                .log(exchange.context()
                        .checker()
                        .placedTopic(TOPIC)
                        .orElseThrow()
                        .partitionId(partition))) {
            if (batch.header().firstOffset() == values.size()) {
                batch.slices()
                        .forEach(slice -> slice.records().toList().forEach(record -> values.add(valueOf(record))));
            }
        }
        return values;
    }

    /** A liar's app may log bytes that are no record, and a consumer then gets those. */
    private static String valueOf(byte[] record) {
        try {
            return Utils.utf8(Objects.requireNonNullElse(Content.decode(record).value(), new byte[0]));
        } catch (MalformedException e) {
            return Utils.utf8(record);
        }
    }
}
