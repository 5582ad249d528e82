package org.tallystick.stories.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.workload.Workload;
import org.tallystick.client.model.MemberChange;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.simulator.machine.HeapWalk;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Seven machines and their clients, which play one workload with its troubles. The workload's seed decides all. */
public final class Rig {

    private static final int CHECKED_SIGNATURES = 1 << 18;
    private static final long SETUP_LIMIT_MICROS = 60 * World.SECOND;
    private static final int SECONDS_BETWEEN_HEAP_WALKS = 5;

    /**
     * @param notes takes a line for what each node would log, and for each client's change of member
     * @param followed the name of a client for each of whose frames it takes a line too
     */
    public record Watcher(Consumer<String> notes, String followed) {}

    final World world;
    final Hardware hardware;
    final Playback playback;
    final Watcher watcher;
    final Prices prices = new Prices();
    final SimulatedMembers founders = SimulatedMembers.of(Workload.MEMBERS);
    final SignatureCache signatures = new SignatureCache(CHECKED_SIGNATURES);
    final ProofCache proofs = new ProofCache(CHECKED_SIGNATURES);

    final List<TimedMachine> machines = new ArrayList<>();

    private final Workload workload;
    private final RunLayout layout;

    private final long[] views;
    private long startMicros = Long.MAX_VALUE;
    private Playback.Second second = new Playback.Second();

    private Rig(Workload workload, List<Trouble> troubles, Hardware hardware, Watcher watcher) {
        this.workload = workload.withScales(workload.scale() / hardware.thinning(), workload.clientScale());
        this.hardware = hardware;
        this.watcher = watcher;
        world = new World(workload.seed(), null);
        world.allowAnyNumberOfEvents();
        layout = new RunLayout(this.workload);
        playback = new Playback(layout, troubles, hardware);
        views = new long[layout.partitionCount() + 1];

        Workload.ALL_MEMBERS.forEach(member -> machines.add(new TimedMachine(this, member)));
    }

    public static Playback play(Workload workload, List<Trouble> troubles, Hardware hardware, Watcher watcher) {
        var rig = new Rig(workload, troubles, hardware, watcher);
        rig.play(troubles);
        return rig.playback;
    }

    private void play(List<Trouble> troubles) {
        machines.forEach(TimedMachine::start);
        var traffic = new TimedTraffic(this, layout, playback);
        await("the topics are created", traffic.createTopics());
        await("the clients are connected", traffic.connectClients());
        world.runFor(World.SECOND);

        prices.setThinning(hardware.thinning());
        startMicros = world.nowMicros();
        sample();
        traffic.start();
        for (Trouble trouble : troubles) {
            at(Workload.micros(trouble.at()), () -> change(trouble, "begins", TimedMachine::begin));
            at(Workload.micros(trouble.end()), () -> change(trouble, "ends", TimedMachine::end));
        }
        while (nowMicros() < workload.deadlineMicros()
                && (nowMicros() < Workload.micros(workload.seconds()) || !playback.isDrained())) {
            second = new Playback.Second();
            world.runFor(World.SECOND);
            sample();
            playback.add(second);
        }
    }

    private void change(Trouble trouble, String verb, BiConsumer<TimedMachine, Trouble> change) {
        note(trouble, verb);
        trouble.members().forEach(member -> change.accept(machines.get(member), trouble));
    }

    private void await(String what, CompletableFuture<?> step) {
        if (!world.runUntil(step::isDone, SETUP_LIMIT_MICROS)) {
            throw new IllegalStateException("The story cannot begin: a minute has passed before " + what);
        }
        step.join();
    }

    private void sample() {
        long[] latest = views.clone();
        for (TimedMachine machine : machines) {
            second.cores[machine.member] = machine.sampleCores();
            machine.node().ifPresent(node -> {
                for (Processor.TimedThread thread : node.processor.threads()) {
                    second.coresByThread
                                    .computeIfAbsent(thread.name, _ -> new double[machines.size()])[machine.member] +=
                            thread.takeUsedMicros() / World.SECOND;
                }
                Replica replica = node.assembly().replica();
                replica.views().forEach((partition, view) -> latest[partition] = Math.max(latest[partition], view));
                for (StageTimes.Second traced : node.assembly().stageTimes().since(world.trueDateMillis() - 2_000)) {
                    second.slowestSlice = Stream.concat(
                                    Stream.ofNullable(second.slowestSlice), traced.slowest().stream())
                            .min(StageTimes.TracedSlice.SLOWEST_FIRST)
                            .orElse(null);
                }
                // A walk takes as long as a second of the story, so one node stands for all.
                if (machine.member == 0 && nowMicros() / World.SECOND % SECONDS_BETWEEN_HEAP_WALKS == 0) {
                    second.heapBytes =
                            HeapWalk.bytesReachableFrom(replica, node.assembly().serving());
                }
            });
        }
        for (int partition = 0; partition < views.length; partition++) {
            int leader = LeaderSchedule.leader(partition, latest[partition], machines.size());
            second.viewChanges += latest[partition] == views[partition] ? 0 : 1;
            second.leaderChanges +=
                    leader == LeaderSchedule.leader(partition, views[partition], machines.size()) ? 0 : 1;
            views[partition] = latest[partition];
        }
    }

    /** Since the start of the traffic. */
    long nowMicros() {
        return world.nowMicros() - startMicros;
    }

    void at(long micros, Runnable action) {
        world.after(micros - nowMicros(), action);
    }

    long drawOneWayMicros() {
        return Hardware.ONE_WAY_MICROS * 3 / 4 + world.dice().around(Hardware.ONE_WAY_MICROS / 4);
    }

    void note(Object who, String what) {
        if (nowMicros() >= 0) {
            watcher.notes.accept(String.format(Locale.ROOT, "%8.3f %s: %s", nowMicros() / 1e6, who, what));
        }
    }

    void onMoved(String client, MemberChange change) {
        second.moves++;
        note(client, change.toString());
    }

    void onTransmitted(TimedMachine sender, Object message, long bytes) {
        String kind = message instanceof Relay relay && relay.isLate()
                ? "late Relay"
                : message.getClass().getSimpleName();
        for (String name : List.of("All", kind)) {
            second.megabytesByKind.computeIfAbsent(name, _ -> new double[machines.size()])[sender.member] +=
                    bytes / 1e6;
        }
    }

    void onSent(Object message) {
        second.messages.merge(message.getClass().getSimpleName(), 1, Integer::sum);
    }
}
