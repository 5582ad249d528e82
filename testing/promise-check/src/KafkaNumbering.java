import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.PartitionOrder;

/** The record has the exchange's numbers, so that Kafka's clients can be compared with native ones. gateway.md says how they differ. */
final class KafkaNumbering {
    private final Run run;
    private final Map<String, PartitionOrder> orders = new ConcurrentHashMap<>();

    KafkaNumbering(Run run) {
        this.run = run;
    }

    static long inTheLog(long kafkas) {
        return kafkas < 0 ? kafkas : kafkas & ((1L << 48) - 1);
    }

    /** For a partition that exists. In an encrypted topic it waits until the members have shown the order. */
    int inTheLog(String topic, int kafkas) {
        if (!Files.exists(run.dir.resolve("readers-" + topic))) {
            return kafkas;
        }
        while (!orders.containsKey(topic) || orders.get(topic).size() <= kafkas) {
            try (var client = TallyClient.connect(run.dir.resolve("exchange/app1.profile"), ClientOptions.DEFAULT)) {
                orders.merge(
                        topic,
                        client.topic(topic)
                                .thenCompose(client::partitionOrderOf)
                                .join(),
                        (one, other) -> one.size() > other.size() ? one : other);
            } catch (CompletionException unanswered) {
                LockSupport.parkNanos(500_000_000);
            }
        }
        return orders.get(topic).partitionOf(kafkas);
    }
}
