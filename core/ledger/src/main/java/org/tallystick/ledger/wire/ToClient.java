package org.tallystick.ledger.wire;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.GuestExcerpt;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.roster.Group;

/**
 * What a node sends a client, one to a frame of at most {@link Limits#MAX_FRAME_BYTES}. Decoding proves nothing: a proof
 * still has to pass the {@link Verifier}, and all else is one member's word. An {@code id} repeats the request's.
 */
public sealed interface ToClient extends Encodable {
    /** Ends the question whose ID it repeats. */
    sealed interface Answer extends ToClient {
        long id();

        /**
         * True if the node may have attested a batch that the answer does not cover, or still expects the checkpoint that was asked for.
         * What it proves holds, but it does not count
         * towards a quorum which says that there is nothing newer.
         */
        default boolean possiblyStale() {
            return false;
        }
    }

    /**
     * The first message on a connection, and sent again at each change. It marks all the answers that follow it.
     *
     * @param recovery the number of the group's last recovery that the node knows of, or 0
     * @param hasSteppedDown it serves as if it were cut off only because it does not keep up. From level 5
     */
    record StandingIs(Standing standing, int recovery, boolean hasSteppedDown) implements ToClient {
        private static final int STEPPED_DOWN = 0x80;

        public StandingIs(Standing standing, int recovery) {
            this(standing, recovery, false);
        }

        /** From a node that knows of no recovery. */
        public StandingIs(Standing standing) {
            this(standing, 0);
        }

        private static StandingIs read(ByteReader in) {
            int code = in.u8();
            int ordinal = code & ~STEPPED_DOWN;
            MalformedException.require(ordinal < Standing.values().length, "there is no such standing");
            return new StandingIs(Standing.values()[ordinal], in.u32(), code != ordinal);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(1)
                    .u8(standing.ordinal() | (hasSteppedDown ? STEPPED_DOWN : 0))
                    .u32(recovery);
        }
    }

    /**
     * A slice of a publisher that has published on this connection is in the log. It may come twice or out of order, and
     * may be a slice that was cut differently or sent by another process: compare record by record.
     *
     * @param recordHashes one for each record; a {@code Logged} whose hashes do not match its header cannot be made
     */
    record Logged(SliceProof proof, List<Digest> recordHashes) implements ToClient {
        public Logged {
            SliceHeader header = proof.header();
            MalformedException.require(
                    !recordHashes.isEmpty()
                            && recordHashes.size() == header.count()
                            && MerkleTree.rootOf(recordHashes).equals(header.recordsRoot()),
                    "a slice's header does not match its record hashes");
        }

        public static Logged of(CertifiedRange range, int batchIndex, int sliceIndex) {
            Slice slice = range.batches().get(batchIndex).slices().get(sliceIndex);
            return new Logged(
                    SliceProof.of(range, batchIndex, sliceIndex),
                    slice.records().hashes());
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(2).put(proof).list(recordHashes);
        }
    }

    /**
     * The node did not take a slice, or gave it up. Another copy may still be logged. After {@link
     * Refusal#SEQUENCE_GAP} the node also sends the publisher's latest slice as {@link Logged}, if there is one, which
     * proves the sequence number that the log expects.
     */
    record Refused(PublisherId publisher, int partition, long firstSequence, Refusal reason) implements ToClient {
        public static Refused of(SliceHeader slice, Refusal reason) {
            return new Refused(slice.publisher(), slice.partition(), slice.firstSequence(), reason);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(3).put(publisher).u32(partition).i64(firstSequence).u8(reason.ordinal());
        }
    }

    /**
     * A publisher's latest slice. A liar can show an older one, or none.
     *
     * @param proof null if the node holds no slice of the publisher
     * @param expired if all its slices are trimmed, where it stood at the trim point; otherwise null
     */
    record Latest(
            long id,
            int partition,
            @Nullable SliceProof proof,
            @Nullable SequenceProof expired,
            boolean possiblyStale) implements Answer {
        public Latest(long id, int partition, @Nullable SliceProof proof, @Nullable SequenceProof expired) {
            this(id, partition, proof, expired, false);
        }

        public Latest(long id, int partition, @Nullable SliceProof proof) {
            this(id, partition, proof, null);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(4).i64(id).u32(partition).optional(proof).optional(expired).bool(possiblyStale);
        }
    }

    /** For the request's partitions, deliveries before this belong to older subscriptions and those after it to this. */
    record Subscribed(long id) implements ToClient {
        @Override
        public void write(ByteWriter out) {
            out.u8(5).i64(id);
        }
    }

    /** A subscription's next batches. The first follows the last one delivered, or the height subscribed after. */
    record Deliver(CertifiedRange range) implements ToClient {
        /** What precedes the range's own bytes. */
        public static final Encodable PREFIX = out -> out.u8(6);

        /** A delivery that ends after a blank header. A library that lacks the level reads no further, and tells its user to upgrade. */
        public static Encodable statingOnly(int level) {
            return out -> out.put(PREFIX).u32(1).u16(0).u8(level).raw(new byte[BatchHeader.BYTES - Short.BYTES - 1]);
        }

        @Override
        public void write(ByteWriter out) {
            out.put(PREFIX).put(range);
        }
    }

    /** The height of the batch asked for: 0 if the log does not reach it yet, and the lowest kept if it is trimmed. */
    record Located(long id, int partition, long height) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(7).i64(id).u32(partition).i64(height);
        }
    }

    /** The certified heights, in the order asked. A partition that is empty or unknown has height 0. */
    record Heads(long id, List<PartitionHeight> heights) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(8).i64(id).list(heights);
        }
    }

    /** In place of {@link Heads}, if the node may have forgotten what it attested in one of the partitions. */
    record UnsureHeads(long id, List<PartitionHeight> heights) implements Answer {
        @Override
        public boolean possiblyStale() {
            return true;
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(24).i64(id).list(heights);
        }
    }

    /**
     * @param proof the header of the partition's newest batch, or null if the node holds no batch of it
     * @param recovery the number of the last one that the node knows of, or 0
     */
    record HeadProof(long id, int partition, @Nullable CertifiedHeader proof, int recovery, boolean possiblyStale)
            implements Answer {
        public HeadProof(long id, int partition, @Nullable CertifiedHeader proof, int recovery) {
            this(id, partition, proof, recovery, false);
        }

        /** From a node that knows of no recovery. */
        public HeadProof(long id, int partition, @Nullable CertifiedHeader proof) {
            this(id, partition, proof, 0);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(9).i64(id).u32(partition).optional(proof).u32(recovery).bool(possiblyStale);
        }
    }

    /** A query gets this instead of its answer, or a subscription to one partition has ended. */
    record Failed(long id, int partition, QueryError problem) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(10).i64(id).u32(partition).u8(problem.ordinal());
        }
    }

    record Pong(long id) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(11).i64(id);
        }
    }

    /** The date on the node's own clock. */
    record ClockReading(long id, long dateMillis) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(21).i64(id).i64(dateMillis);
        }
    }

    record Status(long id, NodeStatus status) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(12).i64(id).put(status);
        }
    }

    /** Answers a {@link ToNode.Fetch}, or ends a subscription, whose next batch is at or below the trim point. */
    record Trimmed(long id, CertifiedCheckpoint proof) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(13).i64(id).put(proof);
        }
    }

    /**
     * @param proof null if the partition has no checkpoint yet
     * @param path from the chain hash at the height asked about to the checkpoint's history root; null if none was asked
     *     for, or that height is trimmed or above the checkpoint
     * @param recovery the number of the last one that the node knows of, or 0
     */
    record LatestCheckpoint(
            long id,
            int partition,
            @Nullable CertifiedCheckpoint proof,
            @Nullable InclusionProof path,
            int recovery) implements Answer {
        /** From a node that knows of no recovery. */
        public LatestCheckpoint(
                long id, int partition, @Nullable CertifiedCheckpoint proof, @Nullable InclusionProof path) {
            this(id, partition, proof, path, 0);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(14).i64(id).u32(partition).optional(proof).optional(path).u32(recovery);
        }
    }

    /** @param proof null if the node has no checkpoint from after the ID's expiry that would still have its row */
    record FinalSequence(long id, int partition, @Nullable FinalSequenceProof proof, boolean possiblyStale)
            implements Answer {
        public FinalSequence(long id, int partition, @Nullable FinalSequenceProof proof) {
            this(id, partition, proof, false);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(19).i64(id).u32(partition).optional(proof).bool(possiblyStale);
        }
    }

    /** The batches that follow the height asked for, or null if the node has none yet. */
    record Fetched(long id, int partition, @Nullable CertifiedRange range) implements Answer {
        /** What precedes the range's own bytes. */
        public static Encodable prefix(long id, int partition) {
            return out -> out.u8(15).i64(id).u32(partition).bool(true);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(15).i64(id).u32(partition).optional(range);
        }
    }

    /**
     * Takes the place of a {@link Logged} whose slice is trimmed. It proves that every sequence number below the entry's
     * was logged, though no longer with which bytes.
     */
    record SliceTrimmed(SequenceProof proof) implements ToClient {
        @Override
        public void write(ByteWriter out) {
            out.u8(16).put(proof);
        }
    }

    /** The node will stop within seconds, and serves as usual until then. On a new connection it comes first. */
    record Leaving() implements ToClient {
        @Override
        public void write(ByteWriter out) {
            out.u8(17);
        }
    }

    /** The node has stopped hearing the member that the client named in {@link ToNode.StandBy}. */
    record Missed(int member) implements ToClient {
        @Override
        public void write(ByteWriter out) {
            out.u8(22).u8(member);
        }
    }

    /** The node has checked the evidence, and keeps it. */
    record EvidenceAccepted(long id) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(20).i64(id);
        }
    }

    /** @param proof null if the node knows of no recovery, or lacks the signatures of its last one */
    record RecoveryProof(long id, @Nullable SignedRecovery proof) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(30).i64(id).optional(proof);
        }
    }

    /** @param proofs of all the topic's placements, by one checkpoint. None if the node cannot prove the topic, or it is deleted */
    record Placed(long id, List<PlacementProof> proofs) implements Answer {
        public Placed {
            int count = 0;
            for (PlacementProof proof : proofs) {
                MalformedException.require(
                        proof.placement().firstIndex() == count
                                && proof.checkpoint().equals(proofs.get(0).checkpoint()),
                        "a topic's placements do not follow each other");
                count = proof.placement().endIndex();
            }
        }

        static Placed read(ByteReader in) {
            long id = in.i64();
            CertifiedCheckpoint stating = in.optional(CertifiedCheckpoint::read);
            if (stating == null) {
                return new Placed(id, List.of());
            }
            List<PlacementProof> proofs = in.list(
                    GrowTopic.MAX_PLACEMENTS,
                    next -> new PlacementProof(Placement.read(next), InclusionProof.read(next), stating));
            MalformedException.require(!proofs.isEmpty(), "a topic has no placement");
            return new Placed(id, proofs);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(40).i64(id).bool(!proofs.isEmpty());
            if (!proofs.isEmpty()) {
                out.put(proofs.get(0).checkpoint()).u32(proofs.size());
                proofs.forEach(proof -> out.put(proof.placement()).put(proof.path()));
            }
        }
    }

    /**
     * Some topics have grown. A node says so when one does, and on a new connection for all that ever have.
     *
     * @param topicBits has the {@link #bitOf} each, which it shares with others
     */
    record Grown(long topicBits) implements ToClient {
        public static long bitOf(String topic) {
            return 1L << (MerkleTree.leafHash(out -> out.string(topic)).a() >>> 58);
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(42).i64(topicBits);
        }
    }

    /** @param path from the nonce to the challenge that the members have answered */
    record Standings(long id, MerklePath path, List<SignedStanding> answers) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(41).i64(id).put(path).list(answers);
        }
    }

    record Ends(long id, TopicEnds ends) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(43).i64(id).put(ends);
        }
    }

    /**
     * @param height how much of the governance log it rests on
     * @param stating a checkpoint of that log. Null if there are no topics
     * @param paths to its root, one for each placement of each topic, in their order
     */
    record Excerpt(
            long id,
            long height,
            GuestExcerpt excerpt,
            @Nullable CertifiedCheckpoint stating,
            List<InclusionProof> paths,
            boolean possiblyStale)
            implements Answer {
        public Excerpt {
            MalformedException.require(
                    paths.size()
                                    == excerpt.topics().stream()
                                            .mapToInt(
                                                    topic -> topic.placements().size())
                                            .sum()
                            && (stating == null) == paths.isEmpty(),
                    "an excerpt needs one path for each placement");
        }

        public List<PlacementProof> proofs() {
            List<Placement> all = excerpt.topics().stream()
                    .flatMap(topic -> topic.placements().stream())
                    .toList();
            return IntStream.range(0, all.size())
                    .mapToObj(i -> new PlacementProof(all.get(i), paths.get(i), Objects.requireNonNull(stating)))
                    .toList();
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(44)
                    .i64(id)
                    .i64(height)
                    .put(excerpt)
                    .optional(stating)
                    .list(paths)
                    .bool(possiblyStale);
        }
    }

    /** @param wrapped the key of that step, for the app's own agreement key */
    record HandedKey(long id, int step, byte[] wrapped) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(50).i64(id).u16(step).raw(wrapped);
        }
    }

    /** @param grant for the app to log. Null if it has only asked whether the node could write one */
    record WrittenGrant(long id, @Nullable KeyGrant grant) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(51).i64(id).optional(grant);
        }
    }

    record KeyRefused(long id, KeyRefusal reason) implements Answer {
        @Override
        public void write(ByteWriter out) {
            out.u8(52).i64(id).u8(reason.ordinal());
        }
    }

    static ToClient read(ByteReader in) {
        return switch (in.u8()) {
            case 1 -> StandingIs.read(in);
            case 2 -> new Logged(SliceProof.read(in), in.list(Limits.MAX_SLICE_RECORDS, Digest::read));
            case 3 -> new Refused(PublisherId.read(in), in.u32(), in.u64(), in.oneOf(Refusal.values()));
            case 4 ->
                new Latest(
                        in.i64(), in.u32(), in.optional(SliceProof::read), in.optional(SequenceProof::read), in.bool());
            case 5 -> new Subscribed(in.i64());
            case 6 -> new Deliver(CertifiedRange.read(in));
            case 7 -> new Located(in.i64(), in.u32(), in.u64());
            case 8 -> new Heads(in.i64(), in.list(ToNode.MAX_ITEMS, PartitionHeight::read));
            case 9 -> new HeadProof(in.i64(), in.u32(), in.optional(CertifiedHeader::read), in.u32(), in.bool());
            case 10 -> new Failed(in.i64(), in.u32(), in.oneOf(QueryError.values()));
            case 11 -> new Pong(in.i64());
            case 12 -> new Status(in.i64(), NodeStatus.read(in));
            case 13 -> new Trimmed(in.i64(), CertifiedCheckpoint.read(in));
            case 14 ->
                new LatestCheckpoint(
                        in.i64(),
                        in.u32(),
                        in.optional(CertifiedCheckpoint::read),
                        in.optional(InclusionProof::read),
                        in.u32());
            case 15 -> new Fetched(in.i64(), in.u32(), in.optional(CertifiedRange::read));
            case 16 -> new SliceTrimmed(SequenceProof.read(in));
            case 17 -> new Leaving();
            case 19 -> new FinalSequence(in.i64(), in.u32(), in.optional(FinalSequenceProof::read), in.bool());
            case 20 -> new EvidenceAccepted(in.i64());
            case 21 -> new ClockReading(in.i64(), in.u64());
            case 22 -> new Missed(in.u8());
            case 24 -> new UnsureHeads(in.i64(), in.list(ToNode.MAX_ITEMS, PartitionHeight::read));
            case SlimFrame.KIND -> SlimFrame.read(in);
            case 30 -> new RecoveryProof(in.i64(), in.optional(SignedRecovery::read));
            case 40 -> Placed.read(in);
            case 41 -> new Standings(in.i64(), MerklePath.read(in), in.list(Group.MAX_SIZE, SignedStanding::read));
            case 42 -> new Grown(in.i64());
            case 43 -> new Ends(in.i64(), TopicEnds.read(in));
            case 44 ->
                new Excerpt(
                        in.i64(),
                        in.u64(),
                        GuestExcerpt.read(in),
                        in.optional(CertifiedCheckpoint::read),
                        in.list(GuestExcerpt.MAX_TOPICS * GrowTopic.MAX_PLACEMENTS, InclusionProof::read),
                        in.bool());
            case 50 -> new HandedKey(in.i64(), in.u16(), in.raw(KeyGrant.WRAPPED_BYTES));
            case 51 -> new WrittenGrant(in.i64(), in.optional(KeyGrant::read));
            case 52 -> new KeyRefused(in.i64(), in.oneOf(KeyRefusal.values()));
            default -> throw new MalformedException("unknown kind of answer");
        };
    }
}
