package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.CONFIRMATION_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.KnownRecovery;
import org.tallystick.client.engine.verify.LostPosition;
import org.tallystick.client.engine.verify.ProvenCheckpoint;
import org.tallystick.client.engine.verify.ProvenHead;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;

/**
 * Asks all members of a group about its last recovery before a partition is read, because a lost batch keeps its certificate.
 * If too few answer, reading starts anyway, marked as possibly stale (P5). It asks again for as long as that lasts, and
 * whenever a member that the subscriber is connected to names a later recovery. It also asks before a partition stops as diverged.
 */
final class RecoveryCheck {
    /** A contradiction that the members have yet to confirm or to clear up. */
    final class Divergence {
        private final ClientException error;
        private final Position position;
        private final Scheduler.Alarm askAgain;
        private final Scheduler.Alarm report;

        /** When the application is told that the position is unconfirmed or, while the partition is paused, how long that is off. */
        private long reportAtMicros;

        private long reportInMicros = CONFIRMATION_MICROS;
        private boolean isReported;
        private boolean looksForItsMessages;

        private Divergence(Assignment assignment, ClientException error) {
            this.error = error;
            position = error.position().orElseThrow();
            askAgain = scheduler.alarm(() -> start(assignment));
            report = scheduler.alarm(() -> {
                isReported = true;
                if (assignment.isActive() && !assignment.isStopped) {
                    subscriber.tell(assignment, ClientException.unconfirmed(position));
                }
            });
        }
    }

    final KnownRecovery known;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final Route route;
    private final SubscriberEngine subscriber;
    private final Scheduler.DeferredTask ask;
    private final Scheduler.Alarm look;
    private final List<Assignment> waiting = new ArrayList<>();

    private final List<Runnable> awaitingAnswers = new ArrayList<>(0);

    /** By partition, the last recovery after which it has looked whether the topic is still there. */
    private final Map<Integer, Integer> topicCheckedAfter = new HashMap<>(0);

    private boolean isAsking;
    private long concludedAtMicros;

    /** The latest recovery that a member has named since the last look, on its bare word. */
    private int namedRecovery;

    RecoveryCheck(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher, SubscriberEngine subscriber) {
        this.known = new KnownRecovery(trusted, fetcher.route.group);
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.route = fetcher.route;
        this.subscriber = subscriber;
        this.ask = scheduler.deferred(this::ask);
        this.look = scheduler.alarm(this::look);
    }

    /** Hands the assignment to the fetcher once the members have answered a question that was put after this call. */
    void start(Assignment assignment) {
        waiting.add(assignment);
        ask.request();
    }

    /** Whether the members have lately answered, or failed to. */
    boolean isFresh() {
        return scheduler.now() - concludedAtMicros < TIMEOUT_MICROS;
    }

    /** Calls back once the members have answered a question that was put after this call, or have failed to. */
    void askAnew(Runnable then) {
        awaitingAnswers.add(then);
        ask.request();
    }

    /** Applications pause and resume all the time, so the answers from the start will do for reading from a member. */
    void resume(Assignment assignment) {
        if (isAsking || !waiting.isEmpty()) {
            start(assignment);
        } else {
            proceed(assignment);
        }
    }

    /**
     * P6: a position that one recovery has lost, a later one may have brought back, and no proof rules that out. So the partition
     * delivers nothing until a quorum has named the last recovery. One honest member must be enough to end the silence (P5), so after
     * a bounded time the application is told that the position is unconfirmed. The wait goes on.
     */
    void confirm(Assignment assignment, ClientException diverged) {
        var divergence = new Divergence(assignment, diverged);
        assignment.divergence = divergence;
        fetcher.remove(assignment);
        resumeWait(assignment, divergence);
    }

    /** P5: the wait only stands still in a pause. If it began again, an application that pauses often would never be told. */
    void pauseWait(Divergence divergence) {
        divergence.report.cancel();
        divergence.reportInMicros = divergence.reportAtMicros - scheduler.now();
    }

    void resumeWait(Assignment assignment, Divergence divergence) {
        divergence.reportAtMicros = scheduler.now() + divergence.reportInMicros;
        if (!divergence.isReported) {
            divergence.report.setIn(divergence.reportInMicros);
        }
        start(assignment);
    }

    private static void endWait(Assignment assignment) {
        Divergence divergence = assignment.divergence;
        if (divergence != null) {
            divergence.askAgain.cancel();
            divergence.report.cancel();
            assignment.divergence = null;
        }
    }

    private void ask() {
        waiting.removeIf(assignment -> assignment.isRetired);
        if (isAsking
                || (waiting.isEmpty()
                        && awaitingAnswers.isEmpty()
                        && fetcher.assignments().isEmpty())) {
            return;
        }
        isAsking = true;
        List<Assignment> starting = List.copyOf(waiting);
        waiting.clear();
        List<Runnable> callers = List.copyOf(awaitingAnswers);
        awaitingAnswers.clear();
        QuorumQuery.askForLastRecovery(route, known, stated -> {
            isAsking = false;
            known.conclude(stated);
            concludedAtMicros = scheduler.now();
            List.copyOf(fetcher.assignments().values()).forEach(this::proceed);
            starting.forEach(this::proceed);
            callers.forEach(Runnable::run);
            if (!waiting.isEmpty() || !awaitingAnswers.isEmpty()) {
                ask.request();
            }
        });
    }

    private void proceed(Assignment assignment) {
        if (!assignment.isActive() || assignment.isStopped) {
            return;
        }
        checkTopic(assignment);
        if (assignment.cursor.dropLostCheckpoints()) {
            fetcher.remove(assignment);
            endWait(assignment);
            assignment.isStartChecked = false;
        }
        Divergence divergence = assignment.divergence;
        if (divergence == null) {
            read(assignment);
        } else if (assignment.cursor.isDivergenceOutdated()) {
            endWait(assignment);
            assignment.isStartChecked = false;
            read(assignment);
        } else if (assignment.cursor.isDivergenceConfirmed()) {
            stopUnlessItsMessagesAreKept(assignment, divergence);
        } else {
            askAgainLater(divergence);
        }
    }

    private void askAgainLater(Divergence divergence) {
        divergence.askAgain.setIn(scheduler.jittered(divergence.isReported ? SLOW_RETRY_MICROS : RETRY_MICROS / 2));
    }

    private void stopUnlessItsMessagesAreKept(Assignment assignment, Divergence divergence) {
        LostPosition lost = LostPosition.of(trusted, divergence.position);
        if (lost == null || assignment.cursor.hasPassedLostMessages()) {
            stop(assignment, divergence.error);
        } else if (!divergence.looksForItsMessages) {
            divergence.looksForItsMessages = true;
            subscriber.keptPlaceOf.apply(divergence.position, lost).whenComplete((place, error) -> {
                divergence.looksForItsMessages = false;
                if (!divergence.equals(assignment.divergence) || !assignment.isActive() || assignment.isStopped) {
                    return;
                }
                if (error == null && assignment.cursor.goBackTo(place)) {
                    endWait(assignment);
                    assignment.isStartChecked = false;
                    read(assignment);
                } else if (error == null) {
                    stop(assignment, divergence.error);
                } else if (error.getCause() instanceof ClientException why && why.failure() != Failure.UNAVAILABLE) {
                    stop(assignment, why.failure() == Failure.NO_SUCH_TOPIC ? divergence.error : why);
                } else {
                    askAgainLater(divergence);
                }
            });
        }
    }

    private void stop(Assignment assignment, ClientException error) {
        endWait(assignment);
        subscriber.stop(assignment, error);
    }

    /** A liar may go on serving a partition that no other member knows. */
    private void checkTopic(Assignment assignment) {
        int partition = assignment.cursor.partition;
        if (known.number() > topicCheckedAfter.getOrDefault(partition, 0)) {
            subscriber.stopIfTopicIsLost(assignment);
            if (known.isSure()) {
                topicCheckedAfter.put(partition, known.number());
            }
        }
    }

    private void read(Assignment assignment) {
        try {
            assignment.cursor.checkNothingReadIsLost();
        } catch (ClientException diverged) {
            confirm(assignment, diverged);
            return;
        }
        if (!fetcher.holds(assignment)) {
            fetcher.add(assignment);
        }
        lookLater();
    }

    /**
     * P5: a member that serves what a later recovery has brought back is left at once as stale. So its word must outlast its
     * connection, or the next look would find nobody who names that recovery.
     */
    void onHeardFrom(Link link) {
        namedRecovery = Math.max(namedRecovery, link.recovery());
    }

    private void look() {
        List.copyOf(fetcher.assignments().values()).forEach(this::judgeUnconfirmed);
        if (!fetcher.assignments().isEmpty()) {
            lookLater();
            route.readableLinks().forEach(this::onHeardFrom);
            if (namedRecovery > known.number() || !known.isSure()) {
                ask.request();
            }
            namedRecovery = 0;
            fetcher.assignments().values().forEach(this::checkStart);
        }
    }

    private void judgeUnconfirmed(Assignment assignment) {
        UnconfirmedReads reads = assignment.unconfirmed;
        if (reads.exist() && !fetcher.judgeUnconfirmed(assignment)) {
            long count = reads.count();
            route.rosterCheck.run(isCurrent -> {
                if (isCurrent) {
                    reads.onQuorum(count, trusted.roster().epoch());
                }
            });
        }
    }

    /** The partition delivers nothing until a quorum has shown where its log starts. P5: if none does in time, the jump stays unconfirmed. */
    void checkJump(Assignment assignment, long deadlineMicros) {
        var latest = new ProvenCheckpoint(trusted, assignment.cursor.partition, null);
        var heard = new HashSet<Integer>();
        QuorumQuery.AnswerCheck check = (member, answer) -> {
            heard.add(member);
            return latest.accept(answer);
        };
        QuorumQuery.run(route, latest, check, answers -> {
            if (answers >= trusted.members.quorum()) {
                assignment.unconfirmed.onTrimPoint(
                        latest.trimPoint(), trusted.recoveryOf(route.group).number());
            } else if (!assignment.isActive()) {
                return;
            } else if (heard.size() < trusted.members.quorum()) {
                // An outage says nothing about the jump, so the members' time begins when it ends.
                scheduler
                        .alarm(() -> checkJump(assignment, route.requestDeadline()))
                        .setIn(SLOW_RETRY_MICROS);
                return;
            } else if (scheduler.now() < deadlineMicros) {
                scheduler.alarm(() -> checkJump(assignment, deadlineMicros)).setIn(SLOW_RETRY_MICROS);
                return;
            }
            assignment.unconfirmed.onJumpChecked();
            start(assignment);
        });
    }

    /** The new log may never grow long enough to contradict a lost position. */
    private void checkStart(Assignment assignment) {
        if (assignment.isStartChecked || !assignment.cursor.mayAwaitALostBatch()) {
            return;
        }
        assignment.isStartChecked = true;
        var end = new ProvenHead(trusted, assignment.cursor.partition);
        QuorumQuery.run(route, end, answers -> {
            assignment.isStartChecked = !trusted.members.isHomeOnly() && answers >= trusted.members.quorum();
            try {
                if (assignment.isStartChecked && fetcher.holds(assignment)) {
                    assignment.cursor.checkPositionIsWithin(end);
                } else if (fetcher.holds(assignment)) {
                    assignment.cursor.checkPositionIsNotOvertakenBy(end);
                }
            } catch (ClientException diverged) {
                confirm(assignment, diverged);
            }
        });
    }

    private void lookLater() {
        if (!look.isSet()) {
            look.setIn(scheduler.jittered(SLOW_RETRY_MICROS));
        }
    }
}
