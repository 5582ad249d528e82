package org.tallystick.stories;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.workload.Workload;
import org.tallystick.stories.rig.Hardware;
import org.tallystick.stories.rig.Playback;
import org.tallystick.stories.rig.Rig;
import org.tallystick.stories.rig.Trouble;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./tally story}. */
@Command(
        name = "tally story",
        mixinStandardHelpOptions = true,
        description = "Plays stories on simulated machines whose work takes time, and says which targets they meet.")
public final class StoryCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "Without one, it lists them.")
    private List<String> names = List.of();

    @Option(names = "--window", description = "Seconds in each row. Default: ${DEFAULT-VALUE}.")
    private int windowSeconds = Target.WINDOW_SECONDS;

    @Option(names = "--seed", description = "Other traffic, homes and chances.")
    private @Nullable Long seed;

    @Option(names = "--cores", description = "Of each node.")
    private @Nullable Double cores;

    @Option(names = "--thinning", description = "How many messages one stands for. 1 is the truest, and the slowest.")
    private @Nullable Integer thinning;

    @Option(names = "--line", description = "The MB that each node can send in a second. 0 leaves room to spare.")
    private @Nullable Double line;

    // Off by default, so a story's machines are all alike. Turn it on to come nearer to a real fleet: with two slow
    // members, peak had a p99 of 3 to 4 s, much as real runs did. See journal/stories-with-costs.md.
    @Option(
            names = "--slow",
            paramLabel = "MEMBER",
            split = ",",
            description = "Their cores have two thirds of the speed, throughout.")
    private List<Integer> slowMembers = List.of();

    @Option(names = "--notes", description = "Print what the nodes log, and each client's change of member.")
    private boolean showsNotes;

    @Option(
            names = "--follow",
            paramLabel = "CLIENT",
            description = "Print all that one client, such as publisher-7, sends and gets.")
    private String followed = "";

    @Option(
            names = "--work",
            description = "Print the messages and bytes sent, each thread's CPU, and the slowest slice's stages.")
    private boolean showsWork;

    @Option(names = "--slowest", description = "Print the ways of so many of each row's slowest messages.")
    private int slowest;

    public static void main(String[] args) {
        System.exit(new CommandLine(new StoryCommand()).execute(args));
    }

    @Override
    public Integer call() {
        if (names.isEmpty()
                || names.stream().anyMatch(name -> Stories.named(name).isEmpty())) {
            System.err.println("Name one or more of: "
                    + Stories.all().stream().map(Story::name).collect(Collectors.joining(" ")));
            return 2;
        }
        if (windowSeconds < 1 || slowest < 0 || (cores != null && !(cores > 0)) || (thinning != null && thinning < 1)) {
            System.err.println("--window, --cores, --thinning and --slowest take numbers above 0.");
            return 2;
        }
        if (line != null && !(line >= 0)) {
            System.err.println("--line takes a number from 0 on.");
            return 2;
        }
        if (!Workload.ALL_MEMBERS.containsAll(slowMembers)) {
            System.err.println("--slow takes members from 0 to 6.");
            return 2;
        }
        boolean areMet = true;
        for (String name : names) {
            Story story = Stories.named(name).orElseThrow();
            if (!slowMembers.isEmpty()) {
                story = story.with(new Trouble(
                        0, story.workload().seconds(), Trouble.Kind.SLOW_CORES, slowMembers, 67, List.of()));
            }
            areMet &= play(story.withSeed(
                            Objects.requireNonNullElse(seed, story.workload().seed()))
                    .on(new Hardware(
                            Objects.requireNonNullElse(cores, story.hardware().cores()),
                            Objects.requireNonNullElse(
                                    thinning, story.hardware().thinning()),
                            Objects.requireNonNullElse(line, story.hardware().narrowMegabytes()))));
        }
        return areMet ? 0 : 1;
    }

    private void print(String note) {
        if (showsNotes || (!followed.isEmpty() && (note.contains(followed + ":") || note.contains(followed + " ")))) {
            System.out.println(note);
        }
    }

    private boolean play(Story story) {
        long startNanos = System.nanoTime();
        Playback playback = story.play(new Rig.Watcher(this::print, followed));
        System.out.printf(
                Locale.ROOT,
                "%s, on %s, took %.0f s. Delays are in ms.%n",
                story.name(),
                story.hardware(),
                (System.nanoTime() - startNanos) / 1e9);
        System.out.print(StoryTable.of(playback, windowSeconds, showsWork));

        for (int from = 0; slowest > 0 && from < playback.seconds().size(); from += windowSeconds) {
            playback.liveTrips(from, from + windowSeconds)
                    .sorted(Comparator.comparingDouble(Playback.Trip::millis).reversed())
                    .limit(slowest)
                    .forEach(System.out::println);
        }
        List<Target.Reading> readings = story.judge(playback);
        readings.forEach(System.out::println);
        return readings.stream().allMatch(Target.Reading::isMet);
    }
}
