package org.tallystick.serving;

import java.util.LinkedHashMap;
import java.util.Map;
import org.tallystick.ledger.wire.ToClient;

/** The connections that clients hold in reserve. Each is told when this node misses the member that its client uses. */
final class StandbySessions {
    private final Shard shard;
    private final Map<Session, Integer> membersInUse = new LinkedHashMap<>();

    /** Bit m is set while this node misses member m. */
    private long missed;

    /** Bit m is set for a while after member m's clients were told, so that a member which keeps pausing costs little. */
    private long justNamed;

    /** Bit m is set while member m is missed, and its clients have yet to be told. */
    private long untold;

    StandbySessions(Shard shard) {
        this.shard = shard;
    }

    void add(Session session, int memberInUse) {
        membersInUse.put(session, memberInUse);
        tellIfAmong(missed, session, memberInUse);
    }

    void remove(Session session) {
        membersInUse.remove(session);
    }

    void onMissed(long members) {
        untold = members & (untold | ~missed);
        missed = members;
        tell();
    }

    /** A member that goes missing again just after a notice may be frozen for good, so its notice is only put off. */
    private void tell() {
        long news = untold & ~justNamed;
        if (news != 0) {
            untold &= ~news;
            justNamed |= news;
            shard.thread.schedule(NodeDurations.PROBE_MICROS, () -> {
                justNamed &= ~news;
                tell();
                shard.settle();
            });
            membersInUse.forEach((session, member) -> tellIfAmong(news, session, member));
        }
    }

    private static void tellIfAmong(long members, Session session, int member) {
        if (member < Long.SIZE && (members >> member & 1) != 0) {
            session.send(new ToClient.Missed(member));
        }
    }
}
