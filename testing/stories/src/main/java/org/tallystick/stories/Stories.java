package org.tallystick.stories;

import static org.tallystick.stories.Target.allAreBack;
import static org.tallystick.stories.Target.allWithin;
import static org.tallystick.stories.Target.carriesAtLeast;
import static org.tallystick.stories.Target.everyPartitionResumes;
import static org.tallystick.stories.Target.jobWithin;
import static org.tallystick.stories.Target.noLeaderChanges;
import static org.tallystick.stories.Target.noMessageOver;
import static org.tallystick.stories.Target.normalAfterBacklog;
import static org.tallystick.stories.Target.othersWithin;
import static org.tallystick.stories.Target.p99Within;
import static org.tallystick.stories.Target.unaffectedWithin;
import static org.tallystick.stories.rig.Trouble.Kind.CENSOR;
import static org.tallystick.stories.rig.Trouble.Kind.CRASH;
import static org.tallystick.stories.rig.Trouble.Kind.CUT;
import static org.tallystick.stories.rig.Trouble.Kind.DRAG;
import static org.tallystick.stories.rig.Trouble.Kind.EQUIVOCATE;
import static org.tallystick.stories.rig.Trouble.Kind.ISOLATE;
import static org.tallystick.stories.rig.Trouble.Kind.PAUSE;
import static org.tallystick.stories.rig.Trouble.Kind.SINGLE_OUT;
import static org.tallystick.stories.rig.Trouble.Kind.SLOW_CORES;
import static org.tallystick.stories.rig.Trouble.Kind.SLOW_DISK;
import static org.tallystick.stories.rig.Trouble.Kind.SPAM;
import static org.tallystick.stories.rig.Trouble.Kind.STALE;
import static org.tallystick.stories.rig.Trouble.Kind.STARVE;
import static org.tallystick.stories.rig.Trouble.Kind.TAMPER;
import static org.tallystick.stories.rig.Trouble.Kind.WIPE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallystick.bench.workload.Workload;
import org.tallystick.bench.workload.WorkloadParser;
import org.tallystick.stories.rig.Hardware;
import org.tallystick.stories.rig.Trouble;

/** The workloads of the same names at the small size, cut short. Nearly all have 6,000 partitions, and all are calm for 5 s. */
final class Stories {
    private static final int CALM = 5;

    /** Four hyperthreads do about the work of three cores. */
    private static final int CORES = 3;

    private static final Hardware SMALL = new Hardware(CORES, 25);

    private static final String TRADE = """
              - name: trade
                topics: 400
                partitions: 15
                publishers: 2
                skew: [1.0, 1.0, 0.5]
                rate: %s
                size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
                resend: %s
                subscribers: %s
            """;
    private static final String FOUR_COPIES = "[{copies: 4, split: 25}]";

    private static final String JOB = """
              - {name: job, topics: %d, partitions: %d, publishers: %d, rate: %s, burst: %d, size: [[1, 512, 1536]],
                 subscribers: %s}
            """;

    private Stories() {}

    static List<Story> all() {
        var all = new ArrayList<Story>();
        all.add(new Story("quiet", workload(10, trade(250)), List.of(), new Hardware(CORES, 1), List.of()));
        all.add(atPeak("peak", 10, List.of(), noLeaderChanges(0, 10)));
        all.addAll(freezes());
        all.addAll(lies());
        all.addAll(grayFailures());
        all.addAll(outages());
        all.addAll(overloads());
        return all;
    }

    static Optional<Story> named(String name) {
        return all().stream().filter(story -> story.name().equals(name)).findFirst();
    }

    private static List<Story> freezes() {
        return List.of(
                atPeak(
                        "pause",
                        35,
                        List.of(Trouble.of(5, 7, PAUSE, 4), Trouble.of(21, 7, PAUSE, 0, 5)),
                        noMessageOver(600, 2, 20),
                        noMessageOver(1000, 20, 35),
                        unaffectedWithin(1.5, CALM, 5, 35)),
                atPeak(
                        "hiccups",
                        20,
                        List.of(
                                Trouble.of(5, 0.4, PAUSE, 2),
                                Trouble.of(10, 1.1, PAUSE, 5),
                                Trouble.of(15, 0.5, PAUSE, 2)),
                        noMessageOver(600, 2, 20),
                        unaffectedWithin(1.5, CALM, 5, 20)),
                narrow(),
                // Either trouble alone holds no message for over 1.4 s.
                atPeak(
                        "bare-quorum",
                        17,
                        List.of(Trouble.of(3, 14, SLOW_CORES, 2).by(50), Trouble.of(5, 7, PAUSE, 0, 5)),
                        noMessageOver(5000, 2, 17)));
    }

    /** In the calm the mean line is three quarters full. The other six carry the load while one member is frozen. */
    private static Story narrow() {
        return new Story(
                "narrow",
                workload(35, """
              - name: trade
                topics: 100
                partitions: 7
                publishers: 1
                skew: [0.5, 1.0, 0.5]
                rate: [[0, 1200], [1, 12000]]
                size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
                subscribers: [{copies: 4, split: 14}]
            """),
                List.of(Trouble.of(5, 7, PAUSE, 4)),
                new Hardware(CORES, 30, 26),
                List.of(noMessageOver(1000, 22, 35)));
    }

    private static List<Story> lies() {
        return List.of(
                lie("equivocate", 10, Trouble.of(5, 10, EQUIVOCATE, 1, 6)),
                lie("tamper", 10, Trouble.of(5, 10, TAMPER, 1, 6)),
                lie("censor", 10, Trouble.of(5, 10, CENSOR, 1, 6)),
                lie("stale", 10, Trouble.of(5, 10, STALE, 1, 6)),
                lie(
                        "drag",
                        10,
                        Trouble.of(5, 10, DRAG, 1).by(600),
                        Trouble.of(5, 10, SLOW_DISK, 6).by(100)),
                lie("spam", 10, Trouble.of(5, 10, SPAM, 1, 6)),
                lie("relapse", 45, Trouble.of(5, 45, DRAG, 0).by(250)),
                lie("relapse-censor", 45, Trouble.of(5, 45, CENSOR, 0, 2)),
                atPeak(
                        "single-out",
                        15,
                        List.of(Trouble.of(5, 10, SINGLE_OUT, 3).to(1).by(700)),
                        noMessageOver(1500, 2, 15),
                        noMessageOver(500, 10, 15)));
    }

    private static Story lie(String name, int seconds, Trouble... troubles) {
        int end = CALM + seconds;
        return atPeak(
                name, end + 2, List.of(troubles), noMessageOver(1500, 2, end + 2), allWithin(1.5, CALM, CALM + 5, end));
    }

    private static List<Story> grayFailures() {
        return List.of(
                gray("cut", Trouble.of(5, 10, CUT, 1, 4).to(0, 6)),
                gray("deaf", Trouble.of(5, 10, CUT, 0, 1, 2, 3, 4, 6).to(5)),
                gray("slow-machines", Trouble.of(5, 15, SLOW_CORES, 2, 5).by(50)),
                gray("starve", Trouble.of(5, 10, STARVE, 3).by(60)),
                gray("starve-two", Trouble.of(5, 10, STARVE, 2, 5).by(35)));
    }

    private static Story gray(String name, Trouble trouble) {
        return atPeak(name, 20, List.of(trouble), noMessageOver(1000, 2, 20), allWithin(3, CALM, 8, 20));
    }

    private static List<Story> outages() {
        return List.of(
                new Story(
                        "split",
                        workload(25, trade(15_000)),
                        List.of(Trouble.of(5, 12, ISOLATE, 1, 2, 3)),
                        SMALL,
                        List.of(everyPartitionResumes(2000, 17, 25))),
                new Story(
                        "blackout",
                        workload(20, trade(15_000)),
                        List.of(Trouble.of(5, 4, CRASH, 0, 1, 2, 3, 4, 5, 6)),
                        SMALL,
                        List.of(everyPartitionResumes(4000, 9, 20))),
                // Before the power cut, the nodes carry this load on three quarters of what they have.
                new Story(
                        "starved-blackout",
                        workload(55, trade(1_000)),
                        List.of(Trouble.of(5, 5, CRASH, 0, 1, 2, 3, 4, 5, 6)),
                        new Hardware(0.3, 20),
                        List.of(everyPartitionResumes(60_000, 10, 20))),
                new Story(
                        "retries",
                        resending(30, 0.15),
                        List.of(Trouble.of(12, 12, ISOLATE, 2, 3, 5)),
                        SMALL,
                        List.of(everyPartitionResumes(2000, 24, 30))),
                new Story(
                        "resends",
                        resending(15, 0.15),
                        List.of(),
                        SMALL,
                        List.of(p99Within(
                                1.2, new Story("no-resends", resending(15, 0), List.of(), SMALL, List.of()), 8, 15))));
    }

    private static Workload resending(int seconds, double share) {
        return workload(seconds, TRADE.formatted("[[0, 1800], [1, 18000]]", share, FOUR_COPIES));
    }

    private static List<Story> overloads() {
        return List.of(
                storm("storm-one-core", 1, 90),
                storm("storm-two-cores", 2, 60),
                new Story(
                        "flood",
                        workload(
                                10,
                                trade(400),
                                JOB.formatted(2, 32, 12, during(5, 10, 150_000), 10, "[{copies: 1, split: 8}]")),
                        List.of(),
                        SMALL,
                        List.of(othersWithin(2, CALM, 5, 10))),
                new Story(
                        "one-writer",
                        workload(
                                8,
                                trade(2000),
                                JOB.formatted(1, 1, 1, during(5, 8, 28_000), 40, "[{copies: 2, split: 1}]")),
                        List.of(),
                        new Hardware(CORES, 1),
                        List.of(othersWithin(2, CALM, 5, 8), jobWithin(2, 5, 8))),
                // They are away for a sixth of the workload's time, and have a sixth of its time to come back.
                massReturn("mass-return"),
                massReturn("hard-return", Trouble.of(20, 2, WIPE, 3), Trouble.of(22, 18, TAMPER, 6)));
    }

    private static Story massReturn(String name, Trouble... troubles) {
        return new Story(
                name,
                workload(
                        40,
                        TRADE.formatted(
                                "[[0, 2500], [1, 25000]]",
                                0.005,
                                "[{copies: 1, split: 40}, {copies: 4, split: 40, offline: [[5, 25]]}]")),
                List.of(troubles),
                SMALL,
                List.of(allWithin(2, CALM, 25, 40), allAreBack(10_000, 25)));
    }

    private static Story storm(String name, int cores, int seconds) {
        return new Story(
                name,
                workload(seconds, """
              - name: trade
                topics: 400
                partitions: 15
                publishers: 2
                rate: [[5, 2000], [5, 30000], [35, 30000], [35, 2000]]
                size: [[1, 256, 1792]]
                subscribers: [{copies: 1, split: 100}]
            """),
                List.of(Trouble.of(15, 8, PAUSE, 1), Trouble.of(25, 8, PAUSE, 3, 4)),
                new Hardware(cores, 20),
                List.of(noLeaderChanges(0, 15), carriesAtLeast(0.7, 15, 35), normalAfterBacklog(CALM, 35)));
    }

    private static Story atPeak(String name, int seconds, List<Trouble> troubles, Target... targets) {
        return new Story(name, workload(seconds, trade(25_000)), troubles, SMALL, List.of(targets));
    }

    private static String trade(int rate) {
        return TRADE.formatted("[[0, %d], [1, %d]]".formatted(rate / 10, rate), 0.005, FOUR_COPIES);
    }

    private static String during(int from, int to, int rate) {
        return "[[%d, 0], [%d, %d], [%d, %d], [%d, 0]]".formatted(from, from, rate, to, rate, to);
    }

    private static Workload workload(int seconds, String... streams) {
        return WorkloadParser.parse("seed: 1\nseconds: %d\nwarmup: 2\ntimeout: 20\nstreams:\n%s"
                .formatted(seconds, String.join("", streams)));
    }
}
