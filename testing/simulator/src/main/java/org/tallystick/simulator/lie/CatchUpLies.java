package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** Lies about the past, and plain noise. */
final class CatchUpLies implements LieFamily {
    private static final int REMEMBERED_MESSAGES = 64;

    private final Liar liar;
    private final Conspiracy gang;
    private final List<PeerMessage> remembered = new ArrayList<>();

    CatchUpLies(Liar liar) {
        this.liar = liar;
        this.gang = liar.gang;
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        remember(message);
        if (gang.isVictim(peer) && liar.always(Lie.SILENCE) && liar.told(Lie.SILENCE)) {
            return List.of();
        }
        return switch (message) {
            case Heartbeat heartbeat -> List.of(falsify(peer, heartbeat));
            case HistoryReply _, LockChain _ when liar.tells(Lie.HISTORY_WITHHELD) -> List.of();
            case HistoryReply reply
            when !reply.ranges().isEmpty() && liar.tells(Lie.HISTORY_ALTERED) ->
                List.of(new HistoryReply(
                        reply.id(), List.of(falsify(reply.ranges().getFirst()))));
            case LockChain chain
            when !chain.batches().isEmpty() && liar.tells(Lie.HISTORY_ALTERED) -> {
                Batch forged = gang.forger.altered(chain.batches().getLast());
                Leaf leaf = Leaf.of(chain.proof().leaf().view(), forged);
                yield List.of(new LockChain(gang.forger.proof(Phase.PREPARE, leaf, gang.members()), List.of(forged)));
            }
            default -> List.of(message);
        };
    }

    /** A forgery, or a true range that was not asked for. */
    private CertifiedRange falsify(CertifiedRange range) {
        List<CertifiedRange> others = gang.messageRecord.ranges(range.partition());
        return others.isEmpty() || gang.dice.nextBoolean()
                ? gang.forger.altered(range, gang.dice.nextBoolean(), gang.members())
                : gang.dice.oneOf(others);
    }

    private Heartbeat falsify(int peer, Heartbeat real) {
        Heartbeat.Survey survey = real.survey();
        if (survey != null && survey.lastSeen() != null && liar.tells(Lie.COUNTER_HIDDEN)) {
            survey = new Heartbeat.Survey(survey.askerBoot(), null);
        }
        List<Height> heights = real.heights();
        if ((survey != null || !heights.isEmpty()) && liar.tells(Lie.FALSE_HEIGHTS)) {
            long height = gang.dice.oneOf(List.of(0L, 0L, 1_000L, 1L << 61));
            heights = liar.views().keySet().stream()
                    .map(partition -> new Height(partition, height))
                    .toList();
        }
        // Only a member that says it is unfit may ask to rejoin.
        boolean isFit = (liar.always(Lie.FALSE_FITNESS) && liar.told(Lie.FALSE_FITNESS))
                ? !gang.isVictim(peer)
                : real.fitToLead();
        Heartbeat.Opinion opinion = real.opinion();
        if (liar.tells(Lie.FALSE_ACCUSATION)) {
            long accused = gang.dice.nextBoolean() ? -1 : 1L << peer;
            opinion = new Heartbeat.Opinion(accused, 1L << 61, Long.MAX_VALUE, Long.MIN_VALUE);
        }
        return new Heartbeat(real.boot(), real.number(), isFit, real.wantsSurvey(), survey, opinion, heights);
    }

    /** A liar does not let its own node learn that it has signed more than its disk remembers. */
    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        remember(message);
        if (message instanceof Heartbeat real && real.survey() != null) {
            var survey = new Heartbeat.Survey(real.survey().askerBoot(), null);
            return List.of(new Heartbeat(
                    real.boot(),
                    real.number(),
                    real.fitToLead(),
                    real.wantsSurvey(),
                    survey,
                    real.opinion(),
                    real.heights()));
        }
        return List.of(message);
    }

    private void remember(PeerMessage message) {
        if (remembered.size() < REMEMBERED_MESSAGES) {
            remembered.add(message);
        } else if (gang.dice.chance(message instanceof Heartbeat ? 0.005 : 0.05)) {
            remembered.set(gang.dice.nextInt(REMEMBERED_MESSAGES), message);
        }
    }

    @Override
    public void improvise() {
        for (int i = 0; i < 4 && !remembered.isEmpty(); i++) {
            if (liar.tells(Lie.OLD_MESSAGE_REPLAYED)) {
                liar.broadcast(gang.dice.oneOf(remembered));
            }
            if (liar.tells(Lie.GARBLED_BYTES)) {
                byte[] bytes = garbled(gang.dice.oneOf(remembered).encode());
                liar.peers().forEach(peer -> liar.sendBytes(peer, bytes));
            }
        }
    }

    private byte[] garbled(byte[] bytes) {
        if (gang.dice.chance(0.1)) {
            return Arrays.copyOf(bytes, gang.dice.nextInt(bytes.length + 8));
        }
        // The first bytes hold the numbers that no hash or signature protects.
        int position = gang.dice.nextInt(gang.dice.nextBoolean() ? bytes.length : Math.min(bytes.length, 64));
        bytes[position] ^= (byte) (1 << gang.dice.nextInt(8));
        return bytes;
    }
}
