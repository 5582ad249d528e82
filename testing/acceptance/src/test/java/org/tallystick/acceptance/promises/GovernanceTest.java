package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Governance;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.GovernanceAudit;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.SetAppRate;
import org.tallystick.ledger.governance.SetCreators;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.LeaderSchedule;

/** One exchange of seven processes, in which the two banks collude. Each test has its own topics and apps. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GovernanceTest {
    private static final int CUSTOMS = 0;
    private static final int NORTH_PORT = 1;
    private static final int INSURER = 6;
    private static final int FIRST_BANK = 4;
    private static final int SECOND_BANK = 5;
    /** Beyond the promised three seconds, and short of the ten after which any old governance height is refused. */
    private static final Duration GRACE = Duration.ofSeconds(4);

    private FaultyExchange exchange;
    private ClientRuntime runtime;
    private Governance clerk;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException, InterruptedException {
        exchange = FaultyExchange.start(
                ExchangePlan.of(folder.resolve("exchange"), 7).withJvmOptions(RecordedExchange.NODE_OPTIONS));
        runtime = new ClientRuntime(2);
        clerk = app(INSURER, "clerk").governance();
    }

    @AfterAll
    void stop() {
        try (var _ = exchange;
                var _ = runtime) {
            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    @Test
    void twoColludingMembersFailAtEveryPrivilegedThing() throws InvalidProofException {
        TallyClient desk = app(CUSTOMS, "desk");
        TallyClient accomplice = app(FIRST_BANK, "accomplice");
        Topic theirs = create(desk, "customs.secrets", 1, AppSet.of("customs"), AppSet.of("customs"));
        Topic own =
                create(accomplice, "first-bank.ledger", 1, AppSet.of("customs", "first-bank"), AppSet.of("customs"));
        Topic common = create(accomplice, "common", 1, AppSet.EVERYONE, AppSet.EVERYONE);
        Publisher publisher = desk.newPublisher(PublisherOptions.DEFAULT);
        Wait.on(send(publisher, theirs, "secret"));

        for (Change change : List.of(
                new DeleteTopic(theirs.name()),
                new DeleteTopic(own.name()),
                new SetRetention(theirs.name(), Retention.SHORTEST),
                new SetRetention(own.name(), Retention.SHORTEST),
                new SetAccess(theirs.name(), Right.READ, AppSet.of("customs", "first-bank")),
                new SetAccess(own.name(), Right.READ, AppSet.EVERYONE),
                new SetAccess(theirs.name(), Right.PUBLISH, AppSet.NOBODY),
                new SetAccess(common.name(), Right.PUBLISH, AppSet.of("first-bank")),
                new SetLimit(Limit.PARTITIONS, "first-bank", 50_000),
                new SetLimit(Limit.MEMBER_RATE, "customs", Limits.KIB),
                new SetAppRate("customs", "desk", Limits.KIB),
                new SetCreators("customs", AppSet.NOBODY),
                new Revoke("customs", "desk", null),
                new CreateTopic("customs.fake", 1))) {
            Digest motion = Wait.on(accomplice.governance().propose(exchange.authority(FIRST_BANK), "trust us", change))
                    .motion()
                    .digest();
            Decision decision = Wait.on(accomplice.governance().vote(exchange.authority(SECOND_BANK), motion, true));
            assertThat(decision.state()).as("%s", change).isEqualTo(Decision.State.OPEN);
        }
        forgeTheMissingVotes(Wait.on(clerk.propose(exchange.authority(FIRST_BANK), "", new DeleteTopic(theirs.name())))
                .motion()
                .digest());

        assertThat(Wait.onFailure(accomplice.createTopic("customs.fake", 1)))
                .hasMessageContaining("namespace of customs");
        assertThat(Wait.onFailure(send(accomplice.newPublisher(PublisherOptions.DEFAULT), theirs, "forged")))
                .hasMessageContainingAll("first-bank/accomplice may not publish to", "5 of the 7 members");
        for (Start start : List.of(Start.offset(0), Start.earliest(), Start.end(), Start.latestCheckpoint())) {
            assertThat(failureToRead(accomplice, theirs, start)).hasMessageContaining("may not read");
        }
        GovernanceAudit governanceAudit =
                GovernanceAudit.of(exchange.roster(), Wait.on(clerk.history()).value());
        assertThat(governanceAudit.catalog().topics())
                .contains(theirs, own, common)
                .noneMatch(topic -> topic.name().equals("customs.fake"));
        assertThat(governanceAudit.ignored()).hasSize(6);
        Wait.on(send(publisher, theirs, "still here"));
        assertThat(read(desk, theirs, 2)).containsExactly("secret", "still here");
    }

    /** Past the library's own checks, straight into the log: five votes in others' names, and a topic in another's namespace. */
    private void forgeTheMissingVotes(Digest motion) {
        var records = new ArrayList<>(List.of(new CreateTopic("customs.fake", 1).encode()));
        for (int member : List.of(0, 1, 2, 3, 6)) {
            records.add(
                    MotionVote.sign(exchange.roster().exchange(), exchange.authority(SECOND_BANK), motion, member, true)
                            .encode());
        }
        RawCommands.log(RecordedExchange.newApp(exchange, SECOND_BANK, "forger"), records);
    }

    @Test
    void fiveApprovalsWidenAccessAndTheOwnerCutsOffALiveReader() {
        TallyClient owner = app(NORTH_PORT, "cranes");
        TallyClient reader = app(INSURER, "claims");
        Topic topic = create(owner, "north-port.moves", 1, AppSet.of("north-port/cranes"), AppSet.NOBODY);
        Publisher publisher = owner.newPublisher(PublisherOptions.DEFAULT.withInstance(0));
        Wait.on(send(publisher, topic, "first"));
        assertThat(Wait.on(publisher.nextSequence(new TopicPartition(topic.name(), 0))))
                .isEqualTo(1);
        assertThat(failureToRead(reader, topic, Start.earliest()).failure()).isEqualTo(Failure.FORBIDDEN);

        enact(new SetAccess(topic.name(), Right.READ, AppSet.of("insurer/claims")));
        try (Subscriber subscriber = reader.newSubscriber()) {
            Wait.on(subscriber.subscribe(topic.name(), Start.earliest()));
            assertThat(subscriber.poll(Wait.LIMIT)).hasSize(1);
            Wait.on(clerk.propose(
                    exchange.authority(NORTH_PORT), "", new SetAccess(topic.name(), Right.READ, AppSet.NOBODY)));
            assertThatThrownBy(() -> subscriber.poll(Wait.LIMIT)).hasMessageContaining("insurer/claims may not read");
        }
    }

    /** A member that is held up for a moment loses its partitions, and then has no proposal to lie in. So that trial is repeated. */
    @Test
    void aLyingLeaderCannotLogTheSliceOfARevokedOrAForbiddenPublisher() {
        var trials = new AtomicInteger();
        Wait.until("the liar had smuggled", () -> timesSmuggledInVain(trials.incrementAndGet()) > 0);
    }

    private long timesSmuggledInVain(int trial) {
        String thief = "stolen-" + trial;
        Topic topic =
                create(app(CUSTOMS, "founder"), "customs.releases-" + trial, 14, AppSet.EVERYONE, AppSet.EVERYONE);
        List<Integer> led = IntStream.range(0, 14)
                .filter(index -> LeaderSchedule.leader(topic.partitionId(index), 0, 7) == FIRST_BANK)
                .boxed()
                .toList();
        var atTheLiar = ClientOptions.DEFAULT.withOnlyMember(FIRST_BANK).withRequestTimeout(Wait.LIMIT);
        Publisher honest = app(CUSTOMS, "officer").newPublisher(PublisherOptions.DEFAULT);
        Publisher stolen = runtime.connect(RecordedExchange.newApp(exchange, CUSTOMS, thief), atTheLiar)
                .newPublisher(PublisherOptions.DEFAULT);
        Publisher expelled = runtime.connect(RecordedExchange.newApp(exchange, SECOND_BANK, "expelled"), atTheLiar)
                .newPublisher(PublisherOptions.DEFAULT);
        Wait.on(send(stolen, topic, led.get(0), "allowed"));
        Wait.on(send(expelled, topic, led.get(1), "allowed"));

        long smuggled;
        try (ActiveFault smuggling = exchange.begin(Fault.SMUGGLE, FIRST_BANK)) {
            long height = Wait.on(clerk.propose(
                            exchange.authority(CUSTOMS),
                            "",
                            new Revoke("customs", thief, null),
                            new SetAccess(topic.name(), Right.PUBLISH, AppSet.of("customs"))))
                    .height();
            IntStream.range(0, 7)
                    .forEach(member -> exchange.local()
                            .await(member, "has the decision", status -> status.governanceHeight() >= height));
            assertThat(Wait.onFailure(send(stolen, topic, led.get(0), "smuggled"))
                            .failure())
                    .isEqualTo(Failure.REVOKED);
            assertThat(Wait.onFailure(send(expelled, topic, led.get(1), "smuggled"))
                            .failure())
                    .isEqualTo(Failure.FORBIDDEN);
            Wait.pass(GRACE);
            Wait.onAll(led.stream()
                    .map(index -> send(honest, topic, index, "honest"))
                    .toList());
            smuggled = smuggling.fired();
        }
        assertThat(read(app(INSURER, "auditor"), topic, 4))
                .containsExactlyInAnyOrder("allowed", "allowed", "honest", "honest");
        return smuggled;
    }

    @Test
    void aRevokedAppCanNoLongerRead() {
        Topic topic = create(app(CUSTOMS, "maker"), "customs.notices", 1, AppSet.EVERYONE, AppSet.EVERYONE);
        Identity leaked = RecordedExchange.newApp(exchange, NORTH_PORT, "leaked");
        TallyClient thief = runtime.connect(leaked, ClientOptions.DEFAULT);
        Wait.on(send(thief.newPublisher(PublisherOptions.DEFAULT), topic, "notice"));
        try (Subscriber subscriber = thief.newSubscriber()) {
            Wait.on(subscriber.subscribe(topic.name(), Start.earliest()));
            assertThat(subscriber.poll(Wait.LIMIT)).hasSize(1);
            Wait.on(clerk.propose(
                    exchange.authority(NORTH_PORT),
                    "",
                    new Revoke(
                            "north-port", "leaked", leaked.keys().publicKeys().signing())));
            assertThatThrownBy(() -> subscriber.poll(Wait.LIMIT))
                    .hasMessageContaining("Only north-port can issue another");
        }
        assertThat(failureToRead(runtime.connect(leaked, ClientOptions.DEFAULT), topic, Start.earliest())
                        .failure())
                .isEqualTo(Failure.REVOKED);
        assertThat(read(app(NORTH_PORT, "leaked"), topic, 1)).containsExactly("notice");
    }

    @Test
    void aMemberGainsNothingByIssuingManyCredentials() {
        int rate = 64 * Limits.KIB;
        Topic topic = create(app(CUSTOMS, "maker"), "customs.bulk", 1, AppSet.EVERYONE, AppSet.EVERYONE);
        long height = enact(new SetLimit(Limit.MEMBER_RATE, "south-port", rate)).height();
        exchange.local().await(2, "has the decision", status -> status.governanceHeight() >= height);
        // The bound below allows for one home's last message. RateQuotasTest has apps that use many homes.
        var atHome = ClientOptions.DEFAULT.withRequestTimeout(Wait.LIMIT).withOnlyMember(2);
        long startNanos = System.nanoTime();
        var receipts = new ArrayList<CompletableFuture<Receipt>>();
        for (int i = 0; i < 16; i++) {
            TallyClient clone = runtime.connect(RecordedExchange.newApp(exchange, 2, "clone-" + i), atHome);
            receipts.add(send(clone.newPublisher(PublisherOptions.DEFAULT), topic, "x".repeat(rate / 4)));
        }
        Publisher other = app(CUSTOMS, "unlimited").newPublisher(PublisherOptions.DEFAULT);
        Wait.onAll(IntStream.range(0, 64)
                .mapToObj(_ -> send(other, topic, "x".repeat(rate)))
                .toList());
        Wait.onAll(receipts);

        // Four seconds' worth, less the burst and the last message. It is a lower bound, so a slow machine passes too.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(2_500));
    }

    @Test
    void aDeletedTopicIsClosedAndItsNameNeverReturns() {
        TallyClient owner = app(CUSTOMS, "archivist");
        Topic topic = create(owner, "customs.old", 1, AppSet.EVERYONE, AppSet.EVERYONE);
        Publisher publisher = owner.newPublisher(PublisherOptions.DEFAULT);
        Wait.on(send(publisher, topic, "old"));
        long height = enact(new DeleteTopic(topic.name())).height();
        IntStream.range(0, 7)
                .forEach(member -> exchange.local()
                        .await(member, "has the decision", status -> status.governanceHeight() >= height));

        assertThat(Wait.onFailure(send(publisher, topic, "late"))).hasMessageContaining("deleted");
        assertThat(failureToRead(app(INSURER, "newcomer"), topic, Start.earliest()))
                .hasMessageContaining("deleted");
        assertThat(Wait.onFailure(owner.createTopic(topic.name(), 1))).hasMessageContaining("can never be used again");
    }

    private Decision enact(Change change) {
        Decision decision = Wait.on(clerk.propose(exchange.authority(INSURER), "", change));
        for (int member = 0; member < 4; member++) {
            assertThat(decision.state()).isEqualTo(Decision.State.OPEN);
            decision = Wait.on(
                    clerk.vote(exchange.authority(member), decision.motion().digest(), true));
        }
        assertThat(decision.state()).isEqualTo(Decision.State.ENACTED);
        return decision;
    }

    private TallyClient app(int member, String name) {
        return runtime.connect(
                RecordedExchange.newApp(exchange, member, name), ClientOptions.DEFAULT.withRequestTimeout(Wait.LIMIT));
    }

    private static Topic create(TallyClient app, String name, int partitions, AppSet publishers, AppSet readers) {
        return Wait.on(app.createTopic(new CreateTopic(
                        name, partitions, Retention.DEFAULT, false, 1, new Access(publishers, readers))))
                .topic();
    }

    private static CompletableFuture<Receipt> send(Publisher publisher, Topic topic, String text) {
        return send(publisher, topic, 0, text);
    }

    private static CompletableFuture<Receipt> send(Publisher publisher, Topic topic, int index, String text) {
        return publisher.send(OutgoingMessage.of(topic.name(), text.getBytes(StandardCharsets.UTF_8))
                .withPartition(index));
    }

    private static List<String> read(TallyClient app, Topic topic, int count) {
        var texts = new ArrayList<String>();
        try (Subscriber subscriber = app.newSubscriber()) {
            Wait.on(subscriber.subscribe(topic.name(), Start.earliest()));
            Wait.until("all was read", () -> {
                subscriber
                        .poll(Duration.ofMillis(100))
                        .forEach(message ->
                                texts.add(new String(Objects.requireNonNull(message.value()), StandardCharsets.UTF_8)));
                return texts.size() >= count;
            });
        }
        return texts;
    }

    private static ClientException failureToRead(TallyClient app, Topic topic, Start start) {
        try (Subscriber subscriber = app.newSubscriber()) {
            var _ = subscriber.subscribe(topic.name(), start);
            return assertThrows(ClientException.class, () -> subscriber.poll(Wait.LIMIT));
        }
    }
}
