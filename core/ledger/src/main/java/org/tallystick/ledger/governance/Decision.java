package org.tallystick.ledger.governance;

import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/**
 * A motion and what has become of it.
 *
 * @param number counts the log's motions from 1
 * @param countedVotes every vote that counted, in the log's order
 * @param height that of the governance batch that decided it, or that opened it while it is open
 * @param differences what it changed, or else what it would have changed when it was last voted on
 * @param objection why it has {@link State#FAILED}
 */
public record Decision(
        int number,
        Motion motion,
        State state,
        List<CountedVote> countedVotes,
        long height,
        List<Difference> differences,
        @Nullable String objection) {

    public enum State {
        OPEN,
        /** A change of the roster that has its votes. Nothing changes until its {@link Enactment} is logged. */
        APPROVED,
        ENACTED,
        /** Too few members are left to approve it, or its proposer has withdrawn it. */
        REJECTED,
        EXPIRED,
        /** It could not be carried out, and nothing of it was. */
        FAILED;

        /** True if it has changed nothing so far, and still can. */
        public boolean isPending() {
            return this == OPEN || this == APPROVED;
        }
    }

    /** @param voter as the roster had it then */
    public record CountedVote(Member voter, MotionVote vote, long height, long timeMillis) {}

    public Decision {
        countedVotes = List.copyOf(countedVotes);
        differences = List.copyOf(differences);
    }

    public String proposer() {
        return countedVotes.get(0).voter().name();
    }

    /** The log notes an expiry only when somebody votes too late. */
    public State stateAt(long millis) {
        return state.isPending() && millis > motion.expiresAtMillis() ? State.EXPIRED : state;
    }

    /** The names of those whose last word is to approve, or to reject. A vote lapses with the key that signed it. */
    public List<String> side(boolean approves, Roster roster) {
        var lastWord = new LinkedHashMap<Member, Boolean>();
        countedVotes.forEach(countedVote ->
                lastWord.put(countedVote.voter(), countedVote.vote().approves()));
        return roster.members().stream()
                .filter(member -> Boolean.valueOf(approves).equals(lastWord.get(member)))
                .map(Member::name)
                .toList();
    }
}
