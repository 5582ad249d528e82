package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * Decides when this node steps down because its disk, processor or line cannot keep up with the others'. It then says that it is catching
 * up, which sends its clients and its partitions elsewhere, and accuses nobody. It still votes, and its partitions' timers run on (P8).
 */
public final class Shortage {
    /** Fewer slices than this in a second cost a node too little for it to gain by losing its clients. */
    private static final int SLICES_WORTH_SHEDDING = 100;

    private static final long SECOND_MICROS = 1_000_000;

    /** The store's background work comes in bursts, which end by themselves. They last longer where the others are strained too. */
    private static final int TIMES_SHARED_STRAIN = 25;

    /** A slice waits behind the backlog on its way out and on its way back. So the deeper that is, the sooner the node gives up. */
    private static final int BACKLOGS_PER_SLICE = 2;

    /** After a pause a node reads that it was missed. Its peers take that back in their next heartbeat or the one after. */
    private static final int HEARTBEATS_UNHEARD = 3;

    private final Environment env;
    private final Strain strain;
    private final DiskState disk;
    private final UsualDelay usual;
    private final Relapses relapses = new Relapses();
    private long copedAt = Clock.NEVER;
    private long shortAt = Clock.NEVER;
    private long awayUntil = Clock.NEVER;
    private long unheardSince = Long.MAX_VALUE;
    private long steppedDownAt = Clock.NEVER;
    private boolean isUnheard;
    private boolean isSpare;
    private long countedSince = Clock.NEVER;
    private int slicesCounted;
    private long loadedAt = Clock.NEVER;
    private boolean hadLoadToShed;

    public Shortage(Environment env, Strain strain, DiskState disk, UsualDelay usual) {
        this.env = env;
        this.strain = strain;
        this.disk = disk;
        this.usual = usual;
    }

    /**
     * What more than f peers suffer too is an overload. Stepping down would only deepen that, so it is allowed for twice over. A change of
     * leader holds messages up too, so it takes a backlog that outweighs that to step down, and far less to stay away.
     *
     * @param isSpare whether a quorum of the others is fit. Otherwise all wait for this node, so it has no backlog and goes by its strain
     * @param isFirst whether a member has fallen silent, and no other has stepped down. Nodes that are starting, or all short, would
     *     only pass their partitions round
     */
    void update(boolean isCaughtUp, boolean isMissedByAQuorum, boolean isSpare, boolean isFirst) {
        this.isSpare = isSpare;
        long sharedMicros = 2 * usual.sharedStrainMicros();
        // A long round trip alone may be distance, and late turns alone do no harm while the node keeps up.
        long excessMicros = Math.min(strain.cpuMicros(), backlogMicros()) - sharedMicros - Timings.TICK_MICROS;
        // Without clients and partitions it keeps up on a host that is still busy, and would only fall behind again.
        long marginMicros = isSpare ? Timings.LEADER_STALL_MICROS : Timings.TICK_MICROS;
        boolean isBusy = strain.cpuMicros() > sharedMicros + marginMicros && (isShort() || (!isSpare && isFirst));
        boolean isWorthIt = disk.isBehind() || (isSpare ? backlogMicros() > sharedMicros + marginMicros : isBusy);
        long patienceMicros = isSpare ? Timings.SHORTAGE_MICROS : Timings.LEADER_STALL_MICROS;
        long toleratedMicros = disk.isBehind()
                ? 2 * Timings.SHORTAGE_MICROS + TIMES_SHARED_STRAIN * usual.sharedStrainMicros()
                : patienceMicros - BACKLOGS_PER_SLICE * Math.max(0, excessMicros);
        if (!isCaughtUp || !(disk.isBehind() || excessMicros > 0 || isBusy)) {
            copedAt = env.now();
        } else if (isShort() || (isWorthIt && env.since(copedAt) > toleratedMicros)) {
            if (!isShort()) {
                steppedDownAt = env.now();
                hadLoadToShed = disk.isBehind() || env.since(loadedAt) < 2 * SECOND_MICROS;
                relapses.onTrouble(env.since(awayUntil));
                env.effects()
                        .note("This node steps down until it keeps up again: it is short of "
                                + (disk.isBehind() ? "disk speed." : "CPU."));
            }
            shortAt = env.now();
            stayAway();
        }
        unheardSince = isCaughtUp && isMissedByAQuorum ? Math.min(unheardSince, env.now()) : Long.MAX_VALUE;
        boolean wasUnheard = isUnheard;
        isUnheard = unheardSince < env.now() - HEARTBEATS_UNHEARD * env.tuning().heartbeatMicros();
        if (isUnheard && !wasUnheard) {
            env.effects().note("This node steps down until its peers hear it again: a quorum of them misses it.");
        }
    }

    /** How long its peers' messages wait for it. */
    private long backlogMicros() {
        long roundTrip = usual.highest(
                env.seat().quorum() - 1,
                peer -> peer.presentRoundTripMicros(env.now(), env.tuning().heartbeatMicros()));
        // Heartbeats overtake proposals, so the round trip may not show that those wait.
        return Math.max(roundTrip, usual.inboxWaitMicros());
    }

    /**
     * True while it may stay away merely to fetch what it has missed. That must end, because liars can keep every honest node a little
     * behind for ever, and nobody would be left to take a slice (P8).
     */
    boolean mayStayAway() {
        return isShort() && env.since(shortAt) < Timings.SENTENCE_MICROS;
    }

    void stayAway() {
        awayUntil = env.now() + relapses.stretch(2 * Timings.RETURN_STEP_MICROS);
    }

    public boolean isAway() {
        return isShort() || isUnheard;
    }

    void onSubmission() {
        if (env.since(countedSince) > SECOND_MICROS) {
            countedSince = env.now();
            slicesCounted = 0;
        }
        if (++slicesCounted >= SLICES_WORTH_SHEDDING) {
            loadedAt = env.now();
        }
    }

    /** A client that starts needs the word of a quorum. So a node that is needed turns clients away only to shed their load, and until they have left. */
    boolean turnsClientsAway() {
        boolean isShedding = hadLoadToShed && env.since(steppedDownAt) < 2 * Timings.RETURN_STEP_MICROS;
        return isAway() && (isSpare || !isAwayButVotes() || isShedding);
    }

    /** A node casts no vote while its disk takes no batches, and none that counts while a quorum misses it. */
    boolean isAwayButVotes() {
        return isShort() && !disk.isBehind() && !isUnheard;
    }

    private boolean isShort() {
        return env.now() < awayUntil;
    }
}
