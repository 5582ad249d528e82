package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.local.ExchangeFolder;

/**
 * Follows docs/guides/recovery.md twice while the same clients go on publishing and reading. First three members lose their
 * disks at once, and some restore old backups. Then one does, while two liars withhold their votes and their reports. Two
 * members that hold each acknowledged message report both times, so nothing may be lost. {@code tools/storm} runs it.
 */
public final class RecoveryStorm {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);

    private final RecordedExchange recordedExchange;
    private final Path folder;
    private final ExchangeFolder files;
    private final Random random;
    private final Load named;
    private final ExpiringLoad expiring;
    private final List<Long> secondsToResume = new ArrayList<>();

    private RecoveryStorm(RecordedExchange recordedExchange, Path folder, long seed) {
        this.recordedExchange = recordedExchange;
        this.folder = folder;
        this.files = recordedExchange.exchange.folder();
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        recordedExchange.createTopic("idle", 200);
        List<TopicPartition> partitions = recordedExchange.createTopic("trade", 21);
        this.named = Load.start(recordedExchange, partitions);
        this.expiring = new ExpiringLoad(recordedExchange, partitions, seed);
    }

    /** Takes an empty folder and a seed. */
    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            System.out.println("Held, seed " + args[1] + ": "
                    + new RecoveryStorm(recordedExchange, folder, Long.parseLong(args[1])).run());
        }
    }

    private String run() throws Exception {
        List<Integer> liars = shuffled(ALL).subList(0, 2);
        List<Integer> honest =
                shuffled(ALL.stream().filter(member -> !liars.contains(member)).toList());
        try (named;
                expiring) {
            awaitProgress();
            loseThreeDisks();
            recover(1, ALL, "");
            awaitVoting(ALL);
            try (var _ = begin(Fault.EQUIVOCATE, liars);
                    var _ = begin(Fault.TAMPER, liars)) {
                awaitProgress();
                note("the liars " + liars + " fall silent, and " + honest.getFirst() + " loses its disk");
                try (var _ = begin(Fault.MUTE, liars)) {
                    begin(Fault.WIPE, honest.subList(0, 1)).close();
                    awaitHalt();
                }
                // They come back to the old views with all that they hold, and have never reported.
                recover(2, honest, " --without " + String.join(",", names(liars)));
                awaitVoting(honest);
                recordedExchange.during(begin(Fault.CRASH, liars), this::awaitProgress);
            }
            expiring.finish();
            named.awaitProgress();
        }
        HistoryVerdict historyVerdict = recordedExchange.judge();
        AccusedMembers.requireOnly(names(liars), recordedExchange.exchange);
        assertThat(tally("recover list --timeout 180")).contains("Recovery 1 of", "Recovery 2 of");
        return "%d acknowledged, %s; seconds from each enactment until all had got on: %s"
                .formatted(historyVerdict.acknowledged(), expiring.outcomes(), secondsToResume);
    }

    /** Slow syncs at two of the other four, so that the newest acknowledgements rest on all three of the lost disks. */
    private void loseThreeDisks() {
        List<Integer> members = shuffled(ALL);
        List<Integer> restored = members.subList(0, random.nextInt(4));
        for (int member : restored) {
            recordedExchange.during(
                    recordedExchange.begin(Fault.CRASH, member),
                    () -> ReturningMemberTest.copy(recordedExchange.exchange.dataFolder(member), backupOf(member)));
            recordedExchange.awaitCurrent(member);
        }
        awaitProgress();
        note(members.subList(0, 3) + " lose their disks, and " + restored + " restore backups");
        Fault lag = random.nextBoolean() ? Fault.SLOW_DISK : Fault.CRASH;
        try (ActiveFault _ = recordedExchange.exchange.begin(lag, members.subList(3, 5), lag.takesMillis() ? 700 : 0)) {
            awaitProgress();
            Wait.pass(Duration.ofMillis(random.nextInt(1_000, 3_000)));
            recordedExchange.during(
                    begin(Fault.WIPE, members.subList(0, 3)),
                    () -> restored.forEach(member ->
                            ReturningMemberTest.copy(backupOf(member), recordedExchange.exchange.dataFolder(member))));
        }
        awaitHalt();
    }

    /** Members report and enact one at a time, and run in between. The power fails once the fifth has started again. */
    private void recover(int number, List<Integer> members, String without) {
        String shared = "recovery-" + number;
        for (int member : shuffled(members)) {
            onStopped(member, "report %s " + shared + " --number " + number);
        }
        for (int member : shuffled(members)) {
            onStopped(member, "supply %s " + shared);
        }
        for (int member : shuffled(members).subList(0, 5)) {
            assertThat(tally("recover sign %s --roster %s --authority %s%s"
                            .formatted(shared, files.rosterFile(), files.authorityFile(member), without)))
                    .contains("with a loss: 0");
        }
        List<Integer> order = shuffled(members);
        for (int member : order) {
            onStopped(member, "enact %s " + shared);
            if (member == order.get(4)) {
                Wait.pass(Duration.ofMillis(random.nextInt(1_000, 6_000)));
                note("power cut");
                begin(Fault.CRASH, ALL).close();
            }
        }
        long enactedNanos = System.nanoTime();
        awaitProgress();
        secondsToResume.add(Duration.ofNanos(System.nanoTime() - enactedNanos).toSeconds());
        tally("recover record %s --timeout 180 --authority %s"
                .formatted(shared, files.authorityFile(members.getFirst())));
    }

    private void onStopped(int member, String step) {
        recordedExchange.during(
                recordedExchange.begin(Fault.CRASH, member),
                () -> tally("recover " + step.formatted(files.configFile(member))));
    }

    /** Shows that the recovery is needed. It also gives the emptied nodes some time to catch up, but perhaps not enough. */
    private void awaitHalt() {
        var unanswered = recordedExchange.publisherAt(0).send(new TopicPartition("trade", 0));
        Wait.pass(Duration.ofMillis(random.nextInt(3_000, 10_000)));
        assertThat(unanswered.receipt()).isNotDone();
    }

    private void awaitProgress() {
        named.awaitProgress();
        expiring.awaitProgress();
        note("all have got on");
    }

    private void awaitVoting(List<Integer> members) {
        Wait.until(() -> members + " voted: " + recordedExchange.statuses(), () -> {
            Map<Integer, NodeStatus> statuses = recordedExchange.statuses();
            return members.stream().map(statuses::get).allMatch(status -> status != null && status.abstaining() == 0);
        });
    }

    private RecordedExchange.Episode begin(Fault fault, List<Integer> members) {
        return recordedExchange.begin(fault, members.toArray(Integer[]::new));
    }

    private List<String> names(List<Integer> members) {
        return members.stream().map(files.roster()::memberName).toList();
    }

    private Path backupOf(int member) {
        return folder.resolve("backup-" + member);
    }

    private List<Integer> shuffled(List<Integer> members) {
        var copy = new ArrayList<>(members);
        Collections.shuffle(copy, random);
        return copy;
    }

    private String tally(String arguments) {
        note("tally " + arguments);
        var environment = Map.of("TALLY_PROFILE", files.profileFile().toString(), "TALLY_NO_BUILD", "1");
        return TallyProcess.tally(folder, environment, arguments)
                .finish()
                .succeeded()
                .out();
    }

    private static void note(String event) {
        System.out.printf("%tT %s%n", System.currentTimeMillis(), event);
    }
}
