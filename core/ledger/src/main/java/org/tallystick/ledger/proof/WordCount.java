package org.tallystick.ledger.proof;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;

/**
 * How many {@link TopicEnds} it takes to be conclusive. One honest vote proves a batch, but one honest word proves no end, since its node
 * may have been behind. So the words under keys in use must outnumber today's liars together with all whom a quorum can leave out.
 */
public final class WordCount {
    private WordCount() {}

    /**
     * The fewest words of that epoch that must be under keys in use. A node can lack a batch of the generation before its word's, and one
     * that has not heard of later generations can lack theirs.
     */
    public static int needed(Roster roster, int epoch) {
        List<Generation> generations = roster.seatHistory().generations();
        int mayBeBehind = generations.stream()
                .skip(Math.max(0, roster.seatHistory().generationIn(epoch).number() - 1))
                .mapToInt(generation -> generation.size() - generation.quorum())
                .max()
                .orElseThrow();
        return roster.generation().maxFaulty() + mayBeBehind + 1;
    }

    /** The last epoch whose words can be enough under the one roster and too few under the next, or -1. */
    public static int lastEpochWeakened(Roster before, Roster after) {
        return IntStream.rangeClosed(0, before.epoch())
                .filter(epoch -> IntStream.range(0, before.groups().size())
                        .anyMatch(group -> weakens(before, after, group, epoch)))
                .max()
                .orElse(-1);
    }

    private static boolean weakens(Roster before, Roster after, int group, int epoch) {
        Generation then = before.generationOfKeys(group, epoch);
        int retired = before.seatsRekeyedSince(group, epoch).size();
        int newlyRetired = after.seatsRekeyedSince(group, epoch).size() - retired;
        int fewestInUse = Math.max(then.quorum() - retired, needed(before, epoch));
        return fewestInUse <= then.size() - retired && fewestInUse - newlyRetired < needed(after, epoch);
    }
}
