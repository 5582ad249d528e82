package org.tallystick.consensus.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.health.LaneQueues;
import org.tallystick.consensus.health.Waves;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.rate.TokenBucket;

/** Gathers the slices bound for each peer, so that they share packets. */
public final class RelaySender {
    private static final int MESSAGE_BYTES = Limits.MIB;

    /** Each slice that is shown costs every peer a signature check. At this pace all homes together take about 7% of a core there. */
    public static final int SHOWN_PER_SECOND = 200;

    private final Environment env;
    /** By the member whose apps wrote the slices, so that a liar's cannot use up another's (P6). */
    private final TokenBucket[] shown;

    /** Two lists for each member: the ordinary slices, then the late ones. */
    private final List<List<Submission>> waiting;

    private long waitingSince = Long.MAX_VALUE;
    private final Waves waves;
    private final LaneQueues lanes;

    public RelaySender(Environment env, Waves waves, LaneQueues lanes) {
        this.env = env;
        shown = TokenBucket.several(env.seat().size(), 1_000_000 / SHOWN_PER_SECOND, SHOWN_PER_SECOND);
        this.lanes = lanes;
        this.waves = waves;
        waiting = IntStream.range(0, 2 * env.seat().size())
                .<List<Submission>>mapToObj(_ -> new ArrayList<>())
                .toList();
    }

    void send(int member, Submission submission) {
        send(member, submission, false);
    }

    void send(int member, Submission submission, boolean isLate) {
        if (env.seat().hasPeer(member)) {
            waiting.get(2 * member + (isLate ? 1 : 0)).add(submission);
            waitingSince = Math.min(waitingSince, env.now());
        }
    }

    /**
     * False while what was sent to this member at that time is probably still queued, so that a copy would only hold up other slices. A
     * lane that is always busy delays a copy by twice its queue, and never stops it (P6).
     */
    boolean mayRepeat(int member, long sentAt) {
        return env.since(sentAt) >= 2 * lanes.slicesWaitMicros(member);
    }

    /** The same, for a copy to every member. */
    boolean mayRepeatToAll(long sentAt) {
        return env.since(sentAt) >= 2 * lanes.sharedMicros();
    }

    /** However many slices are late, showing them takes a fixed share. Half of its burst is kept for those that were never shown. */
    boolean tryShow(int issuer, boolean isRepeat) {
        return (!isRepeat || shown[issuer].tokens(env.now()) > SHOWN_PER_SECOND / 2.0)
                && shown[issuer].trySpend(env.now());
    }

    /** Returns when to call again. */
    public long sendIfDue() {
        if (waitingSince == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        long dueAt = waves.nextRelayAt(waitingSince);
        if (env.now() < dueAt) {
            return dueAt;
        }
        for (int member = 0; member < env.seat().size(); member++) {
            sendAll(member, waiting.get(2 * member), false);
            sendAll(member, waiting.get(2 * member + 1), true);
        }
        waitingSince = Long.MAX_VALUE;
        waves.onRelayed();
        return Long.MAX_VALUE;
    }

    private void sendAll(int member, List<Submission> submissions, boolean isLate) {
        int from = 0;
        int bytes = 0;
        for (int to = 1; to <= submissions.size(); to++) {
            bytes += submissions.get(to - 1).sizeBytes();
            if (to == submissions.size() || to - from == Relay.MAX_SUBMISSIONS || bytes >= MESSAGE_BYTES) {
                env.effects().send(member, new Relay(List.copyOf(submissions.subList(from, to)), isLate));
                lanes.onRelayed(member, bytes);
                from = to;
                bytes = 0;
            }
        }
        submissions.clear();
    }
}
