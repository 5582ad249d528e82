package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.core.Amnesia;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.message.Rejoin;

/** Gets partitions moved to a fresh view for a node that has {@link Amnesia}: asks if that is this node, and helps if it is a peer. */
public final class Rejoins {
    private static final int ASKED_PER_STEP = 80;
    private static final int RETRY_PERIODS = 3;

    /** A little more than an honest peer asks for, so that a liar's pretence costs no more than a real recovery. */
    private static final int ALLOWED_PER_STEP = 100;

    private static final int MAX_SAVED_UP = 5 * ALLOWED_PER_STEP;

    private final Environment env;
    private final Core core;
    private final Peers peers;
    private final Pacemaker pacemaker;
    private final int[] allowed;
    private final Map<Integer, Long> askedAt = new HashMap<>();
    private int cursor;

    public Rejoins(Environment env, Core core, Peers peers, Pacemaker pacemaker) {
        this.env = env;
        this.core = core;
        this.peers = peers;
        this.pacemaker = pacemaker;
        allowed = new int[env.seat().size()];
    }

    public void step() {
        Arrays.setAll(allowed, member -> Math.min(allowed[member] + ALLOWED_PER_STEP, MAX_SAVED_UP));
        if (!core.amnesia().isPresent()) {
            askedAt.clear();
        } else if (peers.isCaughtUp()) {
            askToRejoin();
        }
    }

    /** Asks for a few partitions at a time, so that the view changes do not hold up the group's other work. */
    private void askToRejoin() {
        List<Partition> all = core.partitions().all();
        var due = new ArrayList<Integer>();
        for (int i = 0; i < all.size() && due.size() < ASKED_PER_STEP; i++) {
            Partition partition = all.get(cursor);
            cursor = (cursor + 1) % all.size();
            long lastAsked = askedAt.getOrDefault(partition.id, Clock.NEVER);
            if (partition.hasForgotten()
                    && env.since(lastAsked) >= RETRY_PERIODS * env.tuning().minPatienceMicros()) {
                askedAt.put(partition.id, env.now());
                due.add(partition.id);
            }
        }
        if (due.isEmpty()) {
            core.endAmnesiaIfRejoined();
        } else {
            env.effects().broadcast(new Rejoin(env.boot(), due));
        }
    }

    public void onRejoin(int member, Rejoin rejoin) {
        if (!peers.isRejoining(member, rejoin.boot())) {
            return;
        }
        for (int id : rejoin.partitions()) {
            Partition partition = core.partitions().get(id);
            if (partition != null && partition.maySpeak() && allowed[member] > 0) {
                allowed[member]--;
                move(partition, member, rejoin.boot());
            }
        }
    }

    /** Keeps the partition's leader where it can. */
    private void move(Partition partition, int member, long boot) {
        core.onRejoin(member, boot, partition);
        if (partition.isStarted() && partition.leader() != member && peers.fitness.isFit(partition.leader())) {
            pacemaker.renew(partition);
        } else {
            // Members may disagree on who is fit to lead next. Plans for different views never add up, but complaints
            // do.
            pacemaker.complainUnlessNew(partition);
        }
    }
}
