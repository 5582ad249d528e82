package org.tallystick.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.node.FaultyNodeMain;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/**
 * An exchange of node processes on this machine, to which faults can be applied and lifted, also overlapping.
 * Thread-safe.
 *
 * <p>An app's home, for {@link Fault#CENSOR}, and its site, for {@code rtt_ms}, are those of the member that issued its
 * credential. The nodes add the delays themselves, so every client uses the roster's own addresses.
 */
public final class FaultyExchange implements AutoCloseable {
    private final ExchangePlan plan;
    private final LocalExchange local;
    private final Set<Integer> numbers = new TreeSet<>();
    /** One for each process, by the number of its first group. */
    private final Map<Integer, FaultyMember> members = new TreeMap<>();

    private FaultyExchange(ExchangePlan plan, LocalExchange local) {
        this.plan = plan;
        this.local = local;
    }

    /** As {@link #start}, but each node is a {@link NodeInThisJvm}, so no fault can be applied. */
    public static FaultyExchange startInThisJvm(Path folder, int members) {
        return new FaultyExchange(
                ExchangePlan.of(folder, members).withFaults(Set.of()),
                LocalExchange.start(folder, members, NodeInThisJvm::new));
    }

    /** Starts every member, and returns once all are current. Founds the exchange first if the folder holds none. */
    public static FaultyExchange start(ExchangePlan plan) throws IOException, InterruptedException {
        if (!ExchangeFolder.exists(plan.folder())) {
            Founding.onLoopback(plan.folder(), plan.members());
        }
        FaultyExchange exchange = launch(
                plan,
                IntStream.range(0, ExchangeFolder.open(plan.folder()).nodeCount())
                        .boxed()
                        .toList());
        try {
            exchange.awaitCurrent();
            return exchange;
        } catch (RuntimeException e) {
            exchange.close();
            throw e;
        }
    }

    /**
     * Starts some nodes, by {@link ExchangeFolder#nodeNumber number}, of an exchange that is already founded, without waiting for them. Faults then reach only
     * these, so each machine must be told of each fault, with all of its members.
     */
    public static FaultyExchange launch(ExchangePlan plan, Collection<Integer> nodesHere) throws IOException {
        return launch(plan, nodesHere, List.of());
    }

    /** @param together those of which each member's share one process */
    public static FaultyExchange launch(ExchangePlan plan, Collection<Integer> nodesHere, Collection<Integer> together)
            throws IOException {
        ExchangeFolder folder = ExchangeFolder.open(plan.folder());
        var exchange = new FaultyExchange(plan, new LocalExchange(folder, launchFor(plan, folder), together));
        try {
            for (int node : nodesHere) {
                exchange.numbers.add(node);
                if (exchange.local.node(node).group() != folder.groupOf(node)) {
                    continue;
                }
                exchange.members.put(
                        node,
                        new FaultyMember(
                                folder, exchange.local.node(node), plan.faults().contains(Fault.STARVE)));
                exchange.local.node(node).start();
            }
            return exchange;
        } catch (IOException | RuntimeException e) {
            exchange.close();
            throw e;
        }
    }

    private static LaunchOptions launchFor(ExchangePlan plan, ExchangeFolder folder) {
        LaunchOptions shipped = LaunchOptions.standard().withJvmOptions(plan.jvmOptions());
        if (plan.rttMillis().isEmpty()
                && Set.of(Fault.PAUSE, Fault.WIPE, Fault.RESTART, Fault.STARVE, Fault.HOG)
                        .containsAll(plan.faults())) {
            return shipped;
        }
        return shipped.withMain(
                FaultyNodeMain.class,
                Stream.concat(
                                Stream.of(
                                        folder.path(),
                                        plan.liars().stream()
                                                .mapToLong(liar -> 1L << liar)
                                                .sum()),
                                plan.rttMillis().stream())
                        .map(Object::toString)
                        .toArray(String[]::new));
    }

    /** Waits until every member on this machine is current. */
    public void awaitCurrent() {
        numbers.forEach(local::awaitCurrent);
    }

    /** For the members' status and logs. Kill and pause only through {@link #begin}. */
    public LocalExchange local() {
        return local;
    }

    /** The exchange's files, and new credentials. */
    public ExchangeFolder folder() {
        return local.folder();
    }

    public Roster roster() {
        return local.roster();
    }

    /** The key with which this member issues credentials. */
    public SigningKey authority(int member) {
        return folder().authority(member);
    }

    /** Applies a fault to these members' nodes in every group, and returns once it is in force. {@code millis} is for those that {@link Fault#takesMillis}. */
    public ActiveFault begin(Fault fault, Collection<Integer> listed, long millis) {
        if (fault == Fault.CUT || fault == Fault.STARVE) {
            throw new IllegalArgumentException("The fault " + fault.label() + " has a method of its own.");
        }
        return apply(new FaultyMember.Dose(fault, setOf(listed), millis, 0), listed);
    }

    /** Begins a {@link Fault#CUT}: nothing that the listed members send reaches those in {@code to}. */
    public ActiveFault cut(Collection<Integer> listed, Collection<Integer> to) {
        return apply(new FaultyMember.Dose(Fault.CUT, setOf(to), 0, 0), listed);
    }

    /** Begins a {@link Fault#STARVE}, which leaves the listed members this percentage of what they used. */
    public ActiveFault starve(Collection<Integer> listed, double percent) {
        return apply(new FaultyMember.Dose(Fault.STARVE, setOf(listed), 0, percent), listed);
    }

    private ActiveFault apply(FaultyMember.Dose dose, Collection<Integer> listed) {
        if (!plan.faults().contains(dose.fault())) {
            throw new IllegalArgumentException(
                    "The exchange's plan does not allow for " + dose.fault().label() + ".");
        }
        if (dose.fault().isLie() && !plan.liars().containsAll(listed)) {
            throw new IllegalArgumentException("The exchange's plan lets only " + plan.liars() + " lie.");
        }
        BitSet all = setOf(listed);
        List<FaultyMember> here = members.entrySet().stream()
                .filter(node -> all.get(folder().memberOf(node.getKey())))
                .map(Map.Entry::getValue)
                .toList();
        return new Applied(dose, here);
    }

    private BitSet setOf(Collection<Integer> listed) {
        var set = new BitSet();
        listed.forEach(member -> set.set(Objects.checkIndex(member, plan.members())));
        return set;
    }

    public ActiveFault begin(Fault fault, Integer... listed) {
        return begin(fault, List.of(listed), 0);
    }

    /** Empty while the member is down. It changes at each restart. */
    public OptionalLong pid(int node) {
        return local.node(node).process().stream().mapToLong(Process::pid).findAny();
    }

    public Path dataFolder(int node) {
        return folder().dataFolder(folder().memberOf(node), folder().groupOf(node));
    }

    /** How many bytes the nodes had written but not yet synced when they crashed, and so lost. */
    public long unsyncedBytesLost() {
        return members.values().stream().mapToLong(FaultyMember::lostBytes).sum();
    }

    /** Describes each node process that ended without being killed. Any is a bug in the node. */
    public List<String> unexpectedExits() {
        return local.unexpectedExits();
    }

    /** Kills every node. The folder stays. */
    @Override
    public void close() {
        atOnce(members.values(), FaultyMember::close);
        local.close();
    }

    /** A power cut does not wait for one machine to die before it reaches the next. */
    private static void atOnce(Collection<FaultyMember> members, Consumer<FaultyMember> action) {
        members.stream()
                .map(member -> CompletableFuture.runAsync(() -> action.accept(member), Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static final class Applied implements ActiveFault {
        private final FaultyMember.Dose dose;
        private final List<FaultyMember> members;
        private final long firedBefore;
        private @Nullable Long firedInAll;
        private boolean hasEnded;

        Applied(FaultyMember.Dose dose, List<FaultyMember> members) {
            this.dose = dose;
            this.members = members;
            firedBefore = total();
            atOnce(members, member -> member.begin(dose));
            if (Set.of(Fault.PAUSE, Fault.CRASH, Fault.WIPE, Fault.RESTART).contains(dose.fault())) {
                // These fire at their start or never, and must not be credited with an overlapping one's count.
                firedInAll = total() - firedBefore;
            }
        }

        @Override
        public synchronized long fired() {
            return firedInAll != null ? firedInAll : total() - firedBefore;
        }

        @Override
        public boolean hasTakenHold() {
            return dose.fault() != Fault.RESTART || members.stream().noneMatch(FaultyMember::isRunning);
        }

        @Override
        public synchronized void end() {
            if (!hasEnded) {
                hasEnded = true;
                atOnce(members, member -> member.end(dose));
                firedInAll = fired();
            }
        }

        private long total() {
            return members.stream()
                    .mapToLong(member -> member.fired(dose.fault()))
                    .sum();
        }
    }
}
