package org.tallystick.consensus.catchup;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * The certified ranges with which other nodes have offered to continue this node's governance log, one for each node. A certificate is
 * not enough to take one. A liar can keep that of a batch which a recovery of group 0 loses, and a decision cannot be taken back (P8).
 */
public final class GovernanceOffers {
    /** A member's node in a group above, or in this one. */
    public record Source(int member, boolean isParent) {}

    private final Map<Source, CertifiedRange> offers =
            new TreeMap<>(Comparator.comparingInt(Source::member).thenComparing(Source::isParent));

    public void add(Source source, CertifiedRange verified, ChainHead head) {
        if (continues(verified, head)) {
            offers.put(source, verified);
        }
    }

    public void keepThoseThatContinue(ChainHead head) {
        offers.values().removeIf(range -> !continues(range, head));
    }

    public void forget(int member) {
        offers.keySet().removeIf(source -> source.member() == member);
    }

    boolean isEmpty() {
        return offers.isEmpty();
    }

    boolean hasOneFrom(int member) {
        return offers.containsKey(new Source(member, true)) || offers.containsKey(new Source(member, false));
    }

    /** The longest whose last batch more than so many members hold. Of honest members' offers, the shortest ends within all the others. */
    public Optional<CertifiedRange> heldByMoreThan(int members) {
        return offers.values().stream()
                .filter(range -> holdersOf(range.last()) > members)
                .max(Comparator.comparingLong(range -> range.last().height()));
    }

    /** The longest whose last batch is dated within these times, and that no other contradicts. */
    Optional<CertifiedRange> unrivalledBetween(long fromMillis, long toMillis) {
        return offers.values().stream()
                .filter(range -> range.last().header().timeMillis() >= fromMillis
                        && range.last().header().timeMillis() <= toMillis
                        && offers.values().stream().noneMatch(other -> areRivals(range, other)))
                .max(Comparator.comparingLong(range -> range.last().height()));
    }

    private long holdersOf(Batch batch) {
        return offers.entrySet().stream()
                .filter(offer -> batchAt(offer.getValue(), batch.height())
                        .filter(batch::isSameAs)
                        .isPresent())
                .mapToInt(offer -> offer.getKey().member())
                .distinct()
                .count();
    }

    private static boolean areRivals(CertifiedRange one, CertifiedRange other) {
        return Chain.contradict(
                        one.batches(), other.last().height(), other.last().hash())
                || Chain.contradict(
                        other.batches(), one.last().height(), one.last().hash());
    }

    private static boolean continues(CertifiedRange range, ChainHead head) {
        return batchAt(range, head.height() + 1)
                .filter(next -> head.isFollowedBy(next.header()))
                .isPresent();
    }

    private static Optional<Batch> batchAt(CertifiedRange range, long height) {
        List<Batch> batches = range.batches();
        long index = height - range.first().height();
        return index >= 0 && index < batches.size() ? Optional.of(batches.get((int) index)) : Optional.empty();
    }
}
