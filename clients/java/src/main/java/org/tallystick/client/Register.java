package org.tallystick.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.LogQueries.LastWrite;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.FormerKeys;
import org.tallystick.client.positions.StoredValue;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;

/**
 * One named value that an app keeps in the exchange, such as where it has read up to. Thread-safe.
 *
 * <p>The name picks a publisher ID of the app and a partition, and the value is that publisher's last message. So only the
 * app can write it, reading it scans nothing, and a process that writes it fences the one that did before. It is lost if it
 * is not written for as long as the topic's retention.
 */
public final class Register implements StoredValue {
    /** Publisher instances from here on are chosen by names. */
    public static final int FIRST_INSTANCE = 1 << 30;

    private final TallyClient client;
    private final String member;
    private final String topic;
    private final String name;
    private final byte[] key;
    private final long hash;
    private final PublisherId id;
    private final List<CompletableFuture<Void>> awaitingNext = new ArrayList<>();
    private @Nullable Publisher publisher;
    private byte @Nullable [] next;
    private boolean isWriting;
    private int closings;

    /** The version whose write the publisher will name as the one before its own, if that is known. */
    private volatile @Nullable Version followed;

    /** The publisher's last {@link #replace}, unless it has counted since. Any other write would fence it. */
    private volatile @Nullable Version written;

    /** Counts under way. After a loss, one can make the publisher follow another's write of the same number. */
    private final AtomicInteger counting = new AtomicInteger();

    Register(TallyClient client, String name, Kind kind) {
        this(client, client.app(), name, kind);
    }

    /** @param app another app of the client's member only for reading */
    Register(TallyClient client, AppId app, String name, Kind kind) {
        boolean isBrief = kind == Kind.BRIEF || kind == Kind.BRIEF_AND_APP_WIDE;
        boolean isAppWide = kind == Kind.APP_WIDE || kind == Kind.BRIEF_AND_APP_WIDE;
        this.client = client;
        this.member = client.roster().memberName(app.member());
        String holder = TopicCreationRules.registerHolderOf(member, app);
        this.topic = isBrief ? briefTopicOf(holder) : topicOf(holder);
        this.name = name;
        this.key = name.getBytes(StandardCharsets.UTF_8);
        // With the app's name, or every app's register of one name would draw on one partition's budget of IDs.
        this.hash = MerkleTree.leafHash(out -> out.string(app.name()).raw(key)).a();
        this.id = new PublisherId(
                app,
                FIRST_INSTANCE | (hash & (FIRST_INSTANCE - 1)),
                isAppWide ? PublisherId.APP_WIDE : PublisherId.NO_EXPIRY);
    }

    /** Holds the registers of a member's apps. The first write creates it, for that member's apps only. */
    public static String topicOf(String member) {
        return TopicCreationRules.registersOf(member);
    }

    /** The same as {@link #topicOf(String)}, for {@link TallyClient#briefRegister}. */
    public static String briefTopicOf(String member) {
        return TopicCreationRules.briefRegistersOf(member);
    }

    private CompletableFuture<Topic> createTopic() {
        return client.createTopic(TopicCreationRules.forRegisters(topic, member))
                .thenApply(TopicCreation::topic);
    }

    private int partitionIn(Topic found) {
        return (int) ((hash >>> 32) % found.partitionCount());
    }

    /** The value that was last written, as a quorum of members can prove it. */
    public CompletableFuture<Optional<byte[]>> read() {
        return peek().thenApply(version -> Optional.ofNullable(version.value()));
    }

    /** Like {@link #latest}, for a process that is not about to write. It creates no topic. */
    @Override
    public CompletableFuture<Version> peek() {
        return ifTopicExists(
                partition -> lastWriteIn(partition).thenApply(last -> versionOf(last, this::versionOf)),
                Version.withoutValue(0));
    }

    /** A revoked key's message under this ID and another name counts as expired, or it would shut the app out for good. */
    private CompletableFuture<LastWrite> lastWriteIn(TopicPartition partition) {
        return client.lastWriteOf(partition, id).thenCompose(last -> {
            List<Long> keys = last.message()
                    .filter(receipt -> !Arrays.equals(key, receipt.content().key()))
                    .map(receipt -> FormerKeys.of(writerOf(receipt), client.forPositions))
                    .orElse(List.of());
            return FormerKeys.revokedAmong(Set.copyOf(keys), id.app(), client.forPositions)
                    .thenApply(
                            revoked -> revoked.isEmpty() ? last : new LastWrite(last.nextSequence(), Optional.empty()));
        });
    }

    /** Like {@link #countWrites}, but it creates no topic, and costs a {@link #replace} that follows nothing. */
    @Override
    public CompletableFuture<Long> peekAtWrites() {
        return ifTopicExists(partition -> client.nextSequenceOf(partition, id), 0L);
    }

    private <T> CompletableFuture<T> ifTopicExists(
            Function<TopicPartition, CompletableFuture<T>> question, T otherwise) {
        return client.knownTopic(topic)
                .thenCompose(found -> question.apply(new TopicPartition(topic, partitionIn(found))))
                .exceptionallyCompose(error -> StoredValue.isMissing(error)
                        ? CompletableFuture.completedFuture(otherwise)
                        : CompletableFuture.failedFuture(error));
    }

    @Override
    public String topic() {
        return topic;
    }

    /** Like {@link #read}, but no earlier process can write after it, at the price of a write. A process that goes on from the value calls this before its own writes. */
    public CompletableFuture<Optional<byte[]>> takeOver() {
        Supplier<Publisher> writer = publisherUntilClosed();
        return foundOrCreated().thenCompose(found -> takeOver(writer.get())).whenComplete((value, error) -> {
            if (error != null) {
                close();
            }
        });
    }

    /** From then on the log takes this publisher's writes only for as long as no other process has written. */
    private CompletableFuture<Optional<byte[]>> takeOver(Publisher writer) {
        return partition()
                .thenCompose(partition -> writer.takeOver(partition, new Content(key, null, List.of(), null)))
                .thenApply(last -> last.map(this::valueOf));
    }

    private CompletableFuture<Receipt> send(Publisher writer, byte[] value) {
        return partition()
                .thenCompose(partition -> writer.send(
                        OutgoingMessage.of(topic, value).withKey(key).withPartition(partition.partition())));
    }

    private CompletableFuture<Topic> foundOrCreated() {
        return client.knownTopic(topic)
                .exceptionallyCompose(
                        error -> StoredValue.isMissing(error) ? createTopic() : CompletableFuture.failedFuture(error));
    }

    private byte @Nullable [] valueOf(Receipt receipt) {
        if (!Arrays.equals(key, receipt.content().key())) {
            throw new ClientException(
                    Failure.SEQUENCE_CONFLICT,
                    "By a rare chance, '" + name
                            + "' has the same publisher ID as another name of this app in " + topic
                            + ". Choose another name.");
        }
        return receipt.content().value();
    }

    /** Completes once this value, or a later one, is certified. Values that pile up behind a write are skipped. */
    @Override
    public CompletableFuture<Void> write(byte[] value) {
        byte[] copy = value.clone();
        var written = new CompletableFuture<Void>();
        synchronized (this) {
            next = copy;
            awaitingNext.add(written);
            if (isWriting) {
                return written;
            }
            isWriting = true;
        }
        writeNext();
        return written;
    }

    private void writeNext() {
        byte[] value;
        List<CompletableFuture<Void>> waiting;
        Supplier<Publisher> writer;
        synchronized (this) {
            writer = publisherUntilClosed();
            value = next;
            waiting = List.copyOf(awaitingNext);
            next = null;
            awaitingNext.clear();
            isWriting = value != null;
        }
        if (value != null) {
            foundOrCreated().thenCompose(found -> send(writer.get(), value)).whenComplete((receipt, error) -> {
                if (error == null) {
                    waiting.forEach(written -> written.complete(null));
                } else {
                    // It may have been fenced. Values that piled up meanwhile fail too, because writing one
                    // would take the register back before the caller has heard of the other process.
                    close(error);
                    waiting.forEach(written -> written.completeExceptionally(error));
                }
                writeNext();
            });
        }
    }

    private synchronized List<CompletableFuture<Void>> takePiledUp() {
        var piledUp = List.copyOf(awaitingNext);
        awaitingNext.clear();
        next = null;
        return piledUp;
    }

    /** The last under this name and any of the app's keys, for an app-wide register that has never been written to go on from. */
    public CompletableFuture<Optional<FormerValue>> formerValue() {
        return client.forPositions.history().lastValueOf(name);
    }

    /** As a quorum can prove it. It creates the topic if there is none. */
    @Override
    public CompletableFuture<Version> latest() {
        return latest(countWrites(), () -> partition().thenCompose(this::lastWriteIn), this::versionOf)
                .thenApply(this::follow);
    }

    private Version follow(Version version) {
        followed = version;
        return version;
    }

    /**
     * The count and the value must come from one proof, or {@link #replace} could overwrite a value that was never shown. Counting
     * first only tells the publisher which session it has to follow.
     */
    static CompletableFuture<Version> latest(
            CompletableFuture<Long> counted,
            Supplier<CompletableFuture<LastWrite>> lastWrite,
            Function<Receipt, Version> versionOf) {
        return counted.thenCompose(writes -> lastWrite.get()).thenApply(last -> versionOf(last, versionOf));
    }

    private static Version versionOf(LastWrite last, Function<Receipt, Version> versionOf) {
        return last.message().map(versionOf).orElseGet(() -> Version.withoutValue(last.nextSequence()));
    }

    /** The cheapest way to see whether there is a later version. */
    public CompletableFuture<Long> countWrites() {
        Supplier<Publisher> counter = publisherUntilClosed();
        return partition().thenCompose(partition -> countWritesIn(partition, counter.get()));
    }

    private CompletableFuture<Long> countWritesIn(TopicPartition partition, Publisher counter) {
        counting.incrementAndGet();
        return counter.nextSequence(partition).whenComplete((writes, error) -> {
            followed = null;
            written = null;
            counting.decrementAndGet();
        });
    }

    /**
     * Writes only if no other write has followed {@code expected}. Otherwise it fails, even if that write had the same value.
     * After a failure, {@link #close} the register before the next try.
     */
    @Override
    public CompletableFuture<Version> replace(Version expected, byte[] value) {
        // Without the mark, another writer's message with the same value would pass for this one.
        var marked = new Content(
                key, value.clone(), List.of(Header.of("write", UUID.randomUUID().toString())), null);
        Supplier<Publisher> writer = publisherUntilClosed();
        boolean isFollowed = counting.get() == 0 && (expected.equals(followed) || expected.equals(written));
        return (isFollowed ? partition() : requireNotLost(expected).thenCompose(any -> partition()))
                .thenCompose(partition ->
                        writer.get().send(new OutgoingMessage(topic, partition.partition(), expected.writes(), marked)))
                .thenApply(receipt -> {
                    Version own = versionOf(receipt);
                    written = own;
                    return own;
                });
    }

    /** A recovery can lose a write, and another can then take its number. */
    private CompletableFuture<Void> requireNotLost(Version expected) {
        return latest().thenAccept(found -> {
            boolean isSame = found.offset() == expected.offset()
                    && found.timeMillis() == expected.timeMillis()
                    && Arrays.equals(found.value(), expected.value());
            boolean isExpired = found.offset() < 0;
            if (found.writes() == expected.writes() && !isSame && !isExpired) {
                throw new ClientException(
                        Failure.SEQUENCE_CONFLICT,
                        "A recovery has lost that version of '" + name
                                + "', and another write has taken its place. Nothing" + " was written. Read it again.");
            }
        });
    }

    /** The value of an earlier version. Empty if it has expired. */
    @Override
    public CompletableFuture<Optional<byte[]>> valueAt(long offset) {
        return partition()
                .thenCompose(partition -> client.receiptOfLogged(partition, offset))
                .thenApply(found -> found.map(this::valueOf));
    }

    /** The group of nodes that holds it. */
    @Override
    public CompletableFuture<Integer> group() {
        return foundOrCreated().thenApply(found -> found.groupOf(partitionIn(found)));
    }

    private CompletableFuture<TopicPartition> partition() {
        return foundOrCreated().thenApply(found -> new TopicPartition(topic, partitionIn(found)));
    }

    private Version versionOf(Receipt receipt) {
        return new Version(
                receipt.sequence() + 1,
                receipt.offset(),
                receipt.timeMillis(),
                receipt.proof().batch().recovery(),
                valueOf(receipt),
                writerOf(receipt));
    }

    private static Credential writerOf(Receipt receipt) {
        return new Credential(
                receipt.publisher().app(), receipt.proof().authorship().issuerSignature());
    }

    /** Work from before {@link #close} must not open a publisher, whose new session would overtake the process that has fenced the last. */
    private synchronized Supplier<Publisher> publisherUntilClosed() {
        int closingsThen = closings;
        return () -> {
            synchronized (this) {
                if (closings != closingsThen) {
                    throw closedFirst();
                }
                return publisher();
            }
        };
    }

    private ClientException closedFirst() {
        return new ClientException(Failure.CLOSED, "The register '" + name + "' was closed before this was sent.");
    }

    synchronized Publisher publisher() {
        if (publisher == null) {
            publisher = client.newPublisher(PublisherOptions.DEFAULT
                    .withId(id.instance(), id.expiresAtMillis())
                    .withCompression(Compression.LZ4));
        }
        return publisher;
    }

    /** Does not wait for writes, and fails those that are not confirmed. */
    @Override
    public void close() {
        close(closedFirst());
    }

    private void close(Throwable why) {
        Publisher open;
        List<CompletableFuture<Void>> piledUp;
        synchronized (this) {
            closings++;
            piledUp = takePiledUp();
            open = publisher;
            publisher = null;
            followed = null;
            written = null;
        }
        if (open != null) {
            open.abort();
        }
        piledUp.forEach(written -> written.completeExceptionally(why));
    }
}
