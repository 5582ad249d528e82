package org.tallystick.client.positions;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.crypto.MerkleTree;

/**
 * Names a number that the gateway keeps in a {@link GroupTable} for groups that may have no offset yet.
 *
 * @param part what else it is about, or empty
 */
public record TableNote(Kind kind, String group, String topic, String part) {
    /** In one table. Beyond that the oldest makes way, since groups with throwaway names come in any number. */
    static final int MAX_OF_A_KIND = 2048;

    private static final String FETCHER = "@";

    public enum Kind {
        /** How things stood when the group first asked for its offsets in the topic. */
        FIRST_START('s', MAX_OF_A_KIND),

        /** Where a group that is running has begun. If that was at the end, there are two for each partition in which it has yet to commit. */
        RUN('r', 4 * MAX_OF_A_KIND),

        /** The group's members have begun to read the topic. Only these rows have the names in full, so that they can be listed. */
        TOPIC_READ('t', MAX_OF_A_KIND),

        /** The group comes from another Kafka cluster. */
        MOVED_GROUP('m', MAX_OF_A_KIND),

        /** Clients with that ID move groups. */
        MOVER('v', MAX_OF_A_KIND),

        /** The topic's records are copies from elsewhere. */
        COPIED_TOPIC('c', MAX_OF_A_KIND);

        final String prefix;
        final int most;

        Kind(char letter, int most) {
            this.most = most;
            this.prefix = "\0" + letter;
        }

        String prefixOf(String group) {
            return prefix + hashOf(group);
        }
    }

    /** Its number is the count of partitions. */
    public static TableNote ofFirstStart(String group, String topic) {
        return new TableNote(Kind.FIRST_START, group, topic, "");
    }

    /** The group's members begin at a record of the topic where they have no offset, and not at the end. */
    public static TableNote ofStartsAtARecord(String group, String topic) {
        return new TableNote(Kind.FIRST_START, group, topic, "#");
    }

    /** Like {@link #ofFirstStart}, for the group's present run. */
    public static TableNote ofRun(String group, String topic) {
        return new TableNote(Kind.RUN, group, topic, "");
    }

    /** Its number is one more than the first end at which the group may have begun, as one of Kafka's offsets. */
    public static TableNote ofRunFrom(String group, TopicPartition partition) {
        return new TableNote(Kind.RUN, group, partition.topic(), "#" + partition.partition());
    }

    /** The member for whose ID its number stands has fetched from an end of the partition. While it is in the group, {@link #ofRunFrom} holds. */
    public static TableNote ofFetcher(String group, TopicPartition partition) {
        return new TableNote(Kind.RUN, group, partition.topic(), FETCHER + partition.partition());
    }

    public boolean isOfAFetcher() {
        return kind == Kind.RUN && part.startsWith(FETCHER);
    }

    /** All that the group's present run has in that partition. */
    public static List<TableNote> ofRunIn(String group, TopicPartition partition) {
        return List.of(ofRunFrom(group, partition), ofFetcher(group, partition));
    }

    /** Gateways of level 4 stored this in place of {@link #ofRun}, for a run that had begun at a record of the topic. */
    public static TableNote ofRunFromARecord(String group, String topic) {
        return new TableNote(Kind.RUN, group, topic, "#");
    }

    /** Empty if the names are too long for a row. */
    public static Optional<TableNote> ofTopicRead(String group, String topic) {
        return Optional.of(new TableNote(Kind.TOPIC_READ, group, topic, ""))
                .filter(note -> note.rowName().getBytes(StandardCharsets.UTF_8).length <= GroupTable.MAX_NAME_BYTES);
    }

    /** The note of {@link #ofTopicRead} that a row of this name holds. */
    static Optional<TableNote> topicReadIn(String rowName) {
        String[] parts = rowName.startsWith(Kind.TOPIC_READ.prefix) ? rowName.split(" ", 3) : new String[0];
        return parts.length == 3 ? ofTopicRead(parts[2], parts[1]) : Optional.empty();
    }

    public static TableNote ofMovedGroup(String group) {
        return new TableNote(Kind.MOVED_GROUP, group, "", "");
    }

    public static TableNote ofMover(String clientId) {
        return new TableNote(Kind.MOVER, "", "", clientId);
    }

    public static TableNote ofCopiedTopic(String topic) {
        return new TableNote(Kind.COPIED_TOPIC, "", topic, "");
    }

    /** Which of the app's tables holds it. */
    public int tableIndex() {
        return GroupTable.indexOf(kind == Kind.COPIED_TOPIC ? topic : group);
    }

    static boolean isName(String name) {
        return name.startsWith("\0");
    }

    String rowName() {
        return kind.prefixOf(group) + (kind == Kind.TOPIC_READ ? " " + topic + " " + group : hashOf(topic + part));
    }

    private static String hashOf(String name) {
        return HexFormat.of()
                .toHexDigits(MerkleTree.leafHash(out -> out.string(name)).a());
    }
}
