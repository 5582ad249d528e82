package org.tallystick.bench.broker.tallystick;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.node.local.ExchangeFolder;

/**
 * Adds their keys to the sampled receipts of encrypted topics, so that the check of the history can read them. {@link TallyClient#open}
 * would verify each first, which would count as the clients' cost.
 */
final class ReceiptOpener {
    private final Map<String, TopicKeys> keysByTopic = new ConcurrentHashMap<>();
    private @Nullable CompletableFuture<?> loaded;

    /** The first caller's client reads the keys of all topics. */
    synchronized CompletableFuture<Void> load(TallyClient client, ExchangeFolder exchange) {
        if (loaded == null) {
            ClientProfile reader = exchange.issue(0, Courier.NAME);
            var holder =
                    new KeyHolder(new Identity(reader.roster(), reader.credential(), reader.keys(), reader.keyring()));
            loaded = client.governance().read(catalog -> {
                catalog.topics().forEach(topic -> keysByTopic.put(topic.name(), new TopicKeys(topic, catalog, holder)));
                return true;
            });
        }
        return loaded.thenAccept(_ -> {});
    }

    Receipt open(Receipt receipt) {
        if (!receipt.isSealed()) {
            return receipt;
        }
        TopicKeys keys = Objects.requireNonNull(keysByTopic.get(receipt.topic()));
        return receipt.openedWith(
                keys.messageKey(SealedRecord.decode(ByteBuffer.wrap(receipt.record())), receipt.origin()));
    }
}
