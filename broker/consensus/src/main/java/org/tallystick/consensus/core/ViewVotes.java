package org.tallystick.consensus.core;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    final Map<Integer, Signed<Statement.ViewChange>> viewChanges = new TreeMap<>();
    final Map<Integer, Nonce> nonces = new TreeMap<>();

    @Nullable
    NewView start;

    /** With amnesia: the least certified height that covers the locks in a quorum's echoes for one view. See {@link Amnesia}. */
    long heightToRejoin = Long.MAX_VALUE;

    private final @Nullable Ask[] asks;

    ViewVotes(int members) {
        asks = new Ask[members];
    }

    /** The present view's start: kept by its leader for latecomers, and by a follower until it holds the base. */
    public @Nullable NewView start() {
        return start;
    }

    /** A live complaint is not replaced by an ask for a lower view. */
    void add(int member, Ask ask, long notBefore) {
        Ask earlier = asks[member];
        if (earlier == null || !earlier.blames || earlier.view <= ask.view || earlier.at < notBefore) {
            asks[member] = ask;
        }
    }

    void forget(int member) {
        asks[member] = null;
        viewChanges.remove(member);
    }

    void onEntering(long view) {
        start = null;
        viewChanges.values().removeIf(signed -> signed.statement().view() < view);
    }

    /** Asks lapse, so that complaints about separate hiccups never add up. */
    public int supporters(long view, long notBefore, boolean mustBlame) {
        int count = 0;
        for (Ask ask : asks) {
            count += ask != null && ask.at >= notBefore && ask.supports(view) && (ask.blames || !mustBlame) ? 1 : 0;
        }
        return count;
    }

    public boolean complainsOf(int member, long view, long notBefore) {
        Ask ask = asks[member];
        return ask != null && ask.blames && ask.at >= notBefore && ask.view > view;
    }

    /** The highest view that so many members support, or {@code least}. */
    long highestWith(int supporters, long least, long notBefore) {
        long highest = least;
        // Nearly always all ask for the same view, and one count will do.
        long counted = highest;
        for (Ask candidate : asks) {
            if (candidate != null && candidate.view > highest && candidate.view != counted) {
                counted = candidate.view;
                highest = supporters(counted, notBefore, false) >= supporters ? counted : highest;
            }
        }
        return highest;
    }

    List<Signed<Statement.ViewChange>> viewChangesFor(long view) {
        return viewChanges.values().stream()
                .filter(signed -> signed.statement().view() == view)
                .toList();
    }
}
