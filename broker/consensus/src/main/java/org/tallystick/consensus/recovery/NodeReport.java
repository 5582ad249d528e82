package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.codec.MalformedException.require;
import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;

/**
 * A stopped node's signed account of how far each of its partitions has come. It proves every claim, so a liar can only
 * leave claims out.
 *
 * @param number that of the recovery
 * @param counter above every counter that the node signed before, whether or not its disk remembers them
 * @param claims by rising partition, leaving out the empty ones
 * @param enacted the last recovery that the node knows. This alone is its bare word
 */
public record NodeReport(int group, int member, int number, long counter, List<Claim> claims, RecoveryBases enacted)
        implements Encodable {
    /**
     * @param head the last certified batch, or null if there is none
     * @param lock the lock, with all the batches from the head up to it, or null if it is not above the head
     */
    public record Claim(
            int partition,
            @Nullable CertifiedHeader head,
            @Nullable LockChain lock) implements Encodable {
        ChainHead chainHead(Roster roster) {
            return head == null ? ChainHead.genesis(roster.exchange(), partition) : ChainHead.at(head.header());
        }

        /** Returns the last epoch in which none of the lock's keys was retired. */
        int verify(Verifier verifier, int group) throws InvalidProofException {
            if (head != null) {
                check(
                        head.chain().size() == 1
                                && head.header().partition() == partition
                                && head.header().group() == group,
                        "a certificate is for another partition");
                verifier.verify(head);
            }
            if (lock == null) {
                return verifier.roster().epoch();
            }
            List<Batch> batches = lock.batches();
            Leaf leaf = lock.proof().leaf();
            Verifier.verifyLinks(batches);
            check(
                    !batches.isEmpty()
                            && chainHead(verifier.roster())
                                    .isFollowedBy(batches.getFirst().header())
                            && leaf.equals(Leaf.of(leaf.view(), batches.getLast())),
                    "a lock comes without its batches");
            return verifier.verifyQuorum(group, lock.proof());
        }

        static Claim read(ByteReader in) {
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
        RecoveryPlan.requireNumber(number);
        for (int i = 1; i < claims.size(); i++) {
            require(
                    claims.get(i - 1).partition() < claims.get(i).partition(),
                    "a report's partitions are out of order");
        }
    }

    public WithSignature signedBy(SigningKey nodeKey, Digest exchange) {
        return new WithSignature(this, nodeKey.sign(SignaturePurpose.REPORT.message(exchange, digest())));
    }

    public Digest digest() {
        byte[] bytes = encode();
        return Sha256.hash(Sha256.Domain.RECOVERY, bytes, 0, bytes.length);
    }

    static NodeReport read(ByteReader in) {
        return new NodeReport(
                in.u16(),
                in.u8(),
                in.u32(),
                in.u64(),
                in.list(Catalog.MAX_PARTITIONS_PER_GROUP + 1, Claim::read),
                RecoveryBases.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(group).u8(member).u32(number).i64(counter).list(claims).put(enacted);
    }
}
