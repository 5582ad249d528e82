package org.tallystick.client.positions;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The notes by which a group that has moved from another Kafka cluster knows where its unread records are. */
public final class CopyNotes {
    /** Stored with each topic whose producer is known to copy. */
    public static final TableNote ANY_KNOWN_COPY = TableNote.ofCopiedTopic("");

    private CopyNotes() {}

    public static TableNote ofCopiesFrom(String cluster) {
        return TableNote.ofCopiedTopic(cluster + ".*");
    }

    /** If it is not known what has been copied, any topic may have been. */
    public static CompletableFuture<Boolean> mayBeACopy(
            String topic, Function<TableNote, CompletableFuture<Boolean>> isStored) {
        return isStored.apply(TableNote.ofCopiedTopic(topic))
                .thenCombine(isStored.apply(ofCopiesFrom(topic.replaceFirst("\\..*", ""))), Boolean::logicalOr)
                .thenCombine(isStored.apply(ANY_KNOWN_COPY), (isCopy, knowsAny) -> isCopy || !knowsAny);
    }
}
