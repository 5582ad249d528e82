package org.tallystick.simulator.app;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.governance.Topic;

/** One message that an application has published. */
public final class Publication {
    final String text;
    final Topic topic;
    final int partitionIndex;
    final int paddingBytes;

    @Nullable
    Receipt receipt;

    boolean hasExpired;

    Publication(String text, Topic topic, int partitionIndex, int paddingBytes) {
        this.text = text;
        this.topic = topic;
        this.partitionIndex = partitionIndex;
        this.paddingBytes = paddingBytes;
    }

    /** True if the application was told that it is logged, but too long ago for a receipt. */
    public boolean hasExpired() {
        return hasExpired;
    }

    public boolean isAcknowledged() {
        return receipt != null;
    }

    public Receipt receipt() {
        return Objects.requireNonNull(receipt, "not acknowledged");
    }

    int partition() {
        return topic.partitionId(partitionIndex);
    }

    OutgoingMessage message() {
        return OutgoingMessage.of(topic.name(), new byte[paddingBytes])
                .withKey(text.getBytes(StandardCharsets.UTF_8))
                .withPartition(partitionIndex);
    }
}
