package org.tallystick.consensus.catchup;

import java.util.BitSet;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.rules.PublishRights;

/**
 * After a start or a pause, finds out whether the parent group has decisions that this node has missed. One of them may have lengthened
 * a retention, and a trim cannot be undone (P1). A parent that has no more says nothing, so it is asked for this node's last batch again.
 */
final class ParentCheck {
    /** A shorter pause is within the time that a decision may take to apply. */
    private static final long PAUSE_MICROS = 2 * Timings.SILENCE_MICROS;

    /** The first ones pass without a question, so that no answer from before the pause is taken for a new one. */
    private static final int STEPS_PER_QUESTION = 5;

    /** Checkpoints also free disks and publisher IDs, so a group whose parent stays down must go on in the end (P8). */
    private static final long PATIENCE_MICROS = 600_000_000;

    private final Environment env;
    /** The members whose nodes in the parent group have shown that they have no more. */
    private final BitSet confirmed = new BitSet();

    private long steppedAt = Clock.NEVER;
    private long steppedAtMillis;
    private long steps;
    private long doubtsUntil;

    ParentCheck(Environment env) {
        this.env = env;
    }

    /** After a pause it is true at once, since messages are handled before the next step. */
    boolean isInDoubt() {
        return wasAway() || env.now() < doubtsUntil;
    }

    /** Only the wall clock shows that a machine was suspended. */
    private boolean wasAway() {
        return env.since(steppedAt) > PAUSE_MICROS || env.wallMillis() - steppedAtMillis > PAUSE_MICROS / 1000;
    }

    /** Once for each heartbeat, unless the node is cut off from its group. So that counts as a pause. */
    void step(long height) {
        if (wasAway()) {
            confirmed.clear();
            steps = 0;
            // With no decision it has no old rule to go by, and the peers that may give it some have their own doubts.
            doubtsUntil = height == 0 ? env.now() : env.now() + PATIENCE_MICROS;
        }
        steppedAt = env.now();
        steppedAtMillis = env.wallMillis();
        if (++steps % STEPS_PER_QUESTION == 0 && isInDoubt() && !isConfirmed()) {
            for (int member = 0; member < env.seat().size(); member++) {
                if (!confirmed.get(member)) {
                    env.effects().askParent(member, height - 1);
                }
            }
        }
    }

    /** A quorum includes an honest holder of each decision. Voters insist on what they have learned only after a grace. */
    void onNothingNew(int member) {
        if (steps >= STEPS_PER_QUESTION && !isConfirmed()) {
            confirmed.set(member);
            if (isConfirmed()) {
                doubtsUntil = Math.min(doubtsUntil, env.now() + PublishRights.GRACE_MICROS);
            }
        }
    }

    private boolean isConfirmed() {
        return confirmed.cardinality() >= env.seat().quorum();
    }
}
