package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Roster;

/**
 * The exchange's topics: what the governance log adds up to. Nodes and clients replay the same certified batches and so
 * agree. A command that is malformed, repeats a name or exceeds a limit stays in the log and has no effect.
 */
public final class Catalog {
    /** The governance log is an ordinary partition, hosted by group 0. Its records are bare commands. */
    public static final int GOVERNANCE_PARTITION = 0;

    /** Bounds a node's memory, whatever apps ask for. */
    public static final int MAX_PARTITIONS_PER_GROUP = 50_000;

    /** The log is never trimmed and everyone replays it, so each member's apps may add only so much. */
    public static final int MAX_COMMANDS_PER_MEMBER = 20_000;

    /** On average, within one slice. */
    public static final int MAX_COMMAND_BYTES = 512;

    private final Map<String, Topic> byName = new HashMap<>();
    private final NavigableMap<Integer, Topic> byFirstPartition = new TreeMap<>();
    private final int[] partitionsByGroup;
    private ChainHead head;
    private int nextPartition = GOVERNANCE_PARTITION + 1;

    public Catalog(Roster roster) {
        partitionsByGroup = new int[roster.groups().size()];
        head = ChainHead.genesis(roster.exchange(), GOVERNANCE_PARTITION);
    }

    /** Applies the next certified batch, and returns the topics that it created. */
    public List<Topic> apply(Batch batch) {
        if (!head.isFollowedBy(batch.header())) {
            throw new IllegalArgumentException("Governance batch " + batch.height() + " does not follow " + head);
        }
        head = batch.head();
        var created = new ArrayList<Topic>();
        for (Slice slice : batch.slices()) {
            for (byte[] record : slice.records().toList()) {
                parse(record).flatMap(this::create).ifPresent(created::add);
            }
        }
        return created;
    }

    private static Optional<CreateTopic> parse(byte[] record) {
        try {
            return Optional.of(ByteReader.decode(record, CreateTopic::read));
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private Optional<Topic> create(CreateTopic command) {
        int group = emptiestGroup();
        if (byName.containsKey(command.name())
                || partitionsByGroup[group] + command.partitionCount() > MAX_PARTITIONS_PER_GROUP) {
            return Optional.empty();
        }
        var topic = new Topic(
                command.name(),
                nextPartition,
                command.partitionCount(),
                group,
                head.height(),
                command.retention(),
                command.checksSignatures());
        byName.put(topic.name(), topic);
        byFirstPartition.put(topic.firstPartition(), topic);
        partitionsByGroup[group] += topic.partitionCount();
        nextPartition += topic.partitionCount();
        return Optional.of(topic);
    }

    private int emptiestGroup() {
        int emptiest = 0;
        for (int group = 1; group < partitionsByGroup.length; group++) {
            if (partitionsByGroup[group] < partitionsByGroup[emptiest]) {
                emptiest = group;
            }
        }
        return emptiest;
    }

    public ChainHead head() {
        return head;
    }

    public Optional<Topic> topic(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    /** Empty for the governance log, and for a partition not created yet. */
    public Optional<Topic> topicOf(int partition) {
        return partition < nextPartition
                ? Optional.ofNullable(byFirstPartition.floorEntry(partition)).map(Map.Entry::getValue)
                : Optional.empty();
    }

    /** The governance log is kept for ever. */
    public Retention retentionOf(int partition) {
        return topicOf(partition).map(Topic::retention).orElse(Retention.FOREVER);
    }

    /** In the order of their creation. */
    public List<Topic> topics() {
        return List.copyOf(byFirstPartition.values());
    }
}
