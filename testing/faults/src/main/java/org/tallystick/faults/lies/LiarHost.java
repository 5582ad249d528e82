package org.tallystick.faults.lies;

import java.util.List;
import java.util.NavigableMap;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Seat;

/** Where one {@link Liar} runs. It chooses the lies and their victims, and carries what the liar sends of its own accord. */
public interface LiarHost {
    /** The liar's seat, in the latest roster that the liars know. */
    Seat seat();

    /** The lying members, this one among them. */
    List<Integer> accomplices();

    SigningKey keyOf(int accomplice);

    /** The statement under the last key of each member that has left, as far as the liars have those. */
    default List<Envelope> signedByLeavers(Statement statement) {
        return List.of();
    }

    RogueApp rogueApp();

    Knowledge knowledge();

    /** The view of each partition, as far as this liar knows it. */
    NavigableMap<Integer, Long> views();

    /** False while this member tells no lie at all. */
    boolean isLying();

    /** At what share of its opportunities the lie is told now. */
    double eagerness(Lie lie);

    void onTold(Lie lie);

    /** Whether the member is kept in the dark, and its apps are censored. */
    boolean isVictim(int member);

    /** Whether the member is told the second story about a batch of that date. Accomplices must agree on it. */
    default boolean hearsRival(int member, long timeMillis) {
        return isVictim(member);
    }

    /** The liars that vote at once, and unseen, for a false proposal. A liar in a process of its own can reach none. */
    default List<Liar> backers() {
        return List.of();
    }

    Dice dice();

    long dateMillis();

    void after(long delayMicros, Runnable task);

    /** Sends past the lies. */
    void send(List<Integer> peers, PeerMessage message);
}
