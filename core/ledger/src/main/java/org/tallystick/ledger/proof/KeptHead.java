package org.tallystick.ledger.proof;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * What the recoveries kept of one partition. It follows from the bases that the authorities have signed.
 *
 * @param recovery the last recovery's number
 * @param line that recovery's base, then the base of the recovery in whose views this one lies, and so on. What an earlier
 *     recovery gave up can lie below the last base
 * @param doubted for each base, how many of the batches just below it may have certified rivals
 */
public record KeptHead(int recovery, List<Leaf> line, List<Integer> doubted) {
    public KeptHead(int recovery, List<Leaf> line) {
        this(recovery, line, Collections.nCopies(line.size(), 0));
    }

    /** True for a batch, certified in the views of recovery {@code since}, that is surely no part of the kept log. */
    public boolean givesUp(long since, long height, Digest hash) {
        // The base itself is kept, even if it was certified in a recovery that this one has passed over.
        boolean isBase = !line.isEmpty() && line.get(0).batchHash().equals(hash);
        return !isBase && givesUp(since, height, hash, null);
    }

    /** Up to this height, the log of recovery {@code since} is surely kept. It is 0 if a later recovery has passed over that one. */
    public long heightKeptOf(long since) {
        long height = Long.MAX_VALUE;
        long number = recovery;
        for (int i = 0; i < line.size() && number > since; i++) {
            number = LeaderSchedule.recoveryOf(line.get(i).view());
            height = Math.min(height, line.get(i).height());
        }
        return number == since ? height : 0;
    }

    /** True if the certificate, or the anchor on which it rests, is of such a batch. */
    public boolean surelyGivesUp(QuorumProof certificate) {
        return Stream.of(certificate.leaf(), certificate.anchorLeaf())
                .anyMatch(leaf -> givesUp(LeaderSchedule.recoveryOf(leaf.view()), leaf.height(), leaf.batchHash()));
    }

    /** @param proven if given, it is also true where that proof may be a lost rival's */
    private boolean givesUp(long since, long height, Digest hash, @Nullable Leaf proven) {
        long number = recovery;
        for (int i = 0; i < line.size() && number > since; i++) {
            Leaf base = line.get(i);
            number = LeaderSchedule.recoveryOf(base.view());
            if (number < since
                    || height > base.height()
                    || (proven != null && proven.outranks(base))
                    || (proven != null && height < base.height() && height >= base.height() - doubted.get(i))
                    || (height == base.height() && !hash.equals(base.batchHash()))) {
                return true;
            }
        }
        return false;
    }

    /**
     * True also for a certificate that may be a lost rival's: one at a doubted height, or of a later view than the base, which that view
     * may have abandoned. If its batch is kept, a later certificate covers that.
     */
    public boolean givesUp(QuorumProof certificate) {
        return givesUp(certificate.leaf()) || givesUp(certificate.anchorLeaf());
    }

    public boolean givesUp(Leaf leaf) {
        return givesUp(LeaderSchedule.recoveryOf(leaf.view()), leaf.height(), leaf.batchHash(), leaf);
    }

    /** For a batch that a certificate of that view covers. True unless it is surely part of the kept log. */
    public boolean mayGiveUp(long view, long height, Digest hash) {
        return line.stream().noneMatch(base -> base.batchHash().equals(hash))
                && givesUp(new Leaf(0, view, height, hash));
    }

    /**
     * The earliest view known to cover the batch at this height, given a certificate of {@code view} that does. A batch that a
     * recovery has inherited belongs to the earlier one's log too, and stays kept if a later recovery passes over this one.
     */
    public long earliestViewOf(long view, long height) {
        long earliest = view;
        long number = recovery;
        for (Leaf base : line) {
            if (LeaderSchedule.recoveryOf(earliest) == number && height <= base.height()) {
                earliest = base.view();
            }
            number = LeaderSchedule.recoveryOf(base.view());
        }
        return earliest;
    }
}
