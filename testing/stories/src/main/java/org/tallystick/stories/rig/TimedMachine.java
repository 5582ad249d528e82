package org.tallystick.stories.rig;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.simulator.machine.SimulatedDisk;
import org.tallystick.simulator.machine.SimulatedIndex;
import org.tallystick.simulator.world.World;

/** One member's computer, and the troubles that it is in. It outlives the node processes that run on it. */
final class TimedMachine {
    /** A starved member gets a share of what it used over this many seconds before. */
    private static final int USUAL_SECONDS = 3;

    final Rig rig;
    final int member;
    final Seat seat;
    final TimedLiar liar;
    SimulatedDisk disk = new SimulatedDisk();
    SimulatedIndex index = new SimulatedIndex();

    private final World world;
    private final List<Trouble> troubles = new ArrayList<>();
    private final Deque<Double> recentUse = new ArrayDeque<>();
    private @Nullable TimedNode node;
    private double usedMicrosBefore;
    private double linkFreeAtMicros;

    TimedMachine(Rig rig, int member) {
        this.rig = rig;
        this.member = member;
        world = rig.world;
        seat = new Seat(rig.founders.nodesRoster(), 0, member);
        liar = new TimedLiar(this);
    }

    /** A story begins with nodes that have long been running. */
    void start() {
        node = new TimedNode(this, false);
    }

    /** Empty until it has recovered its store, and opened its ports. */
    Optional<TimedNode> node() {
        return Optional.ofNullable(node).filter(TimedNode::isListening);
    }

    void begin(Trouble trouble) {
        troubles.add(trouble);

        switch (trouble.kind()) {
            case PAUSE -> withProcessor(trouble, Processor::freeze);
            case STARVE ->
                withProcessor(trouble, processor -> processor.setCores(usualCores() * trouble.amount() / 100));
            case SLOW_CORES -> withProcessor(trouble, processor -> processor.setCoreSpeed(trouble.amount() / 100));
            case CRASH, WIPE -> {
                withProcessor(trouble, Processor::kill);
                stop(trouble.kind() == Trouble.Kind.WIPE);
            }
            case SPAM -> liar.spam();
            default -> {}
        }
    }

    void end(Trouble trouble) {
        troubles.remove(trouble);
        switch (trouble.kind()) {
            case PAUSE -> withProcessor(trouble, Processor::thaw);
            case STARVE -> withProcessor(trouble, processor -> processor.setCores(rig.hardware.cores()));
            case SLOW_CORES -> withProcessor(trouble, processor -> processor.setCoreSpeed(1));
            case CRASH, WIPE -> world.after(Hardware.BOOT_MICROS, () -> node = new TimedNode(this, true));
            default -> {}
        }
    }

    private void withProcessor(Trouble trouble, Consumer<Processor> change) {
        if (node != null) {
            rig.playback.onFelt(trouble);
            change.accept(node.processor);
        }
    }

    private void stop(boolean losesDisk) {
        usedMicrosBefore = usedMicros();
        if (node != null) {
            node.hangUpOnApps();
            node = null;
        }
        index.crash(world.dice());
        disk.losePower(world.dice());
        if (losesDisk) {
            disk = new SimulatedDisk();
            index = new SimulatedIndex();
        }
    }

    /** Its trouble of that kind, if it has one, has made a difference. */
    void onFelt(Trouble.Kind kind) {
        Trouble trouble = trouble(kind);
        if (trouble != null) {
            rig.playback.onFelt(trouble);
        }
    }

    boolean isTroubled() {
        return !troubles.isEmpty();
    }

    boolean isIn(Trouble.Kind kind) {
        return trouble(kind) != null;
    }

    @Nullable
    Trouble trouble(Trouble.Kind kind) {
        for (Trouble trouble : troubles) {
            if (trouble.kind() == kind) {
                return trouble;
            }
        }
        return null;
    }

    long delayMicros(Trouble.Kind kind) {
        Trouble trouble = trouble(kind);
        onFelt(kind);
        return trouble == null ? 0 : (long) (trouble.amount() * 1000);
    }

    boolean reaches(TimedMachine peer) {
        Trouble cut = trouble(Trouble.Kind.CUT);
        if (cut != null && cut.others().contains(peer.member)) {
            onFelt(Trouble.Kind.CUT);
            return false;
        }
        boolean isSplit = isSplitFrom(peer) || peer.isSplitFrom(this);
        if (isSplit) {
            onFelt(Trouble.Kind.ISOLATE);
        }
        return !isSplit;
    }

    private boolean isSplitFrom(TimedMachine peer) {
        Trouble split = trouble(Trouble.Kind.ISOLATE);
        return split != null && !split.members().contains(peer.member);
    }

    /** Queues bytes at its network card, and returns how soon they arrive. */
    long transmit(long bytes) {
        linkFreeAtMicros =
                Math.max(linkFreeAtMicros, (double) world.nowMicros()) + bytes / rig.hardware.linkBytesPerMicro();
        return (long) linkFreeAtMicros - world.nowMicros() + rig.drawOneWayMicros();
    }

    long queueMicros() {
        return Math.max(0, (long) linkFreeAtMicros - world.nowMicros());
    }

    long drawSyncMicros(long bytes) {
        return Hardware.SYNC_MICROS * 3 / 4
                + world.dice().around(Hardware.SYNC_MICROS / 4)
                + (long) (bytes / Hardware.DISK_BYTES_PER_MICRO)
                + delayMicros(Trouble.Kind.SLOW_DISK);
    }

    private double usedMicros() {
        return usedMicrosBefore + (node == null ? 0 : node.processor.usedMicros());
    }

    /** Call it once a second. Returns the cores that it has used since the last call. */
    double sampleCores() {
        double before = recentUse.isEmpty() ? 0 : recentUse.getLast();
        recentUse.add(usedMicros());
        if (recentUse.size() > USUAL_SECONDS + 1) {
            recentUse.remove();
        }
        return (recentUse.getLast() - before) / World.SECOND;
    }

    private double usualCores() {
        return (recentUse.getLast() - recentUse.getFirst()) / Math.max(1, recentUse.size() - 1) / World.SECOND;
    }

    @Override
    public String toString() {
        return "node " + member;
    }
}
