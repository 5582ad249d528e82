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
        Opening opening,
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

    /** @param app the name of the app whose {@link DeletionRequest} opened it, or null if the member's authority did */
    public record Opening(String member, @Nullable String app, long timeMillis) {}

    /** @param voter as the roster had it then */
    public record CountedVote(Member voter, MotionVote vote, long height, long timeMillis) {}

    public Decision {
        countedVotes = List.copyOf(countedVotes);
        differences = List.copyOf(differences);
    }

    /** The member, or else {@code MEMBER/APP}. */
    public String proposer() {
        return opening.app == null ? opening.member : opening.member + "/" + opening.app;
    }

    /** False while only an app has asked for it, and its member has not approved. */
    public boolean isBacked(Roster roster) {
        return opening.app == null || side(true, roster).contains(opening.member);
    }

    /** Whether that member has yet to vote. An app's request concerns the others only once its own member backs it. */
    public boolean awaitsVoteOf(String member, Roster roster) {
        return (isBacked(roster) || member.equals(opening.member))
                && !side(true, roster).contains(member)
                && !side(false, roster).contains(member);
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
