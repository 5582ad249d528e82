package org.tallystick.client.engine.subscribe;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.KeyWatch;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.verify.Cursor;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.TopicLayout;

/** One partition that a subscriber reads: its cursor, and the state of its subscription. */
final class Assignment {
    static final long NO_OFFSET = -1;

    final TopicLayout topic;
    final Cursor cursor;
    final Fetcher fetcher;

    /** That of the application's seek, which knows where reading began. Each reopening brings a new cursor. */
    Cursor firstCursor;

    /** Where the application stands: after the last message or gap that it was given. */
    Start resumeAt;

    boolean isPaused;

    /** Whether it is paused until the key of its next message is found or ruled out, or it {@link #awaitsTopic}. */
    boolean isSetAside;

    /** Whether it is set aside until its topic is confirmed, and not for a key. */
    boolean awaitsTopic;

    /** Those of an encrypted topic, once no other can replace them. */
    @Nullable
    KeyWatch confirmedKeys;

    /** That of the message for which the assignment before it was set aside. */
    long settledOffset = NO_OFFSET;

    /** Whether it has been replaced or dropped. */
    boolean isRetired;

    boolean isForbidden;

    /** Whether its topic is from an unconfirmed governance log. All that it delivers meanwhile is marked. */
    boolean isTopicUnconfirmed;

    UnconfirmedReads unconfirmed = new UnconfirmedReads();

    /** Whether it has ended with an error. */
    boolean isStopped;

    /** The error with which it ends unless a later recovery has kept its position, while the members are asked about that. */
    RecoveryCheck.@Nullable Divergence divergence;

    /** Whether a pause has dropped anything, so that the cursor is ahead of the application. */
    boolean hasDropped;

    /** The subscription that the member's deliveries must belong to, once it has confirmed it. */
    long subscriptionId;

    boolean isSubscribed;
    int refusals;
    long refusedAtMicros = Long.MIN_VALUE / 2;

    /** The last question about where it starts. */
    Link.@Nullable Question locating;

    /** Whether a quorum is being asked, or has shown, that the log reaches the position from which it starts. */
    boolean isStartChecked;

    long receivedBytes;
    /** Until then it stays with the members, because the mirrors had no more of it. */
    long mirrorAgainAtMicros = Long.MIN_VALUE;
    /** It also stays with them until its place is this late, because they may soon drop what lies before. */
    long mirrorFromMillis;
    /** What the mirrors have of the gap that it stands at. Null once a member has delivered again. */
    @Nullable
    GapSources gapSources;
    /** The oldest proven batch that the member in use has yet to deliver, if a standby has proved one. */
    Fetcher.@Nullable Debt debt;

    Assignment(TopicLayout topic, Cursor cursor, Fetcher fetcher, Start start) {
        this.topic = topic;
        this.cursor = cursor;
        this.firstCursor = cursor;
        this.fetcher = fetcher;
        this.resumeAt = start;
    }

    Message.Source marked(Message.Source source) {
        return isTopicUnconfirmed ? new Message.Source(source.member(), true) : source;
    }

    boolean isActive() {
        return !isPaused && !isRetired;
    }
}
