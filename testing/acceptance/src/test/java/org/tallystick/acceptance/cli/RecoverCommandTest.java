package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.checker.receipt.ReceiptVerifier;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.config.CharterFile;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.recovery.RecoveryFolder;
import org.tallystick.node.recovery.RecoveryReview;

/** Recovery beyond f as docs/guides/recovery.md tells it, through {@code ./tally} and on the shipped node alone. */
@Timeout(900)
@Tag("split")
class RecoverCommandTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);
    private static final List<Integer> THREE = ALL.subList(0, 3);
    private static final List<Integer> FIVE = ALL.subList(0, 5);
    private static final List<Integer> LAST_TWO = ALL.subList(5, 7);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private LocalExchange exchange;

    @BeforeEach
    void found() {
        exchange = new LocalExchange(
                Founding.onLoopback(folder.resolve("exchange"), 7),
                LaunchOptions.standard().withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")));
        exchange.startAll();
        tally("topic create releases --partitions 1").succeeded();
        publish("first").succeeded();
    }

    @AfterEach
    void killAll() {
        exchange.killAll();
        assertThat(exchange.unexpectedExits()).isEmpty();
    }

    @Test
    void threeRestoredBackups() throws IOException {
        backUp(THREE);
        publish("second").succeeded();
        restore(THREE);
        start(THREE);
        assertHalted();

        onNode("report --number 1", 0).failedSaying("in use by a running node", "Stop that node");
        exchange.killAll();
        report(1, ALL.subList(0, 6));
        sign(6, "").failedSaying("is missing", "its own node's report");
        sign(0, "").failedSaying("no report", "--without " + nameOf(6));
        report(1, List.of(6));
        start(List.of(3));
        assertThat(tally("subscribe releases --from-beginning --max 1 --only-member " + nameOf(3))
                        .succeeded()
                        .lines())
                .containsExactly("first");
        tally("status").failedSaying("wait for `tally recover enact`: 1");
        exchange.killAll();

        ALL.subList(0, 4).forEach(member -> sign(member, "").succeeded());
        onNode("enact", 0).failedSaying("takes the approval of 5 members", "holds 4");
        assertThat(sign(4, "").succeeded().out()).contains("with a loss: 0", "5 approvals");
        enactAndStart(ALL);

        publish("third").succeeded();
        assertThat(read(" --only-member " + nameOf(0))).containsSubsequence("first", "second", "third");
        awaitVoting(ALL);
        assertThat(tally("recover list").succeeded().out())
                .contains("Recovery 1 of group 0", "plan has not been recorded");
        assertThat(tally("status").succeeded().err()).contains("not in the governance log");
        record().succeeded();
        record().succeeded();
        assertThat(tally("recover list").succeeded().out())
                .containsOnlyOnce("Recovery 1 of group 0")
                .contains("Missing reports: none", "with a loss: 0");
        assertThat(tally("audit").succeeded().out()).startsWith("SOUND");
        ALL.forEach(member -> exchange.await(
                member, "aware of the record", status -> status.counters().getOrDefault("recovery.unlogged", 1L) == 0));
    }

    @Test
    void aNodeWithNewKeysReportsUnderAnOldRosterAndThenUnderTheLatest() throws IOException {
        rotateKeysOf(0);
        publish("second").succeeded();
        Files.copy(folder.resolve("exchange/roster.json"), folder.resolve("latest.json"));
        tally("roster update latest.json").succeeded();
        exchange.killAll();
        THREE.forEach(member -> exchange.node(member).wipe());

        assertThat(onNode("report --number 1", 0).succeeded().out()).contains("with batches: 0", "epoch: 0");
        Files.copy(
                folder.resolve("latest.json"),
                folder.resolve("exchange/roster.json"),
                StandardCopyOption.REPLACE_EXISTING);
        report(1, ALL.subList(1, 7));
        sign(1, "").failedSaying("not signed with the node key", "an old roster");
        report(1, List.of(0));
        ALL.forEach(member -> onNode("supply", member).succeeded());
        FIVE.forEach(member -> sign(member, "").succeeded());
        enactAndStart(FIVE);

        awaitVoting(FIVE);
        publish("third").succeeded();
        assertThat(read("")).containsExactly("first", "second", "third");
    }

    @Test
    void threeEmptyDisksWithSixThousandPartitions() {
        tally("topic create wide --partitions 6000").succeeded();
        publishToEachOfWide(0);
        THREE.forEach(member -> exchange.node(member).wipe());
        start(THREE);
        assertHalted();

        exchange.killAll();
        report(1, ALL);
        // The kill may have left some certificates on fewer than three disks.
        ALL.forEach(member -> onNode("supply", member).succeeded());
        FIVE.forEach(member ->
                assertThat(sign(member, "").succeeded().out()).contains("with batches: 6002", "with a loss: 0"));
        enactAndStart(ALL);

        awaitVoting(ALL);
        publishToEachOfWide(1);
        assertThat(tally("subscribe wide --from-beginning --max 12000 --only-member " + nameOf(0))
                        .succeeded()
                        .lines())
                .hasSize(12_000)
                .doesNotHaveDuplicates();
    }

    @Test
    void whatOnlyTwoNodesHoldIsSuppliedAndAnAbandonedAttemptIsLeftBehind() throws IOException {
        backUp(FIVE);
        publish("second").succeeded();
        publish("third").succeeded();
        LAST_TWO.forEach(
                member -> assertThat(read(" --only-member " + nameOf(member))).contains("third"));
        LAST_TWO.forEach(member -> exchange.node(member).stop());
        restore(FIVE);

        report(1, FIVE);
        sign(0, without(LAST_TWO)).succeeded();
        report(1, LAST_TWO);
        sign(0, without(LAST_TWO)).failedSaying("has signed another plan", "higher number");

        report(2, ALL);
        sign(0, "").failedSaying("LOSS", "proves batches that it has not supplied", "tally recover supply");
        sign(5, without(LAST_TWO)).failedSaying("what your own node holds");
        onNode("supply", 5).succeeded();
        FIVE.forEach(member -> assertThat(sign(member, "").succeeded().out()).contains("with a loss: 0"));
        enactAndStart(FIVE);

        publish("fourth").succeeded();
        assertThat(read("")).containsExactly("first", "second", "third", "fourth");
    }

    @Test
    void aLossIsRecordedAndNeitherNodesNorSubscribersCrossIt() throws IOException {
        backUp(FIVE);
        try (var subscriber = start("subscribe releases --from-beginning")) {
            start("publish releases --receipts recovery")
                    .type("doomed\n")
                    .finish()
                    .succeeded();
            subscriber.awaitOutput("doomed");
            LAST_TWO.forEach(member ->
                    assertThat(read(" --only-member " + nameOf(member))).contains("doomed"));
            LAST_TWO.forEach(member -> exchange.node(member).stop());
            restore(FIVE);

            report(1, FIVE);
            FIVE.forEach(member -> assertThat(
                            sign(member, without(LAST_TWO)).succeeded().out())
                    .contains("LOSS  kept to height 1, though a quorum voted for height 2"));
            onNode("enact", 5).failedSaying("the recovery keeps only 1", "their only copy");
            // Like liars that have kept it, the missing two offer the old certificate to all the others.
            start(LAST_TWO);
            enactAndStart(FIVE);
            LAST_TWO.forEach(member -> exchange.await(
                    member,
                    "aware of its loss",
                    _ -> exchange.node(member).log().contains("that recovery 1 gave up")));
            assertThatTheLostMessageIsNotServedBy(5);
            publish("second").succeeded();
            publish("third").succeeded();

            assertThat(read("")).containsExactly("first", "second", "third");
            LAST_TWO.forEach(member -> exchange.node(member).kill());
            assertThat(subscriber
                            .awaitExit()
                            .failedSaying("a recovery gave those messages up")
                            .lines())
                    .containsExactly("first", "doomed");
        }
        record().succeeded();
        assertThat(tally("recover list").succeeded().out())
                .contains("Missing reports: " + nameOf(5) + ", " + nameOf(6), "LOSS", "(releases/0)");
        start(LAST_TWO);
        Result audit = tally("audit --topic releases --evidence evidence");
        audit.failedSaying("NOT SOUND");
        assertThat(audit.out())
                .as("the five attested both branches, and are honest")
                .doesNotContain("EVIDENCE");
        assertThatTheLostMessageIsNotServedBy(6);
    }

    /** KB-12. */
    private void assertThatTheLostMessageIsNotServedBy(int member) {
        Result read = tally(
                "subscribe releases --from-beginning --max 2 --idle 3 --timeout 5 --only-member " + nameOf(member));
        assertThat(read.out()).doesNotContain("doomed");
        assertThat(read.exitCode()).isNotZero();
    }

    /** The last two keep the lost batch, as if liars had fed it to them, and are then needed for a quorum. */
    @Test
    void aSecondRecoveryIsEnactedByMembersThatWereOnTheLostBranch() throws IOException {
        backUp(FIVE);
        publish("doomed").succeeded();
        LAST_TWO.forEach(
                member -> assertThat(read(" --only-member " + nameOf(member))).contains("doomed"));
        LAST_TWO.forEach(member -> exchange.node(member).stop());
        restore(FIVE);
        report(1, FIVE);
        FIVE.forEach(member -> sign(member, without(LAST_TWO)).succeeded());
        enactAndStart(FIVE);
        publish("second").succeeded();
        publish("third").succeeded();
        THREE.forEach(
                member -> assertThat(read(" --only-member " + nameOf(member))).contains("third"));
        exchange.killAll();
        Files.move(folder.resolve("recovery"), folder.resolve("recovery-1"));

        List<Integer> willing = List.of(0, 1, 2, 5, 6);
        String others = without(List.of(3, 4));
        report(2, willing);
        sign(0, others).failedSaying("an earlier recovery gave up", nameOf(5), nameOf(6), "from an empty one");
        LAST_TWO.forEach(member -> exchange.node(member).wipe());
        report(2, LAST_TWO);
        LAST_TWO.forEach(member -> onNode("supply", member).succeeded());
        willing.forEach(member -> sign(member, others).succeeded());
        enactAndStart(willing);

        publish("fourth").succeeded();
        assertThat(read(" --only-member " + nameOf(6))).containsExactly("first", "second", "third", "fourth");
    }

    /** OPS-1408. The first recovery did without the only holders, and so could show no loss. */
    @Test
    void aSecondRecoveryShowsWhatOnlyAnOldFolderProvesLost() throws Exception {
        int holder = 6;
        backUp(FIVE);
        publish("doomed").succeeded();
        var _ = createAndPublishTo("sandbox");
        tally("subscribe releases --from-beginning --max 2 --only-member " + nameOf(holder))
                .succeeded();
        tally("subscribe sandbox --from-beginning --max 1 --only-member " + nameOf(holder))
                .succeeded();
        LAST_TWO.forEach(member -> exchange.node(member).stop());
        restore(FIVE);
        report(1, FIVE);
        FIVE.forEach(member ->
                assertThat(sign(member, without(LAST_TWO)).succeeded().out()).doesNotContain("LOSS"));
        enactAndStart(FIVE);
        publish("second").succeeded();
        publish("third").succeeded();
        record().succeeded();
        FIVE.forEach(member -> tally("subscribe releases --from-beginning --max 3 --only-member " + nameOf(member))
                .succeeded());
        exchange.killAll();
        Files.move(folder.resolve("recovery"), folder.resolve("recovery-1"));

        Path old = Files.move(dataOf(holder), folder.resolve("old"));
        exchange.node(5).wipe();
        report(2, ALL);
        ALL.subList(0, holder).forEach(member -> onNode("supply", member).succeeded());
        assertThat(sign(0, " --check" + without(List.of(holder))).succeeded().out())
                .doesNotContain("LOSS");
        Files.move(dataOf(holder), folder.resolve("empty"));
        Files.move(old, dataOf(holder));
        onNode("supply", holder).succeeded();

        FIVE.forEach(member -> assertThat(sign(member, "").succeeded().out())
                .containsPattern("LOSS .* partition ID 1\n")
                .containsPattern("LOSS  kept to height 0, .* partition ID 2\n"));
        assertThat(onNode("enact", 0).succeeded().out()).contains("tally recover rescue");
        onNode("rescue --out lost.jsonl", holder).succeeded();
        assertThat(Files.readString(folder.resolve("lost.jsonl"))).contains("doomed", "note");
    }

    /** OPS-1406. The simulator's stories have real holes. */
    @Test
    void noPlanIsSignedUnawaresThatKeepsWhatNobodyCanRead() throws IOException {
        THREE.forEach(member -> tally("subscribe releases --from-beginning --max 1 --only-member " + nameOf(member))
                .succeeded());
        exchange.killAll();
        ALL.subList(3, 7).forEach(member -> exchange.node(member).wipe());
        report(1, ALL);
        ALL.forEach(member -> onNode("supply", member).succeeded());

        stateAHoleIn(0);
        stateAHoleIn(1);
        assertThat(sign(0, " --check").succeeded().out())
                .contains("Only the word of [" + nameOf(2) + "] shows that heights 1 to 1", "with a loss: 0");
        stateAHoleIn(2);

        sign(0, "").failedSaying("would stay halted", without(THREE).strip());
        sign(3, without(List.of(0, 1))).failedSaying("would stay halted");
        assertThat(sign(0, without(THREE)).succeeded().out())
                .contains("LOSS  no reporter can read heights 1 to 1", "with a loss: 1");
    }

    private void stateAHoleIn(int member) throws IOException {
        var file = new ReportFile(folder.resolve("recovery"), exchange.folder(), member);
        NodeReport real = file.read();
        List<HeightSpan> holes = List.of(new HeightSpan(1, 1, 1));
        file.write(new NodeReport(
                0, member, 1, real.counter(), real.claims(), real.enacted(), null, 0, List.of(), holes, null, false));
    }

    /** All report from empty folders, and the first member's supply comes first without its recovery, as a liar's might. */
    @Test
    void noPlanIsSignedWithoutProofOfWhatAnEarlierRecoveryKept() throws IOException {
        exchange.killAll();
        report(1, ALL);
        ALL.forEach(member -> onNode("supply", member).succeeded());
        FIVE.forEach(member -> sign(member, "").succeeded());
        enactAndStart(FIVE);
        publish("second").succeeded();
        assertThat(read(" --only-member " + nameOf(0))).contains("second");
        exchange.node(0).stop();
        exchange.killAll();
        Files.move(folder.resolve("recovery"), folder.resolve("recovery-1"));
        Files.move(dataOf(0), folder.resolve("backup-0"));
        FIVE.forEach(member -> exchange.node(member).wipe());
        report(2, FIVE);
        Files.move(dataOf(0), folder.resolve("reported-0"));
        Files.move(folder.resolve("backup-0"), dataOf(0));
        FIVE.forEach(member -> onNode("supply", member).succeeded());
        String check = without(LAST_TWO) + " --check";
        String plan = sign(1, check).succeeded().out();

        dropFirstPartAndSignAgain(0, 2);

        sign(1, check).failedSaying("the proof of recovery 1", "--earlier");
        sign(1, check + " --earlier recovery").failedSaying("not the folder of an earlier recovery");
        assertThat(sign(1, check + " --earlier recovery-1").succeeded().out()).isEqualTo(plan);

        Files.move(dataOf(0), folder.resolve("old-0"));
        Files.move(folder.resolve("reported-0"), dataOf(0));
        FIVE.forEach(
                member -> sign(member, without(LAST_TWO) + " --without-earlier").succeeded());
        enactAndStart(FIVE);
        publish("third").succeeded();
        assertThat(read(" --only-member " + nameOf(1))).containsSubsequence("first", "second");
    }

    private void dropFirstPartAndSignAgain(int member, int number) throws IOException {
        Path supply = folder.resolve("recovery/" + nameOf(member) + ".batches");
        var in = new ByteReader(Files.readAllBytes(supply));
        var out = new ByteWriter().raw(in.raw("tallystick-recovery-batches-1\n".length()));
        var _ = in.raw(in.u32());
        var hash = new Digest(0, 0, 0, 0);
        for (byte[] part = in.raw(in.u32()); in.remaining() > 0; part = in.raw(in.u32())) {
            out.u32(part.length).raw(part);
            byte[] chained = new ByteWriter().put(hash).raw(part).toArray();
            hash = Sha256.hash(Sha256.Domain.RECOVERY, chained, 0, chained.length);
        }
        Digest whole = hash;
        Signature signature = NodeConfig.read(exchange.folder().configFile(member))
                .keys()
                .signing()
                .sign(SignaturePurpose.SUPPLY.message(
                        exchange.roster().exchange(),
                        signed ->
                                signed.string("batches").u32(number).bool(true).put(whole)));
        Files.write(
                supply,
                out.u32(2 + Signature.BYTES).u8(3).bool(true).put(signature).toArray());
    }

    @Test
    void aTopicThatIsCreatedAfterALossOfGovernanceCannotPassForTheLostOne() throws Exception {
        backUp(FIVE);
        Receipt lost = createAndPublishTo("sandbox");
        LAST_TWO.forEach(member -> tally("subscribe sandbox --from-beginning --max 1 --only-member " + nameOf(member))
                .succeeded());
        LAST_TWO.forEach(member -> exchange.node(member).stop());
        restore(FIVE);
        // The last number gives the highest partition IDs.
        report(LeaderSchedule.MAX_RECOVERY, FIVE);
        FIVE.forEach(member -> sign(member, without(LAST_TWO)).succeeded());
        enactAndStart(FIVE);

        Receipt real = createAndPublishTo("production");

        assertThat(Receipt.verified(real.encode(), exchange.roster()).topic()).isEqualTo("production");
        assertThat(new ReceiptVerifier(exchange.folder().rosterFile())
                        .verify(real.encode())
                        .topic())
                .isEqualTo("production");
        for (Receipt mixed : List.of(withTopicOf(lost, real), withTopicOf(real, lost))) {
            assertThatThrownBy(() -> Receipt.verified(mixed.encode(), exchange.roster()))
                    .hasMessageContaining("not in the topic");
        }
        exchange.killAll();
        start(ALL);
        FIVE.forEach(exchange::awaitCurrent);
        assertThat(tally("subscribe production --from-beginning --max 1")
                        .succeeded()
                        .lines())
                .containsExactly("note");
        // The last two still show the head of the lost governance log, which is higher than the base.
        record().succeeded();
    }

    @Test
    void aRecoveryCanBeRecordedAfterASignersAuthorityKeyHasChanged() throws IOException {
        exchange.killAll();
        report(1, ALL);
        FIVE.forEach(member -> sign(member, "").succeeded());
        enactAndStart(ALL);
        tally("keys authority --out second.key").succeeded();
        agreeTo("propose authority second.key");

        record().succeeded();

        assertThat(tally("recover list").succeeded().out())
                .containsOnlyOnce("Recovery 1 of group 0")
                .contains("Signed by: " + nameOf(0), "keys of epoch 0");
    }

    @Test
    void signersThatChangeTheirAuthorityKeysSignAgainForNewClientsAndRebuiltNodes() throws IOException {
        exchange.killAll();
        report(1, ALL);
        FIVE.forEach(member -> sign(member, "").succeeded());
        enactAndStart(ALL);
        changeAuthorityOf(1);
        changeAuthorityOf(2);
        awaitMissingSignatures(2);
        assertThat(tally("status").succeeded().err()).contains("Signing again");
        tally("keys authority --out refused.key").succeeded();
        tally("propose authority refused.key" + as(3)).failedSaying("Signing again");

        List.of(1, 2).forEach(member -> sign(member, "").succeeded());
        exchange.node(6).kill();
        onNode("enact", 6).succeeded();
        start(List.of(6));
        awaitMissingSignatures(0);
        changeAuthorityOf(3);

        exchange.node(5).wipe();
        start(List.of(5));
        awaitVoting(ALL);
        publish("second").succeeded();
        assertThat(read(" --only-member " + nameOf(5))).containsExactly("first", "second");
        assertThat(tally("audit").succeeded().out()).startsWith("SOUND");
    }

    private void changeAuthorityOf(int member) throws IOException {
        tally("keys authority --out next.key").succeeded();
        tally("propose authority next.key" + as(member)).succeeded();
        for (int other : List.of(0, 4, 5, 6)) {
            tally("proposal approve " + member + as(other)).succeeded();
        }
        tally("roster enact " + member).succeeded();
        tally("roster status --wait 180").succeeded();
        tally("roster update exchange/roster.json").succeeded();
        Files.move(
                folder.resolve("next.key"),
                exchange.folder().authorityFile(member),
                StandardCopyOption.REPLACE_EXISTING);
        Files.deleteIfExists(folder.resolve("next.pub"));
    }

    private String as(int member) {
        return " --roster exchange/roster.json --authority " + exchange.folder().authorityFile(member);
    }

    private void awaitMissingSignatures(long count) {
        ALL.forEach(member -> exchange.await(
                member,
                "short of " + count + " signatures",
                status -> status.counters().getOrDefault("recovery.missing-signatures", -1L) == count));
    }

    @Test
    void everyDamagedFileIsNamed() throws IOException {
        exchange.killAll();
        report(1, ALL);
        FIVE.forEach(member -> sign(member, "").succeeded());
        Path recovery = folder.resolve("recovery");

        for (int member : List.of(0, 1)) {
            DamagedFiles.assertEachIsNamed(recovery.resolve(nameOf(member) + ".report"), () -> {
                var review = new RecoveryReview(
                        recovery,
                        group -> CharterFile.addTo(exchange.roster(), folder, group),
                        0,
                        Map.of(),
                        List.of(),
                        false);
                return review.shortcomings().toString();
            });
        }
        DamagedFiles.assertEachIsNamed(
                recovery.resolve(nameOf(4) + ".approval"),
                () -> new RecoveryFolder(recovery, exchange.roster())
                        .approvedRecovery()
                        .toString());

        Files.writeString(recovery.resolve("junk.receipt"), "junk");
        Files.createDirectory(recovery.resolve("folder.receipt"));
        Files.writeString(recovery.resolve(nameOf(6) + ".report"), "junk");
        sign(0, "")
                .failedSaying(
                        "junk.receipt is left out", "folder.receipt is left out", nameOf(6) + ".report is not valid");
        onNode("enact", 0).succeeded();
    }

    private Receipt createAndPublishTo(String topic) {
        tally("topic create " + topic + " --partitions 1").succeeded();
        try (var client = TallyClient.connect(folder.resolve("exchange/client.profile"), ClientOptions.DEFAULT);
                Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            return publisher.send(OutgoingMessage.ofText(topic, "note")).join();
        }
    }

    private static Receipt withTopicOf(Receipt other, Receipt receipt) {
        return new Receipt(other.provenance(), receipt.record(), receipt.path(), receipt.proof());
    }

    private void agreeTo(String changeOfTheRoster) {
        for (int signer : FIVE) {
            tally((signer == 0 ? changeOfTheRoster : "proposal approve 1")
                            + " --roster exchange/roster.json --authority "
                            + exchange.folder().authorityFile(signer))
                    .succeeded();
        }
        tally("roster enact 1").succeeded();
    }

    private void rotateKeysOf(int member) throws IOException {
        NodeEntry node = exchange.roster().group(0).node(member);
        tally("keys node --out next.key --peer-address " + node.peerAddress() + " --client-address "
                        + node.clientAddress())
                .succeeded();
        Path config = exchange.folder().configFile(member);
        Files.writeString(
                config,
                Files.readString(config)
                        .replaceFirst("\\{", "{ \"nextKeys\": \"" + folder.resolve("next.key") + "\","));
        agreeTo("propose node next.pub --member " + nameOf(member));
        exchange.await(
                member,
                "back with its new keys",
                _ -> exchange.node(member).log().contains("epoch 1"));
        awaitVoting(ALL);
    }

    private void assertHalted() {
        start("publish releases --timeout 10").type("stuck\n").finish().failedSaying("Line 1 was not acknowledged");
    }

    private void publishToEachOfWide(long offset) {
        try (var client = TallyClient.connect(folder.resolve("exchange/client.profile"), ClientOptions.DEFAULT);
                Publisher publisher =
                        client.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofMinutes(5)))) {
            IntStream.range(0, 6_000)
                    .mapToObj(index -> publisher.send(
                            OutgoingMessage.ofText("wide", index + "/" + offset).withPartition(index)))
                    .toList()
                    .forEach(receipt -> assertThat(receipt.join().offset()).isEqualTo(offset));
        }
    }

    private void backUp(List<Integer> members) {
        members.forEach(member -> exchange.node(member).askToStop());
        for (int member : members) {
            exchange.node(member).stop();
            TallyProcess.start(
                            folder, Map.of(), List.of("cp", "-a", dataOf(member).toString(), "backup-" + member))
                    .finish()
                    .succeeded();
        }
        exchange.startAll();
    }

    private void restore(List<Integer> members) throws IOException {
        for (int member : members) {
            exchange.node(member).wipe();
            Files.move(folder.resolve("backup-" + member), dataOf(member));
        }
    }

    private void report(int number, List<Integer> members) {
        members.forEach(member -> onNode("report --number " + number, member).succeeded());
    }

    private Result sign(int member, String options) {
        return tally("recover sign recovery --roster exchange/roster.json --authority "
                + exchange.folder().authorityFile(member) + options);
    }

    private String without(List<Integer> members) {
        return " --without " + members.stream().map(this::nameOf).collect(Collectors.joining(","));
    }

    private void enactAndStart(List<Integer> members) {
        members.forEach(
                member -> assertThat(onNode("enact", member).succeeded().out()).doesNotContain("excuses no"));
        start(members);
        members.forEach(exchange::awaitCurrent);
    }

    private Result record() {
        return tally("recover record recovery --authority " + exchange.folder().authorityFile(1));
    }

    private void awaitVoting(List<Integer> members) {
        members.forEach(member -> exchange.await(
                member, "a voter", status -> status.standing() == Standing.CURRENT && status.abstaining() == 0));
    }

    /** Returns once each answers. */
    private void start(List<Integer> members) {
        members.forEach(member -> exchange.node(member).start());
        members.forEach(member -> exchange.await(member, "reachable", _ -> true));
    }

    private Result onNode(String step, int member) {
        return tally("recover " + step + " " + exchange.folder().configFile(member) + " recovery");
    }

    private Result publish(String message) {
        return start("publish releases --timeout 120").type(message + "\n").finish();
    }

    private List<String> read(String options) {
        return tally("subscribe releases --from-beginning --idle 3" + options)
                .succeeded()
                .lines();
    }

    private Path dataOf(int member) {
        return exchange.folder().dataFolder(member);
    }

    private String nameOf(int member) {
        return exchange.roster().memberName(member);
    }

    private Result tally(String arguments) {
        return start(arguments).finish();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }
}
