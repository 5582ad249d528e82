package org.tallystick.client.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.GovernanceReader.Assurance;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.AddGroup;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/**
 * Finds, lists and creates topics, and adds groups. Any group can prove that a topic exists, so clients spread their look-ups, and need
 * group 0 only to create topics or to learn that one does not exist.
 */
final class TopicDirectory {
    /** How long the group first asked has to itself. */
    private static final long HEAD_START_MICROS = 3 * Scheduler.SECONDS;

    /** In place of an epoch, for a look-up that makes no receipts. Reading must not wait for anything but the topic. */
    private static final int NO_PROOF = -1;

    final DenialChecker denialChecker;
    final ReceiptFactory receiptFactory;

    private final ClientContext clientContext;
    private final Routes routes;
    final GovernanceReader governance;
    private final Map<String, Topic> used = new HashMap<>(2);
    private @Nullable PublisherEngine commands;
    private @Nullable GovernanceReader follower;

    TopicDirectory(ClientContext clientContext, Routes routes) {
        this.clientContext = clientContext;
        this.routes = routes;
        this.governance = new GovernanceReader(clientContext, routes.main(GroupTree.ROOT));
        this.denialChecker = new DenialChecker(clientContext, governance);
        this.receiptFactory = new ReceiptFactory(clientContext, this);
    }

    @Nullable
    Topic known(String name) {
        return used.get(name);
    }

    /** Null unless receipts can be made for it. */
    @Nullable
    Topic proven(String name) {
        return known(name, 0);
    }

    private @Nullable Topic known(String name, int proofEpoch) {
        Topic topic = used.get(name);
        if (topic == null || proofEpoch == NO_PROOF) {
            return topic;
        }
        PlacementProof proof = receiptFactory.proofOf(topic.firstPartition());
        return proof != null && proof.epoch() >= proofEpoch ? topic : null;
    }

    /** Calls back at the end of a turn, never from within this call. */
    void find(String name, long deadlineMicros, Consumer<Topic> found, Consumer<ClientException> failed) {
        findProven(name, NO_PROOF, deadlineMicros, found, failed);
    }

    /** Like {@link #find}, and also waits for the checkpoint that receipts need in order to name the topic. */
    void findProven(String name, long deadlineMicros, Consumer<Topic> found, Consumer<ClientException> failed) {
        findProven(name, 0, deadlineMicros, found, failed);
    }

    /** @param proofEpoch the earliest that the checkpoint may be of */
    void findProven(
            String name, int proofEpoch, long deadlineMicros, Consumer<Topic> found, Consumer<ClientException> failed) {
        Topic known = known(name, proofEpoch);
        if (known != null) {
            clientContext.scheduler.later(() -> found.accept(known));
            return;
        }
        var search = new Search(name, proofEpoch, deadlineMicros, found, failed);
        if (clientContext.roster.groups().size() == 1) {
            search.askRoot();
        } else {
            search.askFollower();
        }
    }

    /** One look-up. A following group may lag, so only its "yes" counts. Whichever group first has an answer ends it. */
    private final class Search {
        private final String name;
        private final int proofEpoch;
        private final long deadlineMicros;
        private final Consumer<Topic> found;
        private final Consumer<ClientException> failed;
        private final Scheduler.Alarm headStart = clientContext.scheduler.alarm(this::askRoot);
        private boolean hasAskedRoot;
        private boolean isOver;

        Search(
                String name,
                int proofEpoch,
                long deadlineMicros,
                Consumer<Topic> found,
                Consumer<ClientException> failed) {
            this.name = name;
            this.proofEpoch = proofEpoch;
            this.deadlineMicros = deadlineMicros;
            this.found = found;
            this.failed = failed;
        }

        void askFollower() {
            headStart.setIn(HEAD_START_MICROS);
            follower()
                    .await(
                            this::isAnsweredBy,
                            Assurance.ONE_MEMBER,
                            deadlineMicros,
                            (catalog, isConfirmed) -> {
                                if (!conclude(catalog)) {
                                    askBoth();
                                }
                            },
                            this::fail);
        }

        /** The follower is still listened to, because group 0 may be down. */
        private void askBoth() {
            if (!isOver) {
                askRoot();
                follower()
                        .await(
                                this::isAnsweredBy,
                                Assurance.NONE,
                                deadlineMicros,
                                (catalog, isConfirmed) -> conclude(catalog),
                                this::fail);
            }
        }

        void askRoot() {
            if (!hasAskedRoot) {
                hasAskedRoot = true;
                askRoot(Assurance.QUORUM);
            }
        }

        private void askRoot(Assurance assurance) {
            governance.await(
                    this::isAnsweredBy,
                    assurance,
                    deadlineMicros,
                    (catalog, isConfirmed) -> {
                        if (catalog.topic(name).isEmpty()) {
                            fail(missing(name, catalog));
                        } else if (!conclude(catalog)) {
                            // The topic exists, so its checkpoint is due.
                            askRoot(Assurance.NONE);
                        }
                    },
                    this::fail);
        }

        private boolean isAnsweredBy(Catalog catalog) {
            return isOver
                    || catalog.topic(name)
                            .filter(topic -> proofEpoch == NO_PROOF
                                    || catalog.placements().canProve(topic.firstPartition(), proofEpoch))
                            .isPresent();
        }

        /** Returns false if the look-up goes on. */
        private boolean conclude(Catalog catalog) {
            if (isAnsweredBy(catalog) && end()) {
                found.accept(use(catalog.topic(name).orElseThrow(), catalog));
            }
            return isOver;
        }

        private void fail(ClientException error) {
            if (end()) {
                failed.accept(error);
            }
        }

        private boolean end() {
            boolean isFirst = !isOver;
            isOver = true;
            headStart.cancel();
            return isFirst;
        }
    }

    private GovernanceReader follower() {
        if (follower == null) {
            follower = new GovernanceReader(
                    clientContext,
                    routes.main(clientContext.random.nextInt(
                            1, clientContext.roster.groups().size())));
        }
        return follower;
    }

    private Topic use(Topic topic, Catalog catalog) {
        receiptFactory.learn(topic, catalog);
        used.put(topic.name(), topic);
        clientContext.learn(topic);
        return topic;
    }

    private ClientException missing(String name, Catalog catalog) {
        Topic deleted = catalog.everCreated(name).orElse(null);
        if (deleted != null) {
            return new ClientException(Failure.NO_SUCH_TOPIC, DenialChecker.deleted(deleted));
        }
        String who = clientContext.options.homeOnly()
                ? clientContext.roster.memberName(clientContext.home)
                : "a quorum of members";
        return new ClientException(
                Failure.NO_SUCH_TOPIC,
                "There is no topic '" + name + "', according to " + who + ". Check the name, or create it first.");
    }

    static ClientException noSuchPartition(Topic topic, int partition) {
        return new ClientException(
                Failure.NO_SUCH_TOPIC,
                "Topic '" + topic.name() + "' has no partition " + partition + ". Its partitions are 0 to "
                        + (topic.partitionCount() - 1) + ".");
    }

    CompletableFuture<TopicList> list() {
        var result = new CompletableFuture<TopicList>();
        governance.await(
                catalog -> false,
                Assurance.BEST_EFFORT,
                clientContext.requestDeadline(),
                (catalog, isConfirmed) -> result.complete(new TopicList(catalog.topics(), !isConfirmed)),
                result::completeExceptionally);
        return result;
    }

    /** Looks first, because a pointless command would stay in the log for every client to replay. */
    CompletableFuture<TopicCreation> create(CreateTopic command) {
        var result = new CompletableFuture<TopicCreation>();
        create(command, Assurance.ONE_MEMBER, result);
        return result;
    }

    private void create(CreateTopic command, Assurance assurance, CompletableFuture<TopicCreation> result) {
        governance.await(
                catalog -> false,
                assurance,
                clientContext.requestDeadline(),
                (catalog, isConfirmed) -> {
                    Topic topic = catalog.topic(command.name()).orElse(null);
                    if (topic != null) {
                        result.complete(new TopicCreation(use(topic, catalog), true));
                    } else if (objectionTo(command, catalog) == null) {
                        publish(command, result);
                    } else if (assurance == Assurance.QUORUM) {
                        result.completeExceptionally(notCreated(command, catalog));
                    } else {
                        // That one member may be hiding the decision that allows it.
                        create(command, Assurance.QUORUM, result);
                    }
                },
                result::completeExceptionally);
    }

    private @Nullable String objectionTo(CreateTopic command, Catalog catalog) {
        return TopicCreationRules.byApp(
                        command, clientContext.identity.credential().app(), catalog)
                .objection();
    }

    private ClientException notCreated(CreateTopic command, Catalog catalog) {
        return new ClientException(
                Failure.TOPIC_NOT_CREATED,
                "Topic '" + command.name() + "' was not created, and nothing has changed: "
                        + Objects.requireNonNullElse(
                                objectionTo(command, catalog), "the rules were being changed just then. Try again")
                        + ".");
    }

    CompletableFuture<Roster> addGroup(Charter charter) {
        var result = new CompletableFuture<Roster>();
        if (!charter.isSignedByAllOf(clientContext.roster)) {
            clientContext.fail(
                    result,
                    new ClientException(
                            Failure.NOT_AUTHENTIC, "Not every member has signed the charter, so nothing was sent."));
            return result;
        }
        governance.await(
                catalog -> charter.number() < catalog.roster().groups().size(),
                Assurance.QUORUM,
                clientContext.requestDeadline(),
                (catalog, isConfirmed) -> {
                    if (charter.number() == catalog.roster().groups().size()) {
                        submit(
                                new AddGroup(charter),
                                result,
                                (after, height) -> conclude(charter, after.roster(), result));
                    } else {
                        conclude(charter, catalog.roster(), result);
                    }
                },
                result::completeExceptionally);
        return result;
    }

    private static void conclude(Charter charter, Roster roster, CompletableFuture<Roster> result) {
        int groups = roster.groups().size();
        // A change of the roster may have replaced one of its nodes since.
        if (charter.number() < groups && roster.firstGroup(charter.number()).equals(charter.group())) {
            result.complete(roster);
            return;
        }
        String why = charter.number() == groups
                ? "one of its keys is already in the roster"
                : "the next group's number is " + groups;
        result.completeExceptionally(new ClientException(
                Failure.GROUP_NOT_ADDED,
                "Group " + charter.number() + " was not added, and nothing has changed: " + why
                        + ". Make and sign another charter."));
    }

    /** Logs a command, and then shows the catalog once it has reached the command's height. */
    void submit(Encodable command, CompletableFuture<?> result, ObjLongConsumer<Catalog> whenRead) {
        // A slice holds each record with its length.
        int maxBytes =
                Catalog.averageBytesFor(clientContext.identity.credential().app()) - Integer.BYTES;
        if (!(command instanceof AddGroup || command instanceof Enactment) && command.encode().length > maxBytes) {
            result.completeExceptionally(new ClientException(
                    Failure.TOO_LARGE,
                    "Nothing was sent: this app may log governance commands of " + maxBytes
                            + " bytes. A member's own commands, such as `tally proposal`, may have "
                            + Courier.MAX_COMMAND_BYTES + "."));
            return;
        }
        if (commands == null) {
            PublisherOptions options =
                    PublisherOptions.DEFAULT.withDeliveryTimeout(clientContext.options.requestTimeout());
            commands = new PublisherEngine(clientContext, routes, this, options, bytes -> {});
        }
        commands.sendCommand(command).whenComplete((height, error) -> {
            if (error instanceof ClientException refusal && refusal.failure() == Failure.OVER_QUOTA) {
                denialChecker.explainQuota(command, refusal, result::completeExceptionally);
                return;
            }
            if (error != null) {
                result.completeExceptionally(error);
                return;
            }

            governance.expect(height);
            governance.await(
                    catalog -> catalog.head().height() >= height,
                    Assurance.QUORUM,
                    clientContext.requestDeadline(),
                    (catalog, isConfirmed) -> whenRead.accept(catalog, height),
                    result::completeExceptionally);
        });
    }

    private void publish(CreateTopic command, CompletableFuture<TopicCreation> result) {
        submit(command, result, (catalog, height) -> {
            Topic topic = catalog.topic(command.name()).orElse(null);
            if (topic == null) {
                result.completeExceptionally(notCreated(command, catalog));
            } else {
                boolean isOurs = topic.createdAtHeight() == height
                        && topic.partitionCount() == command.partitionCount()
                        && topic.retention().equals(command.retention());
                result.complete(new TopicCreation(use(topic, catalog), !isOurs));
            }
        });
    }

    void close() {
        if (commands != null) {
            commands.close();
        }
        governance.failAll(ClientContext.closed());
        if (follower != null) {
            follower.failAll(ClientContext.closed());
        }
    }
}
