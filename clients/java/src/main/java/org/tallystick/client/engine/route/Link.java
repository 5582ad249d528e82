package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.LONG_MESSAGE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One connection to one member, and the questions that wait for its answer. */
public final class Link implements Network.Receiver {
    private static final int MAX_OPEN_QUESTIONS = 64;

    private static final long MAX_UNREAD_BYTES = 64L * Limits.MIB;

    /** A node still sends the few reads that it had begun when the credit ran out. */
    private static final int MAX_OVERDRAFTS = 8;

    /** A handshake and a first question take about this many of the client's own turns. */
    private static final int TIMES_OWN_LATENESS = 8;

    /** Called once, unless the question is withdrawn: with null if the link ends first. If it throws, the member is a proven liar. */
    public interface Answer {
        void accept(@Nullable ToClient answer) throws InvalidProofException;
    }

    /** Whoever no longer wants the answer withdraws it, so a link never holds more than its live queries have asked. */
    public final class Question {
        private final long id = route.nextId();
        private final ToNode request;
        private final Answer answer;
        private final boolean skipsTheGate;
        private long sentAtMicros = Scheduler.NEVER;

        /** Null unless it has had to wait for room. */
        private @Nullable String line;

        private Question(LongFunction<ToNode> request, Answer answer, boolean skipsTheGate) {
            this.request = request.apply(id);
            this.answer = answer;
            this.skipsTheGate = skipsTheGate;
        }

        /** If it has not been sent, it never is, and its {@link Answer} is not called. */
        public void withdraw() {
            if (line != null) {
                unasked.remove(line, this);
            }
        }

        /** True if others have kept it back, so that the member has not had this long for it, and the member is answering those. */
        public boolean isKeptBack(long allowedMicros) {
            return line != null && scheduler.now() - Math.min(sentAtMicros, answeredAtMicros) < allowedMicros;
        }
    }

    public final int member;

    /** The last recovery for which the member has shown signatures since it last named one, whether or not they proved it. */
    int recoveryShown;

    /** Whether the member has withheld those signatures as forbidden, which an honest one does only from a revoked app. */
    boolean forbidsRecoveryProof;

    /** How many more bytes the node may deliver, as far as the client has seen. */
    private long creditBytes;

    /** When the member last said that it missed one which then answered. */
    long misledAtMicros = Long.MIN_VALUE / 2;

    /** Ranges delivered since the credit ran out. */
    private int overdrafts;

    private long acceptedBytes;

    private String failure = "the connection was closed";

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;

    /** Null for a vacant seat, which has no address. */
    private final Network.@Nullable Connection connection;

    private final ProofGate gate;
    private final Scheduler.Alarm check;
    final long madeAtMicros;
    private final Map<Long, Question> open = new LinkedHashMap<>(2);
    private final QuestionQueue<Question> unasked = new QuestionQueue<>();
    private final List<ToNode> unsent = new ArrayList<>();
    /** Slices that were sent, while much was in flight, since the member last said anything. */
    private final Set<SliceHeader> unheardOf = new HashSet<>(0);

    private @Nullable Runnable onNextPart;
    private @Nullable Standing standing;
    private boolean hasSteppedDown;
    private long openedAtMicros;
    private long changedAtMicros = Long.MIN_VALUE / 2;
    private long unsettledAtMicros = Long.MIN_VALUE / 2;
    private long catchingUpAtMicros = Long.MIN_VALUE / 2;
    private long partAtMicros = Long.MIN_VALUE / 2;
    private long pongDueMicros = Scheduler.NEVER;
    private long roundTripMicros = PATIENCE_MICROS;
    private long warnedAtMicros = Long.MIN_VALUE / 2;
    private long leftAtMicros = Long.MIN_VALUE / 2;
    private long forgotAtMicros = Long.MIN_VALUE / 2;

    /** When a slice was last sent, or {@link Scheduler#NEVER} if the member has since been told to stand by. */
    private long publishedAtMicros = Scheduler.NEVER;

    private int recovery;
    private long heardAtMicros;
    private long usedAtMicros;
    private long answeredAtMicros = Long.MIN_VALUE / 2;
    private boolean isUnconfirmed;
    private boolean isClosed;
    private boolean hasFailed;

    Link(Scheduler scheduler, TrustedRoster trusted, Network network, Route route, int member) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.member = member;
        this.gate = new ProofGate(trusted.retiredKeys, route, this);
        this.check = scheduler.alarm(this::check);
        this.madeAtMicros = scheduler.now();
        this.heardAtMicros = scheduler.now();
        this.usedAtMicros = scheduler.now();
        trusted.refresh();
        if (trusted.roster().hasLeft(member)) {
            this.connection = null;
            scheduler.later(this::failIfItsMemberHasLeft);
        } else {
            this.connection = network.connect(route.group, member, new DeliveryJoiner(scheduler, this));
            check.setIn(RETRY_MICROS);
        }
    }

    public int group() {
        return route.group;
    }

    /** Null until the connection is open. */
    public @Nullable Standing standing() {
        return standing;
    }

    /** True if the member serves as one that is cut off, but only because it does not keep up. The others are then likely to be well. */
    boolean hasSteppedDown() {
        return hasSteppedDown;
    }

    /** The group's last recovery, on this member's bare word. */
    public int recovery() {
        return recovery;
    }

    public Message.Source source() {
        return new Message.Source(member, standing != Standing.CURRENT || isUnconfirmed);
    }

    /** Whether the message being handled came with a proof that the {@link ProofGate} could not get confirmed. */
    public boolean isUnconfirmed() {
        return isUnconfirmed;
    }

    /** What ended it, as the rest of a sentence. */
    public String failure() {
        return failure;
    }

    public long creditBytes() {
        return creditBytes;
    }

    public void grantCreditUpTo(int bytes) {
        send(new ToNode.Credit((int) (bytes - creditBytes)));
        creditBytes = bytes;
    }

    public void spendCredit(int bytes) throws InvalidProofException {
        overdrafts = creditBytes > 0 ? 0 : overdrafts + 1;
        InvalidProofException.check(overdrafts <= MAX_OVERDRAFTS, "it delivers more than it was asked for");
        creditBytes -= bytes;
    }

    /** A range of this size from here was verified, and was new to its subscriber. */
    public void onAccepted(int bytes) {
        acceptedBytes += bytes;
    }

    @Override
    public long takeAcceptedBytes() {
        long taken = acceptedBytes;
        acceptedBytes = 0;
        return taken;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** False if it is open, or the client has closed it for reasons of its own. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** When its handshake ended, if it has. */
    public long openedAtMicros() {
        return openedAtMicros;
    }

    long handshakeMicros() {
        return openedAtMicros - madeAtMicros;
    }

    /** The least that its handshake or any answer has taken, up to the first patience. */
    public long roundTripMicros() {
        return roundTripMicros;
    }

    /** When the member last changed its standing. */
    long changedAtMicros() {
        return changedAtMicros;
    }

    /** When the member last dropped the slices that it held. */
    public long droppedAtMicros() {
        return Math.max(changedAtMicros, forgotAtMicros);
    }

    /** False while it owes a pong, and in the turn in which it was left, since the route's users must see each change. */
    boolean canTakeOver() {
        return !isClosed && pongDueMicros > scheduler.now() && leftAtMicros < scheduler.now();
    }

    /** The route has moved to another member, which is sent whatever is unanswered. */
    void onLeft() {
        leftAtMicros = scheduler.now();
        forgetSlices();
    }

    /** The ping ends a connection that has died unnoticed, which would otherwise be held for ever. */
    private void forgetSlices() {
        publishedAtMicros = Scheduler.NEVER;
        forgotAtMicros = scheduler.now();
        ping(route.delay.pongMicros());
    }

    /** After a move, any hedge here is over, and a notice about the new member in use matters more. */
    void standByAfresh() {
        warnedAtMicros = Long.MIN_VALUE / 2;
        if (publishedAtMicros != Scheduler.NEVER) {
            forgetSlices();
        }
        standBy();
    }

    /** Names the member in use. That ends the acknowledgements on this link, so {@link #check} does it if a hedge may be under way. */
    void standBy() {
        Link inUse = route.current();
        if (inUse != null && publishedAtMicros == Scheduler.NEVER) {
            send(new ToNode.StandBy(inUse.member));
        }
    }

    /** Like {@link #changedAtMicros}, but not renewed soon after it has begun to catch up, or a liar could be about to settle for ever. */
    long unsettledAtMicros() {
        return unsettledAtMicros;
    }

    /** Whether a long message is arriving, behind which any pong or answer has to wait. */
    public boolean isReceiving() {
        return scheduler.now() - partAtMicros
                < Math.max(SLOW_RETRY_MICROS, isInMidMessage() ? route.delay.partMicros() : 0);
    }

    private boolean isInMidMessage() {
        return partAtMicros >= heardAtMicros;
    }

    /** Replaces any earlier task. */
    public void onNextPart(Runnable task) {
        onNextPart = task;
    }

    @Override
    public void onPartOfMessage() {
        if (isInMidMessage() && route.uses(this)) {
            route.delay.onGapBeforeAPart(scheduler.now() - partAtMicros);
        }
        partAtMicros = scheduler.now();
        Runnable task = onNextPart;
        onNextPart = null;
        if (task != null && !isClosed) {
            task.run();
        }
    }

    public long heardAtMicros() {
        return heardAtMicros;
    }

    /** Any message answers it, because a node that holds a publisher back has stopped reading, and sends pongs unasked. */
    public void ping(long allowedMicros) {
        if (pongDueMicros == Scheduler.NEVER) {
            pongDueMicros = scheduler.now() + allowedMicros;
            send(new ToNode.Ping(0));
            check.setIn(TIMEOUT_MICROS);
        }
    }

    /** {@link Scheduler#NEVER} unless a ping is unanswered. */
    long pongDueMicros() {
        return pongDueMicros;
    }

    public void send(ToNode message) {
        usedAtMicros = scheduler.now();
        if (message instanceof ToNode.Publish && !isClosed && !route.uses(this)) {
            publishedAtMicros = scheduler.now();
            check.setIn(RETRY_MICROS);
        }
        if (standing == null) {
            unsent.add(message);
        } else if (!isClosed && connection != null) {
            connection.send(message);
            giveUpIfUnread(connection.queuedBytes());
        }
    }

    /**
     * P8: a new link is given all unanswered slices at once, however many publishers the client has. So only what lies beyond those
     * and their resends shows a member that has stopped reading.
     */
    private void giveUpIfUnread(long queuedBytes) {
        long beyondBytes = queuedBytes - MAX_UNREAD_BYTES;
        if (beyondBytes > 0 && beyondBytes > 2 * route.bytesInFlight()) {
            scheduler.later(() -> fail(Reason.DOWN, "it does not read what it is sent"));
        }
    }

    /** Notes that the slice is about to be sent. Returns false if it already has been, and the member has said nothing since. */
    public boolean offerCopy(SliceHeader slice) {
        return unheardOf.add(slice);
    }

    public Question ask(LongFunction<ToNode> request, Answer answer) {
        var question = new Question(request, answer, false);
        if (open.size() < MAX_OPEN_QUESTIONS) {
            put(question);
        } else {
            question.line = trusted.topicOf(partitionOf(question.request));
            unasked.add(question.line, question);
        }
        watchQuestions();
        return question;
    }

    /** For the questions that are put for each partition of a topic. All others share the governance log's line. */
    private static int partitionOf(ToNode request) {
        if (request instanceof ToNode.HeadProofQuery query) {
            return query.partition();
        }
        if (request instanceof ToNode.CheckpointQuery query) {
            return query.partition();
        }
        if (request instanceof ToNode.SequenceQuery query) {
            return query.partition();
        }
        if (request instanceof ToNode.FinalSequenceQuery query) {
            return query.partition();
        }
        if (request instanceof ToNode.Locate query) {
            return query.partition();
        }
        if (request instanceof ToNode.LocateTime query) {
            return query.partition();
        }
        return request instanceof ToNode.Fetch query ? query.partition() : Catalog.GOVERNANCE_PARTITION;
    }

    /** The answer overtakes whatever waits in the {@link ProofGate}, and any proof in it is the caller's to get confirmed. */
    public void askPastTheGate(LongFunction<ToNode> request, Answer answer) {
        // The answers to all open questions may be waiting for this one.
        put(new Question(request, answer, true));
        watchQuestions();
    }

    private void put(Question question) {
        question.sentAtMicros = scheduler.now();
        open.put(question.id, question);
        send(question.request);
    }

    private void watchQuestions() {
        if (isClosed) {
            abandonQuestions();
        } else {
            check.setIn(RETRY_MICROS);
        }
    }

    boolean hasOpenQuestions() {
        return !open.isEmpty();
    }

    private void askMore() {
        for (Question next; open.size() < MAX_OPEN_QUESTIONS && (next = unasked.poll()) != null; ) {
            put(next);
        }
    }

    @Override
    public void onMessage(ToClient message) {
        if (isClosed) {
            return;
        }
        heardAtMicros = scheduler.now();
        pongDueMicros = Scheduler.NEVER;
        if (standing != null) {
            unheardOf.clear();
        }
        route.onHeard(this);
        trusted.refresh();
        Question question = message instanceof ToClient.Answer answer ? open.get(answer.id()) : null;
        if (question != null && question.skipsTheGate) {
            handle(message, false);
        } else {
            gate.offer(message);
        }
    }

    boolean answersAQuestion(ToClient message) {
        return message instanceof ToClient.Answer answer && open.containsKey(answer.id());
    }

    /** Its word counts for nothing, even if it came before the proof did. With the liars it would be more than the smaller f. */
    private boolean failIfItsMemberHasLeft() {
        boolean hasLeft = trusted.roster().hasLeft(member);
        if (hasLeft) {
            fail(Reason.DOWN, "it has left the exchange");
        }
        return hasLeft;
    }

    void handle(ToClient message, boolean isUnconfirmed) {
        if (failIfItsMemberHasLeft()) {
            return;
        }
        this.isUnconfirmed = isUnconfirmed;
        try {
            if (message instanceof ToClient.StandingIs news) {
                if (standing == null) {
                    openedAtMicros = scheduler.now();
                    roundTripMicros = Math.min(roundTripMicros, handshakeMicros());
                } else if (standing != news.standing()) {
                    if (scheduler.now() - catchingUpAtMicros > TIMEOUT_MICROS) {
                        unsettledAtMicros = scheduler.now();
                    }
                    if (news.standing() == Standing.CATCHING_UP || news.hasSteppedDown()) {
                        catchingUpAtMicros = scheduler.now();
                    }
                    changedAtMicros = scheduler.now();
                }
                standing = news.standing();
                hasSteppedDown = standing == Standing.CUT_OFF && news.hasSteppedDown();
                recovery = news.recovery();
                recoveryShown = 0;
                unsent.forEach(this::send);
                unsent.clear();
                route.onStanding(this);
                return;
            }
            if (message instanceof ToClient.Leaving) {
                route.onLeaving(this);
                return;
            }
            InvalidProofException.check(standing != null, "it did not begin by stating its standing");
            if (message instanceof ToClient.Grown grown) {
                route.onGrown(this, grown);
                return;
            }
            if (message instanceof ToClient.Missed missed) {
                if (scheduler.now() - warnedAtMicros >= RETRY_MICROS && route.onMissed(this, missed.member())) {
                    warnedAtMicros = scheduler.now();
                }
                return;
            }
            Question question = message instanceof ToClient.Answer answer ? open.remove(answer.id()) : null;
            if (question == null) {
                route.onMessage(this, message);
            } else {
                answeredAtMicros = scheduler.now();
                if (!(message instanceof ToClient.Status)) {
                    route.otherReleases.remove(member);
                }
                roundTripMicros = Math.min(roundTripMicros, answeredAtMicros - question.sentAtMicros);
                askMore();
                question.answer.accept(message);
            }
        } catch (InvalidProofException e) {
            fail(e);
        } finally {
            this.isUnconfirmed = false;
        }
    }

    public void fail(InvalidProofException sent) {
        fail(sent.isOutdated() ? Reason.STALE : Reason.LYING, String.valueOf(sent.getMessage()));
    }

    @Override
    public void onMalformed(String problem) {
        fail(Reason.LYING, problem);
    }

    @Override
    public void onClosed(String reason) {
        fail(Reason.DOWN, reason);
    }

    @Override
    public void onOtherRelease(String reason) {
        route.onOtherRelease(member, reason);
        onClosed(reason);
    }

    @Override
    public void onRefused(String reason) {
        onClosed(reason);
        route.standbys.onRefusedBy(member);
    }

    public void fail(Reason reason, String detail) {
        if (!isClosed) {
            hasFailed = true;
            failure = reason == Reason.LYING ? "it sent damaged or forged data: " + detail : detail;
            close();
            route.onFailed(this, reason, detail);
        }
    }

    public void close() {
        if (!isClosed) {
            isClosed = true;
            check.cancel();
            if (connection != null) {
                connection.close();
            }
            abandonQuestions();
        }
    }

    private void abandonQuestions() {
        var abandoned = new ArrayList<>(open.values());
        open.clear();
        for (Question question; (question = unasked.poll()) != null; ) {
            abandoned.add(question);
        }
        for (Question question : abandoned) {
            Answer answer = question.answer;
            scheduler.later(() -> {
                try {
                    answer.accept(null);
                } catch (InvalidProofException e) {
                    throw new IllegalStateException("No answer is no lie", e);
                }
            });
        }
    }

    /** Runs while the link is a side link or something is expected of it, so that an idle client has no timer. */
    private void check() {
        // An answer may be waiting for a client that is short of CPU, and a new handshake would take more of that.
        long timeoutMicros = TIMEOUT_MICROS + Math.min(TIMES_OWN_LATENESS * scheduler.lateMicros(), MEMORY_MICROS);
        long allowedMicros = timeoutMicros + (isReceiving() ? LONG_MESSAGE_MICROS : 0);
        if (route.uses(this) && pongDueMicros != Scheduler.NEVER) {
            // On a slow line the ping, and any question, waits behind the slices.
            allowedMicros += route.delay.sendingMicros(route.bytesInFlight());
        }
        if (standing == null && scheduler.now() - madeAtMicros > timeoutMicros) {
            fail(Reason.FROZEN, "it did not answer the connection");
        } else if (pongDueMicros < scheduler.now() - allowedMicros) {
            onTimedOut();
            fail(
                    Reason.FROZEN,
                    "it has been silent for " + (scheduler.now() - heardAtMicros) / Scheduler.MILLIS + " ms");
        } else if (!open.isEmpty() && longestWaitMicros() > allowedMicros) {
            onTimedOut();
            fail(Reason.SLOW, "it left a question unanswered");
        } else if (standing != null && open.isEmpty() && idleMicros() > TIMEOUT_MICROS && !isHeld()) {
            close();
        } else if (publishedAtMicros != Scheduler.NEVER
                && route.standbys.links().contains(this)) {
            if (scheduler.now() - publishedAtMicros > TIMEOUT_MICROS) {
                standByAfresh();
            }
            check.setIn(RETRY_MICROS);
        } else if (standing == null || !isHeld() || !open.isEmpty() || pongDueMicros != Scheduler.NEVER) {
            check.setIn(RETRY_MICROS);
        }
    }

    private boolean isHeld() {
        return route.uses(this) || route.standbys.links().contains(this);
    }

    private void onTimedOut() {
        if (route.uses(this)) {
            route.delay.allowSlowerSending(route.bytesInFlight());
        }
    }

    private long longestWaitMicros() {
        return scheduler.now() - open.values().iterator().next().sentAtMicros;
    }

    private long idleMicros() {
        return scheduler.now() - Math.max(usedAtMicros, answeredAtMicros);
    }
}
