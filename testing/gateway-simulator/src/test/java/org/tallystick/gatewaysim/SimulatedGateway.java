package org.tallystick.gatewaysim;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.tallystick.client.TallyClient;
import org.tallystick.client.engine.route.Network.Connection;
import org.tallystick.client.engine.route.Network.Receiver;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.gateway.ServedApps;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.gateway.claim.PeerGateways.State;
import org.tallystick.gateway.claim.PeerProbes;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.SimulatedMemory;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedConnection;
import org.tallystick.simulator.world.World;

/** One run of a gateway process: its apps, threads and probes, and its connections to the exchange. */
final class SimulatedGateway {
    final World world;

    final ServedApps apps;
    final MemoryShare memory = SimulatedMemory.ofOneUser();
    final SimulatedThread clientThread = new SimulatedThread(this);
    final List<SimulatedThread> threads = List.of(new SimulatedThread(this), new SimulatedThread(this));
    final List<KafkaLink> links = new ArrayList<>();

    /** For how long the simulated network has kept clients' requests from it, all together. Now and then one takes seconds. */
    long requestsInTransitMicros;

    long dateErrorMillis;
    boolean isAlive = true;
    boolean isFrozen;

    /** From the exchange. */
    boolean isCutOff;

    /** Which of its messages to the exchange are lost. */
    Predicate<ToNode> loses = _ -> false;

    /** That slice is held up in the network. */
    boolean isCutOffByItsNextSlice;

    /** Its peers' probes are refused, and its own too. */
    boolean isBehindAFirewall;

    private final GatewaySimulation simulation;
    private final Address address;
    private final ClientProfile profile;
    private Runnable heldUp = () -> {};
    private final List<SimulatedConnection> connections = new ArrayList<>();

    SimulatedGateway(GatewaySimulation simulation, Address address) {
        this.simulation = simulation;
        this.address = address;
        this.profile = simulation.profile;
        this.world = simulation.world;
        this.dateErrorMillis = world.dice().nextLong(-1_000, 1_000);
        this.apps = new ServedApps(
                new GatewayOptions(
                        InetSocketAddress.createUnresolved(address.host(), address.port()),
                        address.host(),
                        new LoginPolicy.Open(profile),
                        GatewayOptions.DEFAULT_PRODUCER_IDLE,
                        TopicPolicy.LOCAL,
                        simulation.addresses),
                new ServedApps.Surroundings(
                        address,
                        address.toString(),
                        this::connect,
                        () -> world.dice().oneOf(threads),
                        () -> 0));
        threads.getFirst().execute(() -> {
            apps.peers().others().forEach(this::probe);
            var _ = apps.admit(profile);
        });
    }

    ClientProfile profile() {
        return profile;
    }

    TallyClient connect(ClientProfile profile) {
        return connect(profile, UnaryOperator.identity());
    }

    /** @param path what lies between the client and each of its connections */
    TallyClient connect(ClientProfile profile, UnaryOperator<Connection> path) {
        return connect(profile, path, true);
    }

    /** For a client that still reaches the exchange when the gateway is cut off. */
    TallyClient connectByAnotherRoute(UnaryOperator<Connection> path) {
        return connect(profile, path, false);
    }

    private TallyClient connect(ClientProfile profile, UnaryOperator<Connection> path, boolean sharesItsRoute) {
        GroupContext context = simulation.exchange.context();
        return simulation.clients.connect(
                profile,
                ClientOptions.DEFAULT.withProofs(new ProofCache(context.signatures())),
                clientThread,
                inputs -> (group, member, receiver) -> {
                    var connection = new SimulatedConnection(
                            context.group(group), profile.credential().app(), member, on(inputs, receiver));
                    if (!sharesItsRoute) {
                        return path.apply(connection);
                    }
                    connections.removeIf(SimulatedConnection::isClosed);
                    connections.add(connection);
                    if (isCutOff) {
                        connection.close();
                        world.after(
                                World.MILLISECOND, () -> on(inputs, receiver).onClosed("no route to the member"));
                    }
                    return path.apply(holdingUpASlice(connection));
                });
    }

    void deliverThatSlice() {
        heldUp.run();
    }

    private Connection holdingUpASlice(SimulatedConnection connection) {
        return new Connection() {
            private boolean isHeldUp;

            @Override
            public void send(ToNode message) {
                if (isCutOffByItsNextSlice && message instanceof ToNode.Publish) {
                    isCutOffByItsNextSlice = false;
                    isHeldUp = true;
                    heldUp = () -> connection.send(message);
                    connections.remove(connection);
                    cutOff();
                } else if (!isHeldUp && !loses.test(message)) {
                    connection.send(message);
                }
            }

            @Override
            public void close() {
                if (!isHeldUp) {
                    connection.close();
                }
            }
        };
    }

    private static Receiver on(Executor inputs, Receiver receiver) {
        return new Receiver() {
            @Override
            public void onMessage(ToClient message) {
                inputs.execute(() -> receiver.onMessage(message));
            }

            @Override
            public void onMalformed(String problem) {
                inputs.execute(() -> receiver.onMalformed(problem));
            }

            @Override
            public void onClosed(String reason) {
                inputs.execute(() -> receiver.onClosed(reason));
            }

            @Override
            public void onRefused(String reason) {
                inputs.execute(() -> receiver.onRefused(reason));
            }
        };
    }

    private void probe(Address peer) {
        SimulatedGateway other = simulation.gatewayAt(peer);
        State found = other == null ? State.GONE : stateOf(other);
        var _ = threads.getLast()
                .schedule(
                        () -> {
                            if (other != null && found != State.GONE && found != State.SILENT) {
                                apps.peers()
                                        .sights()
                                        .onReported(peer, other.apps.report().grownAtHeight());
                            }
                            apps.peers().onProbed(peer, found);
                            var _ = threads.getLast()
                                    .schedule(() -> probe(peer), PeerProbes.INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                        },
                        found == State.SILENT ? PeerProbes.TIMEOUT_MILLIS : 1,
                        TimeUnit.MILLISECONDS);
    }

    private State stateOf(SimulatedGateway other) {
        if (!other.isAlive || other.isBehindAFirewall || isBehindAFirewall) {
            return State.GONE;
        }
        return other.isFrozen
                ? State.SILENT
                : State.valueOf(other.apps.report().standing().name());
    }

    /** What it has sent may still arrive. */
    void cutOff() {
        isCutOff = true;
        List.copyOf(connections).forEach(connection -> connection.breakWith("connection reset"));
    }

    void kill() {
        isAlive = false;
        connections.forEach(SimulatedConnection::close);
        List.copyOf(links).forEach(KafkaLink::close);
    }

    @Override
    public String toString() {
        return address.host();
    }
}
