package org.tallystick.consensus.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.LongsByPartition;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;

/**
 * Finds the peers that say that they vote, and yet <em>trail</em>: their votes do not arrive while those of more than f others do, or they
 * lack batches that it has had for seconds. Heartbeats are small, and pass where batches do not. It is for operators, who must not stop
 * another member then. It also tells {@link Peers#lacksQuorum} whose votes do not come at all.
 */
public final class Turnout {
    private static final long LOOK_MICROS = 1_000_000;

    /** A peer trails after so many looks in a row have found it wanting. */
    private static final int LOOKS = 3;

    private static final class OfMember {
        /** What it has announced for partitions that had batches here by then. */
        LongsByPartition heights = new LongsByPartition(0);

        /**
         * And for the others, which need not even be known here yet. So a liar chooses the keys, and could make a table that probes
         * linearly take seconds over one heartbeat (P8).
         */
        Map<Integer, Long> earlyHeights = new HashMap<>();

        long heightOf(int partition) {
            long height = heights.get(partition);
            return height > 0 ? height : earlyHeights.getOrDefault(partition, 0L);
        }

        /** This replica's heights at an earlier look, of which the peer has reached the first so many. */
        List<Height> target = List.of();

        int reached;
        int looksAtThisTarget;
        int looksAtTheLastTarget;
        boolean hasVoted;
        int looksWithoutAVote;
    }

    private final Environment env;
    private final HeightTable certified;
    private final Peers peers;
    private final Catalog catalog;
    private final List<OfMember> records;
    private long nextLookAt = Long.MIN_VALUE;
    private List<Height> ownHeights = List.of();

    /** False in an idle group, where a look then costs nothing for each partition. */
    private boolean mayHaveMoved;

    public Turnout(Environment env, HeightTable certified, Peers peers, Catalog catalog) {
        this.env = env;
        this.certified = certified;
        this.peers = peers;
        this.catalog = catalog;
        records = Stream.generate(OfMember::new).limit(env.seat().size()).toList();
    }

    public void onMessage(int sender, PeerMessage message) {
        if (message instanceof Heartbeat heartbeat) {
            onHeartbeat(sender, heartbeat);
            return;
        }
        mayHaveMoved = true;
        OfMember record = records.get(sender);
        if (message instanceof Envelope envelope && !record.hasVoted) {
            record.hasVoted = envelope.statements().stream().anyMatch(Statement.Vote.class::isInstance);
            peers.get(sender).withholdsVotes &= !record.hasVoted;
        }
    }

    private void onHeartbeat(int member, Heartbeat heartbeat) {
        OfMember record = records.get(member);
        if (heartbeat.survey() != null) {
            // A survey lists all that it has. To clear the old table would cost its largest size each time.
            record.heights = new LongsByPartition(0);
            record.earlyHeights = new HashMap<>();
        }
        Map<Integer, Long> early = record.earlyHeights;
        for (Height height : heartbeat.heights()) {
            if (height.height() == 0) {
                continue;
            }
            if (certified.get(height.partition()) > 0) {
                record.heights.put(height.partition(), height.height());
            } else if (early.size() <= Catalog.MAX_HOSTED_PER_GROUP || early.containsKey(height.partition())) {
                early.put(height.partition(), height.height());
            }
        }
        mayHaveMoved |= !heartbeat.heights().isEmpty();
        if (env.now() >= nextLookAt) {
            nextLookAt = env.now() + LOOK_MICROS;
            look();
        }
    }

    public boolean isTrailing(int member) {
        OfMember peer = records.get(member);
        return Math.max(peer.looksWithoutAVote, Math.max(peer.looksAtThisTarget, peer.looksAtTheLastTarget)) >= LOOKS;
    }

    private void look() {
        if (mayHaveMoved) {
            mayHaveMoved = false;
            ownHeights = certified.all();
        }
        // So an honest member has had something to vote on.
        boolean haveOthersVoted =
                records.stream().filter(record -> record.hasVoted).count()
                        > env.seat().maxFaulty();
        for (Peer peer : peers.others()) {
            OfMember record = records.get(peer.member);
            // One that owns up to being unfit is not counted anyway, and has caught up by the time that it takes that
            // back.
            boolean saysThatItVotes = peers.isVoting(peer.member) && peer.hasRoom;
            boolean isMissed = saysThatItVotes && haveOthersVoted && !record.hasVoted;
            record.looksWithoutAVote = isMissed ? record.looksWithoutAVote + 1 : 0;
            peer.withholdsVotes = isMissed;
            if (!saysThatItVotes) {
                aim(record, List.of(), 0);
            } else if (hasReachedItsTarget(record)) {
                aim(record, ownHeights, record.looksAtThisTarget);
            } else {
                record.looksAtThisTarget++;
            }
        }
        records.forEach(record -> record.hasVoted = false);
    }

    @SuppressWarnings("ReferenceEquality")
    private static void aim(OfMember peer, List<Height> target, int looksAtTheLast) {
        // An idle replica's list stays the same object, and is not gone through again.
        if (peer.target != target) {
            peer.target = target;
            peer.reached = 0;
        }
        peer.looksAtTheLastTarget = looksAtTheLast;
        peer.looksAtThisTarget = 0;
    }

    private boolean hasReachedItsTarget(OfMember peer) {
        for (; peer.reached < peer.target.size(); peer.reached++) {
            Height own = peer.target.get(peer.reached);
            if (peer.heightOf(own.partition()) < own.height() && !catalog.isLost(own.partition())) {
                return false;
            }
        }
        return true;
    }
}
