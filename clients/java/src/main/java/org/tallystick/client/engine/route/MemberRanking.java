package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.LIE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.roster.Group;

/** Whose turn it is to be tried. Each goes to the back once it has been, so every member's turn comes (P6). */
final class MemberRanking {
    private record Mark(String holder, Reason reason, long untilMicros) {}

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final @Nullable Mark[] marks;

    /** It starts in an order of this client's own, so that a failed member's clients spread over the rest. */
    private final List<Integer> queue;

    private int knownMask;

    MemberRanking(Scheduler scheduler, TrustedRoster trusted) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.marks = new Mark[Group.MAX_SIZE];
        this.queue = new ArrayList<>(trusted.members.all());
        for (int i = queue.size() - 1; i > 0; i--) {
            Collections.swap(queue, i, scheduler.random().nextInt(i + 1));
        }
    }

    void onTried(int member) {
        followTheMembers();
        if (queue.removeIf(other -> other == member)) {
            queue.add(member);
        }
    }

    /** For a while the member comes after all that are not marked. Returns false if the reason is no news. */
    boolean mark(int member, Reason reason) {
        Mark held = markOf(member);
        long now = scheduler.now();
        if (held != null && durationOf(held.reason) > durationOf(reason)) {
            return false;
        }
        marks[member] = new Mark(trusted.memberName(member), reason, now + scheduler.jittered(durationOf(reason)));
        return held == null || held.reason != reason;
    }

    private static long durationOf(Reason reason) {
        return switch (reason) {
            case DOWN, FROZEN, CATCHING_UP, CUT_OFF, STOPPING, RETURNING_HOME -> TIMEOUT_MICROS;
            case SLOW, STALE, CANNOT_SERVE, DISK_FULL -> MEMORY_MICROS;
            case LYING -> LIE_MICROS;
        };
    }

    /** A member that takes over a seat does not answer for the one before. */
    private @Nullable Mark markOf(int member) {
        Mark mark = marks[member];
        return mark != null && scheduler.now() < mark.untilMicros && mark.holder.equals(trusted.memberName(member))
                ? mark
                : null;
    }

    boolean isClean(int member) {
        return markOf(member) == null;
    }

    boolean isLiar(int member) {
        Mark mark = markOf(member);
        return mark != null && mark.reason == Reason.LYING;
    }

    private void followTheMembers() {
        if (knownMask != trusted.members.mask()) {
            knownMask = trusted.members.mask();
            queue.retainAll(trusted.members.all());
            for (int member : trusted.members.all()) {
                if (!queue.contains(member)) {
                    queue.add(scheduler.random().nextInt(queue.size() + 1), member);
                }
            }
        }
    }

    Stream<Integer> inTurn() {
        followTheMembers();
        return queue.stream().sorted(Comparator.comparing(member -> !isClean(member)));
    }
}
