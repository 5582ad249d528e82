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
 * Two members lie throughout, while accidents strike anyone. After each, every publisher must get on in every partition
 * unaided (P8). One loss of messages is so long that publisher IDs expire in it. {@code tools/storm} runs it.
 */
public final class OutageStorm {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);

    /** Each is told beside equivocation. MUTE leaves the five honest members to do everything alone. */
    private static final List<Fault> LIES =
            List.of(Fault.MUTE, Fault.TAMPER, Fault.CENSOR, Fault.STALE, Fault.DRAG, Fault.SPAM, Fault.STRIP_TAGS);

    /** Just before the first publishers renew their IDs. */
    private static final Duration LOSS_FROM = Duration.ofSeconds(130);

    /** Over half an ID's life, so that those which were about to be renewed expire with messages waiting. */
    private static final Duration LOSS = Duration.ofSeconds(185);

    private static final Duration LAST_ROUND = LOSS_FROM.plus(LOSS).plusSeconds(90);

    private final RecordedExchange recordedExchange;
    private final Random random;
    private final long seed;
    private final List<Integer> liars;
    private final List<Fault> lies = new ArrayList<>(LIES);
    private final List<TopicPartition> idle;
    private final Load named;
    private final ExpiringLoad expiring;
    private final long startNanos;
    private final Map<String, Long> slowestSeconds = new TreeMap<>();
    private int rounds;

    private OutageStorm(RecordedExchange recordedExchange, long seed) {
        this.recordedExchange = recordedExchange;
        this.seed = seed;
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        this.liars = some(2);
        Collections.shuffle(lies, random);
        var partitions = new ArrayList<TopicPartition>(recordedExchange.createTopic("early", 7));
        // Partitions beyond these have the least budget of publisher IDs.
        this.idle = recordedExchange.createTopic("idle", 520).subList(0, 14);
        partitions.addAll(recordedExchange.createTopic("late", 7));
        this.named = Load.start(recordedExchange, partitions);
        this.startNanos = System.nanoTime();
        this.expiring = new ExpiringLoad(recordedExchange, partitions, seed);
    }

    /** Takes an empty folder and a seed. */
    public static void main(String[] args) throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(Path.of(args[0]))) {
            System.out.println(
                    "Held, seed " + args[1] + ": " + new OutageStorm(recordedExchange, Long.parseLong(args[1])).run());
        }
    }

    private String run() throws Exception {
        try (named;
                expiring;
                var _ = recordedExchange.begin(Fault.EQUIVOCATE, liars.toArray(Integer[]::new))) {
            note("the liars are " + liars);
            LabelledPublisher visitor = expiring.forIdlePartitions();
            Wait.on(visitor.send(idle.getFirst(), 100));
            roundsUntil(LOSS_FROM.minusSeconds(20));
            Wait.until("the long loss was due", () -> elapsed().compareTo(LOSS_FROM) >= 0);
            round("long loss", () -> loseMessagesForLong(visitor));
            // Its ID has expired with messages waiting in partitions that never logged it. That must not hold up its
            // next.
            idle.forEach(partition -> visitor.send(partition, 100));
            round("power cut", this::cutPower);
            roundsUntil(LAST_ROUND);
            expiring.finish();
            Wait.until(() -> "all was answered for " + visitor, () -> visitor.outstanding() == 0);
            idle.forEach(partition ->
                    assertThat(Wait.on(visitor.send(partition, 100))).isTrue());
            // So that the readers pass whatever was logged late.
            named.awaitProgress();
        }
        HistoryVerdict historyVerdict = recordedExchange.judge();
        List<String> liarNames = liars.stream()
                .map(recordedExchange.exchange.roster()::memberName)
                .toList();
        AccusedMembers.requireOnly(liarNames, recordedExchange.exchange);
        assertThat(recordedExchange.memberChanges())
                .filteredOn(change -> change.reason() == MemberChange.Reason.LYING)
                .allMatch(change -> liarNames.contains(change.memberName()));
        assertThat(expiring.outcomes()).containsKeys("renewals", "messages that outlived an ID", "ID_EXPIRED");
        return "%d acknowledged, %d rounds, %s; most seconds until all had got on: %s"
                .formatted(historyVerdict.acknowledged(), rounds, expiring.outcomes(), slowestSeconds);
    }

    private void roundsUntil(Duration time) {
        while (elapsed().compareTo(time) < 0) {
            int millis = random.nextInt(2_000, 9_000);
            switch (random.nextInt(5)) {
                case 0 -> round("pause", () -> hold(Fault.PAUSE, some(random.nextInt(1, 5)), millis));
                case 1 -> round("kill", () -> hold(Fault.CRASH, some(random.nextInt(1, 5)), millis / 3));
                case 2 -> round("split", () -> hold(Fault.ISOLATE, some(random.nextInt(1, 4)), millis));
                case 3 -> round("short loss", () -> hold(Fault.MUTE, some(random.nextInt(3, 7)), millis));
                default -> round("power cut", this::cutPower);
            }
        }
    }

    private void round(String name, Runnable accident) {
        Fault lie = lies.get(rounds++ % lies.size());
        note(name + ", while the liars " + lie.label());
        try (ActiveFault _ = recordedExchange.exchange.begin(lie, liars, lie.takesMillis() ? 250 : 0)) {
            Wait.pass(Duration.ofMillis(random.nextInt(500, 2_000)));
            accident.run();
            Duration ended = elapsed();
            note("the accident is over");
            named.awaitProgress();
            expiring.awaitProgress();
            slowestSeconds.merge(name, elapsed().minus(ended).toSeconds(), Math::max);
        }
    }

    /** About 90 MB wait meanwhile, which is more than a replica holds uncertified on one member's word. */
    private void loseMessagesForLong(LabelledPublisher visitor) {
        Fault loss = seed % 2 == 0 ? Fault.LOSE_PROPOSALS : Fault.MUTE;
        List<Integer> senders = loss == Fault.MUTE ? some(random.nextInt(3, 5)) : ALL;
        note(loss.label() + " " + senders);
        recordedExchange.during(recordedExchange.begin(loss, senders.toArray(Integer[]::new)), () -> {
            idle.forEach(partition -> visitor.send(partition, 100));
            expiring.burst(360, 250_000);
            Wait.pass(LOSS);
        });
    }

    /** Slow syncs, so that the cut finds writes to lose. */
    private void cutPower() {
        try (ActiveFault _ = recordedExchange.exchange.begin(Fault.SLOW_DISK, ALL, 60)) {
            Wait.pass(Duration.ofMillis(random.nextInt(300, 900)));
            hold(Fault.CRASH, ALL, 500);
        }
    }

    private void hold(Fault fault, List<Integer> members, int millis) {
        note(fault.label() + " " + members);
        recordedExchange.during(
                recordedExchange.begin(fault, members.toArray(Integer[]::new)),
                () -> Wait.pass(Duration.ofMillis(millis)));
    }

    private List<Integer> some(int count) {
        var members = new ArrayList<>(ALL);
        Collections.shuffle(members, random);
        return members.subList(0, count);
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private void note(String event) {
        System.out.printf(
                "%tT, %d s in: %s%n", System.currentTimeMillis(), elapsed().toSeconds(), event);
    }
}
