package org.tallystick.cli;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;

/** What `tally subscribe` reads from, and where it saves how far it has come. */
sealed interface MessageFeed extends AutoCloseable {
    List<Message> poll(Duration wait);

    /** Whether the last poll's silence may mean something other than that no message has come. */
    boolean wasHeldUp();

    void save(List<Position> printed);

    @Override
    void close();

    /** @param saved null without a group */
    record Whole(Subscriber subscriber, @Nullable SavedPositions saved) implements MessageFeed {
        @Override
        public List<Message> poll(Duration wait) {
            return subscriber.poll(wait);
        }

        @Override
        public boolean wasHeldUp() {
            return subscriber.isHeldUp().join();
        }

        @Override
        public void save(List<Position> printed) {
            if (saved != null) {
                saved.save(printed).join();
            }
        }

        @Override
        public void close() {
            if (saved != null) {
                saved.close();
            }
            subscriber.close();
        }
    }

    /** On Ctrl-C too it saves what it has printed, and hands its partitions over. */
    final class Share implements MessageFeed {
        private final GroupSubscriber subscriber;
        private final Thread onSignal;
        private CompletableFuture<Void> lastSave = CompletableFuture.completedFuture(null);
        private boolean hasMoved;

        Share(GroupSubscriber subscriber) {
            this.subscriber = subscriber;
            onSignal = new Thread(subscriber::close);
            Runtime.getRuntime().addShutdownHook(onSignal);
        }

        /** A partition that has come in the middle of a wait has not had all of it. */
        @Override
        public List<Message> poll(Duration wait) {
            Set<TopicPartition> before = subscriber.partitions();
            List<Message> messages = subscriber.poll(wait);
            hasMoved = !before.equals(subscriber.partitions());
            return messages;
        }

        @Override
        public boolean wasHeldUp() {
            return hasMoved || subscriber.isHeldUp().join();
        }

        @Override
        public void save(List<Position> printed) {
            lastSave = subscriber.save(printed);
        }

        @Override
        public void close() {
            subscriber.close();
            try {
                Runtime.getRuntime().removeShutdownHook(onSignal);
            } catch (IllegalStateException alreadyShuttingDown) {
                // The hook has closed it too.
            }
            lastSave.join();
        }
    }
}
