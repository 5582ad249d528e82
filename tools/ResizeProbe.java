import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;

/** For tools/resize-run. It publishes until its input ends, prints when each message was sent and how long it took, and reads all back. */
public class ResizeProbe {
    private static final int PARTITIONS = 70;

    public static void main(String[] args) throws Exception {
        Thread untilTheEnd = Thread.startVirtualThread(() -> IO.readln());
        var acks = new ArrayList<CompletableFuture<String>>();
        try (var client = TallyClient.connect(Path.of(args[0]), ClientOptions.DEFAULT)) {
            var publisher = client.newPublisher(PublisherOptions.DEFAULT);
            while (untilTheEnd.isAlive()) {
                long at = System.currentTimeMillis();
                var message = OutgoingMessage.ofText("load", "" + acks.size()).withPartition(acks.size() % PARTITIONS);
                acks.add(publisher.send(message).thenApply(_ -> at + " " + (System.currentTimeMillis() - at)));
                Thread.sleep(5);
            }
            acks.forEach(ack -> System.out.println(ack.join()));
        }
        int[] next = IntStream.range(0, PARTITIONS).toArray();
        int read = 0;
        int misplaced = 0;
        try (var client = TallyClient.connect(Path.of(args[0]), ClientOptions.DEFAULT)) {
            var subscriber = client.newSubscriber();
            subscriber.subscribe("load", Start.beginning()).join();
            for (List<Message> some; !(some = subscriber.poll(Duration.ofSeconds(5))).isEmpty(); read += some.size()) {
                for (Message message : some) {
                    misplaced += Integer.parseInt(message.text()) == next[message.partition()] ? 0 : 1;
                    next[message.partition()] += PARTITIONS;
                }
            }
        }
        System.out.println(acks.size() + " were acknowledged, " + read + " read, and " + misplaced + " out of place.");
        System.exit(read == acks.size() && misplaced == 0 ? 0 : 1);
    }
}
