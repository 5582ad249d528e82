package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/**
 * Failures that are neither up nor down, mixed with floods, power cuts and lost disks. With an odd seed two members also lie.
 * Publishing must get on after each accident, and during it if it leaves five honest members alone (P8). {@code tools/storm} runs it.
 */
public final class GrayStorm {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);
    private static final Duration LAST_ROUND = Duration.ofSeconds(165);

    private static final List<Fault> LIES = List.of(
            Fault.EQUIVOCATE,
            Fault.TAMPER,
            Fault.CENSOR,
            Fault.STALE,
            Fault.DRAG,
            Fault.SPAM,
            Fault.STRIP_TAGS,
            Fault.WITHHOLD_VOTES);

    private enum Accident {
        ONE_WAY_CUT,
        DEAFNESS,
        STARVATION,
        SLOW_HOME,
        STUTTER,
        FLOOD,
        FLOOD_AND_POWER_CUT,
        NO_QUORUM,
        EMPTY_DISK,
        OLD_DISK
    }

    private final RecordedExchange recordedExchange;
    private final Path folder;
    private final Random random;
    private final List<Integer> liars;
    private final List<Integer> honest;
    private final Load named;
    private final ExpiringLoad expiring;

    /** One publisher writes all of these partitions, so its next sequence number shows how much a member holds. */
    private final List<TopicPartition> probed;

    private final RecordedPublisher prober;
    private final List<RecordedPublisher.Sent> earliest;
    private final long startNanos = System.nanoTime();
    private final Map<String, Long> fired = new TreeMap<>();
    private final Map<Accident, Long> slowestSeconds = new TreeMap<>();
    private int rounds;

    private GrayStorm(RecordedExchange recordedExchange, Path folder, long seed) {
        this.recordedExchange = recordedExchange;
        this.folder = folder;
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        this.liars = some(ALL, seed % 2 == 0 ? 0 : 2);
        this.honest = without(ALL, liars);
        List<TopicPartition> partitions = recordedExchange.createTopic("trade", 21);
        this.probed = recordedExchange.createTopic("probed", 7);
        this.prober = recordedExchange.publisherAt(honest.getFirst());
        this.earliest = prober.publishToEach(probed);
        this.named = Load.start(recordedExchange, partitions);
        this.expiring = new ExpiringLoad(recordedExchange, partitions, seed);
    }

    /** Takes an empty folder and a seed. */
    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            System.out.println("Held, seed " + args[1] + ": "
                    + new GrayStorm(recordedExchange, folder, Long.parseLong(args[1])).run());
        }
    }

    private String run() throws Exception {
        try (named;
                expiring) {
            note("the liars are " + liars);
            if (!liars.isEmpty()) {
                recordedExchange.during(begin(Fault.TAMPER, liars), named::awaitProgress);
            }
            var deck = new ArrayList<Accident>();
            while (elapsed().compareTo(LAST_ROUND) < 0) {
                if (deck.isEmpty()) {
                    Collections.addAll(deck, Accident.values());
                    Collections.shuffle(deck, random);
                }
                round(deck.removeLast());
            }
            expiring.finish();
            // So that the readers pass whatever was logged late.
            named.awaitProgress();
        }
        note("all is answered, and the read-back begins");
        HistoryVerdict historyVerdict = recordedExchange.judge();
        List<String> liarNames = liars.stream()
                .map(recordedExchange.exchange.roster()::memberName)
                .toList();
        AccusedMembers.requireOnly(liarNames, recordedExchange.exchange);
        assertThat(recordedExchange.memberChanges())
                .filteredOn(change -> change.reason() == MemberChange.Reason.LYING)
                .allMatch(change -> liarNames.contains(change.memberName()));
        return "%d acknowledged, %d rounds, liars %s, %s; fired: %s; most seconds until all had got on: %s"
                .formatted(historyVerdict.acknowledged(), rounds, liars, expiring.outcomes(), fired, slowestSeconds);
    }

    private void round(Accident accident) {
        rounds++;
        // A member that has forgotten its votes is one of the two that may be faulty.
        boolean losesDisk = accident == Accident.EMPTY_DISK || accident == Accident.OLD_DISK;
        List<Integer> lying = losesDisk ? some(liars, Math.min(1, liars.size())) : liars;
        List<Fault> lies = some(LIES, lying.isEmpty() ? 0 : 2);
        note(accident + ", while " + lying + " tell " + lies);
        List<ActiveFault> told = lies.stream()
                .map(lie -> recordedExchange.exchange.begin(lie, lying, lie.takesMillis() ? 350 : 0))
                .toList();
        pass(500, 1_500);
        strike(accident);
        note("the accident is over");
        awaitProgress(accident);
        Wait.onAll(earliest.stream().map(sent -> prober.resend(sent).receipt()).toList());
        for (int n = 0; n < told.size(); n++) {
            end(lies.get(n), told.get(n));
        }
        if (losesDisk) {
            awaitEveryVote();
        }
    }

    private void strike(Accident accident) {
        List<Integer> victims = some(ALL, random.nextInt(1, 3));
        List<Integer> others = without(ALL, victims);
        var exchange = recordedExchange.exchange;
        note("the victims are " + victims);
        switch (accident) {
            case ONE_WAY_CUT ->
                endure(accident, victims, Fault.CUT, exchange.cut(victims, some(others, random.nextInt(1, 6))));
            case DEAFNESS ->
                endure(accident, victims, Fault.CUT, exchange.cut(some(others, random.nextInt(2, 6)), victims));
            case STARVATION ->
                endure(accident, victims, Fault.STARVE, exchange.starve(victims, random.nextInt(10, 60)));
            case SLOW_HOME ->
                endure(
                        accident,
                        victims,
                        Fault.SLOW_DISK,
                        exchange.begin(Fault.SLOW_DISK, victims, random.nextInt(150, 1_200)));
            case STUTTER -> {
                for (int n = 0; n < 10; n++) {
                    recordedExchange.during(
                            begin(Fault.PAUSE, n % 3 == 2 ? some(ALL, 2) : victims), () -> pass(100, 1_200));
                    pass(50, 400);
                }
            }
            case FLOOD -> {
                ActiveFault cut = exchange.cut(victims, some(others, 2));
                flood();
                endure(accident, victims, Fault.CUT, cut);
            }
            case FLOOD_AND_POWER_CUT -> {
                ActiveFault slow = exchange.begin(Fault.SLOW_DISK, ALL, 60);
                flood();
                pass(300, 1_500);
                recordedExchange.during(begin(Fault.CRASH, ALL), () -> end(Fault.SLOW_DISK, slow));
            }
            case NO_QUORUM -> {
                Fault fault = some(List.of(Fault.ISOLATE, Fault.PAUSE, Fault.CRASH), 1)
                        .getFirst();
                recordedExchange.during(begin(fault, some(ALL, 3)), this::expectNoAcknowledgement);
            }
            case EMPTY_DISK -> {
                int member = some(honest, 1).getFirst();
                bringBack(member, begin(Fault.WIPE, List.of(member)));
            }
            case OLD_DISK -> {
                int member = some(honest, 1).getFirst();
                Path data = exchange.dataFolder(member);
                Path backup = folder.resolve("backup-" + rounds);
                recordedExchange.during(
                        begin(Fault.CRASH, List.of(member)), () -> ReturningMemberTest.copy(data, backup));
                // The backup must lack votes that the others have seen.
                String name = exchange.roster().memberName(member);
                Wait.until(
                        name + " had voted again",
                        () -> prober.publishToEach(probed).stream()
                                .anyMatch(
                                        sent -> sent.receipt().join().signers().contains(member)));
                RecordedExchange.Episode down = begin(Fault.CRASH, List.of(member));
                ReturningMemberTest.restore(backup, data);
                bringBack(member, down);
            }
        }
    }

    private void endure(Accident accident, List<Integer> victims, Fault fault, ActiveFault active) {
        pass(4_000, 9_000);
        if (without(honest, victims).size() >= 5) {
            awaitProgress(accident);
        }
        end(fault, active);
    }

    /** It must give no unmarked stale answer. Where nobody lies it returns as the fifth, and must withhold its vote. */
    private void bringBack(int member, RecordedExchange.Episode absence) {
        prober.publishToEach(probed);
        var ends = recordedExchange.acknowledgedEnds();
        ends.keySet().retainAll(probed);
        Runnable answer = () -> {
            try (var probe = new StalenessProbe(recordedExchange, member, prober.app(), ends)) {
                absence.close();
                probe.awaitCompleteAnswers();
            }
        };
        if (liars.isEmpty()) {
            recordedExchange.during(begin(Fault.CRASH, some(without(ALL, List.of(member)), 2)), () -> {
                answer.run();
                expectNoAcknowledgement();
            });
        } else {
            answer.run();
        }
    }

    private void expectNoAcknowledgement() {
        var waiting = prober.sendToEach(probed);
        Wait.pass(Wait.REFUSAL_WATCH);
        assertThat(waiting)
                .as("sent with no quorum that remembers its votes")
                .noneMatch(sent -> sent.receipt().isDone());
    }

    private void flood() {
        expiring.burst(200, 250_000);
        expiring.burst(8_000, 400);
    }

    private void awaitProgress(Accident accident) {
        Duration from = elapsed();
        named.awaitProgress();
        expiring.awaitProgress();
        Duration taken = elapsed().minus(from);
        note("all had got on after " + taken.toMillis() + " ms");
        slowestSeconds.merge(accident, taken.toSeconds(), Math::max);
    }

    private void awaitEveryVote() {
        ALL.forEach(recordedExchange::awaitCurrent);
        Wait.until(() -> "every member could vote everywhere: " + recordedExchange.statuses(), () -> {
            var statuses = recordedExchange.statuses().values();
            return statuses.size() == ALL.size() && statuses.stream().allMatch(status -> status.abstaining() == 0);
        });
    }

    private RecordedExchange.Episode begin(Fault fault, List<Integer> members) {
        note(fault.label() + " " + members);
        fired.merge(fault.label(), 1L, Long::sum);
        return recordedExchange.begin(fault, members.toArray(Integer[]::new));
    }

    private void end(Fault fault, ActiveFault active) {
        active.end();
        fired.merge(fault.label(), active.fired(), Long::sum);
    }

    private void pass(int leastMillis, int mostMillis) {
        Wait.pass(Duration.ofMillis(random.nextInt(leastMillis, mostMillis)));
    }

    private <T> List<T> some(List<T> from, int count) {
        var shuffled = new ArrayList<>(from);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    private static List<Integer> without(List<Integer> members, List<Integer> left) {
        return members.stream().filter(member -> !left.contains(member)).toList();
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private void note(String event) {
        System.out.printf(
                "%tT, %d s in: %s%n", System.currentTimeMillis(), elapsed().toSeconds(), event);
    }
}
