package org.tallystick.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.checker.receipt.InvalidReceiptException;
import org.tallystick.checker.receipt.ReceiptVerifier;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.trust.RosterProof;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;

/** Four members with two groups of real processes, to which a third is added. */
@Timeout(600)
@Tag("split")
class ManyGroupsTest {
    private static final int MEMBERS = 4;

    private final ClientRuntime runtime = new ClientRuntime(2);
    private final List<TallyProcess> added = new ArrayList<>();
    private final Map<String, List<String>> sent = new TreeMap<>();
    private Path folder;
    private FaultyExchange exchange;
    private int apps;

    @BeforeEach
    void start(@TempDir Path temporary) throws IOException, InterruptedException {
        folder = temporary;
        Founding.onLoopback(folder.resolve("exchange"), MEMBERS, 2);
        exchange = FaultyExchange.start(
                ExchangePlan.of(folder.resolve("exchange"), MEMBERS).withJvmOptions(CommandRig.QUICK_START));
    }

    @AfterEach
    void stop() {
        runtime.close();
        added.forEach(TallyProcess::close);
        exchange.close();
    }

    @Test
    void groupsOutliveLiarsRestartsAndGroupZeroAndAreJoinedByAnother() throws Exception {
        for (Fault lie : List.of(Fault.TAMPER, Fault.EQUIVOCATE, Fault.STALE)) {
            ActiveFault lying = exchange.begin(lie, 1);
            assertThat(create(lie + "-0").groups()).containsExactly(0);
            assertThat(create(lie + "-1").groups()).containsExactly(1);
            publishAndReadEverything();
            lying.end();
            assertThat(lying.fired()).as("%s", lie).isPositive();
        }

        exchange.begin(Fault.CRASH, 0, 1, 2, 3).end();
        exchange.awaitCurrent();
        exchange.begin(Fault.WIPE, 2).end();
        publishAndReadEverything();
        int wiped = exchange.folder().nodeNumber(2, 1);
        exchange.local()
                .await(wiped, "a voter", status -> status.partitions() == 3 * MEMBERS && status.abstaining() == 0);

        IntStream.range(0, MEMBERS)
                .forEach(member -> exchange.local().node(member).kill());
        Receipt withoutGroupZero = publishAndRead("TAMPER-1");
        assertThat(Receipt.verified(withoutGroupZero.encode(), exchange.roster())
                        .topic())
                .isEqualTo("TAMPER-1");
        exchange.local().startAll();

        addAGroup();
        assertThat(create("late").groups()).containsExactly(2);
        Receipt receipt = publishAndRead("late");
        checkOffline(receipt);
        assertThat(tally("status").succeeded().err()).contains("Group 2: 4 of 4");
        assertThat(exchange.unexpectedExits()).isEmpty();
    }

    @Test
    void aTopicGrowsIntoAGroupThatItsRunningAppsHaveNeverHeardOf() throws Exception {
        tally("topic create customs.orders --publishers * --readers *").succeeded();
        try (TallyClient reader = newClient();
                Subscriber subscriber = reader.newSubscriber();
                TallyClient writer = newClient();
                Publisher publisher = writer.newPublisher(PublisherOptions.DEFAULT)) {
            subscriber.subscribe("customs.orders", Start.end()).join();
            OutgoingMessage order = OutgoingMessage.of("customs.orders", new byte[1]);
            publisher.send(order).join();
            assertThat(subscriber.poll(Duration.ofMinutes(1))).hasSize(1);

            addAGroup();
            tally("topic grow customs.orders --partitions 2 --groups 2").succeeded();
            Receipt receipt = publisher.send(order.withPartition(1)).join();

            assertThat(Receipt.verified(receipt.encode(), exchange.roster()).group())
                    .isEqualTo(2);
            assertThat(subscriber.poll(Duration.ofMinutes(1)))
                    .extracting(Message::partition)
                    .containsExactly(1);
        }
    }

    @Test
    void anAddedGroupThatLosesTwoOfItsFourDisksIsRecovered() throws Exception {
        create("in-group-0");
        create("in-group-1");
        addAGroup();
        assertThat(create("late").groups()).containsExactly(2);
        publishAndRead("late");
        Receipt ofAnotherGroup = publishAndRead("in-group-1");
        added.forEach(TallyProcess::stop);
        Files.move(folder.resolve("data-0"), folder.resolve("lost-0"));
        Files.move(folder.resolve("data-1"), folder.resolve("lost-1"));

        for (int member = 0; member < MEMBERS; member++) {
            tally("recover report --number 1 " + member + ".json recovery").succeeded();
        }
        for (int member = 0; member < 2; member++) {
            tally("recover supply " + member + ".json recovery").succeeded();
        }
        Files.write(folder.resolve("recovery/stray.receipt"), ofAnotherGroup.encode());
        String sign = "recover sign recovery --roster exchange/roster.json --authority ";
        tally(sign + exchange.folder().authorityFile(0)).failedSaying("pass --charters");
        for (int member = 1; member < MEMBERS; member++) {
            assertThat(tally(sign + exchange.folder().authorityFile(member) + " --charters charters")
                            .succeeded()
                            .err())
                    .contains("stray.receipt is left out", "of group 1");
        }
        for (int member = 0; member < MEMBERS; member++) {
            tally("recover enact " + member + ".json recovery").succeeded();
            added.add(TallyProcess.tally(
                    folder, Map.of("TALLY_JAVA_OPTS", "-Xms128m -Xmn64m"), "node " + member + ".json"));
        }

        publishAndRead("late");
        tally("recover record recovery --authority " + exchange.folder().authorityFile(0))
                .succeeded();
        assertThat(tally("recover list").succeeded().out()).contains("Recovery 1 of group 2");
    }

    private void addAGroup() throws IOException {
        for (int member = 0; member < MEMBERS; member++) {
            tally("keys node --peer-address " + FreePorts.next() + " --client-address " + FreePorts.next() + " --out "
                            + member + ".key")
                    .succeeded();
        }
        tally("group assemble 2 0.pub 2.pub 1.pub 3.pub --out swapped.json").succeeded();
        sign("swapped.json", 1).failedSaying("nothing was signed");
        tally("group assemble 2 0.pub 1.pub 2.pub 3.pub --out draft.json").succeeded();
        IntStream.range(0, MEMBERS).forEach(member -> sign("draft.json", member).succeeded());
        String combine = "group combine --roster exchange/roster.json --charters charters draft.json 0.sig 1.sig 2.sig";
        tally(combine).failedSaying("Still missing: shipping-line");
        tally("group add draft.json").failedSaying("Not every member has signed");
        tally(combine + " 3.sig").succeeded();

        for (int member = 0; member < MEMBERS; member++) {
            Files.writeString(folder.resolve(member + ".json"), """
                    { "roster": "exchange/roster.json", "exchange": "%s", "charters": "charters", "group": 2,
                      "member": "%s", "keys": "%d.key", "data": "data-%3$d" }
                    """.formatted(
                            exchange.roster().exchange(), exchange.roster().memberName(member), member));
            added.add(TallyProcess.tally(
                    folder, Map.of("TALLY_JAVA_OPTS", "-Xms128m -Xmn64m"), "node " + member + ".json"));
        }
        added.forEach(node -> node.awaitOutput("This node is current"));
        assertThat(tally("group add charters/group-2.json").succeeded().out()).contains("takes new topics");
        tally("group add charters/group-2.json").succeeded();
    }

    /** By both verifiers, with the founding roster alone. */
    private void checkOffline(Receipt receipt) throws IOException, InvalidReceiptException {
        byte[] file = receipt.encode();
        Files.write(folder.resolve("late.receipt"), file);
        assertThat(tally("verify late.receipt --roster exchange/roster.json")
                        .succeeded()
                        .out())
                .startsWith("VALID");
        var independent = new ReceiptVerifier(exchange.folder().rosterFile());
        assertThat(independent.verify(file).offset()).isEqualTo(receipt.offset());

        assertThat(tally("verify late.receipt --roster exchange/roster.json --json")
                        .succeeded()
                        .out())
                .contains(
                        "\"valid\":true",
                        "\"topic\":\"late\",\"partition\":3,\"group\":2",
                        "\"publisher\":{\"member\":\"north-port\",\"app\":\"app-");
        assertThat(independent.verify(file).topic()).isEqualTo("late");

        int provenanceBytes = receipt.provenance().encode().length;
        var withoutCharter = new Provenance(
                new RosterProof(List.of(), null), receipt.provenance().proof());
        byte[] bare = new Receipt(withoutCharter, receipt.record(), receipt.path(), receipt.proof()).encode();
        var forgeries = new ArrayList<>(List.of(bare));
        for (int at = 0; at < provenanceBytes + 21; at++) {
            forgeries.add(file.clone());
            forgeries.getLast()[at] ^= 1;
        }
        for (byte[] forged : forgeries) {
            assertThatThrownBy(() -> Receipt.verified(forged, exchange.roster()))
                    .isInstanceOf(InvalidProofException.class);
            assertThatThrownBy(() -> independent.verify(forged)).isInstanceOf(InvalidReceiptException.class);
        }
    }

    private TallyProcess.Result sign(String draft, int member) {
        return tally("group sign " + draft + " --roster exchange/roster.json --mine " + member + ".pub --out " + member
                + ".sig --authority exchange/" + exchange.roster().memberName(member) + "/authority.key");
    }

    private TallyProcess.Result tally(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments)
                .finish();
    }

    /** It knows only the founding roster, and is at home with the member that lies. */
    private TallyClient newClient() {
        return runtime.connect(
                exchange.folder().issue(1, "app-" + apps++),
                ClientOptions.DEFAULT.withRequestTimeout(Duration.ofMinutes(3)));
    }

    private Topic create(String name) {
        sent.put(name, new ArrayList<>());
        try (TallyClient client = newClient()) {
            return client.createTopic(name, MEMBERS, Access.OPEN).join().topic();
        }
    }

    private void publishAndReadEverything() {
        sent.keySet().forEach(this::publishAndRead);
    }

    private Receipt publishAndRead(String topic) {
        List<String> expected = Objects.requireNonNull(sent.get(topic));
        try (TallyClient client = newClient()) {
            Publisher publisher =
                    client.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofMinutes(3)));
            var receipts = new ArrayList<CompletableFuture<Receipt>>();
            for (int partition = 0; partition < MEMBERS; partition++) {
                expected.add(topic + " " + expected.size());
                receipts.add(publisher.send(
                        OutgoingMessage.of(topic, expected.getLast().getBytes(UTF_8))
                                .withPartition(partition)));
            }
            receipts.forEach(CompletableFuture::join);

            Subscriber subscriber = client.newSubscriber();
            subscriber.subscribe(topic, Start.beginning());
            var read = new ArrayList<String>();
            while (read.size() < expected.size() && !Thread.currentThread().isInterrupted()) {
                subscriber
                        .poll(Duration.ofSeconds(1))
                        .forEach(message -> read.add(new String(Objects.requireNonNull(message.value()), UTF_8)));
            }
            assertThat(read).containsExactlyInAnyOrderElementsOf(expected);
            return receipts.getLast().join();
        }
    }
}
