package org.tallystick.node.assembly;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;

/**
 * While the group is busy, lets a message that {@linkplain PeerMessage#mayPiggyback can wait} leave with the next one in its lane. Alone
 * it would cost both ends a system call and a wake-up, which is ten times its own work. Thread-safe.
 */
final class Piggyback implements PeerSender {
    static final long MAX_WAIT_MICROS = Timings.PACE_MICROS;
    static final int MAX_WAITING = 256;

    private static final int EVERYONE = -1;

    private record Waiting(int member, PeerMessage message, long sinceMicros) {}

    private final PeerSender peers;
    private final LongSupplier clockMicros;
    private final List<Waiting> waiting = new ArrayList<>();
    private boolean isBusy;

    Piggyback(PeerSender peers, LongSupplier clockMicros) {
        this.peers = peers;
        this.clockMicros = clockMicros;
    }

    @Override
    public void send(int member, PeerMessage message) {
        if (!holdsBack(member, message)) {
            pass(member, message);
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        send(EVERYONE, message);
    }

    /** @param isNextSoon whether another turn is sure to come within a wave's interval. Nothing waits otherwise */
    synchronized void onTurnEnded(boolean isNextSoon) {
        isBusy = isNextSoon;
        release(each -> !isBusy || clockMicros.getAsLong() - each.sinceMicros >= MAX_WAIT_MICROS);
    }

    private synchronized boolean holdsBack(int member, PeerMessage message) {
        if (isBusy && message.mayPiggyback() && waiting.size() < MAX_WAITING) {
            waiting.add(new Waiting(member, message, clockMicros.getAsLong()));
            return true;
        }
        Lane lane = message.lane();
        release(each -> each.message.lane() == lane && (member == EVERYONE || member == each.member));
        return false;
    }

    private void release(Predicate<Waiting> isDue) {
        for (var each = waiting.iterator(); each.hasNext(); ) {
            Waiting next = each.next();
            if (isDue.test(next)) {
                each.remove();
                pass(next.member, next.message);
            }
        }
    }

    private void pass(int member, PeerMessage message) {
        if (member == EVERYONE) {
            peers.broadcast(message);
        } else {
            peers.send(member, message);
        }
    }
}
