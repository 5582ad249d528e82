package org.tallystick.client;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.PositionKeeper;
import org.tallystick.ledger.governance.Topic;

/**
 * Where a named reader of this app goes on, kept in the exchange. The positions belong to the member's and the app's names, and the
 * app's Kafka consumer group of that name has the same ones. The process that has resumed last may save them. Thread-safe.
 *
 * <p>From {@link #resume} or a save until it is closed, it keeps them from expiring.
 */
public final class SavedPositions implements AutoCloseable {
    private static final Duration GIVE_BACK_WAIT = Duration.ofSeconds(2);

    private final TallyClient client;
    private final PositionKeeper keeper;

    SavedPositions(TallyClient client, String group, @Nullable Consumer<PositionWarning> onWarning) {
        this.client = client;
        this.keeper = new PositionKeeper(client.forPositions, group, onWarning);
    }

    public CompletableFuture<Bookmarks> load() {
        return keeper.load();
    }

    /**
     * Takes the positions over from any earlier process, and reads every partition of a topic from where it was saved, or else from {@code
     * otherwise}. It saves that start. If it did not, a partition that stays quiet would start at a later end next time, and skip what came
     * between. For that reason too, a partition that is added after the reader's first start is read from its beginning.
     *
     * <p>It fails with {@link Failure#POSITION_EXPIRED} if this reader's positions have expired or are not in the log, and {@code otherwise}
     * is the end or the latest checkpoint. Any other start is then taken, with a {@link PositionWarning}.
     *
     * <p>It fails with {@link Failure#FENCED} while a shared group or Kafka's consumers read the topic under this name. The subscriber
     * pauses whenever it has been unable to renew its lease on that name for 20 s.
     */
    public CompletableFuture<Void> resume(Subscriber subscriber, Topic topic, Start otherwise) {
        return keeper.resume(new SubscriberForPositions(subscriber), topic, otherwise);
    }

    /**
     * Completes once they, or later ones, are certified. Other partitions keep theirs. If a save fails, so do those that have piled up
     * behind it.
     *
     * <p>It fails with {@link Failure#FENCED} if another process has taken the positions over. A reader that has resumed can then save
     * only once it has resumed again. For any other, the next save takes them back, and keeps what that process has saved.
     */
    public CompletableFuture<Void> save(Collection<Position> positions) {
        return keeper.save(positions);
    }

    /** @throws IllegalArgumentException if one of them could not be loaded or resumed from. Then none is saved */
    public CompletableFuture<Void> save(Map<TopicPartition, Bookmark> bookmarks) {
        return keeper.save(bookmarks);
    }

    /**
     * Does not wait for saves, and fails those that are not confirmed. None of them can undo a save that is made after this. After {@link
     * #resume}, it waits up to two seconds to free the name for other kinds of reader. A client's thread does not wait.
     */
    @Override
    public void close() {
        CompletableFuture<Void> givenBack = keeper.close();
        if (!givenBack.isDone() && client.mayBlock()) {
            CloseWait.atMost(givenBack, GIVE_BACK_WAIT);
        }
    }
}
