package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Replays the governance log while somebody waits for something in it. What is there needs only its certificate. That
 * something is not there takes a quorum of members, because one member may lag or lie.
 */
final class GovernanceReader implements RouteUser {
    private static final int PARTITION = Catalog.GOVERNANCE_PARTITION;
    private static final long CHECK_MICROS = 250 * Scheduler.MILLIS;
    private static final long RESURVEY_MICROS = 2 * Scheduler.SECONDS;
    private static final long PATIENCE_MICROS = 2 * Scheduler.SECONDS;
    private static final long FORGET_MICROS = 5 * Scheduler.SECONDS;
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** How sure a wait must be that nothing more is coming before it gives up. */
    enum Assurance {
        ONE_MEMBER,
        /** Those members that answer, however few. */
        BEST_EFFORT,
        QUORUM,
        /** Nothing is enough: it waits for its goal or its deadline. */
        NONE
    }

    interface Outcome {
        /** @param isConfirmed whether a quorum has shown that the catalog lacks nothing older than the wait */
        void accept(Catalog catalog, boolean isConfirmed);
    }

    private static final class Wait {
        final Predicate<Catalog> goal;
        final Assurance assurance;
        final long deadlineMicros;
        final Outcome outcome;
        final Consumer<ClientException> onFailure;
        boolean isSurveyed;
        boolean isConfirmed;

        Wait(
                Predicate<Catalog> goal,
                Assurance assurance,
                long deadlineMicros,
                Outcome outcome,
                Consumer<ClientException> onFailure) {
            this.goal = goal;
            this.assurance = assurance;
            this.deadlineMicros = deadlineMicros;
            this.outcome = outcome;
            this.onFailure = onFailure;
        }
    }

    private final ClientContext clientContext;
    private final Route route;
    private final List<Wait> waits = new ArrayList<>();
    private final Scheduler.DeferredTask advance;
    private final Scheduler.Alarm check;
    private final Scheduler.Alarm forget;
    private final DoublingTimeout doublingTimeout;
    private Catalog catalog;
    /** The ranges that the catalog was made from, once somebody has asked for them. */
    private @Nullable List<CertifiedRange> history;

    private boolean hasForgotten;

    /** Only while it is reading, as every message of the client would otherwise pass through here. */
    private boolean isOnRoute;

    private @Nullable Link link;
    private long subscriptionId;
    private boolean isSubscribed;
    private long claimedHeight = UNKNOWN;
    private long provenHeight;
    private long progressAtMicros;
    private long nextSurveyAtMicros = Long.MIN_VALUE;

    GovernanceReader(ClientContext clientContext, Route route) {
        this.clientContext = clientContext;
        this.route = route;
        this.catalog = new Catalog(clientContext.roster);
        this.advance = clientContext.scheduler.deferred(this::advance);
        this.check = clientContext.scheduler.alarm(this::advance);
        this.forget = clientContext.scheduler.alarm(this::forget);
        this.doublingTimeout = new DoublingTimeout(clientContext.scheduler, PATIENCE_MICROS);
    }

    /** Calls {@code outcome} once the goal holds, or there is assurance that it does not. */
    void await(
            Predicate<Catalog> goal,
            Assurance assurance,
            long deadlineMicros,
            Outcome outcome,
            Consumer<ClientException> onFailure) {
        waits.add(new Wait(goal, assurance, deadlineMicros, outcome, onFailure));
        if (!isOnRoute) {
            isOnRoute = true;
            route.add(this);
        }
        forget.cancel();
        advance.request();
    }

    /** From now on the list that this returns is all of the log that has been read. It may have to be read again. */
    List<CertifiedRange> keepHistory() {
        if (history == null) {
            history = new ArrayList<>();
            hasForgotten = true;
            catalog = new Catalog(clientContext.roster);
            subscribe(link);
        }
        return history;
    }

    /** The log is known to reach this height. */
    void expect(long height) {
        provenHeight = Math.max(provenHeight, height);
    }

    private void advance() {
        ClientException revoked = DenialChecker.revocation(clientContext, catalog);
        if (revoked != null) {
            waits.forEach(wait -> clientContext.scheduler.later(() -> wait.onFailure.accept(revoked)));
            waits.clear();
        }
        long height = catalog.head().height();
        boolean isCaughtUp = link != null && height >= Math.max(claimedHeight, provenHeight);
        waits.removeIf(wait -> settle(wait, isCaughtUp));
        if (waits.isEmpty()) {
            stop();
            return;
        }
        check.setIn(CHECK_MICROS);
        route.wake();
        Link reader = route.reader();
        if (!Objects.equals(reader, link)) {
            subscribe(reader);
        } else if (isCaughtUp) {
            progressAtMicros = clientContext.now();
            route.withdraw(this);
            if (route.group == GroupTree.ROOT) {
                survey();
            }
        } else if (link != null && clientContext.now() - progressAtMicros > doublingTimeout.micros()) {
            Reason reason = height < provenHeight ? Reason.STALE : Reason.SLOW;
            if (route.suspect(this, reason, "it does not serve the governance log beyond height " + height)) {
                doublingTimeout.ranOut();
            }
            subscribe(link);
        }
    }

    private boolean settle(Wait wait, boolean isCaughtUp) {
        boolean isAssured = switch (wait.assurance) {
            case ONE_MEMBER -> true;
            case BEST_EFFORT -> wait.isSurveyed;
            case QUORUM -> wait.isConfirmed;
            case NONE -> false;
        };
        if (wait.goal.test(catalog) || (isCaughtUp && isAssured)) {
            Catalog seen = catalog;
            clientContext.scheduler.later(() -> wait.outcome.accept(seen, wait.isConfirmed));
            return true;
        }
        if (clientContext.now() >= wait.deadlineMicros) {
            var error = new ClientException(
                    Failure.UNAVAILABLE,
                    "Too few members answered in time to tell which topics exist. Check their status, then try again.");
            clientContext.scheduler.later(() -> wait.onFailure.accept(error));
            return true;
        }
        return false;
    }

    private void subscribe(@Nullable Link reader) {
        link = reader;
        isSubscribed = false;
        claimedHeight = UNKNOWN;
        progressAtMicros = clientContext.now();
        if (reader == null) {
            return;
        }
        long id = clientContext.nextId();
        subscriptionId = id;
        reader.send(new ToNode.Subscribe(
                id, List.of(new PartitionHeight(PARTITION, catalog.head().height()))));
        reader.ask(questionId -> new ToNode.HeadQuery(questionId, List.of(PARTITION)), answer -> {
            if (id == subscriptionId
                    && answer instanceof ToClient.Heads heads
                    && !heads.heights().isEmpty()) {
                claimedHeight = heads.heights().get(0).height();
                advance.request();
            }
        });
    }

    private void survey() {
        // Those who wait for a batch that is yet to be certified need only find out, now and then, whether it is being
        // hidden.
        long pauseMicros = waits.stream().allMatch(wait -> wait.isConfirmed) ? RESURVEY_MICROS : 0;
        if (clientContext.now() - pauseMicros < nextSurveyAtMicros) {
            return;
        }
        nextSurveyAtMicros = ClientEngine.NEVER;
        // A wait that begins later may be for a topic created after these answers.
        List<Wait> covered = List.copyOf(waits);
        var newest = new ProvenHead(clientContext, catalog.head());
        QuorumQuery.run(clientContext, route, newest, answers -> {
            boolean isQuorum = answers >= clientContext.quorum();
            expect(newest.head().height());
            for (Wait wait : covered) {
                wait.isSurveyed = true;
                wait.isConfirmed |= isQuorum;
            }
            nextSurveyAtMicros = clientContext.now() + (isQuorum ? 0 : clientContext.jittered(RESURVEY_MICROS));
            advance.request();
        });
    }

    private void stop() {
        if (link != null) {
            link.send(new ToNode.Unsubscribe(List.of(PARTITION)));
            subscribe(null);
        }
        check.cancel();
        isOnRoute = false;
        route.remove(this);
        if ((!hasForgotten || hasSeveralGroups()) && !clientContext.isOffline) {
            forget.setIn(FORGET_MICROS);
        }
    }

    private boolean hasSeveralGroups() {
        return clientContext.roster.groups().size() > 1;
    }

    /** Most clients find their topics at the start and never look again. One that does keeps its catalog from then on. */
    private void forget() {
        if (!hasForgotten) {
            hasForgotten = true;
            catalog = new Catalog(clientContext.roster);
        }
        if (hasSeveralGroups()) {
            // The client's topics may all be in other groups.
            route.disconnectIfUnused();
        }
    }

    void failAll(ClientException error) {
        waits.forEach(wait -> clientContext.scheduler.later(() -> wait.onFailure.accept(error)));
        waits.clear();
        advance.request();
    }

    @Override
    public boolean isWaiting() {
        return !waits.isEmpty();
    }

    @Override
    public void onRouteChanged() {
        if (isWaiting()) {
            advance.request();
        }
    }

    @Override
    public void onBadData(ClientException error) {
        failAll(error);
    }

    @Override
    public void onMessage(Link from, ToClient message) throws InvalidProofException {
        if (!from.equals(link)) {
            return;
        }
        if (message instanceof ToClient.Subscribed subscribed && subscribed.id() == subscriptionId) {
            isSubscribed = true;
        } else if (isSubscribed
                && message instanceof ToClient.Deliver deliver
                && deliver.range().partition() == PARTITION) {
            clientContext.verifier.verifyAfter(catalog.head(), deliver.range());
            deliver.range().batches().forEach(catalog::apply);
            if (history != null) {
                history.add(deliver.range());
            }
            clientContext.learn(catalog.roster());
            catalog.placements().learn(deliver.range());
            progressAtMicros = clientContext.now();
            advance.request();
        }
    }
}
