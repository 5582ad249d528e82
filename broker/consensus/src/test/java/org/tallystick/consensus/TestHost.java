package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;

/** What surrounds a replica of group 0 in memory, however it is driven. */
abstract class TestHost implements Effects {
    private static final int LARGE_SLICE_BYTES = 512 * Limits.KIB;

    long absent;
    final Seat seat;
    final Inspector inspector;
    final List<ProvenOffence> cases = new ArrayList<>();
    private final Map<Submission, Submission> carried = new WeakHashMap<>();

    TestHost(Seat seat, Inspector inspector) {
        this.seat = seat;
        this.inspector = inspector;
    }

    /** Takes an honest peer's message through its byte form and the inspector. */
    InspectedMessage receive(TestHost from, PeerMessage message) {
        try {
            return inspector.inspect(from.seat.member(), from.carry(message));
        } catch (InvalidProofException e) {
            throw new AssertionError("An honest message failed inspection", e);
        }
    }

    /** Late slices are relayed to all, again and again. A large one is copied and hashed only the first time. */
    private PeerMessage carry(PeerMessage message) {
        if (message instanceof Relay relay
                && relay.submissions().stream().anyMatch(slice -> slice.sizeBytes() > LARGE_SLICE_BYTES)) {
            return new Relay(relay.submissions().stream().map(this::carry).toList(), relay.isLate());
        }
        return ByteReader.decode(message.encode(), PeerMessage::read);
    }

    private Submission carry(Submission slice) {
        return carried.computeIfAbsent(slice, _ -> ByteReader.decode(slice.encode(), Submission::read));
    }

    IntStream peers() {
        return IntStream.range(0, seat.size()).filter(member -> member != seat.member());
    }

    @Override
    public void absent(long members) {
        absent = members;
    }

    @Override
    public void broadcast(PeerMessage message) {
        peers().forEach(to -> send(to, message));
    }

    @Override
    public void askAncestor(int group, int member, ParentQuestion question) {
        throw new AssertionError("group 0 has no parent");
    }

    @Override
    public void standingChanged(Standing standing) {}

    @Override
    public void evidenceFound(ProvenOffence found) {
        cases.add(found);
    }

    @Override
    public void note(String event) {}
}
