package org.tallystick.client.engine;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.GovernanceReader;
import org.tallystick.client.engine.metadata.GovernanceReader.Assurance;
import org.tallystick.client.engine.metadata.TopicDirectory;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicGrowth;
import org.tallystick.client.model.TopicList;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.SecretTopics;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.AddGroup;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.ArchiveStamp;
import org.tallystick.ledger.governance.AssignRows;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.DeletionRequest;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.KeyRegistry;
import org.tallystick.ledger.governance.MotionEffect;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.governance.TopicGrowthRules;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Reads the governance log, and writes to it: topics, groups, and members' signed motions and votes. */
public final class AdminEngine {
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    final AppId app;
    private final Routes routes;
    private final TopicDirectory topics;
    private final GovernanceReader governance;
    private final Supplier<PublisherEngine> newPublisher;
    private final DecisionSpread decisionSpread;
    private @Nullable PublisherEngine commands;

    AdminEngine(
            Scheduler scheduler,
            TrustedRoster trusted,
            AppId app,
            Routes routes,
            TopicDirectory topics,
            Supplier<PublisherEngine> newPublisher) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.app = app;
        this.routes = routes;
        this.topics = topics;
        this.governance = topics.governance;
        this.newPublisher = newPublisher;
        this.decisionSpread = new DecisionSpread(scheduler, routes, governance);
    }

    public CompletableFuture<Optional<Long>> clockLeadMillis(int group) {
        var lead = new CompletableFuture<Optional<Long>>();
        routes.clocks.askForLeadMillis(routes.main(group), lead::complete);
        return lead;
    }

    /** The same, but it asks again until the request's time is up, and then fails. */
    public CompletableFuture<Long> confirmedClockLeadMillis(int group) {
        var lead = new CompletableFuture<Long>();
        askForTheLead(routes.main(group), routes.requestDeadline(), lead);
        return lead;
    }

    private void askForTheLead(Route route, long deadlineMicros, CompletableFuture<Long> lead) {
        routes.clocks.askForLeadMillis(route, answer -> {
            if (answer.isPresent()) {
                scheduler.complete(lead, answer.get());
            } else if (trusted.members.isHomeOnly() || scheduler.now() >= deadlineMicros) {
                scheduler.fail(
                        lead,
                        new ClientException(
                                Failure.UNAVAILABLE,
                                "No quorum of members said what time it is, so nothing was done."));
            } else {
                scheduler
                        .alarm(() -> askForTheLead(route, deadlineMicros, lead))
                        .setIn(ClientTimings.RETRY_MICROS);
            }
        });
    }

    public DecisionSpread decisionSpread() {
        return decisionSpread;
    }

    /** The catalog must not be kept, as it goes on changing on the client's thread. */
    public <T> CompletableFuture<QueryResult<T>> read(Function<Catalog, T> reader) {
        return read(reader, true);
    }

    /** @param takesUnconfirmed whether a log that may be forged will do, marked as possibly stale, if no quorum answers */
    public <T> CompletableFuture<QueryResult<T>> read(Function<Catalog, T> reader, boolean takesUnconfirmed) {
        var read = new CompletableFuture<QueryResult<Catalog>>();
        CompletableFuture<QueryResult<T>> result =
                read.thenApply(found -> new QueryResult<>(reader.apply(found.value()), found.possiblyStale()));
        governance.await(
                catalog -> false,
                Assurance.BEST_EFFORT,
                routes.requestDeadline(),
                (catalog, isConfirmed) -> read.complete(new QueryResult<>(catalog, !isConfirmed)),
                takesUnconfirmed ? catalog -> read.complete(new QueryResult<>(catalog, true)) : null,
                result::completeExceptionally);
        return result;
    }

    /** The whole log with its certificates. */
    public CompletableFuture<QueryResult<List<CertifiedRange>>> history() {
        if (app.isGuest()) {
            return CompletableFuture.failedFuture(closedToGuests());
        }
        List<CertifiedRange> history = governance.keepHistory();
        return read(catalog -> List.copyOf(history));
    }

    /** Logging a proposal again does nothing, and shows where it stands. */
    public CompletableFuture<Decision> propose(OpenMotion record) {
        Digest motion = record.motion().digest();
        return submit(
                record,
                "proposal",
                catalog -> catalog.decisions().on(motion),
                catalog -> record.approval().isValidIn(catalog.roster())
                        ? MotionEffect.of(record.motion().changes(), catalog).objection()
                        : "it is not signed by the present authority key of a member");
    }

    /** Likewise while an earlier request's proposal is open. */
    public CompletableFuture<Decision> request(DeletionRequest request) {
        return submit(
                request,
                "request",
                catalog -> catalog.decisions()
                        .openedBy(request, catalog.dateBy(scheduler.wallMillis()))
                        .filter(decision -> request.objectionTo(app, catalog) == null),
                catalog -> request.objectionTo(app, catalog));
    }

    /** Likewise for a vote that has been counted already. */
    public CompletableFuture<Decision> vote(MotionVote vote) {
        return submit(
                vote,
                "vote",
                catalog -> catalog.decisions().on(vote.motion()).filter(decision -> isLastWord(vote, decision)),
                catalog -> catalog.decisions().objectionTo(vote));
    }

    /** Completes with the roster of the new epoch, also if somebody else has enacted this very change. */
    public CompletableFuture<Roster> enact(Enactment record) {
        SeatChange change = record.change();
        return submit(
                record,
                "enactment",
                catalog -> Optional.of(catalog.roster())
                        .filter(roster -> roster.epoch() >= change.epoch()
                                && roster.seatHistory()
                                        .amendments()
                                        .get(change.epoch() - 1)
                                        .change()
                                        .equals(change))
                        .map(trusted.roster()::mergedWith),
                catalog -> record.lacksANodeIn(catalog)
                        ? "a group has been added since it was proposed, and a new member needs a node in every group"
                        : record.objectionIn(
                                catalog.roster(),
                                catalog.level(),
                                catalog.head().timeMillis()));
    }

    /** Completes once the log holds the recovery, whoever has put it there. */
    public CompletableFuture<ApprovedRecovery> record(ApprovedRecovery recovery) {
        return submit(
                recovery,
                "recovery",
                catalog -> catalog.recoveries().of(recovery.plan()),
                catalog -> recovery.objectionToListingIn(catalog.roster()));
    }

    /** Completes with the height of its batch. */
    public CompletableFuture<Long> stamp(ArchiveStamp record) {
        var result = new CompletableFuture<Long>();
        governance.readAll(
                Assurance.QUORUM,
                (catalog, isConfirmed) -> logCommand(record, result, (after, height) -> result.complete(height)),
                result::completeExceptionally);
        return result;
    }

    private static boolean isLastWord(MotionVote vote, Decision decision) {
        return decision.countedVotes().stream()
                .map(Decision.CountedVote::vote)
                .filter(cast -> cast.member() == vote.member())
                .reduce((earlier, later) -> later)
                .equals(Optional.of(vote));
    }

    /** Looks first, because a pointless record would stay in the log for every client to replay. */
    <T> CompletableFuture<T> submit(
            Encodable record,
            String kind,
            Function<Catalog, Optional<T>> outcome,
            Function<Catalog, @Nullable String> objection) {
        var result = new CompletableFuture<T>();
        Consumer<Catalog> conclude = catalog -> outcome.apply(catalog)
                .ifPresentOrElse(
                        result::complete,
                        () -> result.completeExceptionally(new ClientException(
                                Failure.NO_EFFECT,
                                "The " + kind + " does not count, and nothing has changed: "
                                        + Objects.requireNonNullElse(
                                                objection.apply(catalog), "the roster was being changed just then")
                                        + ".")));
        governance.readAll(
                Assurance.QUORUM,
                (catalog, isConfirmed) -> {
                    if (outcome.apply(catalog).isPresent() || objection.apply(catalog) != null) {
                        conclude.accept(catalog);
                    } else {
                        logCommand(record, result, (after, height) -> conclude.accept(after));
                    }
                },
                result::completeExceptionally);
        return result;
    }

    CompletableFuture<TopicList> list() {
        var result = new CompletableFuture<TopicList>();
        governance.await(
                catalog -> false,
                Assurance.BEST_EFFORT,
                routes.requestDeadline(),
                (catalog, isConfirmed) -> result.complete(new TopicList(catalog.topics(), !isConfirmed)),
                catalog -> result.complete(new TopicList(catalog.topics(), true)),
                result::completeExceptionally);
        return result;
    }

    /** Looks first, because a pointless command would stay in the log for every client to replay. */
    CompletableFuture<TopicCreation> create(CreateTopic command) {
        var result = new CompletableFuture<TopicCreation>();
        create(command, Assurance.ONE_MEMBER, result);
        return result;
    }

    private void create(CreateTopic asked, Assurance assurance, CompletableFuture<TopicCreation> result) {
        governance.readAll(
                assurance,
                (catalog, isConfirmed) -> {
                    CreateTopic command = asked.ownedBy(member());
                    boolean exists = existsAsAsked(command, catalog);
                    if (!exists && objectionTo(command, catalog) == null) {
                        publish(command, result);
                    } else if (assurance != Assurance.QUORUM) {
                        // That one member may be hiding the decision that allows it, or that has deleted it.
                        create(asked, Assurance.QUORUM, result);
                    } else if (exists) {
                        result.complete(
                                new TopicCreation(catalog.topic(command.name()).orElseThrow(), true));
                    } else {
                        result.completeExceptionally(notCreated(command, catalog));
                    }
                },
                result::completeExceptionally);
    }

    String member() {
        return trusted.memberName(app.member());
    }

    /** The terms at its creation count too, or an app that asks at every start would fail once the members had changed them. */
    private boolean existsAsAsked(CreateTopic command, Catalog catalog) {
        return catalog.topic(command.name())
                .flatMap(topic -> catalog.historyOf(topic.firstPartition()))
                .filter(history ->
                        command.describes(history.latest(), member()) || command.describes(history.at(0), member()))
                .isPresent();
    }

    private @Nullable String objectionTo(CreateTopic command, Catalog catalog) {
        SecretTopics expected = topics.keyHolder.expectationOf(command.name()).orElse(null);
        // A name is taken for ever, and the member's other apps might publish there in the clear.
        if (expected != null && !(command.isEncrypted() && expected.owner().equals(member()))) {
            return expected.demand();
        }
        return TopicCreationRules.byApp(command, app, catalog).objection();
    }

    private ClientException notCreated(CreateTopic command, Catalog catalog) {
        Topic other = catalog.topic(command.name()).orElse(null);
        if (other != null) {
            return new ClientException(
                    Failure.TOPIC_DIFFERS,
                    "The topic " + other.name() + " already exists with " + other.terms() + ". It belongs to "
                            + other.owner()
                            + ", and was left as it is. Use it only if that owner and those terms suit you, or else choose another name. Names that begin with '"
                            + member() + ".' are yours.");
        }
        return new ClientException(
                Failure.TOPIC_NOT_CREATED,
                "Topic '" + command.name() + "' was not created, and nothing has changed: "
                        + Objects.requireNonNullElse(
                                objectionTo(command, catalog), "the rules were being changed just then. Try again")
                        + ".");
    }

    private void publish(CreateTopic command, CompletableFuture<TopicCreation> result) {
        logCommand(command, result, (catalog, height) -> {
            // A rival's command may be just ahead in the same batch, with other terms.
            if (!existsAsAsked(command, catalog)) {
                result.completeExceptionally(notCreated(command, catalog));
            } else {
                Topic topic = catalog.topic(command.name()).orElseThrow();
                int spread = Math.min(command.spread(), command.partitionCount());
                boolean isOurs = topic.createdAtHeight() == height
                        && topic.groups().size()
                                == Math.min(spread, catalog.roster().groups().size());
                result.complete(new TopicCreation(topic, !isOurs));
            }
        });
    }

    /** Completes once their groups have the checkpoint that places the partitions, whoever has asked for them. */
    CompletableFuture<TopicGrowth> grow(GrowTopic command) {
        var result = new CompletableFuture<TopicGrowth>();
        governance.readAll(
                Assurance.QUORUM,
                (catalog, isConfirmed) -> {
                    int before = plannedCount(command, catalog);
                    if (before == command.partitionCount()) {
                        awaitPlacement(command, before, result);
                    } else if (TopicGrowthRules.byApp(command, app, catalog).objection() != null) {
                        result.completeExceptionally(notGrown(command, catalog));
                    } else {
                        logCommand(command, result, (after, height) -> {
                            if (plannedCount(command, after) >= command.partitionCount()) {
                                awaitPlacement(command, before, result);
                            } else {
                                result.completeExceptionally(notGrown(command, after));
                            }
                        });
                    }
                },
                result::completeExceptionally);
        return result;
    }

    private static int plannedCount(GrowTopic command, Catalog catalog) {
        return catalog.topic(command.topic())
                .map(catalog::plannedPartitionCount)
                .orElse(0);
    }

    private void awaitPlacement(GrowTopic command, int before, CompletableFuture<TopicGrowth> result) {
        String name = command.topic();
        int count = command.partitionCount();
        Consumer<ClientException> failed = result::completeExceptionally;
        governance.await(
                catalog -> catalog.topic(name)
                        .filter(topic -> topic.partitionCount() < count)
                        .isEmpty(),
                Assurance.NONE,
                routes.requestDeadline(),
                (catalog, isConfirmed) -> topics.locate(
                        new TopicPartition(name, count - 1),
                        last -> topics.describe(
                                name,
                                routes.requestDeadline(),
                                topic -> decisionSpread.confirm(new TopicGrowth(topic, before), result),
                                failed),
                        failed),
                failed);
    }

    private ClientException notGrown(GrowTopic command, Catalog catalog) {
        return new ClientException(
                catalog.topic(command.topic()).isEmpty() ? Failure.NO_SUCH_TOPIC : Failure.TOPIC_NOT_GROWN,
                "Topic '" + command.topic() + "' has not grown, and nothing has changed: "
                        + Objects.requireNonNullElse(
                                TopicGrowthRules.byApp(command, app, catalog).objection(),
                                "the rules were being changed just then. Try again")
                        + ".");
    }

    CompletableFuture<Roster> addGroup(Charter charter) {
        var result = new CompletableFuture<Roster>();
        governance.await(
                catalog -> charter.number() < catalog.roster().groups().size(),
                Assurance.QUORUM,
                routes.requestDeadline(),
                (catalog, isConfirmed) -> {
                    // Only the log's roster can tell, because this app's own may be from before a change of keys.
                    Roster roster = catalog.roster();
                    boolean isNext = charter.number() == roster.groups().size();
                    if (!(isNext ? charter.isSignedByAllOf(roster) : charter.wasSignedByAllOf(roster))) {
                        scheduler.fail(
                                result,
                                new ClientException(
                                        Failure.NOT_AUTHENTIC,
                                        "Not every member has signed the charter, so nothing was sent."));
                    } else if (isNext && new AddGroup(charter).objectionIn(catalog) == null) {
                        logCommand(new AddGroup(charter), result, (after, height) -> conclude(charter, after, result));
                    } else {
                        conclude(charter, catalog, result);
                    }
                },
                result::completeExceptionally);
        return result;
    }

    private static void conclude(Charter charter, Catalog catalog, CompletableFuture<Roster> result) {
        Roster roster = catalog.roster();
        int groups = roster.groups().size();
        // A change of the roster may have replaced one of its nodes since.
        if (charter.isPartOf(roster)) {
            result.complete(roster);
            return;
        }
        String why = charter.number() == groups
                ? Objects.requireNonNullElse(
                        new AddGroup(charter).objectionIn(catalog),
                        "it lists a key twice, or a signer's key has just changed. Make and sign another charter")
                : "the next group's number is " + groups + ". Make and sign another charter";
        result.completeExceptionally(new ClientException(
                Failure.GROUP_NOT_ADDED,
                "Group " + charter.number() + " was not added, and nothing has changed: " + why + "."));
    }

    public CompletableFuture<Void> assign(AssignRows command) {
        var result = new CompletableFuture<Void>();
        logCommand(command, result, (catalog, height) -> result.complete(null));
        return result;
    }

    /** Logs a command, and then shows the catalog once it has reached the command's height. */
    private void logCommand(Encodable command, CompletableFuture<?> result, ObjLongConsumer<Catalog> whenRead) {
        if (app.isGuest()) {
            result.completeExceptionally(closedToGuests());
            return;
        }
        // A slice holds each record with its length.
        int maxBytes = Catalog.averageBytesFor(app) - Integer.BYTES;
        byte[] record = command.encode();
        boolean mayBeLong = command instanceof AddGroup
                || command instanceof Enactment
                || KeyRegistry.mayBeLong(record)
                || (Courier.is(app) && OpenMotion.isSeatChange(record));
        if (!mayBeLong && record.length > maxBytes) {
            result.completeExceptionally(new ClientException(
                    Failure.TOO_LARGE,
                    "Nothing was sent: this app may log governance commands of " + maxBytes
                            + " bytes. A member's own commands, such as `tally proposal`, may have "
                            + Courier.MAX_COMMAND_BYTES + "."));
            return;
        }
        topics.denials.ifRoomFor(
                command, scheduler.wallMillis(), () -> send(command, result, whenRead), result::completeExceptionally);
    }

    private void send(Encodable command, CompletableFuture<?> result, ObjLongConsumer<Catalog> whenRead) {
        if (commands == null) {
            commands = newPublisher.get();
        }
        commands.sendCommand(command).whenComplete((logged, error) -> {
            if (error instanceof ClientException refusal && refusal.isDueTo(Failure.OVER_QUOTA)) {
                topics.denials.explainQuota(command, refusal, result::completeExceptionally);
                return;
            }
            if (error != null) {
                result.completeExceptionally(error);
                return;
            }
            if (topics.isClosed()) {
                result.completeExceptionally(closedAfter(logged.height()));
                return;
            }
            governance.readOwnCommand(
                    logged.height(),
                    logged.recovery(),
                    (catalog, isConfirmed) -> whenRead.accept(catalog, logged.height()),
                    unread -> result.completeExceptionally(
                            unread.failure() == Failure.CLOSED ? closedAfter(logged.height()) : unread));
        });
    }

    private ClientException closedToGuests() {
        return new ClientException(
                Failure.FORBIDDEN,
                "Nothing was done. A guest can neither read the governance log nor write to it. Ask " + member()
                        + " to do this.");
    }

    private static ClientException closedAfter(long height) {
        return new ClientException(
                Failure.OUTCOME_UNKNOWN,
                "The command is in the governance log at height " + height + ", but the client was closed before it"
                        + " had read what that changed. It is safe to repeat the call.");
    }
}
