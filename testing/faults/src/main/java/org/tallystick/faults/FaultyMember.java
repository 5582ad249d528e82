package org.tallystick.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.machine.CpuHog;
import org.tallystick.faults.machine.CpuThrottle;
import org.tallystick.faults.machine.MemberProcess;
import org.tallystick.faults.machine.UnsyncedWrites;
import org.tallystick.faults.node.FaultyNodeMain;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.LocalNode;

/** One node on this machine, and the faults that are in force on it. Thread-safe. */
final class FaultyMember {
    /**
     * One application of a fault. Two that are alike may overlap, and are still two.
     *
     * @param members as in {@link FaultSwitches#members}
     */
    record Dose(Fault fault, BitSet members, long millis, double percent) {}

    private final ExchangeFolder folder;
    private final LocalNode node;
    private final MemberProcess process;
    /** One for each of its groups. The first also counts the faults of the whole process. */
    private final List<FaultSwitches> switches = new ArrayList<>();

    private final List<Dose> doses = new ArrayList<>();
    private final @Nullable CpuThrottle throttle;
    private final IdentityHashMap<Dose, Double> cpuLimits = new IdentityHashMap<>();
    private final IdentityHashMap<Dose, CpuHog> hogs = new IdentityHashMap<>();
    private volatile long lostBytes;

    FaultyMember(ExchangeFolder folder, LocalNode node, boolean mayStarve) throws IOException {
        this.folder = folder;
        this.node = node;
        this.process = new MemberProcess(new NodeControls(node));
        for (int group : node.groups()) {
            switches.add(new FaultSwitches(FaultyNodeMain.switchesFile(folder, node.member(), group)));
        }
        // An earlier run in this folder may have been killed with a fault in force.
        Arrays.stream(Fault.values()).forEach(this::setSwitch);
        throttle = mayStarve && CpuThrottle.isSupported()
                ? new CpuThrottle(process, () -> count(Fault.STARVE, true))
                : null;
    }

    synchronized void begin(Dose dose) {
        doses.add(dose);
        try {
            switch (dose.fault()) {
                case PAUSE -> count(Fault.PAUSE, process.beginPause());
                case CRASH -> count(Fault.CRASH, cutPower());
                case WIPE -> count(Fault.WIPE, wipe());
                case RESTART -> count(Fault.RESTART, process.beginOutage(node::askToStop));
                case STARVE -> cpuLimits.put(dose, throttle().limitTo(dose.percent()));
                case HOG -> {
                    hogs.put(dose, new CpuHog(node.process().orElseThrow().pid(), dose.millis()));
                    count(Fault.HOG, true);
                }
                default -> setSwitch(dose.fault());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot apply " + dose.fault().label() + " to " + node.name(), e);
        }
    }

    synchronized void end(Dose dose) {
        doses.remove(dose);
        switch (dose.fault()) {
            case PAUSE -> process.endPause();
            case CRASH, WIPE -> process.endOutage();
            case STARVE -> throttle().lift(Objects.requireNonNull(cpuLimits.remove(dose)));
            case HOG -> Objects.requireNonNull(hogs.remove(dose)).close();
            case RESTART -> {
                node.stop();
                process.endOutage();
            }
            default -> setSwitch(dose.fault());
        }
    }

    long fired(Fault fault) {
        return switches.stream().mapToLong(each -> each.fired(fault)).sum();
    }

    boolean isRunning() {
        return node.isRunning();
    }

    long lostBytes() {
        return lostBytes;
    }

    void close() {
        if (throttle != null) {
            throttle.close();
        }
        hogs.values().forEach(CpuHog::close);
        process.close();
    }

    private CpuThrottle throttle() {
        return Objects.requireNonNull(throttle, "The fault 'starve' needs Linux.");
    }

    private void count(Fault fault, boolean tookEffect) {
        switches.getFirst().fire(fault, tookEffect ? 1 : 0);
    }

    private synchronized boolean cutPower() throws IOException {
        boolean wasRunning = process.beginOutage();
        for (int group : node.groups()) {
            var unsynced = new UnsyncedWrites(FaultyNodeMain.unsyncedWritesFile(folder, node.member(), group));
            lostBytes += unsynced.cutPower(folder.dataFolder(node.member(), group));
        }
        return wasRunning;
    }

    private boolean wipe() throws IOException {
        cutPower();
        Path data = folder.dataFolder(node.member(), node.group());
        boolean heldData = false;
        if (Files.isDirectory(data)) {
            try (Stream<Path> files = Files.list(data)) {
                heldData = files.findAny().isPresent();
            }
        }
        node.wipe();
        return heldData;
    }

    /** Overlapping lies pool their accomplices, and cuts add up. Overlapping splits leave only those who are on this side of them all. */
    private void setSwitch(Fault fault) {
        var members = new BitSet();
        long millis = 0;
        for (Dose dose : doses) {
            if (dose.fault() == fault) {
                if (fault == Fault.ISOLATE && !members.isEmpty()) {
                    members.and(dose.members());
                } else {
                    members.or(dose.members());
                }
                millis = Math.max(millis, dose.millis());
            }
        }
        for (FaultSwitches each : switches) {
            each.set(fault, members, millis);
        }
    }

    private record NodeControls(LocalNode node) implements MemberProcess.Controls {
        @Override
        public void start() {
            node.start();
        }

        @Override
        public void kill() {
            node.kill();
        }

        @Override
        public void pause() {
            node.pause();
        }

        @Override
        public void resume() {
            node.resume();
        }

        @Override
        public Optional<Process> process() {
            return node.process();
        }
    }
}
