import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Joins the group "kafka-members" through the gateway at an address, reads so many records of a topic, commits, and never leaves. */
public final class GroupMember {
    public static void main(String[] args) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", args[0],
                "group.id", "kafka-members",
                "auto.offset.reset", "earliest",
                "enable.auto.commit", false,
                "max.poll.records", 1);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of(args[1]));
        for (int left = Integer.parseInt(args[2]); left > 0; ) {
            left -= consumer.poll(Duration.ofSeconds(1)).count();
        }
        consumer.commitSync();
        Runtime.getRuntime().halt(0);
    }
}
