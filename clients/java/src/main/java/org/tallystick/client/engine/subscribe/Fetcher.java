package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.HomeAudition;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.RouteUser;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.MessageIterator;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.engine.verify.VerifiedRange;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One subscriber's subscriptions on one route, kept up through every change of member. */
final class Fetcher implements RouteUser {
    /** Bounds what a member may have on its way, plus what waits for a paused application. */
    static final int MIN_WINDOW_BYTES = 4 * Limits.MIB;

    /** The window doubles up to this while half of it is used within a moment and a round trip, and halves otherwise. */
    private static final int NEAR_WINDOW_BYTES = 16 * Limits.MIB;
    /** A distant member gets more, for what is on the line: so much for each millisecond of the round trip, up to the next. */
    private static final int WINDOW_BYTES_PER_MILLISECOND = 256 * Limits.KIB;

    private static final int MAX_WINDOW_BYTES = 64 * Limits.MIB;
    /** A member may lag a moment behind the one that a new topic was learnt from. */
    private static final int REFUSALS_TOLERATED = 8;

    /** What a member may deliver of each other partition before one that waits has its turn. */
    private static final int TURN_BYTES = Limits.MIB;
    /** What a partition must have been given for that to count as its turn. */
    private static final int LEAST_TURN_BYTES = 32 * Limits.KIB;

    /** A connection takes no more, if it is also to follow the governance log. */
    private static final int MAX_PARTITIONS = ToNode.MAX_SUBSCRIPTIONS - 1;

    /** A proven batch, with the bytes that the subscriber and its partition had received by then. */
    record Debt(long height, long atMicros, long allBytes, long ownBytes) {}

    final Route route;
    final CatchUpSpell catchUp = new CatchUpSpell();
    final RecoveryCheck recoveryCheck;
    final SubscriberEngine subscriber;

    /** How many partitions belong to it, the paused ones included. */
    int partitionCount;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final ForkReporter forks;
    private final NavigableMap<Integer, Assignment> assignments = new TreeMap<>();

    /** The same again, for the look-up that each delivery needs. */
    private final Int2ObjectHashMap<Assignment> assignmentIndex = new Int2ObjectHashMap<>();

    private final Set<Assignment> unsubscribed = new LinkedHashSet<>();
    private final Set<Assignment> refused = new LinkedHashSet<>();
    private final Map<Long, List<Assignment>> unconfirmed = new HashMap<>(2);
    private final Scheduler.DeferredTask subscribe;
    private final Scheduler.Alarm retry;
    private final ReadHedge hedge;
    private final StripedReader stripedReader;
    private final MirrorReader mirrorReader;
    private @Nullable Link link;
    /** The same, or the one before while there is none. */
    private @Nullable Link lastLink;

    private int windowBytes = MIN_WINDOW_BYTES;

    private long grantedAtMicros;
    private long receivedBytes;
    private long receivedAtGrantBytes;
    private long freeSinceMicros;
    // The first and the last time, in the present run of races, that the member in use was late.
    private long firstLateMicros;
    private long lastLateMicros = Long.MIN_VALUE / 2;

    Fetcher(Scheduler scheduler, TrustedRoster trusted, Route route, ForkReporter forks, SubscriberEngine subscriber) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.forks = forks;
        this.subscriber = subscriber;
        this.subscribe = scheduler.deferred(this::subscribe);
        this.retry = scheduler.alarm(this::retry);
        this.hedge = new ReadHedge(scheduler, trusted, this);
        this.stripedReader = new StripedReader(scheduler, trusted, this);
        this.mirrorReader = new MirrorReader(scheduler, trusted, this);
        this.recoveryCheck = new RecoveryCheck(scheduler, trusted, this, subscriber);
        route.add(this);
    }

    boolean hasRoom() {
        return partitionCount < MAX_PARTITIONS;
    }

    /** Whether a member has taken the partition on, and owes no proven batch. A node confirms a subscription before it refuses it, so a refusal counts for a while. */
    boolean isServed(Assignment assignment) {
        return link != null
                && !route.isSilent()
                && (assignment.debt == null || assignment.cursor.height() >= assignment.debt.height)
                && (assignment.isSubscribed || readsElsewhere(assignment))
                && (assignment.gapSources == null || !assignment.gapSources.awaitsQuorum)
                && scheduler.now() - assignment.refusedAtMicros > SLOW_RETRY_MICROS;
    }

    NavigableMap<Integer, Assignment> assignments() {
        return assignments;
    }

    @Nullable
    Assignment assignmentOf(int partition) {
        return assignmentIndex.get(partition);
    }

    long receivedBytes() {
        return receivedBytes;
    }

    long deliveredAtMicros() {
        return hedge.deliveredAtMicros();
    }

    /** Whether one member has been in use, and free to deliver, ever since. Only then does it answer for a delay. */
    boolean hasBeenFreeSince(long micros) {
        return link != null && link.equals(route.reader()) && !isHeldUpByPause() && freeSinceMicros <= micros;
    }

    /** A pause only withholds credit. Were every pause an excuse, a liar could hide a partition from an application that often pauses. */
    private boolean isHeldUpByPause() {
        return subscriber.isPaused() && mayLackCredit();
    }

    private boolean mayLackCredit() {
        return receivedBytes - receivedAtGrantBytes >= MIN_WINDOW_BYTES / 2;
    }

    /** The member in use lacks a batch that was proved at this time. Returns since when it has been late without a break. */
    long onLate(long provenAtMicros) {
        if (!isBehind() || !hasBeenFreeSince(firstLateMicros)) {
            firstLateMicros = provenAtMicros;
        }
        lastLateMicros = scheduler.now();
        return firstLateMicros;
    }

    void onProven(Assignment assignment, long height) {
        if (assignment.debt == null || assignment.cursor.height() >= assignment.debt.height) {
            long onTheLineBytes = Math.max(0, windowBytes - NEAR_WINDOW_BYTES);
            assignment.debt =
                    new Debt(height, scheduler.now(), receivedBytes + onTheLineBytes, assignment.receivedBytes);
        }
    }

    /**
     * An application that is slower than its feed is nearly always paused, which ends every race. But partitions take turns at an
     * honest member. So one that has been owed a batch for a minute, while the others had far more than their turns, is being withheld.
     */
    boolean isPassedOver(Assignment assignment) {
        Debt debt = assignment.debt;
        if (debt == null
                || assignment.cursor.height() >= debt.height
                || scheduler.now() - debt.atMicros < MEMORY_MICROS) {
            return false;
        }
        long ownBytes = assignment.receivedBytes - debt.ownBytes;
        long roundBytes = MIN_WINDOW_BYTES + (long) assignments.size() * TURN_BYTES;
        return (receivedBytes - debt.allBytes - ownBytes) / roundBytes > ownBytes / LEAST_TURN_BYTES;
    }

    /** False while it is paused and nothing comes, as then no member is at fault. */
    boolean isWorthWatching() {
        return link != null
                && link.equals(route.reader())
                && (!isPaused() || scheduler.now() - deliveredAtMicros() < TIMEOUT_MICROS);
    }

    private boolean isBehind() {
        return scheduler.now() - lastLateMicros <= TIMEOUT_MICROS;
    }

    private boolean isLongOwed(Assignment assignment) {
        Debt debt = assignment.debt;
        return debt != null
                && assignment.cursor.height() < debt.height
                && scheduler.now() - debt.atMicros > TIMEOUT_MICROS;
    }

    boolean readsFrom(Link other) {
        return other.equals(link);
    }

    boolean holds(Assignment assignment) {
        return assignment.equals(assignmentIndex.get(assignment.cursor.partition));
    }

    /** Other members or a mirror may then be holding it up, so the one in use does not answer for its delay. */
    boolean readsElsewhere(Assignment assignment) {
        return stripedReader.reads(assignment) || mirrorReader.reads(assignment);
    }

    boolean isPaused() {
        return subscriber.isPaused();
    }

    /** Subscribes after the assignment's height. */
    void add(Assignment assignment) {
        assignments.put(assignment.cursor.partition, assignment);
        assignmentIndex.put(assignment.cursor.partition, assignment);
        unsubscribed.add(assignment);
        subscribe.request();
        hedge.start();
    }

    void remove(Assignment assignment) {
        if (assignments.remove(assignment.cursor.partition, assignment)) {
            assignmentIndex.remove(assignment.cursor.partition);
            suspend(assignment);
            mirrorReader.forget(assignment);
            stripedReader.proceed();
        }
    }

    /** Ends the assignment's subscription, but keeps watching its partition. */
    void suspend(Assignment assignment) {
        if (link != null && assignment.subscriptionId != 0) {
            link.send(new ToNode.Unsubscribe(List.of(assignment.cursor.partition)));
        }
        forgetSubscription(assignment);
    }

    private static void forgetSubscription(Assignment assignment) {
        assignment.isSubscribed = false;
        assignment.subscriptionId = 0;
        if (assignment.locating != null) {
            assignment.locating.withdraw();
            assignment.locating = null;
        }
    }

    void onResumed() {
        if (mayLackCredit()) {
            onFree();
        }
        subscribe.request();
        stripedReader.proceed();
        mirrorReader.proceed();
    }

    private void onFree() {
        freeSinceMicros = scheduler.now();
        catchUp.onReading(deliveredAtMicros(), scheduler.now());
    }

    private void subscribe() {
        route.wake();
        Link reader = route.reader();
        if (!Objects.equals(reader, link)) {
            moveTo(reader);
        }
        if (reader == null) {
            return;
        }
        var request = new ArrayList<Assignment>();
        var behind = new ArrayList<Assignment>();
        for (Assignment assignment : unsubscribed) {
            mirrorReader.forget(assignment);
            if (holds(assignment) && !assignment.cursor.isLocated()) {
                new StartLocator(trusted, reader, assignment).start();
            } else if (holds(assignment) && mirrorReader.mayHelp(assignment)) {
                suspend(assignment);
                behind.add(assignment);
            } else if (holds(assignment)) {
                request.add(assignment);
            }
        }
        unsubscribed.clear();
        for (int from = 0; from < request.size(); from += ToNode.MAX_ITEMS) {
            send(reader, request.subList(from, Math.min(request.size(), from + ToNode.MAX_ITEMS)));
        }
        for (int from = 0; from < behind.size(); from += ToNode.MAX_ITEMS) {
            mirrorReader.consider(reader, behind.subList(from, Math.min(behind.size(), from + ToNode.MAX_ITEMS)));
        }
        grantCredit();
    }

    private void moveTo(@Nullable Link reader) {
        link = reader;
        if (reader != null && !reader.equals(lastLink)) {
            lastLink = reader;
            // A new link has no credit.
            receivedAtGrantBytes = receivedBytes - MIN_WINDOW_BYTES;
            onFree();
            for (Assignment assignment : assignments.values()) {
                Debt inherited = assignment.debt;
                assignment.debt = null;
                if (inherited != null) {
                    onProven(assignment, inherited.height);
                }
            }
        } else {
            // A member's own change of standing ends no race, or it could end them all.
            catchUp.onReading(deliveredAtMicros(), scheduler.now());
        }
        unconfirmed.clear();
        refused.clear();
        stripedReader.end(0);
        mirrorReader.forgetAll();
        hedge.forgetWatches();
        for (Assignment assignment : assignments.values()) {
            forgetSubscription(assignment);
            assignment.refusals = 0;
            assignment.mirrorAgainAtMicros = Long.MIN_VALUE;
            assignment.mirrorFromMillis = 0;
            assignment.cursor.forgetClaim();
            unsubscribed.add(assignment);
        }
    }

    private void send(Link reader, List<Assignment> request) {
        long id = route.nextId();
        request.forEach(assignment -> assignment.subscriptionId = id);
        unconfirmed.put(id, request);
        reader.send(new ToNode.Subscribe(
                id,
                request.stream()
                        .map(assignment -> new PartitionHeight(assignment.cursor.partition, assignment.cursor.height()))
                        .toList()));
    }

    void onRefused(Assignment assignment, ToClient answer) {
        QueryError problem = answer instanceof ToClient.Failed failed ? failed.problem() : QueryError.UNAVAILABLE;
        forgetSubscription(assignment);
        if (problem == QueryError.DAMAGED && trusted.members.isHomeOnly()) {
            subscriber.stop(
                    assignment,
                    new ClientException(
                            Failure.BAD_DATA,
                            trusted.memberName(trusted.members.home()) + "'s copy of " + assignment.cursor.name
                                    + " is damaged at or"
                                    + " after offset " + assignment.cursor.nextOffset()
                                    + ". None of the damaged data was"
                                    + " accepted. Read from another member."));
            return;
        }
        if (problem == QueryError.FORBIDDEN) {
            subscriber.stopIfForbidden(assignment);
        }
        if (problem == QueryError.DAMAGED || ++assignment.refusals > REFUSALS_TOLERATED) {
            route.suspect(this, Reason.CANNOT_SERVE, "it cannot serve " + assignment.cursor.name + ": " + problem);
        }
        if (problem == QueryError.UNKNOWN_PARTITION && assignment.refusals > REFUSALS_TOLERATED) {
            subscriber.stopIfTopicIsLost(assignment);
        }
        assignment.refusedAtMicros = scheduler.now();
        refused.add(assignment);
        retry.setIn(scheduler.jittered(2 * QUIET_MICROS));
    }

    private void retry() {
        unsubscribed.addAll(refused);
        refused.clear();
        subscribe.request();
    }

    private void grantCredit() {
        if (link != null && !subscriber.isPaused() && link.creditBytes() <= windowBytes / 2) {
            long roundTripMicros = link.roundTripMicros();
            long mostBytes = Math.min(
                    NEAR_WINDOW_BYTES + roundTripMicros / Scheduler.MILLIS * WINDOW_BYTES_PER_MILLISECOND,
                    MAX_WINDOW_BYTES);
            boolean isFast = receivedBytes > 0 && scheduler.now() - grantedAtMicros < QUIET_MICROS + roundTripMicros;
            // Half of it may still be granted, so it falls by no more than that when the round trip turns out shorter.
            long wantedBytes = isFast ? Math.min(2L * windowBytes, mostBytes) : MIN_WINDOW_BYTES;
            windowBytes = (int) Math.max(wantedBytes, windowBytes / 2);
            grantedAtMicros = scheduler.now();
            receivedAtGrantBytes = receivedBytes;
            link.grantCreditUpTo(windowBytes);
        }
    }

    @Override
    public void onMessage(Link from, ToClient message) throws InvalidProofException {
        recoveryCheck.onHeardFrom(from);
        if (message instanceof ToClient.Deliver deliver) {
            if (deliver.range().partition() != Catalog.GOVERNANCE_PARTITION) {
                onRange(from, deliver.range());
            }
        } else if (message instanceof ToClient.Heads grown) {
            hedge.onNotice(from, grown);
        } else if (message instanceof ToClient.Subscribed subscribed && from.equals(link)) {
            for (Assignment assignment :
                    Objects.requireNonNullElse(unconfirmed.remove(subscribed.id()), List.<Assignment>of())) {
                assignment.isSubscribed |= assignment.subscriptionId == subscribed.id();
            }
        } else if (message instanceof ToClient.Failed failed && from.equals(link)) {
            Assignment assignment = assignmentIndex.get(failed.partition());
            if (assignment != null && assignment.subscriptionId != 0 && assignment.subscriptionId == failed.id()) {
                onRefused(assignment, failed);
            }
        } else if (message instanceof ToClient.Trimmed trimmed && from.equals(link)) {
            Assignment assignment = assignmentIndex.get(trimmed.proof().partition());
            if (assignment != null
                    && assignment.isSubscribed
                    && assignment.subscriptionId == trimmed.id()
                    && !judgeUnconfirmed(assignment)) {
                forgetSubscription(assignment);
                if (!skip(assignment, trimmed.proof(), assignment.cursor.height(), from.isUnconfirmed())) {
                    mirrorReader.fillGap(assignment, trimmed.proof(), from.isUnconfirmed());
                } else if (holds(assignment)) {
                    add(assignment);
                }
            }
        }
    }

    /**
     * P2: what was taken without a quorum is judged again when the client learns of a change of keys. Returns true if that has ended
     * or replaced the assignment.
     */
    boolean judgeUnconfirmed(Assignment assignment) {
        int epoch = trusted.roster().epoch();
        if (assignment.unconfirmed.canNeverBeConfirmed(epoch) && assignment.unconfirmed.hasOneJump()) {
            remove(assignment);
            recoveryCheck.checkJump(assignment, route.requestDeadline());
        } else if (assignment.unconfirmed.canNeverBeConfirmed(epoch) && !assignment.unconfirmed.passAgain(trusted)) {
            subscriber.stop(
                    assignment,
                    new ClientException(
                            Failure.UNVERIFIABLE,
                            "What " + assignment.cursor.name + " delivered as possibly stale, gaps included,"
                                    + " rested on keys that have since turned out to be retired, and cannot be checked across a gap. Nothing shows"
                                    + " whether it was true or forged. Start again from a position before it."));
        } else if (assignment.unconfirmed.needReadingAgain(epoch)) {
            subscriber.reopen(assignment);
        } else {
            return false;
        }
        return true;
    }

    private void onRange(Link from, CertifiedRange range) throws InvalidProofException {
        int bytes = range.sizeBytes();
        from.spendCredit(bytes);
        if (from.creditBytes() <= windowBytes / 2) {
            subscribe.request();
        }
        Assignment assignment = assignmentIndex.get(range.partition());
        if (!from.equals(link) || assignment == null || !assignment.isSubscribed || judgeUnconfirmed(assignment)) {
            return;
        }
        try {
            enqueue(assignment, assignment.cursor.onDelivered(range, assignment.marked(from.source())), bytes);
            assignment.unconfirmed.onRange(
                    range, from.isUnconfirmed(), trusted.roster().epoch());
            catchUp.onDelivered(range, scheduler.now());
            from.onAccepted(bytes);
        } catch (ClientException diverged) {
            forks.investigate(route, range.first().height(), range);
            recoveryCheck.confirm(assignment, diverged);
            return;
        } catch (InvalidProofException e) {
            if (range.first().height() == assignment.cursor.height() + 1) {
                forks.investigate(route, assignment.cursor.height(), range);
            }
            throw e;
        }

        if (bytes >= StripedReader.TELLING_RANGE_BYTES && holds(assignment) && mirrorReader.mayHelp(assignment)) {
            suspend(assignment);
            add(assignment);
        } else if (bytes >= StripedReader.TELLING_RANGE_BYTES) {
            stripedReader.consider(from, assignment, bytes / range.batches().size());
        }
    }

    void take(Assignment assignment, VerifiedRange range, int bytes, Message.Source source) {
        try {
            enqueue(assignment, assignment.cursor.onFetched(range, assignment.marked(source)), bytes);
        } catch (ClientException diverged) {
            recoveryCheck.confirm(assignment, diverged);
        }
    }

    /** The standing of the member in use marks the messages, since a mirror has none. Its bytes are no excuse for that member. */
    void takeMirrored(Assignment assignment, CertifiedRange range, int mirrorsMember) throws InvalidProofException {
        var source =
                new Message.Source(mirrorsMember, link == null || link.source().possiblyStale());
        MessageIterator wanted =
                assignment.cursor.onMirrored(range, source, gap -> subscriber.enqueue(assignment, gap));
        if (wanted != null) {
            subscriber.enqueue(assignment, wanted);
        }
    }

    private void enqueue(Assignment assignment, @Nullable MessageIterator wanted, int bytes) {
        assignment.refusals = 0;
        assignment.gapSources = null;
        receivedBytes += bytes;
        assignment.receivedBytes += bytes;
        hedge.onDelivery();
        if (wanted != null) {
            subscriber.enqueue(assignment, wanted);
        }
    }

    /** Jumps to a trim point, unless a mirror may have what the application would miss. Then it returns false. */
    boolean skip(Assignment assignment, CertifiedCheckpoint proof, long askedAfter, boolean isUnconfirmed)
            throws InvalidProofException {
        if (mirrorReader.mayFillGap(assignment, proof, askedAfter)) {
            return false;
        }
        long before = assignment.cursor.height();
        try {
            assignment
                    .cursor
                    .onTrimmed(proof, askedAfter)
                    .map(gap -> isUnconfirmed || assignment.isTopicUnconfirmed ? gap.markedAsPossiblyStale() : gap)
                    .ifPresent(gap -> subscriber.enqueue(assignment, gap));
            if (assignment.cursor.height() != before) {
                assignment.mirrorAgainAtMicros = Long.MIN_VALUE;
                assignment.unconfirmed.onJump(
                        proof, isUnconfirmed, trusted.roster().epoch());
            }
            if (assignment.cursor.hasUncheckedJump()) {
                // It reads on once the members have said what the recovery kept, or have failed to.
                remove(assignment);
                recoveryCheck.start(assignment);
            }
        } catch (ClientException diverged) {
            recoveryCheck.confirm(assignment, diverged);
        }
        return true;
    }

    @Override
    public boolean isWaiting() {
        return !assignments.isEmpty() && !subscriber.isPaused();
    }

    @Override
    public @Nullable HomeAudition audition() {
        List<PartitionHeight> reached = assignments.values().stream()
                .limit(ToNode.MAX_ITEMS)
                .map(assignment ->
                        new PartitionHeight(assignment.cursor.partition, Math.max(0, assignment.cursor.height())))
                .toList();
        if (reached.isEmpty()) {
            return null;
        }
        return new HomeAudition(
                id -> new ToNode.HeadQuery(
                        id, reached.stream().map(PartitionHeight::partition).toList()),
                // A liar has a minute in which to trickle history, so it must not get a subscriber back that is
                // catching up.
                answer -> !isBehind()
                        && assignments.values().stream().noneMatch(this::isLongOwed)
                        && answer instanceof ToClient.Heads heads
                        && heads.heights().size() == reached.size()
                        && IntStream.range(0, reached.size())
                                .allMatch(i -> heads.heights().get(i).height()
                                        >= reached.get(i).height()));
    }

    @Override
    public void onRouteChanged() {
        if (route.reader() == null) {
            moveTo(null);
        }
        subscribe.request();
    }

    @Override
    public void onBadData(ClientException error) {
        List.copyOf(assignments.values()).forEach(assignment -> subscriber.stop(assignment, error));
    }

    @Override
    public void onVoided(ClientException error) {
        onBadData(error);
    }

    void close() {
        assignments.clear();
        assignmentIndex.clear();
        stripedReader.end(0);
        mirrorReader.forgetAll();
        unsubscribed.clear();
        refused.clear();
        route.remove(this);
    }
}
