package org.tallystick.client.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One connection to one member, and the questions that wait for its answer. */
final class Link implements Network.Receiver {
    private static final long ANSWER_TIMEOUT_MICROS = 10 * Scheduler.SECONDS;
    private static final long IDLE_MICROS = 4 * Scheduler.SECONDS;
    private static final long CHECK_MICROS = Scheduler.SECONDS;
    private static final int MAX_OPEN_QUESTIONS = 64;

    /** Called exactly once: with null if the link ends first. If it throws, the member is a proven liar. */
    interface Answer {
        void accept(@Nullable ToClient answer) throws InvalidProofException;
    }

    private record Question(long id, ToNode request, Answer answer, long askedAtMicros) {}

    final int member;

    /** How many more bytes the node may deliver, as far as the client has seen. */
    long creditBytes;

    /** Ranges delivered since the credit ran out. */
    int overdrafts;

    int changesOfStanding;

    /** What ended it, as the rest of a sentence. */
    String failure = "the connection was closed";

    private final ClientContext clientContext;
    private final Route route;
    private final Network.Connection connection;
    private final Scheduler.Alarm check;
    private final Map<Long, Question> open = new LinkedHashMap<>(2);
    private final ArrayDeque<Question> unasked = new ArrayDeque<>(1);
    private final List<ToNode> unsent = new ArrayList<>();
    private @Nullable Standing standing;
    private long heardAtMicros;
    private long usedAtMicros;
    private long answeredAtMicros;
    private boolean isClosed;

    Link(ClientContext clientContext, Route route, int member) {
        this.clientContext = clientContext;
        this.route = route;
        this.member = member;
        this.check = clientContext.scheduler.alarm(this::check);
        this.heardAtMicros = clientContext.now();
        this.usedAtMicros = clientContext.now();
        this.connection = clientContext.network.connect(route.group, member, this);
        check.setIn(CHECK_MICROS);
    }

    /** Null until the connection is open. */
    @Nullable
    Standing standing() {
        return standing;
    }

    Message.Source source() {
        return new Message.Source(member, standing != Standing.CURRENT);
    }

    boolean isClosed() {
        return isClosed;
    }

    long silenceMicros() {
        return clientContext.now() - heardAtMicros;
    }

    void send(ToNode message) {
        usedAtMicros = clientContext.now();
        if (standing == null) {
            unsent.add(message);
        } else if (!isClosed) {
            connection.send(message);
        }
    }

    void ask(LongFunction<ToNode> request, Answer answer) {
        long id = clientContext.nextId();
        unasked.add(new Question(id, request.apply(id), answer, clientContext.now()));
        if (isClosed) {
            abandonQuestions();
        } else {
            askMore();
            check.setIn(CHECK_MICROS);
        }
    }

    private void askMore() {
        while (open.size() < MAX_OPEN_QUESTIONS && !unasked.isEmpty()) {
            Question next = unasked.remove();
            open.put(next.id, new Question(next.id, next.request, next.answer, clientContext.now()));
            send(next.request);
        }
    }

    @Override
    public void onMessage(ToClient message) {
        if (isClosed) {
            return;
        }
        heardAtMicros = clientContext.now();
        clientContext.refreshRoster();
        try {
            if (message instanceof ToClient.StandingIs news) {
                if (standing != null && standing != news.standing()) {
                    changesOfStanding++;
                }
                standing = news.standing();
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
            Question question = open.isEmpty() ? null : open.remove(idOf(message));
            if (question == null) {
                route.onMessage(this, message);
            } else {
                answeredAtMicros = clientContext.now();
                askMore();
                question.answer.accept(message);
            }
        } catch (InvalidProofException e) {
            fail(e.isOutdated() ? Reason.STALE : Reason.LYING, String.valueOf(e.getMessage()));
        }
    }

    /** 0, which no question has, for a message that answers none. */
    private static long idOf(ToClient message) {
        if (message instanceof ToClient.Heads heads) {
            return heads.id();
        } else if (message instanceof ToClient.HeadProof head) {
            return head.id();
        } else if (message instanceof ToClient.Located located) {
            return located.id();
        } else if (message instanceof ToClient.Latest latest) {
            return latest.id();
        } else if (message instanceof ToClient.FinalSequence last) {
            return last.id();
        } else if (message instanceof ToClient.Status status) {
            return status.id();
        } else if (message instanceof ToClient.Pong pong) {
            return pong.id();
        } else if (message instanceof ToClient.Fetched fetched) {
            return fetched.id();
        } else if (message instanceof ToClient.Trimmed trimmed) {
            return trimmed.id();
        } else if (message instanceof ToClient.LatestCheckpoint checkpoint) {
            return checkpoint.id();
        }
        return message instanceof ToClient.Failed failed ? failed.id() : 0;
    }

    @Override
    public void onMalformed(String problem) {
        fail(Reason.LYING, problem);
    }

    @Override
    public void onClosed(String reason) {
        fail(Reason.DOWN, reason);
    }

    void fail(Reason reason, String detail) {
        if (!isClosed) {
            failure = reason == Reason.LYING ? "it sent damaged or forged data: " + detail : detail;
            close();
            route.onFailed(this, reason, detail);
        }
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            check.cancel();
            connection.close();
            abandonQuestions();
        }
    }

    private void abandonQuestions() {
        unasked.addAll(open.values());
        open.clear();
        for (Question question; (question = unasked.poll()) != null; ) {
            Answer answer = question.answer;
            clientContext.scheduler.later(() -> {
                try {
                    answer.accept(null);
                } catch (InvalidProofException e) {
                    throw new IllegalStateException("No answer is no lie", e);
                }
            });
        }
    }

    /** Runs while the link is not the route's own or has questions open, so that an idle client has no timer. */
    private void check() {
        if (standing == null && silenceMicros() > ANSWER_TIMEOUT_MICROS) {
            fail(Reason.FROZEN, "it did not answer the connection");
        } else if (!open.isEmpty() && longestWaitMicros() > ANSWER_TIMEOUT_MICROS) {
            fail(Reason.SLOW, "it left a question unanswered");
        } else if (!route.uses(this) && standing != null && open.isEmpty() && idleMicros() > IDLE_MICROS) {
            close();
        } else if (!route.uses(this) || !open.isEmpty()) {
            check.setIn(CHECK_MICROS);
        }
    }

    private long longestWaitMicros() {
        return clientContext.now() - open.values().iterator().next().askedAtMicros;
    }

    private long idleMicros() {
        return clientContext.now() - Math.max(usedAtMicros, answeredAtMicros);
    }
}
