package org.tallystick.client.model;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The state of one of a client's control loops, which docs/reference/controls.md describes. */
public sealed interface ControlState {
    /**
     * One route to a group. A client has one for each group, and one more for each further subscriber.
     *
     * @param member the member in use, if there is one
     * @param quiet the silence after which it pings that member
     * @param patience how long it waits before it hedges against a member that answers pings
     * @param hedges how often it has sent late slices to a second member, or asked one to prove that it is ahead
     * @param moves how often it has left one member for another that had answered
     */
    record Hedging(
            int group,
            @Nullable Integer member,
            int standbys,
            Duration quiet,
            Duration patience,
            long hedges,
            long moves)
            implements ControlState {}

    /**
     * One publisher's traffic to a group.
     *
     * @param least the least time that an acknowledgement has lately taken
     * @param gap the time between requests while earlier ones are unanswered
     */
    record Sending(int group, Duration least, Duration gap, int windowBytes, int unansweredBytes)
            implements ControlState {}
}
