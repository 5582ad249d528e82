package org.tallystick.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/**
 * One exchange of seven members and two groups of real processes, whose roster changes step by step. All the while one
 * member is down, and an app that knows only the founding roster publishes and reads.
 */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class RosterChangesTest {
    private static final int DOWN = 6;
    private static final String PASSPHRASE = "correct horse battery staple";
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withRequestTimeout(PATIENCE);
    private static final String SMALL = "-Xms128m -Xmn64m -Xmx768m -XX:TieredStopAtLevel=1";

    private final ClientRuntime runtime = new ClientRuntime(2);
    private final List<TallyProcess> newMachines = new ArrayList<>();
    private final Map<Integer, Path> authorities = new TreeMap<>();
    private Path folder;
    private ExchangeFolder files;
    private LocalExchange exchange;
    private TallyClient clerk;
    private SteadyTraffic trade;
    private int proposals;

    @BeforeAll
    void found(@TempDir Path temporary) throws IOException {
        folder = temporary;
        files = Founding.onLoopback(folder.resolve("exchange"), 7, 2);
        exchange = new LocalExchange(files, LaunchOptions.standard().withJvmOptions(List.of(SMALL.split(" "))));
        exchange.nodes().stream().filter(node -> node.member() != DOWN).forEach(LocalNode::start);
        IntStream.range(0, DOWN).forEach(member -> authorities.put(member, files.authorityFile(member)));
        Files.copy(files.rosterFile(), folder.resolve("latest.json"));
        Files.writeString(folder.resolve("passphrase"), PASSPHRASE + "\n");
        clerk = runtime.connect(files.issue(0, "clerk"), OPTIONS);
        clerk.createTopic("idle", 40, Access.OPEN).join();
        // More batches than one certificate covers, so that a reader of them needs an anchor later.
        trade = new SteadyTraffic(runtime.connect(files.issue(5, "desk"), OPTIONS.withHome(1)), 300);
        Files.write(folder.resolve("old.receipt"), trade.firstReceipt().encode());
    }

    @AfterAll
    void stop() {
        runtime.close();
        newMachines.forEach(TallyProcess::close);
        exchange.killAll();
        exchange.close();
    }

    @Test
    @Order(1)
    void aRunningNodeGoesOverToItsNextKeysOnceAQuorumHasApproved() throws IOException {
        NodeEntry node = files.roster().group(0).node(1);
        tally("keys node --peer-address " + node.peerAddress() + " --client-address " + node.clientAddress()
                        + " --out next.key")
                .succeeded();
        setNextKeys(1, folder.resolve("next.key"));
        long process = exchange.node(1).process().orElseThrow().pid();

        assertThat(as(1, "propose node next.pub").succeeded().out())
                .contains("the signing key of north-port in group 0");
        tally("roster enact 1").failedSaying("has not passed", "5 members");
        approveAndEnactByCommands();

        exchange.await(
                1,
                "a voter",
                status -> status.abstaining() == 0 && status.counters().getOrDefault("roster.epoch", -1L) == 1);
        assertThat(exchange.node(1).process().orElseThrow().pid()).isEqualTo(process);
        assertThat(exchange.node(1).log())
                .contains("has retired this node's keys")
                .doesNotContain("It will catch up, then rejoin");
        trade.awaitProgress();
    }

    @Test
    @Order(2)
    void aNewAuthorityKeyLetsAppsMoveOverBeforeTheOldCredentialsEnd() throws IOException, InterruptedException {
        tally("credential issue ledger --roster latest.json --authority " + files.authorityFile(2))
                .succeeded();
        ClientProfile old = ClientProfile.read(folder.resolve("ledger.profile")).withRoster(files.roster());
        Path second = files.memberFolder(2).resolve("second.key");
        tally("keys authority --encrypt --out " + second).succeeded();
        as(2, "propose authority " + second).succeeded();
        approveAndEnact();
        as(2, "propose authority --void-credentials " + second).failedSaying("not the authority key of any member");
        authorities.put(2, second);

        try (TallyClient app = runtime.connect(old, OPTIONS)) {
            Publisher publisher = app.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(3)));
            app.topic("idle").join();
            PublisherOptions patient = PublisherOptions.DEFAULT.withInstance(1).withDeliveryTimeout(PATIENCE);
            assertThat(app.newPublisher(patient).send(note()).join().sequence()).isZero();
            as(2, "propose authority --void-credentials " + second).succeeded();
            approveAndEnact();
            assertThatThrownBy(publisher.send(note())::join).hasCauseInstanceOf(ClientException.class);

            assertThat(as(2, "credential list").succeeded().out()).containsPattern("ledger +void");

            // The same app under a new credential is the same publisher.
            Credential renewed = Credential.issue(
                    files.roster().exchange(), authority(2), old.credential().app());
            try (TallyClient again = runtime.connect(new Identity(latest(), renewed, old.keys()), OPTIONS)) {
                assertThat(again.newPublisher(patient).send(note()).join().sequence())
                        .isEqualTo(1);
            }
        }
        trade.awaitProgress();
    }

    @Test
    @Order(3)
    void aDeadMachineIsReplacedByAnEmptyOneElsewhere() throws IOException, InterruptedException {
        exchange.node(3).kill();
        makeNodeKeys("spare");
        as(3, "propose node spare.pub").succeeded();
        configure("spare", files.roster().memberName(3), 0);
        tally("node --check spare.json").failedSaying("tally roster update");
        approveAndEnact();

        start("spare").awaitOutput("has rejoined every partition");
        trade.awaitProgress();
    }

    @Test
    @Order(4)
    void aMembersSeatGoesToAnotherInEveryGroup() throws IOException {
        makeNodeKeys("rail-0");
        makeNodeKeys("rail-1");
        tally("keys authority --out rail.key").succeeded();
        tally("roster member railway rail-0.pub rail-1.pub --authority rail.key --out rail.member")
                .succeeded();
        String leaving = files.roster().memberName(4);
        clerk.createTopic("debts", 1, Access.OPEN).join();
        try (TallyClient leaver = runtime.connect(files.issue(4, "treasury"), OPTIONS)) {
            leaver.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(PATIENCE))
                    .send(OutgoingMessage.ofText("debts", "We owe ten million"))
                    .join();
        }
        assertThat(as(0, "propose member " + leaving + " rail.member")
                        .succeeded()
                        .out())
                .contains("- " + leaving, "+ railway");
        authorities.remove(4);
        approveAndEnactByCommands();

        List<TallyProcess> nodes = IntStream.range(0, 2)
                .mapToObj(group -> start(configure("rail-" + group, "railway", group)))
                .toList();
        nodes.forEach(node -> node.awaitOutput("has rejoined every partition"));
        for (int group = 0; group < 2; group++) {
            LocalNode former = exchange.node(files.nodeNumber(4, group));
            former.process().ifPresent(process -> process.onExit().join());
            assertThat(former.log()).contains("have given the seat of " + leaving + " to railway");
        }
        assertThat(tally("audit " + files.dataFolder(4, 0) + " --roster latest.json")
                        .succeeded()
                        .out())
                .contains("the data of " + leaving + " or its successor railway");
        authorities.put(4, folder.resolve("rail.key"));
        tally("credential issue wagons --authority rail.key --roster latest.json")
                .succeeded();
        TallyProcess.tally(folder, environment(), "publish idle --profile wagons.profile --receipts new")
                .type("coal\n")
                .finish()
                .succeeded();
        try (Stream<Path> receipts = Files.list(folder.resolve("new"))) {
            assertThat(tally("verify --roster exchange/roster.json "
                                    + receipts.findFirst().orElseThrow())
                            .succeeded()
                            .out())
                    .contains("railway/wagons");
        }
        assertThat(tally("subscribe debts --from-beginning --max 1 --json")
                        .succeeded()
                        .out())
                .contains(leaving)
                .doesNotContain("railway");
        trade.awaitProgress();
    }

    /** With the member that is down, whose key is still in use, the thieves have five of the founders' seven. */
    @Test
    @Order(5)
    void retiredKeysCertifyNothingForThoseWhoKnow() throws IOException, InterruptedException {
        NodeEntry node = files.roster().group(0).node(5);
        tally("keys node --peer-address " + node.peerAddress() + " --client-address " + node.clientAddress()
                        + " --out last.key")
                .succeeded();
        setNextKeys(5, folder.resolve("last.key"));
        as(5, "propose node last.pub").succeeded();
        approveAndEnact();

        try (var thieves = new StolenKeysNode(files, DOWN, List.of(1, 3, 4, 5, DOWN))) {
            ClientProfile app = files.issue(0, "auditor");
            ClientOptions alone = OPTIONS.withOnlyMember(DOWN);
            try (TallyClient unaware = runtime.connect(app, alone)) {
                assertThat(unaware.topic(StolenKeysNode.TOPIC).join().name()).isEqualTo(StolenKeysNode.TOPIC);
            }
            var told = new CompletableFuture<MemberChange>();
            MemberListener aboutGroupZero = change -> {
                if (change.group() == 0) {
                    told.complete(change);
                }
            };
            try (TallyClient aware = runtime.connect(app.withRoster(latest()), alone.withListener(aboutGroupZero))) {
                CompletableFuture<Topic> topic = aware.topic(StolenKeysNode.TOPIC);
                assertThat(told.join().toString()).contains("too many of the certificate's keys are retired");
                assertThat(topic).isNotDone();
            }
            PlacementProof idle =
                    clerk.placementOf(new TopicPartition("idle", 0)).join();
            Files.write(
                    folder.resolve("backdated.receipt"),
                    thieves.receiptOf(idle, 0, 0).encode());
            Files.write(
                    folder.resolve("stamped.receipt"),
                    thieves.backdated(thieves.receiptOf(idle, 0, 0).encode()));
            Files.write(
                    folder.resolve("fresh.receipt"),
                    thieves.receiptOf(
                                    idle,
                                    latest().epoch(),
                                    latest().seatHistory().startOf(latest().epoch()))
                            .encode());
        }
        tally("verify fresh.receipt --roster latest.json").failedSaying("retired before the batch's epoch");
        for (String forgery : List.of("backdated.receipt", "stamped.receipt")) {
            tally("anchor " + forgery).failedSaying("left as it is", "or it is forged");
            tally("verify " + forgery + " --roster latest.json").failedSaying("NOT CONCLUSIVE  " + forgery);
        }

        // The dead machine comes back, and has not heard that it was replaced.
        LocalNode ghost = exchange.node(3);
        ghost.start();
        ghost.process().ifPresent(process -> process.onExit().join());
        assertThat(ghost.log()).contains("The members retired this key");
        trade.awaitProgress();
    }

    /** Its topic was created, and first proven to it, under keys of which four are now retired. */
    @Test
    @Order(6)
    void aPublisherThatHasRunThroughAllTheChangesAndANewClientGetConclusiveReceipts() throws InvalidProofException {
        assertThat(trade.freshReceipt().isConclusive(latest())).isTrue();
        try (TallyClient newcomer = runtime.connect(files.issue(0, "latecomer"), OPTIONS)) {
            Receipt ofTheLeaver =
                    newcomer.receiptAt(new TopicPartition("debts", 0), 0).join().orElseThrow();
            assertThat(ofTheLeaver.isConclusive(files.roster())).isTrue();
            assertThat(ofTheLeaver.publisherMember(latest()))
                    .isEqualTo(files.roster().memberName(4));
        }
    }

    @Test
    @Order(6)
    void aNodeThatHasRunThroughItAllNamesTheNewcomerInItsMetrics() throws IOException {
        URI metrics =
                URI.create("http://" + NodeConfig.read(files.configFile(0)).httpListen() + "/metrics");
        try (InputStream in = metrics.toURL().openStream()) {
            assertThat(new String(in.readAllBytes(), StandardCharsets.UTF_8)
                            .lines()
                            .filter(line -> line.startsWith("tallystick_peers_alive")))
                    .anyMatch(line -> line.contains("railway"));
        }
    }

    @Test
    @Order(6)
    void oldReceiptsStillVerifyAndCanBeTiedToThePresentKeys() {
        assertThat(tally("verify old.receipt --roster exchange/roster.json")
                        .succeeded()
                        .out())
                .doesNotContain("NOT");
        tally("verify old.receipt --roster latest.json").failedSaying("NOT CONCLUSIVE  old.receipt");
        tally("anchor old.receipt").succeeded();
        assertThat(tally("verify old.receipt --roster latest.json").succeeded().out())
                .doesNotContain("NOT");
        tally("proposal verify --out history").succeeded();
        tally("proposal verify --history history --roster exchange/roster.json").succeeded();
    }

    @Test
    @Order(7)
    void whoeverKnowsOnlyTheFoundersCatchesUpAndNothingWasLost() throws InterruptedException {
        trade.stop();
        for (int group = 0; group < 2; group++) {
            exchange.node(files.nodeNumber(DOWN, group)).start();
        }
        for (int group = 0; group < 2; group++) {
            exchange.awaitCurrent(files.nodeNumber(DOWN, group));
        }
        assertThat(tally("roster status --wait 180").succeeded().out())
                .contains("in epoch " + proposals + ". That change is complete");
        for (int member : List.of(4, DOWN)) {
            try (TallyClient reader = runtime.connect(files.issue(0, "reader"), OPTIONS.withHome(member))) {
                trade.requireAllIsReadBy(reader);
                assertThat(reader.roster().epoch()).isEqualTo(proposals);
            }
        }
    }

    @Test
    @Order(9)
    void anAuditorWithTheFoundingRosterFollowsEveryChange() throws IOException {
        new RosterFile(files.roster().asFounded(), List.of()).write(folder.resolve("founding.json"));
        assertThat(tally("audit").succeeded().out()).startsWith("SOUND");
        tally("export idle --out idle").succeeded();
        assertThat(tally("verify idle --roster latest.json").succeeded().out()).contains("40 partitions", "WHOLE");
        tally("export " + SteadyTraffic.TOPIC + " --partition 0 --out trade.export")
                .succeeded();
        assertThat(tally("audit trade.export --roster founding.json")
                        .succeeded()
                        .out())
                .doesNotContain("NOT");

        for (int group = 0; group < 2; group++) {
            exchange.node(files.nodeNumber(DOWN, group)).kill();
            assertThat(tally("audit " + files.dataFolder(DOWN, group) + " --roster founding.json")
                            .succeeded()
                            .out())
                    .startsWith("SOUND");
        }
    }

    @Test
    @Order(8)
    void noSecretIsInALogOrInAnEncryptedFile() throws IOException {
        var secrets = new ArrayList<>(List.of(PASSPHRASE));
        var texts = new ArrayList<String>();
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path file : all.filter(path -> path.toString().matches(".*\\.(key|log|out|err)"))
                    .toList()) {
                String text = Files.readString(file, StandardCharsets.ISO_8859_1);
                if (file.toString().endsWith(".key")) {
                    assertThat(Files.getPosixFilePermissions(file))
                            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
                }
                List<String> found = Pattern.compile("Secret\" : \"(\\w+)")
                        .matcher(text)
                        .results()
                        .map(match -> match.group(1))
                        .toList();
                secrets.addAll(file.toString().endsWith(".key") ? found : List.of());
                texts.addAll(file.toString().endsWith(".key") && !found.isEmpty() ? List.of() : List.of(text));
            }
        }
        secrets.add(HexFormat.of().formatHex(authority(2).seed()));
        secrets.add(HexFormat.of()
                .formatHex(KeyFile.read(folder.resolve("spare.key"), PASSPHRASE.toCharArray())
                        .signing()
                        .seed()));
        assertThat(secrets).hasSizeGreaterThan(30);
        texts.forEach(text -> assertThat(secrets).noneMatch(text::contains));
        TallyProcess.tally(folder, Map.of(), "node --check spare.json").finish().failedSaying("TALLY_PASSPHRASE_FILE");
    }

    /** The last approval and all that follows come from the command line. */
    private void approveAndEnactByCommands() {
        int last = approveAllButOnce();
        assertThat(as(last, "proposal approve " + proposals).succeeded().out()).contains("It has passed");
        tally("roster enact " + proposals).succeeded();
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        TallyProcess.Result status = tally("roster status");
        while (status.out().contains("a quorum of group") && System.nanoTime() - deadline < 0) {
            status = tally("roster status");
        }
        // A quorum of each group has finished it, and the member that is down has not.
        assertThat(status.out())
                .contains("in epoch " + proposals + ". That change is NOT complete yet. It awaits")
                .contains(files.roster().memberName(DOWN) + " in group 0");
        assertThat(status.exitCode()).isOne();
        assertThat(tally("roster update latest.json").succeeded().out()).contains("epoch " + proposals);
    }

    /** The same through the library, which is quicker. */
    private void approveAndEnact() throws InterruptedException {
        int last = approveAllButOnce();
        Decision passed = clerk.governance()
                .vote(authority(last), latestProposal().motion().digest(), true)
                .join();
        Roster next =
                clerk.governance().enact(Enactment.of(passed, clerk.roster())).join();
        new RosterFile(next, RosterFile.readDraft(files.rosterFile()).signatures())
                .write(folder.resolve("latest.json"));
        while (clerk.statusOf(0, false).join().stream()
                        .map(MemberStatus::status)
                        .filter(this::isDone)
                        .count()
                < 5) {
            Thread.sleep(100);
        }
    }

    private boolean isDone(@Nullable NodeStatus status) {
        return status != null
                && status.counters().getOrDefault("roster.epoch", -1L) == proposals
                && status.counters().getOrDefault("roster.partitions-awaiting-rekey", -1L) == 0;
    }

    /** Returns the member whose approval is missing. */
    private int approveAllButOnce() {
        proposals++;
        Motion motion = latestProposal().motion();
        List<Integer> voters = authorities.keySet().stream()
                .filter(member -> member != motion.proposer())
                .limit(4)
                .toList();
        voters.subList(1, 4)
                .forEach(member -> clerk.governance()
                        .vote(authority(member), motion.digest(), true)
                        .join());
        return voters.getFirst();
    }

    private Decision latestProposal() {
        return clerk.governance()
                .read(catalog -> catalog.decisions().numbered(proposals).orElseThrow())
                .join()
                .value();
    }

    private void setNextKeys(int member, Path keys) throws IOException {
        Path config = files.configFile(member);
        Files.writeString(config, Files.readString(config).replaceFirst("\\{", "{ \"nextKeys\": \"" + keys + "\","));
    }

    private void makeNodeKeys(String name) {
        tally("keys node --encrypt --peer-address " + FreePorts.next() + " --client-address " + FreePorts.next()
                        + " --out " + name + ".key")
                .succeeded();
    }

    private String configure(String name, String member, int group) {
        try {
            Files.writeString(
                    folder.resolve(name + ".json"), """
                    { "roster": "latest.json", "exchange": "%s", "member": "%s", "group": %d, "keys": "%s.key", "data": "data-%4$s" }
                    """.formatted(files.roster().exchange(), member, group, name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return name;
    }

    private TallyProcess start(String name) {
        newMachines.add(TallyProcess.tally(folder, environment(), "node " + name + ".json"));
        return newMachines.getLast();
    }

    private SigningKey authority(int member) {
        return KeyFile.readAuthority(Objects.requireNonNull(authorities.get(member)), PASSPHRASE.toCharArray());
    }

    private Roster latest() {
        return RosterFile.read(folder.resolve("latest.json"));
    }

    private static OutgoingMessage note() {
        return OutgoingMessage.of("idle", "note".getBytes(UTF_8)).withPartition(0);
    }

    private TallyProcess.Result as(int member, String arguments) {
        return tally(arguments + " --timeout 180 --roster latest.json --authority " + authorities.get(member));
    }

    private TallyProcess.Result tally(String arguments) {
        return TallyProcess.tally(folder, environment(), arguments).finish();
    }

    private static Map<String, String> environment() {
        return Map.of(
                "TALLY_PROFILE",
                "exchange/client.profile",
                "TALLY_PASSPHRASE_FILE",
                "passphrase",
                "TALLY_JAVA_OPTS",
                SMALL);
    }
}
