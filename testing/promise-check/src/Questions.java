import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Utils;
import org.tallystick.client.*;
import org.tallystick.client.model.*;
import org.tallystick.ledger.log.ChainHead;

/** Uses the library as its guide does, until the load stops. It prints what the guide promises beside what it got. */
final class Questions extends NativeClient {
    private static final String TOPIC = "questions", KEYED = "keyed";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final int MIB = 1 << 20, KEYED_PARTITIONS = 5;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TallyClient client;

    Questions(Run run) throws Exception {
        super(run);
        client = connect(0, 0, options.withHome(run.number("home", 0)).withRequestTimeout(Duration.ofSeconds(90)));
    }

    void ask() throws Exception {
        client.createTopic(TOPIC, 1).join();
        client.createTopic(KEYED, KEYED_PARTITIONS).join();
        for (int round = 0; run.rate() > 0; round++) {
            var settings = PublisherOptions.DEFAULT.withInstance(1).withCompression(Compression.values()[round % 3]);
            resend(settings);
            try (Publisher publisher = client.newPublisher(settings)) {
                sendByKey(publisher);
                sendAndRead(publisher);
            }
            run.log("ROUND " + round);
            Thread.sleep(300);
        }
    }

    private void note(String promise, Object expected, Object got) {
        run.log("ASKED " + promise + "\t" + expected + "\t" + got);
    }

    /** What the call gives, or else its failure. In an outage, the guide lets a gap be the cause of an unknown outcome. */
    private static Object outcomeOf(Supplier<Object> call) {
        try {
            return call.get();
        } catch (CompletionException | ClientException error) {
            ClientException failure = failureOf(error);
            return failure.isDueTo(Failure.SEQUENCE_GAP) ? Failure.SEQUENCE_GAP : failure.failure();
        }
    }

    private byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Each send is by a new publisher, as after a restart. */
    private Object offsetOf(PublisherOptions settings, long sequence, byte[] value) {
        try (Publisher publisher = client.newPublisher(settings)) {
            var message = OutgoingMessage.of(TOPIC, value).withPartition(0).withSequence(sequence);
            return outcomeOf(() -> publisher.send(message).join().offset());
        }
    }

    /** The partition has one publisher ID, so each offset equals its sequence number. */
    private void resend(PublisherOptions settings) {
        long next;
        try (Publisher publisher = client.newPublisher(settings)) {
            next = publisher.nextSequence(PARTITION).join();
        }
        byte[] value = bytes(100);
        note("C7", next, offsetOf(settings, next, value));
        note("C8", next, offsetOf(settings, next, value));
        note("C8", Failure.SEQUENCE_CONFLICT, offsetOf(settings, next, bytes(100)));
        note("C8", Failure.SEQUENCE_GAP, offsetOf(settings, next + 1_000_000, value));
    }

    private void sendByKey(Publisher publisher) {
        byte[] key = bytes(1 + random.nextInt(20));
        Receipt receipt = publisher
                .send(OutgoingMessage.of(KEYED, bytes(MIB)).withKey(key))
                .join();
        note("C9", Utils.toPositive(Utils.murmur2(key)) % KEYED_PARTITIONS, receipt.partition());
        var tooLarge = OutgoingMessage.of(KEYED, bytes(MIB + 1));
        note("C3", Failure.TOO_LARGE, outcomeOf(() -> publisher.send(tooLarge).join()));
    }

    private void sendAndRead(Publisher publisher) {
        List<Content> contents = List.of(
                new Content(null, null, List.of(), null),
                new Content(new byte[0], new byte[0], List.of(new Header("none", null)), 0L),
                new Content(bytes(9), bytes(50_000), List.of(Header.of("a", "1"), Header.of("a", "2")), 4711L));
        List<Receipt> receipts = publisher.sendTogether(PARTITION, null, contents).stream()
                .map(CompletableFuture::join)
                .toList();
        long first = receipts.getFirst().offset();
        Start start = Start.offset(first);
        Position afterFirst = null;
        for (int i = 0; i < contents.size(); i++) {
            Message message = readOne(start);
            note("C10", first + i, receipts.get(i).offset());
            note("C14", first + i, message.offset());
            note("C9", describe(contents.get(i)), describe(message.content()));
            start = Position.decode(message.positionAfter().encode());
            afterFirst = i == 0 ? message.positionAfter() : afterFirst;
        }
        Position forged = forged(afterFirst);
        note("C14", Failure.DIVERGED, outcomeOf(() -> readOne(forged)));
    }

    /** The same place, with another batch's hash. */
    private Position forged(Position real) {
        ChainHead head = real.batch();
        var other = new ChainHead(
                head.partition(),
                head.height(),
                head.nextOffset(),
                head.timeMillis(),
                head.governanceHeight(),
                readOne(Start.beginning()).chainHash());
        return new Position(PARTITION, real.nextOffset(), other, real.view());
    }

    private Message readOne(Start start) {
        try (Subscriber subscriber = client.newSubscriber()) {
            subscriber.seek(PARTITION, start).join();
            for (; ; ) {
                for (Message message : subscriber.poll(Duration.ofSeconds(1))) {
                    return message;
                }
            }
        }
    }

    private static String describe(Content content) {
        List<String> headers = content.headers().stream()
                .map(header -> header.name() + "=" + Run.hash(header.value()))
                .toList();
        return Run.hash(content.key()) + " " + Run.hash(content.value()) + " " + headers + " "
                + content.timestampMillis();
    }
}
