package org.tallystick.consensus.health;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.tallystick.consensus.core.ByKey;
import org.tallystick.consensus.core.Epochs;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Environment;

/**
 * How long a slice should take at present, from its home to its certificate. Every wait for a leader is derived from this, so that a
 * slow or busy exchange blames nobody. Each figure is one that f + 1 peers reach, which f liars cannot raise above an honest one.
 */
public final class UsualDelay {
    /** The relay, the proposal and three rounds of votes, or a view change. */
    private static final int ROUND_TRIPS_PER_SLICE = 3;

    private final Environment env;
    private final Strain strain;
    private final ByKey<Peer> byMember;
    private final List<Peer> others;
    private long sharedStrainMicros;
    private long expectedMicros;
    private long achievedMicros;

    public UsualDelay(Environment env, Epochs epochs, Strain strain) {
        this.env = env;
        this.strain = strain;
        byMember = epochs.byKey(Peer::new);
        others = byMember.of(env.seat().peers());
    }

    Peer peer(int member) {
        return byMember.get(member);
    }

    List<Peer> others() {
        return others;
    }

    void onCertified(Partition partition, long tookMicros) {
        peer(partition.leader()).took.add(tookMicros);
    }

    /** @param silenceMicros what a peer said longer ago than this no longer describes it */
    void update(long elapsedMicros, long silenceMicros) {
        strain.update(elapsedMicros);
        others.forEach(peer -> peer.took.age(elapsedMicros));
        achievedMicros = ofMoreThanF(peer -> peer.took.micros());
        sharedStrainMicros = ofMoreThanF(peer -> env.since(peer.heardAt) <= silenceMicros ? peer.strainMicros : 0);
        long roundTrip = ofMoreThanF(peer -> env.since(peer.heardAt) <= silenceMicros ? peer.roundTripMicros : 0);
        expectedMicros = ROUND_TRIPS_PER_SLICE * roundTrip + sharedStrainMicros;
    }

    /** What round trips, syncs and waits for a core add up to. Heartbeats queue with the votes, so this shows a backlog too. */
    long expectedMicros() {
        return expectedMicros;
    }

    /** The longest that leaders have lately taken to get a slice certified. */
    long achievedMicros() {
        return achievedMicros;
    }

    /** With so many peers strained there is no quorum without one of them, and no other leader would do better. */
    long sharedStrainMicros() {
        return sharedStrainMicros;
    }

    /** How far this replica is behind with its own inboxes. A liar can fill only its own. */
    long inboxWaitMicros() {
        return ofMoreThanF(peer -> peer.waits.longestMicros(env.now()));
    }

    long ofMoreThanF(ToLongFunction<Peer> measure) {
        return highest(env.seat().maxFaulty() + 1, measure);
    }

    /** The value that {@code rank} of the other members reach. */
    long highest(int rank, ToLongFunction<Peer> measure) {
        long[] values = new long[others.size()];
        Arrays.setAll(values, i -> measure.applyAsLong(others.get(i)));
        Arrays.sort(values);
        return values[values.length - rank];
    }
}
