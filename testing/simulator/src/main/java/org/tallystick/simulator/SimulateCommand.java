package org.tallystick.simulator;

import java.util.Collections;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./tally simulate}. */
@Command(
        name = "tally simulate",
        mixinStandardHelpOptions = true,
        description = "Runs whole exchanges under random faults and lies, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEEDS = Pattern.compile("([0-9]{1,15})(?:\\.\\.([0-9]{1,15}))?");

    @Parameters(
            paramLabel = "SEEDS",
            defaultValue = "1..1000",
            description = "One seed, such as 42, or a range, such as 1..10000. Default: ${DEFAULT-VALUE}.")
    private String seeds;

    @Option(names = "--threads", description = "Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--groups", description = "How many groups each exchange has. Default: ${DEFAULT-VALUE}.")
    private int groups = 1;

    @Option(
            names = "--politics",
            description = "Change rights and retention, and revoke credentials, during the faults.")
    private boolean hasPolitics;

    @Option(names = "--rosters", description = "Change keys and machines during the faults, and leak the retired keys.")
    private boolean changesRoster;

    @Option(names = "--amnesia", description = "Lose disks in every storm, also while few know of a new topic.")
    private boolean losesManyDisks;

    @Option(
            names = "--clocks-apart",
            description = "Leave the members' clocks up to 28 s apart after the faults, and not 2 s.")
    private boolean leavesClocksApart;

    @Option(names = "--expiring-ids", description = "Add publishers whose IDs expire, and outages that outlast those.")
    private boolean hasExpiringIds;

    @Option(names = "--registers", description = "Have other processes read back what has just been acknowledged.")
    private boolean readsRegisters;

    @Option(names = "--links", description = "Give each member a distance of its own, and each link a width.")
    private boolean variesLinks;

    @Option(names = "--recoveries", description = "Lose more disks than a group can bear, and recover without a loss.")
    private boolean recovers;

    @Option(names = "--losses", description = "Lose any number of disks, and recover what is left.")
    private boolean losesBatches;

    @Option(
            names = "--costs",
            description = "Instead of faults, show what each of seven members' nodes costs with --groups.")
    private boolean showsCosts;

    @Option(names = "--trace", description = "Print all that happens. For one seed.")
    private boolean traces;

    @Option(
            names = "--fingerprints",
            description = "Print a hash of all that each seed sent, to show that a change of the code changed nothing.")
    private boolean printsFingerprints;

    @Option(names = "--keep-going", description = "Do not stop at the first seed that fails.")
    private boolean keepsGoing;

    public static void main(String[] args) {
        System.exit(new CommandLine(new SimulateCommand()).execute(args));
    }

    @Override
    public Integer call() throws Exception {
        var range = SEEDS.matcher(seeds);
        long first = range.matches() ? Long.parseLong(range.group(1)) : 0;
        long last = !range.matches() ? -1 : range.group(2) == null ? first : Long.parseLong(range.group(2));
        if (last < first || threads < 1 || groups < 1 || (traces && last > first)) {
            System.err.println(
                    "Give one seed or a rising range, such as 42 or 1..10000, and at least one thread and group."
                            + " --trace takes one seed.");
            return 2;
        }
        if (showsCosts) {
            System.out.println(GroupCosts.measure(7, groups).describe());
            return 0;
        }
        var seedResults = new SeedResults(last - first + 1);
        var next = new AtomicLong(first);
        Callable<Boolean> worker = () -> {
            for (long seed = next.getAndIncrement();
                    seed <= last && (keepsGoing || !seedResults.hasFailures());
                    seed = next.getAndIncrement()) {
                Simulation.Outcome outcome = run(seed);
                if (printsFingerprints) {
                    System.out.println("fingerprint %d %016x".formatted(seed, outcome.fingerprint()));
                }
                seedResults.add(outcome);
            }
            return true;
        };
        try (var pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
                done.get();
            }
        }
        seedResults.printSummary();
        return seedResults.hasFailures() ? 1 : 0;
    }

    private Set<Variant> variants() {
        return Stream.of(Variant.values()).filter(this::isChosen).collect(Collectors.toSet());
    }

    private boolean isChosen(Variant variant) {
        return switch (variant) {
            case POLITICS -> hasPolitics;
            case ROSTERS -> changesRoster;
            case AMNESIA -> losesManyDisks;
            case CLOCKS_APART -> leavesClocksApart;
            case EXPIRING_IDS -> hasExpiringIds;
            case REGISTERS -> readsRegisters;
            case LINKS -> variesLinks;
            case RECOVERIES -> recovers;
            case LOSSES -> losesBatches;
        };
    }

    private Simulation.Outcome run(long seed) {
        try {
            return Simulation.run(seed, groups, variants(), traces ? System.out::println : null);
        } catch (RuntimeException e) {
            throw new IllegalStateException("The simulator itself failed on seed " + seed, e);
        }
    }
}
