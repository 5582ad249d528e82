package org.tallystick.ledger.wire;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.KeyPass;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Names;

/** What a client sends a node, one to a frame. docs/reference/client-protocol.md has the rules. */
public sealed interface ToNode extends Encodable {
    /** The largest frame that a node takes from a client. */
    int MAX_FRAME_BYTES = 4 * Limits.MIB;

    /** The most submissions or partitions in one message. */
    int MAX_ITEMS = 4096;

    /** The most partitions that one connection may subscribe to. */
    int MAX_SUBSCRIPTIONS = 16_384;

    /** The most that a mirror sends for one {@link Fetch}, beside its last range, and how many it takes at once on a connection. */
    int MAX_MIRRORED_BYTES = 4 * Limits.MIB;

    int MAX_MIRROR_REQUESTS = 16;

    /** What to send on a connection of that level. A node closes one that brings a request which it does not know. */
    default ToNode forLevel(int level) {
        return this;
    }

    /** Slices of the connection's own app. Each is answered by {@link ToClient.Logged} or {@link ToClient.Refused}. */
    record Publish(List<Submission> submissions) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(1).list(submissions);
        }
    }

    /** Asks for a publisher's latest slice in a partition. Answered by {@link ToClient.Latest}. */
    record SequenceQuery(long id, PublisherId publisher, int partition) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(2).i64(id).put(publisher).u32(partition);
        }
    }

    /** Asks how far an expired ID came in a partition. Answered by {@link ToClient.FinalSequence}. */
    record FinalSequenceQuery(long id, PublisherId publisher, int partition) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(14).i64(id).put(publisher).u32(partition);
        }
    }

    /**
     * Asks for the batches above these heights, now and as they come. It replaces any earlier subscription to the same
     * partitions, so it is also a seek: {@link ToClient.Subscribed} parts the old deliveries from the new.
     */
    record Subscribe(long id, List<PartitionHeight> after) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(3).i64(id).list(after);
        }
    }

    /** Not answered. Deliveries that are already on their way still arrive. */
    record Unsubscribe(List<Integer> partitions) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(4).u32(partitions.size());
            partitions.forEach(out::u32);
        }
    }

    /**
     * Adds to the connection's credit, which starts at 0. A node delivers while the credit is above 0, and takes each
     * range's {@link CertifiedRange#sizeBytes} from it. The last range, and up to four that are being read from
     * the disk, may overdraw it. The governance log is free.
     */
    record Credit(int bytes) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(5).u32(bytes);
        }
    }

    /** Asks which batch holds an offset. Answered by {@link ToClient.Located}. */
    record Locate(long id, int partition, long offset) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(6).i64(id).u32(partition).i64(offset);
        }
    }

    /** Asks how far these partitions are certified. Cheap and unproven. Answered by {@link ToClient.Heads}. */
    record HeadQuery(long id, List<Integer> partitions) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(7).i64(id).u32(partitions.size());
            partitions.forEach(out::u32);
        }
    }

    /**
     * Like {@link HeadQuery}, but the heights also cover what the node has attested, so no quorum's answers leave out an acknowledged
     * batch. A node that may have forgotten that answers with {@link ToClient.UnsureHeads}. Only on a connection of level 3 or later.
     */
    record OwedHeadQuery(long id, List<Integer> partitions) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(16).i64(id).u32(partitions.size());
            partitions.forEach(out::u32);
        }
    }

    /**
     * Like {@link HeadQuery}. For ten seconds, or until the connection's next one, further {@link ToClient.Heads} with its ID then name
     * those that have grown. A node without room for it fails it as busy.
     */
    record Watch(long id, List<Integer> partitions) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(15).i64(id).u32(partitions.size());
            partitions.forEach(out::u32);
        }
    }

    /** Asks for a proof of a partition's newest batch. Answered by {@link ToClient.HeadProof}. */
    record HeadProofQuery(long id, int partition) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(8).i64(id).u32(partition);
        }
    }

    /** Answered at once by {@link ToClient.Pong}, whatever the node's standing. */
    record Ping(long id) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(9).i64(id);
        }
    }

    /** Answered at once by {@link ToClient.ClockReading}, whatever the node's standing. */
    record ClockQuery(long id) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(21).i64(id);
        }
    }

    /**
     * The client uses that member, and holds this connection in reserve. The node ends its subscriptions, acknowledges nothing until
     * it publishes again, and sends {@link ToClient.Missed} whenever it misses that member.
     */
    record StandBy(int member) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(22).u8(member);
        }
    }

    /** Answered by {@link ToClient.Status}, whatever the node's standing. */
    record StatusQuery(long id, boolean withViews) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(10).i64(id).bool(withViews);
        }
    }

    /**
     * Asks for a partition's latest checkpoint. Answered by {@link ToClient.LatestCheckpoint}.
     *
     * @param provenHeight a height whose chain hash the checkpoint should be shown to extend, or 0
     */
    record CheckpointQuery(long id, int partition, long provenHeight) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(11).i64(id).u32(partition).i64(provenHeight);
        }
    }

    /** Asks for the first kept batch whose time is not before this. Answered by {@link ToClient.Located}. */
    record LocateTime(long id, int partition, long timeMillis) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(12).i64(id).u32(partition).i64(timeMillis);
        }
    }

    /**
     * Asks for one range, without a subscription or credit. Answered by {@link ToClient.Fetched} or {@link
     * ToClient.Trimmed}. A range ends at a certificate, so it may stop short of either bound, or run past it.
     *
     * @param untilHeight the range goes no further than the first certificate at or above this. To a mirror, it is the latest height
     *     at which the answer may begin
     */
    record Fetch(long id, int partition, long afterHeight, long untilHeight, int softLimitBytes) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(13).i64(id).u32(partition).i64(afterHeight).i64(untilHeight).u32(softLimitBytes);
        }
    }

    /** Evidence against members of the node's group, which it keeps and passes on. Answered by {@link ToClient.EvidenceAccepted}. */
    record Accuse(long id, Evidence evidence) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(20).i64(id).put(evidence);
        }
    }

    /** Asks for the group's last recovery. Answered by {@link ToClient.RecoveryProof}, whatever the node's standing. */
    record RecoveryQuery(long id) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(30).i64(id);
        }
    }

    /** Asks for the proof of one topic's placement. Answered by {@link ToClient.Placed}. */
    record PlacementQuery(long id, String topic) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(40).i64(id).string(topic);
        }
    }

    /** Like {@link PlacementQuery}, but the answer has no proofs unless the topic has a placement that begins above this ID. */
    record GrowthQuery(long id, String topic, int afterPartition) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(42).i64(id).string(topic).u32(afterPartition);
        }
    }

    /** Asks the node to have its group's members sign their standings over the nonce. Answered by {@link ToClient.Standings}. */
    record StandingsQuery(long id, Digest nonce) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(41).i64(id).put(nonce);
        }
    }

    /** What an app asks of a node that holds its member's secret. One that cannot help answers with {@link ToClient.KeyRefused}. */
    sealed interface KeyRequest extends ToNode {
        long id();

        /** The node checks it under the very roster from which it takes the step. */
        Credential credential();

        KeyPass pass();

        /** A node of an earlier release has no keys, and says so with a pong. */
        @Override
        default ToNode forLevel(int level) {
            return LevelRule.CHAINED_KEYS.holdsAt(level) ? this : new Ping(id());
        }
    }

    /**
     * Asks for the present key of a grant. Answered by {@link ToClient.HandedKey}.
     *
     * @param topic the ID of its first partition
     * @param grant as the grant names its key
     */
    record KeyQuery(long id, Credential credential, KeyPass pass, int topic, TopicKeyId grant) implements KeyRequest {
        @Override
        public void write(ByteWriter out) {
            out.u8(50).i64(id).put(credential).put(pass).u32(topic).put(grant);
        }
    }

    /**
     * Asks the owner's node to write a new topic's first grant. Answered by {@link ToClient.WrittenGrant}.
     *
     * @param topic the ID of its first partition, or 0 to ask only whether the node could
     */
    record GrantQuery(long id, Credential credential, KeyPass pass, int topic, AppSet readers) implements KeyRequest {
        @Override
        public void write(ByteWriter out) {
            out.u8(51).i64(id).put(credential).put(pass).u32(topic).put(readers);
        }
    }

    /** Asks for the node's signed word on how far a topic has come. Answered by {@link ToClient.Ends}. */
    record EndsQuery(long id, String topic, Digest subject) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(43).i64(id).string(topic).put(subject);
        }

        /** A node of an earlier release gives no such word, and says so with a pong. */
        @Override
        public ToNode forLevel(int level) {
            return LevelRule.TOPIC_ENDS.holdsAt(level) ? this : new Ping(id);
        }
    }

    /** A guest asks what the governance log says to it. Answered by {@link ToClient.Excerpt}. No node below level 4 lets a guest connect. */
    record ExcerptQuery(long id) implements ToNode {
        @Override
        public void write(ByteWriter out) {
            out.u8(44).i64(id);
        }
    }

    static ToNode read(ByteReader in) {
        return switch (in.u8()) {
            case 1 -> new Publish(in.list(MAX_ITEMS, Submission::read));
            case 2 -> new SequenceQuery(in.i64(), PublisherId.read(in), in.u32());
            case 3 -> new Subscribe(in.i64(), in.list(MAX_ITEMS, PartitionHeight::read));
            case 4 -> new Unsubscribe(in.list(MAX_ITEMS, ByteReader::u32));
            case 5 -> new Credit(in.u32());
            case 6 -> new Locate(in.i64(), in.u32(), in.u64());
            case 7 -> new HeadQuery(in.i64(), in.list(MAX_ITEMS, ByteReader::u32));
            case 8 -> new HeadProofQuery(in.i64(), in.u32());
            case 9 -> new Ping(in.i64());
            case 10 -> new StatusQuery(in.i64(), in.bool());
            case 11 -> new CheckpointQuery(in.i64(), in.u32(), in.u64());
            case 12 -> new LocateTime(in.i64(), in.u32(), in.u64());
            case 13 -> new Fetch(in.i64(), in.u32(), in.u64(), in.u64(), in.u32());
            case 14 -> new FinalSequenceQuery(in.i64(), PublisherId.read(in), in.u32());
            case 15 -> new Watch(in.i64(), in.list(MAX_ITEMS, ByteReader::u32));
            case 16 -> new OwedHeadQuery(in.i64(), in.list(MAX_ITEMS, ByteReader::u32));
            case 20 -> new Accuse(in.i64(), Evidence.read(in));
            case 21 -> new ClockQuery(in.i64());
            case 22 -> new StandBy(in.u8());
            case 30 -> new RecoveryQuery(in.i64());
            case 40 -> new PlacementQuery(in.i64(), in.string(Names.MAX_LENGTH));
            case 41 -> new StandingsQuery(in.i64(), Digest.read(in));
            case 42 -> new GrowthQuery(in.i64(), in.string(Names.MAX_LENGTH), in.u32());
            case 43 -> new EndsQuery(in.i64(), in.string(Names.MAX_LENGTH), Digest.read(in));
            case 44 -> new ExcerptQuery(in.i64());
            case 50 -> new KeyQuery(in.i64(), Credential.read(in), KeyPass.read(in), in.u32(), TopicKeyId.read(in));
            case 51 -> new GrantQuery(in.i64(), Credential.read(in), KeyPass.read(in), in.u32(), AppSet.read(in));
            default -> throw new MalformedException("unknown kind of client request");
        };
    }
}
