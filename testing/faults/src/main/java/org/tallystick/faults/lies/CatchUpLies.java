package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.proof.CertifiedRange;

/** Lies about the past, and about how far and how well the liar is. */
final class CatchUpLies extends LieFamily {
    CatchUpLies(Liar liar) {
        super(liar);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (host.isVictim(peer) && liar.always(Lie.SILENCE) && liar.told(Lie.SILENCE)) {
            return List.of();
        }
        return switch (message) {
            case Heartbeat heartbeat -> List.of(falsify(peer, heartbeat));
            case HistoryReply reply
            when !reply.ranges().isEmpty() && liar.always(Lie.NEWS_WITHHELD) && liar.told(Lie.NEWS_WITHHELD) ->
                List.of(new HistoryReply(reply.purpose(), reply.id(), List.of()));
            case HistoryReply _, LockChain _ when liar.tells(Lie.HISTORY_WITHHELD) -> List.of();
            case HistoryReply reply
            when !reply.starts().isEmpty() && liar.tells(Lie.FALSE_LOG_START) ->
                List.of(new HistoryReply(
                        reply.purpose(),
                        reply.id(),
                        reply.ranges(),
                        reply.starts().stream().map(liar.trims::forge).toList()));
            case HistoryReply reply
            when !reply.ranges().isEmpty() && liar.tells(Lie.HISTORY_ALTERED) -> List.of(falsify(reply));
            case LockChain chain
            when !chain.batches().isEmpty() && liar.tells(Lie.HISTORY_ALTERED) -> {
                CertifiedRange forged = forger.forge(new CertifiedRange(chain.batches(), chain.proof()));
                yield List.of(new LockChain(forged.certificate(), forged.batches()));
            }
            default -> List.of(message);
        };
    }

    /** One range is left out, put behind a false trim point, replaced by a true one that was not asked for, or forged. */
    private HistoryReply falsify(HistoryReply reply) {
        var ranges = new ArrayList<>(reply.ranges());
        var starts = new ArrayList<>(reply.starts());
        int index = dice.nextInt(ranges.size());
        CertifiedRange range = ranges.get(index);
        List<CertifiedRange> others = known.ranges(range.partition());
        int die = dice.nextInt(7);
        if (die == 0) {
            ranges.remove(index);
        } else if (die == 1 && starts.isEmpty()) {
            ranges.set(index, new CertifiedRange(List.of(range.last()), range.certificate()));
            starts.add(liar.trims.inventStartBefore(range.last()));
        } else if (die < 4 && !others.isEmpty()) {
            ranges.set(index, dice.oneOf(others));
        } else {
            ranges.set(index, forger.forge(range));
        }
        return new HistoryReply(reply.purpose(), reply.id(), ranges, starts);
    }

    private Heartbeat falsify(int peer, Heartbeat real) {
        Heartbeat.Survey survey = real.survey();
        if (survey != null && survey.lastSeen() != null && liar.tells(Lie.COUNTER_HIDDEN)) {
            survey = new Heartbeat.Survey(survey.askerBoot(), null);
        }
        List<Height> heights = real.heights();
        if ((survey != null || !heights.isEmpty()) && liar.tells(Lie.FALSE_HEIGHTS)) {
            long height = dice.oneOf(List.of(0L, 0L, 1_000L, 1L << 61));
            heights = host.views().keySet().stream()
                    .map(partition -> new Height(partition, height))
                    .toList();
        }
        if (liar.always(Lie.NEWS_WITHHELD) && !heights.isEmpty()) {
            // A peer that believes such a survey thinks that it has caught up. Only a survey counts, as the rest answer
            // nobody.
            heights = List.of();
            if (survey != null) {
                liar.told(Lie.NEWS_WITHHELD);
            }
        }
        // Only a member that says it is unfit may ask to rejoin.
        boolean isFit = (liar.always(Lie.FALSE_FITNESS) && liar.told(Lie.FALSE_FITNESS))
                ? !host.isVictim(peer)
                : real.fitToLead();
        Heartbeat.Opinion opinion = real.opinion();
        if (liar.tells(Lie.FALSE_ACCUSATION)) {
            long accused = dice.nextBoolean() ? -1 : 1L << peer;
            opinion = new Heartbeat.Opinion(accused, accused == -1, 1L << 61, Long.MAX_VALUE, Long.MIN_VALUE);
        } else if (liar.always(Lie.SLANDER) && liar.told(Lie.SLANDER)) {
            opinion = againstAllOthers(opinion);
        }
        return new Heartbeat(real.boot(), real.number(), isFit, real.wantsSurvey(), survey, opinion, heights);
    }

    private Heartbeat.Opinion againstAllOthers(Heartbeat.Opinion real) {
        long others = ~(1L << liar.member());
        return new Heartbeat.Opinion(
                others,
                others,
                real.isStopping(),
                real.strainMicros(),
                real.queueMicros(),
                real.clockMicros(),
                real.echoMicros(),
                real.heard(),
                real.fitness(),
                real.storedStart(),
                real.hasSteppedDown(),
                real.unheard());
    }
}
