package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.codec.MalformedException.require;
import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/**
 * A stopped node's signed account of how far each of its partitions has come. It proves every claim, so a liar can only
 * leave claims out.
 *
 * @param number that of the recovery
 * @param counter above every counter that the node signed before, whether or not its disk remembers them
 * @param claims by rising partition, leaving out the empty ones
 * @param enacted the last recovery that the node knows
 * @param lastPlaced in group 0, the last placement that its governance log states, or null if there is none
 * @param children in group 0, how many groups follow it directly, by its governance log. This is its bare word
 * @param unreadable the locks of the partitions whose last batches are damaged, and whose claims therefore end earlier
 * @param holes what it cannot read below its heads, or below the end of its cold history. This is its bare word too
 * @param approved the signatures of {@code enacted}, if the node has them
 * @param needsASupply from level 4, whether it may say less than its member holds: in a folder that was set aside, or in its store
 */
public record NodeReport(
        int group,
        int member,
        int number,
        long counter,
        List<Claim> claims,
        RecoveryBases enacted,
        @Nullable PlacementProof lastPlaced,
        int children,
        List<QuorumProof> unreadable,
        List<HeightSpan> holes,
        @Nullable ApprovedRecovery approved,
        boolean needsASupply)
        implements Encodable {
    static final int MAX_HOLES_PER_PARTITION = 16;

    /**
     * @param head the last certified batch, or null if there is none
     * @param lock the lock with its uncertified batches, or null if there are none. They follow the head, unless damaged ones lie between
     */
    public record Claim(
            int partition,
            @Nullable CertifiedHeader head,
            @Nullable LockChain lock) implements Encodable {
        ChainHead chainHead(Roster roster) {
            return head == null ? ChainHead.genesis(roster.exchange(), partition) : ChainHead.at(head.header());
        }

        boolean hasAGap() {
            return lock != null
                    && !lock.batches().isEmpty()
                    && lock.batches().getFirst().height()
                            > (head == null ? 0 : head.header().height()) + 1;
        }

        /**
         * Throws if any part is false. A part for which only retired keys vouch proves nothing, because those may be in any hands.
         * But an honest node's old backup holds such parts, so they are only left out.
         */
        Proven verify(Verifier verifier, int group) throws InvalidProofException {
            check(
                    group == GroupTree.ROOT || partition != Catalog.GOVERNANCE_PARTITION,
                    "only group 0 orders the governance log");
            int epoch = verifier.roster().epoch();
            if (head != null) {
                check(
                        head.chain().size() == 1
                                && head.header().partition() == partition
                                && head.header().group() == group,
                        "a certificate is for another partition");
                if (!InvalidProofException.isConclusive(() -> verifier.verify(head))) {
                    return new Proven(null, null, epoch);
                }
                // An anchor proves the batch, and not the view by which it would rank. No true head has a later
                // checkpoint.
                if (!hasAnHonestVote(head.certificate(), verifier, group)) {
                    return new Proven(null, null, epoch);
                }
            }
            if (lock == null) {
                return new Proven(head, null, epoch);
            }
            int keysThrough = verifyLock(lock, verifier, group);
            return new Proven(head, hasAnHonestVote(lock.proof(), verifier, group) ? lock : null, keysThrough);
        }

        private int verifyLock(LockChain chain, Verifier verifier, int group) throws InvalidProofException {
            List<Batch> batches = chain.batches();
            Leaf leaf = chain.proof().leaf();
            Verifier.verifyLinks(batches);
            check(
                    !batches.isEmpty()
                            && (hasAGap()
                                    || chainHead(verifier.roster())
                                            .isFollowedBy(batches.getFirst().header()))
                            && leaf.equals(Leaf.of(leaf.view(), batches.getLast())),
                    "a lock comes without its batches");
            // No view could start from it, and no node could serve it (P8).
            check(chain.batchBytes() <= Limits.MAX_RANGE_BYTES, "a lock has more bytes than one certificate may cover");
            if (chain.proof().phase() == Phase.ATTEST) {
                // Whoever stores it takes it for a certificate.
                verifier.trustingRetiredKeys().verify(new CertifiedRange(batches, chain.proof()));
            }
            return verifier.verifyQuorum(group, chain.proof());
        }

        /**
         * Of more than f keys in use one is honest, and votes only for valid batches in views that have begun. Nobody judges an
         * inherited batch again, so this is all that keeps a made-up one out of the log (P6).
         */
        static boolean hasAnHonestVote(QuorumProof proof, Verifier verifier, int group) throws InvalidProofException {
            int inUse = 0;
            for (int i = 0; i < proof.votes().size(); i++) {
                inUse += verifier.verifyVote(group, proof, i).isCurrent() ? 1 : 0;
            }
            return inUse > verifier.roster().group(group).maxFaulty();
        }

        public static Claim read(ByteReader in) {
            return new Claim(in.u32(), in.optional(CertifiedHeader::read), in.optional(Claim::readLock));
        }

        private static LockChain readLock(ByteReader in) {
            if (PeerMessage.read(in) instanceof LockChain lock) {
                return lock;
            }
            throw new MalformedException("a report holds something other than a lock");
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(partition).optional(head).optional(lock);
        }
    }

    /**
     * The parts of a claim for which keys in use vouch.
     *
     * @param lockKeysThrough the last epoch in which none of the lock's keys was retired
     */
    record Proven(@Nullable CertifiedHeader head, @Nullable LockChain lock, int lockKeysThrough) {
        Proven withLock(@Nullable LockChain other) {
            return new Proven(head, other, lockKeysThrough);
        }
    }

    /** A report as it travels. */
    public record WithSignature(NodeReport report, Signature signature) implements Encodable {
        public static WithSignature read(ByteReader in) {
            return new WithSignature(NodeReport.read(in), Signature.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(report).put(signature);
        }
    }

    public NodeReport {
        claims = List.copyOf(claims);
        unreadable = List.copyOf(unreadable);
        holes = List.copyOf(holes);
        RecoveryPlan.requireNumber(number);
        require(children >= 0 && children <= GroupTree.MAX_CHILDREN, "a report names too many groups");
        for (int i = 1; i < claims.size(); i++) {
            require(
                    claims.get(i - 1).partition() < claims.get(i).partition(),
                    "a report's partitions are out of order");
        }
    }

    public NodeReport(int group, int member, int number, long counter, List<Claim> claims, RecoveryBases enacted) {
        this(group, member, number, counter, claims, enacted, null, 0, List.of(), List.of(), null, false);
    }

    /** One partition's holes, in order. Any beyond what a report may list are joined to the last that it does. */
    public static List<HeightSpan> fewOf(List<HeightSpan> holes) {
        if (holes.size() <= MAX_HOLES_PER_PARTITION) {
            return holes;
        }
        var few = new ArrayList<>(holes.subList(0, MAX_HOLES_PER_PARTITION));
        HeightSpan last = few.removeLast();
        few.add(new HeightSpan(
                last.partition(), last.firstHeight(), holes.getLast().lastHeight()));
        return few;
    }

    public WithSignature signedBy(SigningKey nodeKey, Digest exchange) {
        return new WithSignature(this, nodeKey.sign(SignaturePurpose.REPORT.message(exchange, digest())));
    }

    public Digest digest() {
        byte[] bytes = encode();
        return Sha256.hash(Sha256.Domain.RECOVERY, bytes, 0, bytes.length);
    }

    /** Only a signature may follow. */
    private static NodeReport read(ByteReader in) {
        int afterLists = 1 + Signature.BYTES;
        return new NodeReport(
                in.u16(),
                in.u8(),
                in.u32(),
                in.u64(),
                in.list(Catalog.MAX_HOSTED_PER_GROUP + 1, Claim::read),
                RecoveryBases.read(in),
                in.optional(PlacementProof::read),
                in.u8(),
                in.remaining() > afterLists ? in.list(Catalog.MAX_HOSTED_PER_GROUP + 1, QuorumProof::read) : List.of(),
                in.remaining() > afterLists
                        ? in.list(MAX_HOLES_PER_PARTITION * (Catalog.MAX_HOSTED_PER_GROUP + 1), HeightSpan::read)
                        : List.of(),
                in.remaining() > afterLists ? ApprovedRecovery.read(in) : null,
                in.remaining() == afterLists && in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(group)
                .u8(member)
                .u32(number)
                .i64(counter)
                .list(claims)
                .put(enacted)
                .optional(lastPlaced)
                .u8(children);
        if (!unreadable.isEmpty() || !holes.isEmpty() || approved != null) {
            out.list(unreadable).list(holes);
        }
        if (approved != null) {
            out.put(approved);
        }
        if (needsASupply) {
            out.bool(true);
        }
    }
}
