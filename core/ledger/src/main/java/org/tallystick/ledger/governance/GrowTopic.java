package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Names;

/**
 * Adds partitions to a topic. An app of its owner may log it as a record by itself, where {@link TopicGrowthRules} allow that. Keys
 * then pick their partitions by the new count, so a key's messages from before and after have no order.
 *
 * @param partitionCount how many it then has in all, so a command that is logged twice adds them once
 * @param groups those that take the new partitions in turn. If there are none, the topic's present groups do
 */
public record GrowTopic(String topic, int partitionCount, List<Integer> groups) implements Change {
    /** With that of its creation. It bounds the proof of a topic, which every client fetches. */
    public static final int MAX_PLACEMENTS = 64;

    static final int TYPE = 29;

    public GrowTopic {
        Names.require(topic);
        MalformedException.require(
                partitionCount >= 1 && partitionCount <= CreateTopic.MAX_PARTITIONS,
                "a topic needs 1 to 10,000 partitions");
        groups = NamedGroups.require(groups);
    }

    public GrowTopic(String topic, int partitionCount) {
        this(topic, partitionCount, List.of());
    }

    /** Two in one motion, or one beside a new topic, could each fit, and not both. */
    @Override
    public String subject() {
        return CreateTopic.SUBJECT;
    }

    @Override
    public int level() {
        return FormatLevel.SECOND;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return TopicGrowthRules.byMotion(this, catalog);
    }

    static GrowTopic read(ByteReader in) {
        in.skip(1);
        return new GrowTopic(in.string(Names.MAX_LENGTH), in.u32(), NamedGroups.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic).u32(partitionCount);
        NamedGroups.write(groups, out);
    }
}
