package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Names;

/**
 * What the governance log says to one guest, which may not read that log. It is a member's word. Honest members with the same log
 * write the same bytes, so a guest believes it by counting equal answers.
 *
 * @param isExpired by the member's clock
 * @param recovery the last of group 0 that the log states
 * @param grownAtHeight the last at which any topic got partitions
 * @param topics those in which it has a right, by name. Their lists name the guest, or nobody
 * @param revocations its own if it is revoked, and otherwise those of other credentials with its name, oldest first
 * @param charters of all added groups
 * @param recoveries from level 5, each group's last that has been recorded. A saved position may be lost only for a while after one
 */
public record GuestExcerpt(
        boolean isExpired,
        int recovery,
        long grownAtHeight,
        List<Topic> topics,
        List<Revocation> revocations,
        List<Charter> charters,
        List<RecoveryLog.Dated> recoveries)
        implements Encodable {
    private static final int EXPIRED = 1;
    private static final int HAS_RECOVERIES = 2;

    /** Those that are granted, and the two for its registers. */
    public static final int MAX_TOPICS = GuestRights.MAX_TOPICS_OF_A_GUEST + 2;

    /** @param voidIssuers how many of the member's authority keys were void at that height */
    public record Revocation(Revoke revoke, long height, int voidIssuers) implements Encodable {
        static Revocation read(ByteReader in) {
            return new Revocation(Revoke.read(in), in.u64(), in.u32());
        }

        @Override
        public void write(ByteWriter out) {
            out.put(revoke).i64(height).u32(voidIssuers);
        }
    }

    public GuestExcerpt {
        topics = List.copyOf(topics);
        revocations = List.copyOf(revocations);
        charters = List.copyOf(charters);
        recoveries = List.copyOf(recoveries);
    }

    /** What one member's word is good for: the topics, whose placements it must prove. */
    public GuestExcerpt withTopicsOnly() {
        return new GuestExcerpt(false, recovery, 0, topics, List.of(), List.of(), List.of());
    }

    public static GuestExcerpt read(ByteReader in) {
        int flags = in.u8();
        MalformedException.require(flags <= (EXPIRED | HAS_RECOVERIES), "an excerpt has an unknown flag");
        var excerpt = new GuestExcerpt(
                (flags & EXPIRED) != 0,
                in.u32(),
                in.u64(),
                in.list(MAX_TOPICS, GuestExcerpt::readTopic),
                in.list(Integer.MAX_VALUE, Revocation::read),
                in.list(Integer.MAX_VALUE, Charter::read),
                (flags & HAS_RECOVERIES) != 0 ? in.list(Integer.MAX_VALUE, RecoveryLog.Dated::read) : List.of());
        MalformedException.require(flags == excerpt.flags(), "an excerpt has an empty list of recoveries");
        return excerpt;
    }

    private int flags() {
        return (isExpired ? EXPIRED : 0) | (recoveries.isEmpty() ? 0 : HAS_RECOVERIES);
    }

    private static Topic readTopic(ByteReader in) {
        List<Placement> placements = in.list(GrowTopic.MAX_PLACEMENTS, Placement::read);
        MalformedException.require(!placements.isEmpty(), "a topic has no placement");
        int count = 0;
        for (Placement placement : placements) {
            MalformedException.require(
                    placement.firstIndex() == count
                            && placement.topic().equals(placements.get(0).topic())
                            && !placement.isEncrypted(),
                    "these are not the placements of one plain topic");
            count = placement.endIndex();
        }
        long createdAtHeight = in.u64();
        Retention retention = Retention.read(in);
        boolean checksSignatures = in.bool();
        boolean isCompacted = in.bool();
        String creator = in.string(Names.MAX_LENGTH);
        String owner = in.string(Names.MAX_LENGTH);
        Names.require(creator);
        Names.require(owner);
        var access = new Access(AppSet.read(in), AppSet.read(in));
        return new Topic(
                placements.get(0).topic(),
                placements,
                createdAtHeight,
                retention,
                checksSignatures,
                isCompacted,
                creator,
                owner,
                access,
                false);
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(flags()).u32(recovery).i64(grownAtHeight).u32(topics.size());
        for (Topic topic : topics) {
            out.list(topic.placements()).i64(topic.createdAtHeight()).put(topic.retention());
            out.bool(topic.checksSignatures()).bool(topic.isCompacted());
            out.string(topic.creator()).string(topic.owner());
            out.put(topic.access().publishers()).put(topic.access().readers());
        }
        out.list(revocations).list(charters);
        if (!recoveries.isEmpty()) {
            out.list(recoveries);
        }
    }
}
