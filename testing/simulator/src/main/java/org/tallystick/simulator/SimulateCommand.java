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

    // Each mode from here to --cold is off by default, so that a seed without it replays as it did before the mode
    // was added. A mode gains coverage and not speed, so its comment says what it has found. What each adds to a run's
    // time was not measured.

    // Turn it on after a change to rights or governance. In 400 seeds its liars smuggled slices 85 times, and with the
    // check of rights taken out seed 13 failed. See journal/rights-under-a-lying-leader.md.
    @Option(
            names = "--politics",
            description = "Change rights and retention, and revoke credentials, during the faults.")
    private boolean hasPolitics;

    // Turn it on after a change to what a node answers, or to rights. See journal/guests.md.
    @Option(names = "--guests", description = "Admit guests, whose rights come and go, and who ask about all else.")
    private boolean hasGuests;

    // Turn it on after a change to keys, epochs or certificates. It caught four planted bugs, at seeds 1, 4, 21 and 34.
    // See journal/changing-the-roster.md.
    @Option(names = "--rosters", description = "Change keys and machines during the faults, and leak the retired keys.")
    private boolean changesRoster;

    // Turn it on after a change to quorums, views or certificates. See journal/growing-the-exchange.md.
    @Option(names = "--resizes", description = "Admit members and let members leave during the faults.")
    private boolean resizes;

    // Turn it on after a change to how a node rejoins. It was added since plain seeds had missed CON-1. How much more
    // it finds was not measured. See journal/bugs/bug-con-1.md.
    @Option(names = "--amnesia", description = "Lose disks in every storm, also while few know of a new topic.")
    private boolean losesManyDisks;

    // Turn it on after a change to checkpoints or retention. It was added for KN-2, and gives expired data 110 s more
    // to go. How much more it finds was not measured. See journal/bugs/bug-kn-2.md.
    @Option(
            names = "--clocks-apart",
            description = "Leave the members' clocks up to 28 s apart after the faults, and not 2 s.")
    private boolean leavesClocksApart;

    // Turn it on after a change to publisher IDs. It allows two minutes more for progress. Without a recovery it found
    // nothing in the runs of journal/checks/simulating-recoveries.md, and its gain was not measured by itself.
    @Option(names = "--expiring-ids", description = "Add publishers whose IDs expire, and outages that outlast those.")
    private boolean hasExpiringIds;

    // Turn it on after a change to reads of the latest value. Without a recovery it found nothing in the runs of
    // journal/checks/simulating-recoveries.md, and its gain was not measured by itself.
    @Option(names = "--registers", description = "Have other processes read back what has just been acknowledged.")
    private boolean readsRegisters;

    // Turn it on after a change to timeouts or pacing. No check then forbids accusations. Without a recovery it found
    // nothing in the runs of journal/checks/simulating-recoveries.md, and its gain was not measured by itself.
    @Option(names = "--links", description = "Give each member a distance of its own, and each link a width.")
    private boolean variesLinks;

    // Turn it on after a change to recovery. With --losses it found ten bugs, NEW-SIM-1 to 10, in over 4,000 seeds. See
    // journal/checks/simulating-recoveries.md.
    @Option(names = "--recoveries", description = "Lose more disks than a group can bear, and recover without a loss.")
    private boolean recovers;

    // Turn it on after a change to recovery, or to what a client does after a loss. Some checks then allow more. It
    // shares those ten finds with --recoveries. See journal/checks/simulating-recoveries.md.
    @Option(names = "--losses", description = "Lose any number of disks, and recover what is left.")
    private boolean losesBatches;

    // Turn it on after a change to encrypted topics, or to how a client reads the governance log. See
    // journal/encrypted-topics.md for what it has found.
    @Option(
            names = "--secrets",
            description = "Add an encrypted topic, and change its readers and revoke apps during the faults.")
    private boolean hasSecrets;

    // Turn it on after a change to the catalog, or to how clients find topics. See journal/growing-a-topic.md.
    @Option(names = "--growth", description = "Add partitions to topics during the faults.")
    private boolean hasGrowth;

    // Turn it on after a change to cold history, the store's reads or catching up. See journal/cold-history.md for what
    // it has found.
    @Option(names = "--cold", description = "Move history to object stores within seconds, and let those fail too.")
    private boolean goesCold;

    // Turn it on after a change to how a subscriber reads. See journal/mirrors.md.
    @Option(names = "--mirrors", description = "As --cold, and read backlogs from mirrors, some of which lie.")
    private boolean hasMirrors;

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

    // Off by default, because it changes what a seed means. Turn it on for a sweep, as tools/sweep does, to try the
    // modes together. See journal/warm-jvms-and-one-queue.md.
    @Option(names = "--mixed", description = "Let each seed draw further options, and groups, of its own.")
    private boolean isMixed;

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
            case GUESTS -> hasGuests;
            case ROSTERS -> changesRoster;
            case RESIZES -> resizes;
            case AMNESIA -> losesManyDisks;
            case CLOCKS_APART -> leavesClocksApart;
            case EXPIRING_IDS -> hasExpiringIds;
            case REGISTERS -> readsRegisters;
            case LINKS -> variesLinks;
            case RECOVERIES -> recovers;
            case LOSSES -> losesBatches;
            case SECRETS -> hasSecrets;
            case GROWTH -> hasGrowth;
            case COLD -> goesCold;
            case MIRRORS -> hasMirrors;
        };
    }

    private Simulation.Outcome run(long seed) {
        Mix chosen = new Mix(groups, variants());
        Mix mix = isMixed ? chosen.withMoreDrawnBy(seed) : chosen;
        if (isMixed && traces) {
            System.out.println(mix);
        }
        return Simulation.run(seed, mix.groups(), mix.variants(), traces ? System.out::println : null);
    }
}
