package org.tallystick.client.engine.route;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberChange.Reason;

/** What the client holds against each member of a group, and until when. Only a lie is remembered for long. */
public final class MemberRanking {
    private static final long OUTAGE_MICROS = 10 * Scheduler.SECONDS;
    private static final long SUSPICION_MICROS = 30 * Scheduler.SECONDS;
    private static final long LIE_MICROS = 3600 * Scheduler.SECONDS;
    private static final long FORGIVEN_AFTER_MICROS = 60 * Scheduler.SECONDS;
    private static final int MAX_DOUBLINGS = 2;

    private record Mark(String holder, Reason reason, long untilMicros, int doublings) {}

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final @Nullable Mark[] marks;

    /** Home first, then an order of this client's own, so that a failed member's clients spread over the rest. */
    private final List<Integer> preference;

    MemberRanking(Scheduler scheduler, TrustedRoster trusted) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.marks = new Mark[trusted.roster().members().size()];
        this.preference = new ArrayList<>(trusted.members.all());
        for (int i = preference.size() - 1; i > 0; i--) {
            Collections.swap(preference, i, scheduler.random().nextInt(i + 1));
        }
        Collections.swap(preference, 0, preference.indexOf(trusted.members.home()));
    }

    /** Returns false if this is no news. */
    public boolean mark(int member, Reason reason) {
        Mark last = markOf(member);
        Reason held = heldAgainst(member);
        if (held != null && durationOf(held) > durationOf(reason)) {
            return false;
        }
        int doublings = 0;
        if (last != null && scheduler.now() < last.untilMicros + FORGIVEN_AFTER_MICROS) {
            doublings = held != null ? last.doublings : Math.min(MAX_DOUBLINGS, last.doublings + 1);
        }
        marks[member] = new Mark(
                trusted.memberName(member),
                reason,
                scheduler.now() + scheduler.jittered(durationOf(reason) << doublings),
                doublings);
        return held != reason;
    }

    private static long durationOf(Reason reason) {
        return switch (reason) {
            case DOWN, FROZEN, CATCHING_UP, CUT_OFF, STOPPING, RETURNING_HOME -> OUTAGE_MICROS;
            case SLOW, STALE, CANNOT_SERVE, DISK_FULL -> SUSPICION_MICROS;
            case LYING -> LIE_MICROS;
        };
    }

    @Nullable
    Reason heldAgainst(int member) {
        Mark mark = markOf(member);
        return mark != null && scheduler.now() < mark.untilMicros ? mark.reason : null;
    }

    /** A member that takes over a seat does not answer for the one before. */
    private @Nullable Mark markOf(int member) {
        Mark mark = marks[member];
        return mark != null && mark.holder.equals(trusted.memberName(member)) ? mark : null;
    }

    boolean isClean(int member) {
        return heldAgainst(member) == null;
    }

    public boolean isLiar(int member) {
        return heldAgainst(member) == Reason.LYING;
    }

    /** True unless the member has been seen to serve readers badly. */
    boolean servesReaders(int member) {
        Reason held = heldAgainst(member);
        return held != Reason.LYING && held != Reason.STALE && held != Reason.CANNOT_SERVE;
    }

    /** The best first: the clean in order of preference, then the rest by how soon they will be. */
    public List<Integer> ranked() {
        var ranked = new ArrayList<>(preference);
        ranked.sort(Comparator.comparingLong(member -> {
            Mark mark = markOf(member);
            return mark == null ? 0 : Math.max(0, mark.untilMicros - scheduler.now());
        }));
        return ranked;
    }
}
