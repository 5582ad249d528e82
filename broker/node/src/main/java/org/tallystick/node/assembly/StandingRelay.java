package org.tallystick.node.assembly;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.message.StandingQuery;
import org.tallystick.consensus.message.StandingReply;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.work.ReplicaQueue;
import org.tallystick.serving.NodeDurations;

/**
 * Collects the members' signed standings for this node's clients, so that a client can hear a quorum over one connection. All nonces that
 * wait share one challenge, so a crowd of clients costs each member one signature in a round. Thread-safe.
 */
final class StandingRelay {
    /** A peer's questions beyond one for each round, and a burst of so many, are dropped. */
    private static final int BURST_ROUNDS = 64;

    private static final int MAX_NONCES = 4096;

    private record Asker(Digest nonce, BiConsumer<MerklePath, List<SignedStanding>> then) {}

    private record Round(MerkleTree nonces, List<Asker> askers, Map<Integer, SignedStanding> answers) {}

    private final Seat seat;
    private final SigningKey key;
    private final Platform platform;
    private final PeerSender peers;
    private final ReplicaQueue ownInbox;
    private final Function<Replica, SignedStanding.Report> reporter;
    private final Map<Digest, Round> rounds = new LinkedHashMap<>();
    private final long[] nextQueryAtMicros;

    /** A connection has at most one here. */
    private final List<Asker> waiting = new ArrayList<>();

    private long begunAtMicros = Long.MIN_VALUE / 2;

    /** @param reporter runs on the replica's thread, so that a report covers every vote that has left this node */
    StandingRelay(
            Seat seat,
            SigningKey key,
            Platform platform,
            PeerSender peers,
            ReplicaQueue ownInbox,
            Function<Replica, SignedStanding.Report> reporter) {
        this.seat = seat;
        this.key = key;
        this.platform = platform;
        this.peers = peers;
        this.ownInbox = ownInbox;
        this.reporter = reporter;
        nextQueryAtMicros = new long[seat.size()];
        Arrays.fill(nextQueryAtMicros, Long.MIN_VALUE / 2);
    }

    /** Calls back once, on any thread: with a quorum's answers, or after a while with fewer. */
    synchronized void gather(Digest nonce, BiConsumer<MerklePath, List<SignedStanding>> then) {
        if (waiting.isEmpty()) {
            after(Math.max(0, begunAtMicros + NodeDurations.STANDINGS_GAP_MICROS - platform.nowMicros()), this::begin);
        }
        waiting.add(new Asker(nonce, then));
    }

    private void after(long micros, Runnable task) {
        platform.worker(Platform.Job.CLIENT_READS).after(micros, task);
    }

    private synchronized void begin() {
        begunAtMicros = platform.nowMicros();
        List<Asker> taken = waiting.subList(0, Math.min(waiting.size(), MAX_NONCES));
        var leaves = new ArrayList<>(
                taken.stream().map(asker -> MerkleTree.leafHash(asker.nonce)).toList());
        // Clients may repeat a nonce, and no two rounds may have one challenge.
        leaves.add(MerkleTree.leafHash(out -> out.i64(begunAtMicros)));
        var round = new Round(new MerkleTree(leaves), List.copyOf(taken), new TreeMap<>());
        taken.clear();
        if (!waiting.isEmpty()) {
            after(NodeDurations.STANDINGS_GAP_MICROS, this::begin);
        }
        Digest challenge = round.nonces.root();
        rounds.put(challenge, round);
        peers.broadcast(new StandingQuery(challenge));
        ownInbox.addWithoutHurry(replica -> take(challenge, sign(challenge, replica)));
        after(NodeDurations.STANDINGS_WAIT_MICROS, () -> end(challenge));
    }

    synchronized void onQuery(int member, StandingQuery query, ReplicaQueue sendersInbox) {
        long nowMicros = platform.nowMicros();
        if (nextQueryAtMicros[member] <= nowMicros) {
            nextQueryAtMicros[member] =
                    Math.max(nextQueryAtMicros[member], nowMicros - BURST_ROUNDS * NodeDurations.STANDINGS_GAP_MICROS)
                            + NodeDurations.STANDINGS_GAP_MICROS;
            sendersInbox.addWithoutHurry(replica ->
                    peers.send(member, new StandingReply(query.challenge(), sign(query.challenge(), replica))));
        }
    }

    private SignedStanding sign(Digest challenge, Replica replica) {
        return SignedStanding.sign(
                seat.roster().exchange(), seat.groupId(), seat.member(), key, challenge, reporter.apply(replica));
    }

    void onReply(int member, StandingReply reply) {
        Roster roster = platform.rosters().get();
        if (reply.answer().member() == member
                && awaits(reply.challenge(), member)
                && reply.answer().answers(reply.challenge(), roster, seat.groupId())) {
            take(reply.challenge(), reply.answer());
        }
    }

    private synchronized boolean awaits(Digest challenge, int member) {
        Round round = rounds.get(challenge);
        return round != null && !round.answers.containsKey(member);
    }

    private synchronized void take(Digest challenge, SignedStanding answer) {
        Round round = rounds.get(challenge);
        if (round != null) {
            round.answers.put(answer.member(), answer);
            if (agreeingIn(round).size() >= seat.quorum() || round.answers.size() == seat.memberCount()) {
                end(challenge);
            }
        }
    }

    /** An answer that a client cannot count sends it to all members. So liars' answers are left out, or they could send every client there. */
    private List<SignedStanding> agreeingIn(Round round) {
        SignedStanding own = round.answers.get(seat.member());
        return own == null
                ? List.of()
                : round.answers.values().stream()
                        .filter(theirs -> agrees(theirs.report(), own.report()))
                        .toList();
    }

    private static boolean agrees(SignedStanding.Report theirs, SignedStanding.Report own) {
        return theirs.standing() != Standing.CATCHING_UP
                && theirs.recovery() <= own.recovery()
                && theirs.epoch() <= own.epoch();
    }

    private synchronized void end(Digest challenge) {
        Round round = rounds.remove(challenge);
        if (round != null) {
            List<SignedStanding> answers = agreeingIn(round);
            // Not on the replica's thread or a peer's, since there may be thousands.
            after(0, () -> {
                for (int i = 0; i < round.askers.size(); i++) {
                    round.askers.get(i).then.accept(round.nonces.path(i), answers);
                }
            });
        }
    }
}
