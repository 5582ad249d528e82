package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.RosterFile;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.FreePorts;

/**
 * Two members rotate their node keys, and a liar loses its seat. All the while another member is down and apps that know
 * only the founding roster trade, and the power fails during each change. {@code tools/storm} runs it.
 */
public final class RosterStorm {
    private static final Integer[] ALL = {0, 1, 2, 3, 4, 5, 6};

    private final RecordedExchange recordedExchange;
    private final Path folder;
    private final ExchangeFolder files;
    private final Random random;
    private final TallyClient clerk;
    private final Queue<Receipt> receipts = new ConcurrentLinkedQueue<>();
    private final List<Integer> honest = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6));
    private final int liar;
    private final int down;
    private int epoch;
    private int cutsBeforeTheAnswer;

    private RosterStorm(RecordedExchange recordedExchange, Path folder, long seed) {
        this.recordedExchange = recordedExchange;
        this.folder = folder;
        this.files = recordedExchange.exchange.folder();
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        this.clerk = recordedExchange.connect(recordedExchange.newApp(0), ClientOptions.DEFAULT);
        Collections.shuffle(honest, random);
        this.liar = honest.removeLast();
        honest.add(0);
        Collections.shuffle(honest, random);
        this.down = honest.getLast();
        recordedExchange.leaveReceiptsTo(receipts::add);
    }

    /** Takes an empty folder and a seed. */
    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            System.out.println("Held, seed " + args[1] + ": "
                    + new RosterStorm(recordedExchange, folder, Long.parseLong(args[1])).run());
        }
    }

    private String run() throws Exception {
        Files.copy(files.rosterFile(), latestFile());
        recordedExchange.createTopic("idle", 200);
        List<TopicPartition> partitions = recordedExchange.createTopic("trade", 21);
        RecordedPublisher leaversApp = recordedExchange.publisherAt(liar);
        List<RecordedPublisher.Sent> first;
        RecordedPublisher resender = recordedExchange.publisherAt(honest.getFirst());
        try (var load = Load.start(recordedExchange, partitions, honest)) {
            first = resender.publishToEach(partitions);
            leaversApp.publishToEach(partitions);
            try (var _ = recordedExchange.begin(Fault.CRASH, down)) {
                try (var _ = recordedExchange.begin(Fault.EQUIVOCATE, liar);
                        var _ = recordedExchange.begin(Fault.TAMPER, liar)) {
                    load.awaitProgress();
                    rotate(honest.get(0));
                    load.awaitProgress();
                    rotate(honest.get(1));
                    load.awaitProgress();
                    leaversApp.publishToEach(partitions);
                    proposeNewcomer();
                    enactAmidAPowerCut();
                    load.awaitProgress();
                }
                seatNewcomer();
                load.awaitProgress();
                recordedExchange.publisherAt(liar).publishToEach(partitions);
            }
            // More than f keys have changed, so these are answered from certificates that no longer stand alone.
            Wait.onAll(
                    first.stream().map(sent -> resender.resend(sent).receipt()).toList());
            recordedExchange.awaitCurrent(down);
            assertThat(tally("roster status --wait 180 --timeout 180")).contains("That change is complete");
            // The newcomer, the rotated keys and the member that slept through it all must now all vote.
            recordedExchange.during(
                    recordedExchange.begin(Fault.CRASH, honest.get(2), honest.get(3)), load::awaitProgress);
        }
        return judge();
    }

    private String judge() throws IOException {
        HistoryVerdict historyVerdict = recordedExchange.judge();
        assertThat(recordedExchange.memberChanges())
                .filteredOn(change -> change.reason() == MemberChange.Reason.LYING)
                .allMatch(change -> change.memberName().equals(files.roster().memberName(liar)));
        int cases = AccusedMembers.requireOnly(List.of(files.roster().memberName(liar)), recordedExchange.exchange);

        List<Receipt> all = List.copyOf(receipts);
        OfflineReceipts.verify(all, files.rosterFile());
        List<Receipt> inconclusive = OfflineReceipts.verify(all, latestFile());
        var anchored = new ArrayList<Receipt>();
        for (int n = 0; n < inconclusive.size(); n += inconclusive.size() / 200 + 1) {
            anchored.add(Wait.on(clerk.anchor(inconclusive.get(n))));
        }
        if (!anchored.isEmpty()) {
            assertThat(OfflineReceipts.verify(anchored, latestFile())).isEmpty();
        }
        return "%d acknowledged, %d receipts, %d not conclusive, %d anchored, %d files of evidence, %d of 3 power cuts before the enactment's answer, %d unsynced bytes lost"
                .formatted(
                        historyVerdict.acknowledged(),
                        all.size(),
                        inconclusive.size(),
                        anchored.size(),
                        cases,
                        cutsBeforeTheAnswer,
                        recordedExchange.exchange.unsyncedBytesLost());
    }

    private void rotate(int member) throws IOException {
        NodeEntry node = files.roster().group(0).node(member);
        String keys = "next-" + member;
        tally("keys node --peer-address %s --client-address %s --out %s.key"
                .formatted(node.peerAddress(), node.clientAddress(), keys));
        editConfig(member, "\\{", "{ \"nextKeys\": \"" + folder.resolve(keys + ".key") + "\",");
        propose(member, "node " + keys + ".pub");
        enactAmidAPowerCut();
    }

    private void proposeNewcomer() {
        tally("keys node --peer-address %s --client-address %s --out rail-0.key"
                .formatted(FreePorts.next(), FreePorts.next()));
        tally("keys authority --out rail.key");
        tally("roster member railway rail-0.pub --authority rail.key --out rail.member");
        propose(honest.getFirst(), "member " + files.roster().memberName(liar) + " rail.member");
    }

    /** It takes over the leaver's emptied folder, so that faults reach it too. The power fails while it rebuilds. */
    private void seatNewcomer() throws IOException {
        Roster roster = RosterFile.read(latestFile());
        var authority = KeyFile.readAuthority(folder.resolve("rail.key"));
        recordedExchange.replaced(liar, name -> {
            ClientProfile app = ClientProfile.issue(roster, liar, authority, name);
            return new Identity(roster, app.credential(), app.keys());
        });
        try (var _ = recordedExchange.begin(Fault.WIPE, liar)) {
            editConfig(liar, "\"member\" *: *\"[^\"]*\"", "\"member\": \"railway\"");
            editConfig(liar, "\"keys\" *: *\"[^\"]*\"", "\"keys\": \"" + folder.resolve("rail-0.key") + "\"");
            editConfig(liar, "\"roster\" *: *\"[^\"]*\"", "\"roster\": \"" + latestFile() + "\"");
        }
        Wait.until("the newcomer answered", () -> recordedExchange.statuses().containsKey(liar));
        Wait.pass(Duration.ofMillis(random.nextInt(1_000)));
        recordedExchange.begin(Fault.CRASH, ALL).close();
        Wait.until(() -> "the newcomer voted: " + recordedExchange.statuses(), () -> {
            NodeStatus status = recordedExchange.statuses().get(liar);
            return status != null && status.abstaining() == 0;
        });
    }

    private void propose(int member, String what) {
        tally("propose " + what + " --timeout 180 --roster latest.json --authority " + files.authorityFile(member));
        epoch++;
        honest.stream()
                .filter(voter -> voter != member)
                .limit(4)
                .forEach(voter -> Wait.on(clerk.governance()
                        .vote(files.authority(voter), proposal().motion().digest(), true)));
    }

    /** Slow syncs stretch the change, so that the cut falls before its certificate, amid its spreading or amid the rekey checkpoints. */
    private void enactAmidAPowerCut() {
        Enactment enactment = Enactment.of(proposal(), clerk.roster());
        CompletableFuture<Roster> enacted;
        try (var _ = recordedExchange.begin(Fault.SLOW_DISK, Duration.ofMillis(80), ALL)) {
            Wait.pass(Duration.ofMillis(500));
            enacted = clerk.governance().enact(enactment);
            int millis = random.nextInt(100, 1_500);
            Wait.pass(Duration.ofMillis(millis));
            cutsBeforeTheAnswer += enacted.isDone() ? 0 : 1;
            System.out.printf(
                    "%s power cut %d ms into change %d; liar %d, honest %s%n",
                    Instant.now(), millis, epoch, liar, honest);
            recordedExchange.begin(Fault.CRASH, ALL).close();
        }
        assertThat(Wait.on(enacted).epoch()).isEqualTo(epoch);
        // It cannot be complete before the member that is down is back.
        Wait.until(
                "a quorum finished the change",
                () -> run("roster status --timeout 180")
                        .out()
                        .contains("in epoch " + epoch + ". That change is NOT complete yet. It awaits"));
        tally("roster update latest.json --timeout 180");
    }

    private Decision proposal() {
        return Wait.on(clerk.governance()
                        .read(catalog -> catalog.decisions().numbered(epoch).orElseThrow()))
                .value();
    }

    private void editConfig(int member, String pattern, String replacement) throws IOException {
        Path config = files.configFile(member);
        Files.writeString(config, Files.readString(config).replaceFirst(pattern, replacement));
    }

    private Path latestFile() {
        return folder.resolve("latest.json");
    }

    private String tally(String arguments) {
        return run(arguments).succeeded().out();
    }

    private TallyProcess.Result run(String arguments) {
        var environment = Map.of("TALLY_PROFILE", files.profileFile().toString(), "TALLY_NO_BUILD", "1");
        return TallyProcess.tally(folder, environment, arguments).finish();
    }
}
