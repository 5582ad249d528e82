package org.tallystick.gateway.app;

import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Topic;

/**
 * What a gateway's operator has said about topics.
 *
 * @param commonTopics the common names that it serves although another member owns them, or {@link #ALL}
 * @param publishers those of a new topic whose creator names none, by user or for {@link #ALL}. Without an entry they are the member's apps
 * @param readers likewise
 * @param encrypts whether every new topic is encrypted
 * @param plainTopics those into which frameworks may write secrets although they are not encrypted
 * @param oldEncryptedTopics those from before level 4 that it serves although the library places keys there in its own way, or {@link #ALL}
 * @param partitionsOnFirstUse those of a topic that is created because a client asks for it. With 0, none is
 */
public record TopicPolicy(
        Set<String> commonTopics,
        Map<String, AppSet> publishers,
        Map<String, AppSet> readers,
        boolean encrypts,
        Set<String> plainTopics,
        Set<String> oldEncryptedTopics,
        int partitionsOnFirstUse,
        TimestampLead timestampLead) {
    public static final String ALL = "*";

    private static final Pattern OF_CONNECTORS = Pattern.compile(
            "mm2-(configs|status)\\..*\\.internal|(.*[._-])?(connect-configs|connect-status|mirror-status)");

    public static final TopicPolicy DEFAULT =
            new TopicPolicy(Set.of(), Map.of(), Map.of(), false, Set.of(), Set.of(), 0, TimestampLead.DEFAULT);

    /** For an exchange whose members are all one person's. */
    public static final TopicPolicy LOCAL =
            new TopicPolicy(Set.of(ALL), Map.of(), Map.of(), false, Set.of(), Set.of(), 1, TimestampLead.DEFAULT);

    public TopicPolicy {
        commonTopics = Set.copyOf(commonTopics);
        publishers = Map.copyOf(publishers);
        readers = Map.copyOf(readers);
    }

    /** Whether that is where MirrorMaker and, as a rule, Connect keep their connectors' settings, or errors that may quote those. */
    public static boolean isForConnectors(String topic) {
        return OF_CONNECTORS.matcher(topic).matches();
    }

    /** A Kafka app cannot ask who owns a name, so a rival could otherwise create that app's dead-letter topic first, and read it. */
    boolean serves(Topic topic, String member) {
        // Where it encrypts, its apps count on secrecy, and whoever owns a topic reads it.
        return expectsOwnerOf(topic, member) || (commonTopics.contains(ALL) && !encrypts);
    }

    /** Whether the topic is the member's own, or its name or the operator says that it is another's. */
    boolean expectsOwnerOf(Topic topic, String member) {
        return !topic.isCommon() || topic.owner().equals(member) || commonTopics.contains(topic.name());
    }

    /** Whether what a framework writes there must be free of passwords, and of copies of encrypted records. */
    public boolean keepsSecretsFrom(Topic topic) {
        return !topic.isEncrypted() && !plainTopics.contains(topic.name());
    }

    boolean servesOldEncrypted(String topic) {
        return oldEncryptedTopics.contains(topic) || oldEncryptedTopics.contains(ALL);
    }

    /** For a topic whose creator names no number. */
    public int usualPartitions() {
        return Math.max(1, partitionsOnFirstUse);
    }

    public @Nullable AppSet publishersFor(String user) {
        return publishers.getOrDefault(user, publishers.get(ALL));
    }

    public @Nullable AppSet readersFor(String user) {
        return readers.getOrDefault(user, readers.get(ALL));
    }
}
