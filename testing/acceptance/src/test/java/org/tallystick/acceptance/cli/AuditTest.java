package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.RollbackMark;
import org.tallystick.node.audit.FolderAudit;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/** Export, audit and evidence, through {@code ./tally} and on the shipped node alone. */
class AuditTest {
    private static final String ROSTER = " --roster exchange/roster.json";
    private static final List<Integer> COLLUDERS = List.of(0, 1, 2);

    @TempDir
    Path folder;

    private LocalExchange exchange;

    @BeforeEach
    void found() {
        exchange = new LocalExchange(
                Founding.onLoopback(folder.resolve("exchange"), 7),
                LaunchOptions.standard().withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")));
        exchange.startAll();
        tally("topic create releases --partitions 1").succeeded();
    }

    @AfterEach
    void killAll() {
        exchange.killAll();
    }

    @Test
    void tamperingWithAnExportOrAFolderIsPinnedDown() throws IOException {
        publish(IntStream.range(0, 30)
                .mapToObj(i -> "container-%03d".formatted(i))
                .toList());
        assertThat(tally("export releases --out all.export").succeeded().out())
                .contains("30 messages, at offsets 0 to 29");
        assertThat(tally("export releases --from 10 --to 12 --out some.export")
                        .succeeded()
                        .out())
                .contains("3 messages, at offsets 10 to 12");
        tally("export releases --from 30 --out none.export").failedSaying("Nothing was written");
        assertThat(tally("audit all.export" + ROSTER).succeeded().out()).contains("VALID", "offsets 0 to 29");
        assertThat(tally("audit").succeeded().out()).startsWith("SOUND").contains("2 partitions: records 31");
        assertThat(forge(folder.resolve("all.export"))).isTrue();
        tally("audit all.export" + ROSTER).failedSaying("INVALID", "(offset 17)", "do not match its header");

        String data = "audit " + folder.relativize(exchange.folder().dataFolder(6)) + ROSTER;
        tally(data).failedSaying("in use by a running node");
        stop(List.of(6));
        assertThat(tally(data).succeeded().out()).contains("SOUND", "the data of " + nameOf(6), "records 31");
        damageAtRandom(exchange.folder().dataFolder(6));
        for (Path file : filesIn(exchange.folder().dataFolder(6))) {
            if (file.getFileName().toString().startsWith("history-")) {
                forge(file);
            }
        }
        Map<Path, String> before = fingerprints(exchange.folder().dataFolder(6));
        tally(data).failedSaying("NOT SOUND", "In releases/0 (partition ID 1), the batches at heights", "history-");
        assertThat(fingerprints(exchange.folder().dataFolder(6))).isEqualTo(before);
        tally("audit exchange" + ROSTER).failedSaying("not a node's data folder");
        tally("audit").failedSaying(nameOf(6) + " in group 0 could not be audited");
    }

    /** They need no doctored software. They restore their disks, and tell the other half of the members another story. */
    @Test
    void threeMembersWhoForkALogAreNamedAndEveryMemberGetsTheEvidence() throws IOException {
        IntStream.range(0, 7)
                .forEach(member -> exchange.await(member, "informed", status -> status.governanceHeight() > 0));
        stop(List.of(0, 1, 2, 3, 4, 5, 6));
        for (int member : COLLUDERS) {
            run("cp", "-R", exchange.folder().dataFolder(member).toString(), "backup-" + member);
            Files.copy(markOf(member), folder.resolve("mark-" + member));
        }
        runOneBranch(List.of(0, 1, 2, 3, 4), "Release MSKU-4711");
        stop(List.of(0, 1, 2, 3, 4));
        for (int member : COLLUDERS) {
            Files.move(exchange.folder().dataFolder(member), folder.resolve("first-branch-" + member));
            Files.move(folder.resolve("backup-" + member), exchange.folder().dataFolder(member));
            Files.write(markOf(member), Files.readAllBytes(folder.resolve("mark-" + member)));
        }
        runOneBranch(List.of(0, 1, 2, 5, 6), "Release MSKU-6666");
        start(List.of(3, 4));

        String names = COLLUDERS.stream().map(this::nameOf).collect(Collectors.joining(", "));
        tally("audit --evidence found")
                .failedSaying(
                        "height 1 (offset 0) is certified twice",
                        "first differ at offset 0",
                        "were signed by " + names + ".");
        Path evidence = filesIn(folder.resolve("found")).getFirst();
        assertThat(tally("verify " + evidence + ROSTER).succeeded().out()).contains(names + " attested two histories");
        for (int member = 3; member < 7; member++) {
            Path kept = exchange.folder().dataFolder(member).resolve("evidence").resolve(evidence.getFileName());
            exchange.await(member, "holding the evidence", _ -> Files.exists(kept));
            assertThat(kept).hasSameBinaryContentAs(evidence);
        }

        exchange.killAll();
        exchange.node(5).start();
        NodeStatus alone = exchange.await(5, "restarted", _ -> true);
        assertThat(IntStream.range(0, 7).mapToObj(member -> alone.counters().get("evidence.cases." + member)))
                .containsExactly(1L, 1L, 1L, 0L, 0L, 0L, 0L);
    }

    /** Whatever happens to a file, the audit ends with a report, and calls the folder sound only if it has verified it all. */
    private void damageAtRandom(Path data) throws IOException {
        var random = new Random(1);
        var outcomes = new HashSet<Boolean>();
        for (Path file : filesIn(data)) {
            if (!data.equals(file.getParent()) || Files.size(file) == 0) {
                continue;
            }
            Path aside = Files.move(file, folder.resolve("aside"));
            byte[] good = Files.readAllBytes(aside);
            int used = good.length;
            while (used > 1 && good[used - 1] == 0) {
                used--;
            }
            for (int round = 0; round < 4; round++) {
                // The first round finds the file missing, and the second cut short.
                byte[] bad = Arrays.copyOf(good, round == 1 ? random.nextInt(used) : good.length);
                if (round > 1) {
                    bad[random.nextInt(used)] ^= (byte) (1 << random.nextInt(8));
                }
                if (round > 0) {
                    Files.write(file, bad);
                }
                var report = new AuditReport();
                FolderAudit.run(data, exchange.roster(), Files.createTempDirectory(folder, "scratch"), report);
                AuditReport.Summary summary = report.summary();
                assertThat(summary.problemCount() > 0 || summary.records() == 31)
                        .as("%s in round %d: %s", file, round, summary)
                        .isTrue();
                outcomes.add(summary.problemCount() > 0);
            }
            Files.move(aside, file, StandardCopyOption.REPLACE_EXISTING);
        }
        assertThat(outcomes).contains(true);
    }

    private Path markOf(int member) {
        return RollbackMark.fileOf(NodeConfig.read(exchange.folder().configFile(member)));
    }

    private void runOneBranch(List<Integer> members, String message) {
        start(members);
        publish(List.of(message));
        members.forEach(
                member -> exchange.await(member, "holding the message", status -> status.certifiedBatches() > 0));
    }

    /** Each in a batch of its own. */
    private void publish(List<String> messages) {
        try (var client = TallyClient.connect(folder.resolve("exchange/client.profile"), ClientOptions.DEFAULT);
                Publisher publisher =
                        client.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofMinutes(2)))) {
            messages.forEach(text ->
                    publisher.send(OutgoingMessage.ofText("releases", text)).join());
        }
    }

    private void start(List<Integer> members) {
        members.forEach(member -> exchange.node(member).start());
        members.forEach(exchange::awaitCurrent);
    }

    private void stop(List<Integer> members) {
        members.forEach(member -> exchange.node(member).askToStop());
        members.forEach(member -> exchange.node(member).stop());
    }

    private String nameOf(int member) {
        return exchange.roster().memberName(member);
    }

    private Result tally(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments)
                .finish();
    }

    private void run(String... command) {
        TallyProcess.start(folder, Map.of(), List.of(command)).finish().succeeded();
    }

    private static boolean forge(Path file) throws IOException {
        String before = Files.readString(file, StandardCharsets.ISO_8859_1);
        Files.writeString(file, before.replace("container-017", "container-666"), StandardCharsets.ISO_8859_1);
        return before.contains("container-017");
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private static Map<Path, String> fingerprints(Path folder) throws IOException {
        var all = new TreeMap<Path, String>();
        for (Path file : filesIn(folder)) {
            all.put(file, Files.getLastModifiedTime(file) + " " + Arrays.hashCode(Files.readAllBytes(file)));
        }
        return all;
    }
}
