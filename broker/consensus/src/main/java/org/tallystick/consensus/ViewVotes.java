package org.tallystick.consensus;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;

/** What members have said about changing one partition's view. It keeps one of each thing per member. */
final class ViewVotes {
    record Ask(long view, boolean blames, long at) {
        boolean supports(long other) {
            return blames ? view >= other : view == other;
        }
    }

    /** A member's nonce, and the highest view that this replica had asked for on first hearing it. */
    record Nonce(long boot, long floor) {}

    final @Nullable Ask[] asks;
    final Map<Integer, Signed<Statement.ViewChange>> reports = new TreeMap<>();
    final Map<Integer, Nonce> nonces = new TreeMap<>();

    /** This replica's own latest ask for a later view. It enters {@link #asks} only once it is durable. */
    @Nullable
    Ask ownAsk;
    /** How often it has said that ask again, to no avail. */
    int repeats;
    /** The present view's start: kept by its leader for latecomers, and by a follower until it holds the base. */
    @Nullable
    NewView start;

    /** When the present leader, though it seemed well, was last found overdue here. */
    long timedOutAt = Context.NEVER;

    long remindedAt = Context.NEVER;
    long queriedAt = Context.NEVER;
    long lockShownAt = Context.NEVER;

    ViewVotes(int members) {
        asks = new Ask[members];
    }

    boolean wasPlanned(long view) {
        return ownAsk != null && !ownAsk.blames() && ownAsk.view() == view;
    }

    void onEntering(long view) {
        ownAsk = null;
        repeats = 0;
        start = null;
        timedOutAt = Context.NEVER;
        queriedAt = Context.NEVER;
        reports.values().removeIf(report -> report.statement().view() < view);
    }

    /** Asks lapse, so that complaints about separate hiccups never add up. */
    int supporters(long view, long notBefore, boolean mustBlame) {
        int count = 0;
        for (Ask ask : asks) {
            count += ask != null && ask.at() >= notBefore && ask.supports(view) && (ask.blames() || !mustBlame) ? 1 : 0;
        }
        return count;
    }

    boolean hasBlame(long view, long notBefore) {
        return supporters(view + 1, notBefore, true) > 0;
    }

    List<Signed<Statement.ViewChange>> reportsFor(long view) {
        return reports.values().stream()
                .filter(report -> report.statement().view() == view)
                .toList();
    }
}
