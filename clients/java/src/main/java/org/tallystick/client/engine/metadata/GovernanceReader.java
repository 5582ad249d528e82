package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.RosterCheck;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.RouteUser;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.GovernanceLog;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Revocations;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Replays the governance log while somebody waits for something in it. What is there needs only its certificate. That
 * something is not there takes a quorum of members, because one member may lag or lie. If the member in use is slow to
 * deliver, a {@link GovernanceHedge} fetches from the others.
 */
public final class GovernanceReader implements RouteUser {
    private static final int PARTITION = Catalog.GOVERNANCE_PARTITION;
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** How sure a wait must be that nothing more is coming before it gives up. */
    public enum Assurance {
        ONE_MEMBER,
        /** Those members that answer, however few. */
        BEST_EFFORT,
        QUORUM,
        /** Nothing is enough: it waits for its goal or its deadline. */
        NONE
    }

    public interface Outcome {
        /** @param isConfirmed whether a quorum has shown that the catalog lacks nothing older than the wait */
        void accept(Catalog catalog, boolean isConfirmed);
    }

    /** A way to meet a goal by one member's answer, which spares the replay. */
    interface Shortcut {
        /** @param whenDone is to be called once the member has answered, whether or not that has met the goal */
        void ask(Link link, Runnable whenDone);
    }

    private static final class Wait {
        final Predicate<Catalog> goal;
        final Assurance assurance;
        final long deadlineMicros;
        final Outcome outcome;
        final Consumer<ClientException> onFailure;
        boolean wereAllAsked;
        boolean isConfirmed;

        /** Null unless it makes do with an unconfirmed log, once no quorum has answered about that. */
        @Nullable
        Consumer<Catalog> ifUnconfirmed;

        boolean heardNoQuorum;

        /** Null once it has been answered. */
        @Nullable
        Shortcut shortcut;

        @Nullable
        Link shortcutOn;

        long shortcutAtMicros;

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

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final AppId app;
    private final Route route;
    private final RosterCheck rosterCheck;
    private final List<Wait> waits = new ArrayList<>();
    private final Scheduler.DeferredTask advance;
    private final Scheduler.Alarm check;
    private final Scheduler.Alarm forget;
    private final GovernanceHedge hedge;
    /** Null unless the app is a guest. It then does all the work. */
    private final @Nullable ExcerptReader excerpts;

    private GovernanceLog log;
    /** The ranges that the catalog was made from, once somebody has asked for them. */
    private @Nullable List<CertifiedRange> history;

    private boolean hasForgotten;

    /** Once in each reading, or a liar could hold it up for ever by naming ever later recoveries. */
    private boolean hasAskedWhatWasKept;

    private boolean isAskingWhatWasKept;
    private boolean isCheckingRoster;

    /** Only while it is reading, as every message of the client would otherwise pass through here. */
    private boolean isOnRoute;

    private @Nullable Link link;
    private long subscriptionId;
    private boolean isSubscribed;
    private long claimedHeight = UNKNOWN;
    private long provenHeight;
    /** How far the member in use has delivered. Others may have brought the log further. */
    private long deliveredHeight;

    private long grewAtMicros = Long.MIN_VALUE / 2;
    private long caughtUpAtMicros = Long.MIN_VALUE / 2;
    private long progressAtMicros;
    private long nextQueryAtMicros = Long.MIN_VALUE;

    /** @param rosterCheck that of group 0, whose keys certify the log wherever it is read */
    GovernanceReader(Scheduler scheduler, TrustedRoster trusted, AppId app, Route route, RosterCheck rosterCheck) {
        this.rosterCheck = rosterCheck;
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.app = app;
        this.route = route;
        this.log = new GovernanceLog(trusted);
        this.advance = scheduler.deferred(this::advance);
        this.check = scheduler.alarm(this::advance);
        this.forget = scheduler.alarm(this::forget);
        this.hedge = new GovernanceHedge(scheduler, route, this);
        this.excerpts = app.isGuest() ? new ExcerptReader(scheduler, trusted, app, route, this::revocation) : null;
    }

    /** Reads all that the log holds, within the time that a request may take. */
    public void readAll(Assurance assurance, Outcome outcome, Consumer<ClientException> onFailure) {
        await(catalog -> false, assurance, route.requestDeadline(), outcome, onFailure);
    }

    /** Reads up to a height that the log is known to have reached. */
    public void readUpTo(long height, Outcome outcome, Consumer<ClientException> onFailure) {
        expect(height);
        await(
                catalog -> catalog.head().height() >= height,
                Assurance.QUORUM,
                route.requestDeadline(),
                outcome,
                onFailure);
    }

    /**
     * Reads up to a command that is logged. What was certified before the command's recovery may be a lost branch of that length,
     * in which the command would seem to have had no effect. A checkpoint follows every recovery, so the true log gets further.
     */
    public void readOwnCommand(long height, long recovery, Outcome outcome, Consumer<ClientException> onFailure) {
        expect(height);
        await(
                catalog -> catalog.head().height() >= height && log.recovery() >= recovery,
                recovery == 0 ? Assurance.QUORUM : Assurance.NONE,
                route.requestDeadline(),
                outcome,
                onFailure);
    }

    /** Calls {@code outcome} once the goal holds, or there is assurance that it does not. */
    public void await(
            Predicate<Catalog> goal,
            Assurance assurance,
            long deadlineMicros,
            Outcome outcome,
            Consumer<ClientException> onFailure) {
        await(goal, assurance, deadlineMicros, outcome, null, onFailure);
    }

    /** @param ifUnconfirmed is called instead if no quorum answers, and the log {@link GovernanceLog#isUnconfirmed} (P5). Null waits on */
    public void await(
            Predicate<Catalog> goal,
            Assurance assurance,
            long deadlineMicros,
            Outcome outcome,
            @Nullable Consumer<Catalog> ifUnconfirmed,
            Consumer<ClientException> onFailure) {
        await(goal, assurance, deadlineMicros, null, outcome, ifUnconfirmed, onFailure);
    }

    void await(
            Predicate<Catalog> goal,
            Assurance assurance,
            long deadlineMicros,
            @Nullable Shortcut shortcut,
            Outcome outcome,
            @Nullable Consumer<Catalog> ifUnconfirmed,
            Consumer<ClientException> onFailure) {
        if (excerpts != null) {
            excerpts.await(goal, assurance, deadlineMicros, outcome, onFailure);
            return;
        }
        var wait = new Wait(goal, assurance, deadlineMicros, outcome, onFailure);
        wait.shortcut = shortcut;
        wait.ifUnconfirmed = ifUnconfirmed;
        waits.add(wait);
        if (!isOnRoute) {
            isOnRoute = true;
            route.add(this);
        }
        forget.cancel();
        advance.request();
    }

    /** From now on the list that this returns is all of the log that has been read. It may have to be read again. */
    public List<CertifiedRange> keepHistory() {
        if (history == null) {
            history = new ArrayList<>();
            hasForgotten = true;
            startAgain();
        }
        return history;
    }

    /** For a client that will read on again and again. It would otherwise have to replay the whole log first. */
    void keepCatalog() {
        hasForgotten = true;
    }

    /** The log is known to reach this height. */
    private void expect(long height) {
        provenHeight = Math.max(provenHeight, height);
    }

    /** A lost batch keeps its certificate. So if the member in use names a recovery, the reading waits to hear what that kept. */
    private boolean awaitsWhatWasKept() {
        Link reader = route.reader();
        if (!hasAskedWhatWasKept
                && isWaiting()
                && route.group == GroupTree.ROOT
                && reader != null
                && reader.recovery() > log.knownRecovery()) {
            hasAskedWhatWasKept = true;
            log.learnKept();
            if (route.owesRecoveryProof(reader)) {
                isAskingWhatWasKept = true;
                Scheduler.Alarm goOn = scheduler.alarm(() -> {
                    isAskingWhatWasKept = false;
                    log.learnKept();
                    advance.request();
                });
                goOn.setIn(SLOW_RETRY_MICROS);
                route.fetchRecoveryProof(reader, () -> goOn.setIn(0));
            }
        }
        return isAskingWhatWasKept;
    }

    void learnKept() {
        log.learnKept();
        if (isWaiting()) {
            advance.request();
        }
    }

    private void startAgainIfGivenUp() {
        if (log.isGivenUp()) {
            provenHeight = 0;
            startAgain();
        }
    }

    /** What a quorum has said was measured against the log that is dropped here, and the next reading may end sooner. */
    private void startAgain() {
        log = log.emptied();
        if (history != null) {
            history.clear();
        }
        for (Wait wait : waits) {
            wait.wereAllAsked = false;
            wait.isConfirmed = false;
            wait.heardNoQuorum = false;
        }
        subscribe(link);
    }

    private void advance() {
        if (awaitsWhatWasKept()) {
            return;
        }
        startAgainIfGivenUp();
        ClientException revoked = log.isUnconfirmed() ? route.voided() : revocation(log.catalog());
        if (revoked != null) {
            waits.forEach(wait -> scheduler.later(() -> wait.onFailure.accept(revoked)));
            waits.clear();
        }
        long height = log.height();
        boolean isCaughtUp = link != null && height >= Math.max(claimedHeight, provenHeight);
        if (isCaughtUp) {
            caughtUpAtMicros = scheduler.now();
        }
        waits.removeIf(wait -> settle(wait, isCaughtUp));
        if (waits.isEmpty()) {
            stop();
            return;
        }
        if (log.isUnconfirmed() && (isCaughtUp || !isGrowing())) {
            checkRoster();
        }
        check.setIn(route.delay.quietMicros());
        route.wake();
        Link reader = route.reader();
        if (reader != null && link == null && height == 0 && awaitsShortcuts(reader)) {
            return;
        }
        // Group 0 is asked for its heads once the log is caught up. A following group's could be of a lost log.
        if (reader == null || (isCaughtUp && route.group == GroupTree.ROOT)) {
            hedge.stop();
        } else {
            hedge.start();
        }
        if (!Objects.equals(reader, link)) {
            subscribe(reader);
        } else if (isCaughtUp) {
            progressAtMicros = scheduler.now();
            route.withdraw(this);
            if (route.group == GroupTree.ROOT) {
                askAll(false);
            }
        } else if (link != null && route.probe(progressAtMicros) == 0) {
            suspect(Reason.FROZEN, height);
        } else if (link != null
                && scheduler.now() - progressAtMicros > SLOW_RETRY_MICROS + route.delay.patienceMicros()) {
            suspect(height < provenHeight ? Reason.STALE : Reason.SLOW, height);
            subscribe(link);
        }
    }

    /** A member that is slow with a small proof would be slower with the whole log, so it gets twice the patience. */
    private boolean awaitsShortcuts(Link reader) {
        if (waits.stream().anyMatch(wait -> wait.shortcut == null)) {
            return false;
        }
        for (Wait wait : waits) {
            if (!reader.equals(wait.shortcutOn)) {
                wait.shortcutAtMicros = wait.shortcutOn == null ? scheduler.now() : wait.shortcutAtMicros;
                wait.shortcutOn = reader;
                Objects.requireNonNull(wait.shortcut).ask(reader, () -> {
                    wait.shortcut = null;
                    advance.request();
                });
            }
        }
        return scheduler.now() - waits.get(0).shortcutAtMicros < 2 * route.delay.patienceMicros();
    }

    /** Seldom needed, since a checkpoint under the new keys follows every change. */
    private void checkRoster() {
        if (isCheckingRoster) {
            return;
        }
        isCheckingRoster = true;
        GovernanceLog asked = log;
        long height = log.height();
        List<Wait> covered = List.copyOf(waits);
        rosterCheck.run(isCurrent -> {
            isCheckingRoster = false;
            if (isCurrent) {
                asked.confirm(height);
            }
            covered.forEach(wait -> wait.heardNoQuorum = !isCurrent);
            if (isWaiting()) {
                advance.request();
            }
        });
    }

    boolean isUnconfirmed() {
        return log.isUnconfirmed();
    }

    private void suspect(Reason reason, long height) {
        if (route.suspect(this, reason, "it does not serve the governance log beyond height " + height)) {
            route.delay.backOffTo(2 * route.delay.patienceMicros());
        }
    }

    private boolean settle(Wait wait, boolean isCaughtUp) {
        boolean isAssured = switch (wait.assurance) {
            case ONE_MEMBER -> true;
            case BEST_EFFORT -> wait.wereAllAsked;
            case QUORUM -> wait.isConfirmed;
            case NONE -> false;
        };
        // While batches still come, a later one may undo the goal, as by deleting the topic.
        boolean isAtRest = isCaughtUp || !isGrowing() || scheduler.now() >= wait.deadlineMicros;
        boolean isSound = !log.isUnconfirmed();
        boolean isOver = (isAtRest && wait.goal.test(log.catalog()))
                || (isCaughtUp && isAssured && (isSound || wait.assurance == Assurance.BEST_EFFORT));
        Catalog seen = log.catalog();
        Consumer<Catalog> ifUnconfirmed = wait.ifUnconfirmed;
        if (isOver && isSound) {
            scheduler.later(() -> wait.outcome.accept(seen, wait.isConfirmed));
            return true;
        } else if (isOver && ifUnconfirmed != null && wait.heardNoQuorum) {
            scheduler.later(() -> ifUnconfirmed.accept(seen));
            return true;
        }
        if (scheduler.now() >= wait.deadlineMicros) {
            ClientException error = tooFewAnswered(route);
            scheduler.later(() -> wait.onFailure.accept(error));
            return true;
        }
        return false;
    }

    static ClientException tooFewAnswered(Route route) {
        return new ClientException(
                Failure.UNAVAILABLE,
                "Too few members answered in time to tell what the governance log holds, such as which topics exist. "
                        + route.adviceWithoutAQuorum());
    }

    /** Whether a member has since added to the log, or has had nothing to add. */
    boolean hasReadSince(long micros) {
        return excerpts != null ? excerpts.hasReadSince(micros) : caughtUpAtMicros >= micros || grewAtMicros > micros;
    }

    private boolean isGrowing() {
        return scheduler.now() - grewAtMicros < 2 * route.delay.patienceMicros();
    }

    private void subscribe(@Nullable Link reader) {
        link = reader;
        isSubscribed = false;
        claimedHeight = UNKNOWN;
        deliveredHeight = log.height();
        progressAtMicros = scheduler.now();
        if (reader == null) {
            return;
        }
        long id = route.nextId();
        subscriptionId = id;
        reader.send(new ToNode.Subscribe(id, List.of(new PartitionHeight(PARTITION, log.height()))));
        reader.ask(questionId -> new ToNode.HeadQuery(questionId, List.of(PARTITION)), answer -> {
            if (id == subscriptionId
                    && answer instanceof ToClient.Heads heads
                    && !heads.heights().isEmpty()) {
                claimedHeight = heads.heights().get(0).height();
                advance.request();
            }
        });
    }

    /** @param doubtsClaim whether the member in use has stated a height that it does not deliver, or none */
    private void askAll(boolean doubtsClaim) {
        // Those who wait for a batch that is yet to be certified need only find out, now and then, whether it is being
        // hidden.
        long pauseMicros = waits.stream().allMatch(wait -> wait.isConfirmed) ? SLOW_RETRY_MICROS : 0;
        if (scheduler.now() - pauseMicros < nextQueryAtMicros) {
            return;
        }
        nextQueryAtMicros = Scheduler.NEVER;
        // A wait that begins later may be for a topic created after these answers.
        List<Wait> covered = List.copyOf(waits);
        if (doubtsClaim) {
            askEach(covered, true);
            return;
        }
        route.standings.askForAQuorum(reports -> {
            // A log that was read before the last recovery may be a lost branch, however long it is.
            if (!reports.isEmpty()
                    && reports.stream()
                            .allMatch(report ->
                                    report.governanceHeight() <= log.height() && report.recovery() <= log.recovery())) {
                onAsked(covered, true);
            } else {
                askEach(covered, false);
            }
        });
    }

    private void askEach(List<Wait> covered, boolean doubtsClaim) {
        GovernanceLog asked = log;
        var newest = asked.laterHead();
        long claimId = subscriptionId;
        QuorumQuery.run(route, newest, answers -> {
            if (!asked.equals(log) && asked.isGivenUp()) {
                // The answers were measured against a lost head.
                nextQueryAtMicros = scheduler.now();
                advance.request();
                return;
            }
            boolean isQuorum = answers >= route.members.quorum();
            log.learnKept();
            expect(newest.head().height());
            if (doubtsClaim && claimId == subscriptionId && (isQuorum || isStalled())) {
                claimedHeight = Math.min(claimedHeight, provenHeight);
            }
            onAsked(covered, isQuorum);
        });
    }

    private void onAsked(List<Wait> covered, boolean isQuorum) {
        for (Wait wait : covered) {
            wait.wereAllAsked = true;
            wait.isConfirmed |= isQuorum;
        }
        nextQueryAtMicros = scheduler.now() + (isQuorum ? 0 : scheduler.jittered(SLOW_RETRY_MICROS));
        advance.request();
    }

    private void stop() {
        if (link != null) {
            link.send(new ToNode.Unsubscribe(List.of(PARTITION)));
            subscribe(null);
        }
        check.cancel();
        hedge.stop();
        hasAskedWhatWasKept = false;
        isOnRoute = false;
        route.remove(this);
        if ((!hasForgotten || hasSeveralGroups()) && !route.isOffline()) {
            forget.setIn(TIMEOUT_MICROS / 2);
        }
    }

    private boolean hasSeveralGroups() {
        return trusted.roster().groups().size() > 1;
    }

    /** Most clients find their topics at the start and never look again. One that does keeps its catalog from then on. */
    private void forget() {
        if (!hasForgotten && log.height() > 0) {
            hasForgotten = true;
            log = log.emptied();
        }
        if (hasSeveralGroups()) {
            // The client's topics may all be in other groups.
            route.disconnectIfUnused();
        }
    }

    void failAll(ClientException error) {
        if (excerpts != null) {
            excerpts.failAll(error);
        }
        waits.forEach(wait -> scheduler.later(() -> wait.onFailure.accept(error)));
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
            CertifiedRange range = deliver.range();
            InvalidProofException.check(
                    range.first().height() == deliveredHeight + 1, "the batches do not continue the chain");
            if (append(range)) {
                progressAtMicros = scheduler.now();
            }
            deliveredHeight = range.last().height();
        }
    }

    /** The last recovery that the members have proved, which the log may have yet to state. */
    long knownRecovery() {
        return log.knownRecovery();
    }

    long height() {
        return log.height();
    }

    /** Takes what the log lacks of a range that starts within it or at its end. Returns false if that is nothing. */
    private boolean append(CertifiedRange range) throws InvalidProofException {
        if (log.mayBeForged()) {
            // An honest member's range would not continue it.
            advance.request();
            return false;
        }
        long known = log.height() + 1 - range.first().height();
        List<Batch> batches = range.batches();
        if (known >= batches.size()) {
            return false;
        }
        var news = new CertifiedRange(batches.subList((int) known, batches.size()), range.certificate());
        log.append(news);
        if (history != null) {
            history.add(news);
        }
        grewAtMicros = scheduler.now();
        route.onProgress();
        advance.request();
        return true;
    }

    private boolean isStalled() {
        return link != null && route.uses(link) && scheduler.now() - progressAtMicros >= route.delay.patienceMicros();
    }

    /** Another member has sent a range. Returns false if it was no news. */
    boolean onFetched(Link from, CertifiedRange range) throws InvalidProofException {
        if (!append(range)) {
            return false;
        }
        if (isStalled() && from.standing() == Standing.CURRENT) {
            // If every member is this slow, none will do better, so it moves ever more rarely.
            route.delay.backOffTo(2 * route.delay.patienceMicros());
            route.moveTo(from, Reason.STALE, "it does not serve the governance log beyond height " + deliveredHeight);
        }
        return true;
    }

    /** Another member has nothing to add. Then the one in use may be holding the client with a height that does not exist. */
    void onNothingMore() {
        if (route.group == GroupTree.ROOT) {
            askAll(true);
        }
    }

    /** Null unless the catalog shows that this client's credential is revoked, or the roster that it is void. */
    @Nullable
    ClientException revocation(Catalog catalog) {
        ClientException voided = route.voided();
        if (voided != null) {
            return voided;
        }
        if (catalog.revisedAtHeight() == 0) {
            return null;
        }
        String member = catalog.roster().memberName(app.member());
        if (catalog.roster().epoch() < trusted.roster().epoch() && !member.equals(trusted.memberName(app.member()))) {
            // The log has been read only as far as an earlier holder of the seat, whose revocations are not about this
            // app.
            return null;
        }
        long height = catalog.revocations().heightOf(member, app);
        return height == Revocations.NEVER
                ? null
                : new ClientException(
                        Failure.REVOKED,
                        "The credential of " + member + "/" + app.name() + " was revoked at governance height " + height
                                + ", so it can do nothing more. Only " + member + " can issue another.");
    }

    /** True for a guest, which is shown nothing of the log itself. */
    public boolean readsExcerpts() {
        return excerpts != null;
    }

    /** As far as it has read. It must not be kept. */
    public Catalog catalog() {
        return excerpts != null ? excerpts.catalog() : log.catalog();
    }
}
