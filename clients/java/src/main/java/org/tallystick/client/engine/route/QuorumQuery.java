package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.MAX_PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Inquiry;
import org.tallystick.client.engine.verify.KnownRecovery;
import org.tallystick.client.engine.verify.MemberSet;
import org.tallystick.client.engine.verify.ProvenLastSlice;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Puts one question to every member, for when one member's "there is nothing more" cannot be believed. An answer that is marked as
 * possibly stale is checked, and what it proves is taken, but it is not counted.
 */
public final class QuorumQuery {
    public interface AnswerCheck {
        /** Checks an answer and takes what it proves. Returns false if it is not an answer to the question. */
        boolean accept(int member, ToClient answer) throws InvalidProofException;
    }

    private final Scheduler.Alarm timeout;
    private final IntConsumer whenDone;
    private final AnswersByKey<Boolean> counted;
    private final MemberSet members;
    private final Map<Integer, MemberQuestion> questionsByMember = new TreeMap<>();

    /** By member, how to ask again one that was down or catching up. */
    private final Map<Integer, Runnable> unheard = new TreeMap<>();

    private final Scheduler.Alarm askUnheard;

    /** The members that have yet to answer, or to fail, for the first time. */
    private final Set<Integer> outstanding = new HashSet<>();

    private BooleanSupplier isInACrowd = () -> false;
    private int knownMask;
    private boolean isDone;

    private QuorumQuery(Route route, IntConsumer whenDone) {
        Scheduler scheduler = route.scheduler;
        this.counted = new AnswersByKey<>(route);
        this.whenDone = count -> scheduler.later(() -> whenDone.accept(count));
        this.timeout = scheduler.alarm(this::onTimeout);
        this.askUnheard = scheduler.alarm(this::askUnheard);
        this.members = route.members;
    }

    /** Waits for a quorum of answers. */
    public static void run(Route route, Inquiry inquiry, IntConsumer whenDone) {
        run(route, inquiry, (member, answer) -> inquiry.accept(answer), whenDone);
    }

    /** The same, with a check that hands each answer to the inquiry. */
    public static void run(Route route, Inquiry inquiry, AnswerCheck check, IntConsumer whenDone) {
        askForAQuorum(route, inquiry, check, false, whenDone);
    }

    /** However many have answered, they count as less than a quorum while a recovery that one of them names is not settled. */
    private static void askForAQuorum(
            Route route, Inquiry inquiry, AnswerCheck check, boolean isPatient, IntConsumer whenDone) {
        IntPredicate isEnough = answers -> answers - inquiry.dissenters() >= route.members.quorum();
        ask(
                route,
                route.members::all,
                inquiry::question,
                check,
                isEnough,
                isPatient,
                answers -> whenDone.accept(
                        isEnough.test(answers) ? answers : Math.min(answers, route.members.quorum() - 1)));
    }

    /** @param whenDone gets the number of members that answered: {@code enough}, unless the others failed to */
    public static void run(
            Route route, LongFunction<ToNode> question, AnswerCheck check, IntSupplier enough, IntConsumer whenDone) {
        runUntil(route, question, check, answers -> answers >= enough.getAsInt(), whenDone);
    }

    /** @param isEnough is asked after each answer, and given the number so far */
    public static void runUntil(
            Route route,
            LongFunction<ToNode> question,
            AnswerCheck check,
            IntPredicate isEnough,
            IntConsumer whenDone) {
        ask(route, route.members::all, question, check, isEnough, false, whenDone);
    }

    /**
     * Waits for every member.
     *
     * @param isInACrowd while it holds, a late answer may be the client's own doing, so the time does not run out
     */
    public static void runInACrowd(
            Route route,
            LongFunction<ToNode> question,
            AnswerCheck check,
            BooleanSupplier isInACrowd,
            IntConsumer whenDone) {
        var query = new QuorumQuery(route, whenDone);
        query.isInACrowd = isInACrowd;
        query.askEach(route, route.members::all, question, check, answers -> answers >= route.members.size(), false);
    }

    /** Goes on from an earlier question to all members, and asks only those whose answers are still missing. */
    static void runAmongTheRest(
            Route route,
            BitSet answered,
            LongFunction<ToNode> question,
            AnswerCheck check,
            IntPredicate isEnough,
            IntConsumer whenDone) {
        var query = new QuorumQuery(route, whenDone);
        answered.stream().forEach(member -> query.counted.add(member, true));
        query.timeout.setIn(SLOW_RETRY_MICROS);
        Supplier<List<Integer>> rest = () -> route.members.all().stream()
                .filter(member -> !answered.get(member))
                .toList();
        query.askEach(route, rest, question, check, isEnough, false);
    }

    /** Asks only f + 1 members, of which one is honest, and first those that cost no handshake. */
    public static void runWithAFew(
            Route route, LongFunction<ToNode> question, AnswerCheck check, IntConsumer whenDone) {
        List<Integer> few =
                route.cheapestFirst().limit(route.members.maxFaulty() + 1).toList();
        ask(route, () -> few, question, check, answers -> answers == few.size(), false, whenDone);
    }

    /** Waits for a quorum until every member has answered or its link has failed, so a liar that answers at once hurries nobody. */
    public static void runPatiently(Route route, Inquiry inquiry, AnswerCheck check, IntConsumer whenDone) {
        askForAQuorum(route, inquiry, check, true, whenDone);
    }

    /**
     * Asks which recovery is the group's last, through the member in use if that will do.
     *
     * @param whenDone gets the one that each member named, as far as they answered
     */
    public static void askForLastRecovery(Route route, KnownRecovery known, Consumer<List<Integer>> whenDone) {
        route.standings.askForLastRecovery(known, stated -> {
            if (stated.isEmpty()) {
                askEachForLastRecovery(route, known, () -> {}, whenDone);
            } else {
                whenDone.accept(stated);
            }
        });
    }

    /** The same, on a connection to each member. */
    public static void askEachForLastRecovery(
            Route route, KnownRecovery known, Runnable onAnswer, Consumer<List<Integer>> whenDone) {
        var stated = new AnswersByKey<Integer>(route);
        runUntil(
                route,
                ToNode.Ping::new,
                (member, answer) -> {
                    onAnswer.run();
                    return stated.add(member, route.linkTo(member).recovery());
                },
                answers -> known.isSettledBy(stated.values()),
                answers -> whenDone.accept(stated.values()));
    }

    /**
     * @param kept null if the answers do not settle it
     * @param recovery the one that most of the counted answers named
     * @param answers how many did
     * @param heard how many answered at all
     */
    public record LastSlice(@Nullable ProvenLastSlice kept, int recovery, int answers, int heard) {}

    /**
     * Asks how far a publisher has come. It takes a quorum that names one recovery, which is then the last: liars and members that
     * have yet to enact it would show a lost slice, and together they can outnumber the rest of a mere quorum.
     */
    public static void askForLastSlice(Route route, Supplier<ProvenLastSlice> inquiries, Consumer<LastSlice> whenDone) {
        new LastSliceQuery(route, inquiries, whenDone).ask();
    }

    private static void ask(
            Route route,
            Supplier<List<Integer>> whom,
            LongFunction<ToNode> question,
            AnswerCheck check,
            IntPredicate isEnough,
            boolean isPatient,
            IntConsumer whenDone) {
        new QuorumQuery(route, whenDone).askEach(route, whom, question, check, isEnough, isPatient);
    }

    /** @param whom is asked again whenever an answer has come with proof that a member has joined or left */
    private void askEach(
            Route route,
            Supplier<List<Integer>> whom,
            LongFunction<ToNode> question,
            AnswerCheck check,
            IntPredicate isEnough,
            boolean isPatient) {
        if (route.isOffline()) {
            finish();
            return;
        }
        knownMask = members.mask();
        outstanding.removeIf(member -> !members.has(member));
        List<Integer> unasked = whom.get().stream()
                .filter(member -> !questionsByMember.containsKey(member))
                .toList();
        outstanding.addAll(unasked);
        long retryUntilMicros = route.scheduler.now() + MAX_PATIENCE_MICROS;
        for (int member : unasked) {
            askMember(route, member, question, retryUntilMicros, false, (link, answer) -> {
                try {
                    if (!isDone && answer != null && isHeeded(link, answer) && check.accept(member, answer)) {
                        if (isCounted(route, link, answer) && !link.isUnconfirmed()) {
                            counted.add(member, true);
                        }
                        if (!isPatient) {
                            // The rest get only so long once one member has answered.
                            timeout.setIn(SLOW_RETRY_MICROS);
                        }
                    }
                } finally {
                    outstanding.remove(member);
                    if (!isDone && members.mask() != knownMask) {
                        askEach(route, whom, question, check, isEnough, isPatient);
                    }
                    if (isEnough.test(answers()) || outstanding.isEmpty()) {
                        finish();
                    }
                }
            });
        }
    }

    /**
     * P5: a client that may use only one member takes its word on a publisher's last slice. One member never showed that nothing is newer.
     * P7: nor does it say so of a log's head while it is cut off. Only in a true quorum does another member make up for what it has missed.
     */
    static boolean isCounted(Route route, Link link, ToClient answer) {
        boolean isMarked = answer instanceof ToClient.Answer said && said.possiblyStale();
        if (!route.members.isHomeOnly()) {
            return !isMarked;
        }
        boolean mayBeOvertaken = answer instanceof ToClient.HeadProof && link.standing() == Standing.CUT_OFF;
        return answer instanceof ToClient.Latest || !(isMarked || mayBeOvertaken);
    }

    /**
     * The client knows that the partition exists. So a member that does not has only yet to apply a new topic, and is asked again. So is
     * one that names an unknown recovery, once it has had its chance to prove that.
     */
    private void askMember(
            Route route,
            int member,
            LongFunction<ToNode> question,
            long retryUntilMicros,
            boolean wasAskedForProof,
            MemberQuestion.MemberAnswer then) {
        MemberQuestion asked = MemberQuestion.ask(route, member, question, (link, answer) -> {
            boolean owesProof = answer != null && !wasAskedForProof && route.owesRecoveryProof(link);
            boolean isEarly = answer instanceof ToClient.Failed failed
                    && failed.problem() == QueryError.UNKNOWN_PARTITION
                    && route.scheduler.now() < retryUntilMicros;
            if (isDone || !(owesProof || isEarly)) {
                if (!isDone && (answer == null || !isHeeded(link, answer))) {
                    unheard.put(member, () -> {
                        if (!route.isOffline()) {
                            askMember(route, member, question, retryUntilMicros, false, then);
                        }
                    });
                    askUnheard.setIn(2 * ClientTimings.TIMEOUT_MICROS);
                }
                then.accept(link, answer);
                return;
            }
            Runnable askAgain = () -> {
                if (route.isOffline()) {
                    finish();
                } else if (!isDone) {
                    askMember(route, member, question, retryUntilMicros, wasAskedForProof || owesProof, then);
                }
            };
            if (owesProof) {
                route.fetchRecoveryProof(link, askAgain);
            } else {
                route.scheduler.alarm(askAgain).setIn(QUIET_MICROS);
            }
        });
        questionsByMember.put(member, asked);
    }

    /** P8: on a slow line the member in use may be silent for minutes, and a quorum may have come back meanwhile. */
    private void askUnheard() {
        List<Runnable> due = List.copyOf(unheard.values());
        unheard.clear();
        due.forEach(Runnable::run);
    }

    /** P7: a member that is catching up may describe itself, but not the log. */
    private static boolean isHeeded(Link link, ToClient answer) {
        return link.standing() != Standing.CATCHING_UP || answer instanceof ToClient.Status;
    }

    /** A member's time starts when its question is sent. It is waited for only while it can still make up a quorum (P5). */
    private void onTimeout() {
        long keptBack = questionsByMember.values().stream()
                .filter(question -> question.isKeptBack(SLOW_RETRY_MICROS))
                .count();
        if (keptBack > 0 && answers() + keptBack >= members.quorum()) {
            timeout.setIn(SLOW_RETRY_MICROS);
        } else if (isInACrowd.getAsBoolean()) {
            timeout.setIn(QUIET_MICROS);
        } else {
            finish();
        }
    }

    private void finish() {
        if (!isDone) {
            isDone = true;
            timeout.cancel();
            askUnheard.cancel();
            questionsByMember.values().forEach(MemberQuestion::withdraw);
            whenDone.accept(answers());
        }
    }

    private int answers() {
        return counted.values().size();
    }
}
