package org.tallystick.ledger.governance;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import java.util.Optional;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * What the authorities sign to restart a group in which more than f nodes have forgotten their votes. See docs/guides/recovery.md.
 *
 * @param number above that of every earlier recovery of the group, whether it was enacted or abandoned
 * @param reporters by rising member. The other members are named as missing by their absence here
 * @param bases the hash of the list that says where each partition starts
 * @param losses the first {@link #MAX_LISTED_LOSSES} of {@code lossCount}, so that the plan fits the governance log
 */
public record RecoveryPlan(
        int group, int number, List<Reporter> reporters, Digest bases, int lossCount, List<Loss> losses)
        implements Encodable {
    public static final int MAX_LISTED_LOSSES = 128;

    /** @param counter tells this report from any other that the node has made */
    public record Reporter(int member, long counter, Digest report) implements Encodable {
        static Reporter read(ByteReader in) {
            return new Reporter(in.u8(), in.u64(), Digest.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(member).i64(counter).put(report);
        }
    }

    /** A quorum once voted for a batch of this partition at {@code provenHeight} that is not kept. A rival of it may be. */
    public record Loss(int partition, long keptHeight, long provenHeight) implements Encodable {
        static Loss read(ByteReader in) {
            return new Loss(in.u32(), in.u64(), in.u64());
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(partition).i64(keptHeight).i64(provenHeight);
        }
    }

    public RecoveryPlan {
        reporters = List.copyOf(reporters);
        losses = List.copyOf(losses);
        requireNumber(number);
        require(losses.size() == Math.min(lossCount, MAX_LISTED_LOSSES), "a recovery miscounts its losses");
        for (int i = 1; i < reporters.size(); i++) {
            require(reporters.get(i - 1).member() < reporters.get(i).member(), "a recovery's reports are out of order");
        }
    }

    public static void requireNumber(int number) {
        require(number >= 1 && number <= LeaderSchedule.MAX_RECOVERY, "a recovery's number must be 1 to 1,000");
    }

    public Optional<Reporter> reporter(int member) {
        return reporters.stream()
                .filter(reporter -> reporter.member() == member)
                .findFirst();
    }

    /** The members whose reports it does without. */
    public List<Integer> missingIn(Roster roster) {
        return roster.seats()
                .filter(member -> reporter(member).isEmpty())
                .boxed()
                .toList();
    }

    /** True if the two differ at most in the losses that they list, which depend on the proofs that were shown. */
    public boolean keepsTheSameAs(RecoveryPlan other) {
        return group == other.group
                && number == other.number
                && reporters.equals(other.reporters)
                && bases.equals(other.bases);
    }

    /** For people to compare. */
    public Digest fingerprint() {
        return Sha256.hash(Sha256.Domain.RECOVERY, this);
    }

    public static RecoveryPlan read(ByteReader in) {
        return new RecoveryPlan(
                in.u16(),
                in.u32(),
                in.list(Group.MAX_SIZE, Reporter::read),
                Digest.read(in),
                in.u32(),
                in.list(MAX_LISTED_LOSSES, Loss::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(group).u32(number).list(reporters).put(bases).u32(lossCount).list(losses);
    }
}
