package org.tallystick.consensus.catchup;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Which branch of the governance log a node holds, for the thread that answers its children.
 *
 * @param recovery the last one that its copy states, or 0
 * @param statedAt the height of the checkpoint that first states it
 * @param rival unless it is null, it has shown the node that its own copy is a lost branch
 */
public record GovernanceBranch(
        int recovery, long statedAt, @Nullable CertifiedRange rival) {
    public static final GovernanceBranch FOUNDING = new GovernanceBranch(0, 0, null);

    /**
     * The answer bears the question's stamp only if the child then has all that was decided. A question without one gets no empty answer.
     * A child that has passed a recovery's height without it holds lost decisions, however long its copy is. It gets the proof of that.
     *
     * @param heightOwed no decision that this node must know of lies above it
     * @param logAfter reads this node's copy
     */
    public Optional<HistoryReply> answer(
            ParentQuestion question, long heightOwed, LongFunction<List<CertifiedRange>> logAfter) {
        if (rival != null) {
            return reply(question, ParentCheck.NO_STAMP, List.of(rival));
        }
        if (question.recovery() < recovery && question.afterHeight() >= statedAt) {
            return reply(question, ParentCheck.NO_STAMP, logAfter.apply(statedAt - 1));
        }
        List<CertifiedRange> more = logAfter.apply(question.afterHeight());
        long reached =
                more.isEmpty() ? question.afterHeight() : more.getLast().last().height();
        return reply(question, reached >= heightOwed ? question.stamp() : ParentCheck.NO_STAMP, more);
    }

    /** An empty answer without the stamp tells the child that its parent is not silent. */
    private static Optional<HistoryReply> reply(ParentQuestion question, long stamp, List<CertifiedRange> ranges) {
        return ranges.isEmpty() && question.stamp() == ParentCheck.NO_STAMP
                ? Optional.empty()
                : Optional.of(new HistoryReply(Purpose.CATCH_UP, stamp, ranges));
    }
}
