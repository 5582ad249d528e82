package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;

/** What members have said about changing one partition's view. It keeps one of each thing per member. */
public final class ViewVotes {
    public record Ask(long view, boolean blames, long at) {
        public boolean supports(long other) {
            return blames ? view >= other : view == other;
        }
    }

    /** A member's nonce, and the highest view that this replica had asked for on first hearing it. */
    record Nonce(long boot, long floor) {}

    static final class Said {
        private @Nullable Ask ask;

        @Nullable
        Signed<Statement.ViewChange> viewChange;

        @Nullable
        Nonce nonce;

        /** The view of its latest {@link Statement.ViewChange}, which is kept only where this replica needs it. */
        long showedLockIn = -1;

        // From its latest LockHeight.
        long statedHeightIn = -1;
        long lockHeight;
    }

    @Nullable
    NewView start;

    /** With amnesia: the least certified height that covers the locks in a quorum's echoes for one view. See {@link Amnesia}. */
    long heightToRejoin = Long.MAX_VALUE;

    private final ByKey<Said> said;

    ViewVotes(Epochs epochs) {
        said = epochs.byKey(_ -> new Said());
    }

    Said of(int member) {
        return said.get(member);
    }

    /** The present view's start: kept by its leader for latecomers, and by a follower until it holds the base. */
    public @Nullable NewView start() {
        return start;
    }

    /** A live complaint is not replaced by an ask for a lower view. */
    void add(int member, Ask ask, long notBefore) {
        Ask earlier = of(member).ask;
        if (earlier == null || !earlier.blames || earlier.view <= ask.view || earlier.at < notBefore) {
            of(member).ask = ask;
        }
    }

    void onEntering(long view) {
        start = null;
        for (Said each : said) {
            if (each.viewChange != null && each.viewChange.statement().view() < view) {
                each.viewChange = null;
            }
        }
    }

    /** Asks lapse, so that complaints about separate hiccups never add up. */
    public int supporters(long view, long notBefore, boolean mustBlame) {
        int count = 0;
        for (int member = 0; member < said.size(); member++) {
            Ask ask = of(member).ask;
            count += ask != null && ask.at >= notBefore && ask.supports(view) && (ask.blames || !mustBlame) ? 1 : 0;
        }
        return count;
    }

    public boolean complainsOf(int member, long view, long notBefore) {
        Ask ask = of(member).ask;
        return ask != null && ask.blames && ask.at >= notBefore && ask.view > view;
    }

    /** The highest view that so many members support, or {@code least}. */
    long highestWith(int supporters, long least, long notBefore) {
        long highest = least;
        // Nearly always all ask for the same view, and one count will do.
        long counted = highest;
        for (int member = 0; member < said.size(); member++) {
            Ask candidate = of(member).ask;
            if (candidate != null && candidate.view > highest && candidate.view != counted) {
                counted = candidate.view;
                highest = supporters(counted, notBefore, false) >= supporters ? counted : highest;
            }
        }
        return highest;
    }

    /** How many other members have left for this view with a lock that is no higher than that. */
    int othersLockedUpTo(long height, long view, int self) {
        int count = 0;
        for (int member = 0; member < said.size(); member++) {
            Said each = of(member);
            count += member != self && each.statedHeightIn == view && each.lockHeight <= height ? 1 : 0;
        }
        return count;
    }

    int othersThatLeftFor(long view, int self) {
        int count = 0;
        for (int member = 0; member < said.size(); member++) {
            Said each = of(member);
            count += member != self && (each.statedHeightIn == view || each.showedLockIn == view) ? 1 : 0;
        }
        return count;
    }

    List<Signed<Statement.ViewChange>> viewChangesFor(long view) {
        var found = new ArrayList<Signed<Statement.ViewChange>>();
        for (Said each : said) {
            if (each.viewChange != null && each.viewChange.statement().view() == view) {
                found.add(each.viewChange);
            }
        }
        return found;
    }
}
