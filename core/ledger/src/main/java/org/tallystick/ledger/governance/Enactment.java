package org.tallystick.ledger.governance;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * A record of the governance log that begins the next epoch. Any app may submit it. It carries the approvals, so whether
 * it has effect follows from its batch and the roster alone, and the batch's certificate proves the change to anybody.
 */
public record Enactment(Motion motion, List<MotionVote> approvals) implements Encodable {
    /** Enough for a seat with several hundred nodes. */
    public static final int MAX_BYTES = 128 * Limits.KIB;

    static final int TYPE = 32;

    /** Stands for the voter in an {@link #acceptance}. No seat has that number. */
    private static final int NEWCOMER = Group.MAX_SIZE;

    public Enactment {
        approvals = List.copyOf(approvals);
        require(motion.changes().get(0) instanceof ChangeSeat, "the proposal does not change the roster");
    }

    /** With the approvals that the log holds from the roster's members. */
    public static Enactment of(Decision decision, Roster roster) {
        List<String> approvers = decision.side(true, roster);
        return new Enactment(
                decision.motion(),
                decision.countedVotes().stream()
                        .filter(countedVote -> roster.members().contains(countedVote.voter())
                                && approvers.contains(countedVote.voter().name()))
                        .map(Decision.CountedVote::vote)
                        .toList());
    }

    /**
     * A future member's word that it is ready for its seat. It counts in the larger quorum from the enactment on, so without that a liar
     * could enact while it is days behind, fall silent, and so halt the group (P8). An authority key gets only one seat, ever.
     */
    public static MotionVote acceptance(Digest exchange, SigningKey authority) {
        return MotionVote.sign(exchange, authority, exchange, NEWCOMER, true);
    }

    public Enactment with(MotionVote acceptance) {
        return new Enactment(
                motion, Stream.concat(approvals.stream(), Stream.of(acceptance)).toList());
    }

    /** True if its last vote is the {@link #acceptance} of the change's holder. */
    public boolean isAcceptedIn(Digest exchange) {
        MotionVote last = approvals.isEmpty() ? null : approvals.get(approvals.size() - 1);
        return last != null
                && last.member() == NEWCOMER
                && last.approves()
                && last.motion().equals(exchange)
                && last.isSignedBy(change().holder(), exchange);
    }

    public SeatChange change() {
        return ((ChangeSeat) motion.changes().get(0)).change();
    }

    static boolean isTypeOf(byte[] record) {
        return record.length > 0 && record[0] == TYPE;
    }

    /** True for a slice that may be one. It must be alone in its batch, and nothing is pipelined past it. */
    public static boolean isBarrier(Slice slice) {
        if (slice.header().partition() != Catalog.GOVERNANCE_PARTITION
                || slice.header().count() != 1) {
            return false;
        }
        ByteBuffer record = slice.records().views().get(0);
        return record.hasRemaining() && record.get(record.position()) == TYPE;
    }

    public static boolean isBarrier(Batch batch) {
        return batch.slices().size() == 1 && isBarrier(batch.slices().get(0));
    }

    /**
     * True for an enactment whose motion the log had rejected by that height, or one of whose approvals it had seen taken back.
     * The signatures stay good for ever, and a verifier sees only them, so replicas must keep such a record out of the log.
     */
    public static boolean isWithdrawn(Slice slice, Catalog catalog, long height) {
        return in(slice)
                .flatMap(enactment -> catalog.decisions()
                        .on(enactment.motion.digest())
                        .filter(decision -> enactment.isWithdrawn(decision, height)))
                .isPresent();
    }

    /** Empty unless the slice holds one, and nothing else. */
    public static Optional<Enactment> in(Slice slice) {
        try {
            return isBarrier(slice)
                    ? Optional.of(ByteReader.decode(slice.records().toList().get(0), Enactment::read))
                    : Optional.empty();
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    /**
     * True if it brings a new member, and lists no node for a group that was added after it was signed. A verifier may not know that
     * group, so replicas must keep such a record out of the log.
     */
    public boolean lacksANodeIn(Catalog catalog) {
        Roster roster = catalog.roster();
        return (change().replacesAMemberOf(roster)
                        || (catalog.has(LevelRule.ADDED_SEATS) && change().addsASeatTo(roster)))
                && IntStream.range(roster.foundingGroups(), roster.groups().size())
                        .anyMatch(added -> change().nodeIn(added) == null);
    }

    private boolean isWithdrawn(Decision decision, long height) {
        return (decision.state() == Decision.State.REJECTED && decision.height() <= height)
                || decision.countedVotes().stream()
                        .filter(countedVote -> !countedVote.vote().approves() && countedVote.height() <= height)
                        .anyMatch(countedVote -> approvals.stream()
                                .anyMatch(approval ->
                                        approval.member() == countedVote.vote().member()));
    }

    /**
     * The roster that a certified batch of the governance log leads to.
     *
     * @throws MalformedException if it changes nothing
     */
    public static Roster apply(Batch batch, Roster roster, boolean followsARecovery, @Nullable Encodable proof) {
        require(isBarrier(batch), "an enactment must be alone in its batch");
        var enactment =
                ByteReader.decode(batch.slices().get(0).records().toList().get(0), Enactment::read);
        require(batch.header().epoch() == roster.epoch(), "the enactment's batch is of another epoch");

        String objection = enactment.objectionIn(
                roster, batch.header().level(), batch.header().timeMillis());
        if (objection != null) {
            throw new MalformedException(objection);
        }
        return roster.with(new Amendment(
                enactment.change(),
                batch.height(),
                batch.header().level() == FormatLevel.FIRST,
                LevelRule.CREDENTIALS_NAME_THEIR_MEMBER.holdsAt(batch.header().level()),
                followsARecovery,
                proof));
    }

    /** Why it would have no effect in a batch of that level and time, or null if it would have one. */
    public @Nullable String objectionIn(Roster roster, int level, long timeMillis) {
        if (!LevelRule.ADDED_SEATS.holdsAt(level) && change().resizes(roster)) {
            return ChangeSeat.NEEDS_FOURTH_LEVEL;
        }
        try {
            roster.requireProvable(change());
        } catch (MalformedException e) {
            return e.getMessage();
        }
        if (timeMillis > motion.expiresAtMillis()) {
            return "the proposal has expired";
        }
        if (change().addsASeatTo(roster) && !isAcceptedIn(roster.exchange())) {
            return "the new member has not accepted its seat";
        }
        int quorum = roster.generation().quorum();
        return isApprovedIn(roster) ? null : "it takes the approval of " + quorum + " members' present authority keys";
    }

    /** True if a quorum of the authorities of the epoch before its own have approved, a new member has accepted, and nothing else is listed. */
    public boolean isApprovedIn(Roster roster) {
        if (change().epoch() > roster.epoch() + 1) {
            return false;
        }
        List<Member> members = roster.seatHistory().membersIn(change().epoch() - 1);
        boolean addsASeat = change().member() == members.size();
        if (addsASeat && !isAcceptedIn(roster.exchange())) {
            return false;
        }
        List<MotionVote> votes = approvals.subList(0, approvals.size() - (addsASeat ? 1 : 0));
        Digest digest = motion.digest();
        return votes.size()
                        >= roster.seatHistory()
                                .generationIn(change().epoch() - 1)
                                .quorum()
                && votes.stream().map(MotionVote::member).distinct().count() == votes.size()
                && votes.stream()
                        .allMatch(motionVote -> motionVote.approves()
                                && motionVote.motion().equals(digest)
                                && motionVote.isSignedByOneOf(members, roster.exchange()));
    }

    public static Enactment read(ByteReader in) {
        require(in.remaining() <= MAX_BYTES, "an enactment is too long");
        require(in.u8() == TYPE, "unknown governance command");
        return new Enactment(Motion.read(in), in.list(Group.MAX_SIZE, MotionVote::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(motion).list(approvals);
    }
}
