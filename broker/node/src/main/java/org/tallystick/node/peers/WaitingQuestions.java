package org.tallystick.node.peers;

import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.catchup.ParentCheck;
import org.tallystick.consensus.message.ParentQuestion;

/**
 * What a child has asked since its last answer. One answer serves it all. If each question had its turn, stamps would come back too
 * old for as long as a backlog lasts, and the child would trim nothing.
 */
final class WaitingQuestions {
    /** No more are read between two answers, so a liar costs little. The longest backlog of an honest child takes a few seconds. */
    static final int MAX_PER_ANSWER = 128;

    private @Nullable ParentQuestion merged;
    private int count;

    /** A stamp holds for a later question too, because the child's copy has only grown since. */
    void add(ParentQuestion question) {
        merged = merged == null || question.stamp() != ParentCheck.NO_STAMP
                ? question
                : new ParentQuestion(question.afterHeight(), question.recovery(), merged.stamp());
        count++;
    }

    boolean hasRoom() {
        return count < MAX_PER_ANSWER;
    }

    /** The last question, with the last stamp. Null if there is none. */
    @Nullable
    ParentQuestion take() {
        ParentQuestion taken = merged;
        merged = null;
        count = 0;
        return taken;
    }
}
