package org.tallystick.cli;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    /** Each save is kept for 30 days, so it makes one a second at most. It saves the rest when it ends, on Ctrl-C too. */
    final class Whole implements MessageFeed {
        private static final Duration BETWEEN_SAVES = Duration.ofSeconds(1);
        private static final long SECONDS_AFTER_A_SIGNAL = 10;

        private final Subscriber subscriber;
        private final @Nullable SavedPositions saved;
        private final Map<TopicPartition, Position> unsaved = new HashMap<>();
        private CompletableFuture<Void> lastSave = CompletableFuture.completedFuture(null);
        private long saveAtNanos = System.nanoTime();

        /** @param saved null without a group */
        Whole(Subscriber subscriber, @Nullable SavedPositions saved, Printing printing) {
            this.subscriber = subscriber;
            this.saved = saved;
            if (saved != null) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                    printing.end();
                    onSignal();
                }));
            }
        }

        private synchronized void onSignal() {
            try (saved) {
                beginSave()
                        .exceptionally(_ -> null)
                        .completeOnTimeout(null, SECONDS_AFTER_A_SIGNAL, TimeUnit.SECONDS)
                        .join();
            }
        }

        @Override
        public List<Message> poll(Duration wait) {
            if (hasUnsaved()) {
                Duration untilDue = Duration.ofNanos(saveAtNanos - System.nanoTime());
                List<Message> messages = untilDue.isPositive() ? subscriber.poll(untilDue) : List.of();
                if (!messages.isEmpty()) {
                    return messages;
                }
                saveNow();
                saveAtNanos = System.nanoTime() + BETWEEN_SAVES.toNanos();
            }
            return subscriber.poll(wait);
        }

        @Override
        public boolean wasHeldUp() {
            return subscriber.isHeldUp().join();
        }

        @Override
        public synchronized void save(List<Position> printed) {
            if (saved != null) {
                printed.forEach(at -> unsaved.put(at.topicPartition(), at));
            }
        }

        private synchronized boolean hasUnsaved() {
            return !unsaved.isEmpty();
        }

        private synchronized CompletableFuture<Void> beginSave() {
            if (saved != null && hasUnsaved()) {
                lastSave = saved.save(unsaved.values());
                unsaved.clear();
            }
            return lastSave;
        }

        @Override
        public void close() {
            try (subscriber;
                    saved) {
                saveNow();
            }
        }

        /** A failure is thrown once. If closing threw the very exception that is ending the command, that could not be reported. */
        private void saveNow() {
            try {
                beginSave().join();
            } finally {
                forgetEndedSave();
            }
        }

        private synchronized void forgetEndedSave() {
            if (lastSave.isDone()) {
                lastSave = CompletableFuture.completedFuture(null);
            }
        }
    }

    /** On Ctrl-C too it saves what it has printed, and hands its partitions over. */
    final class Share implements MessageFeed {
        private final GroupSubscriber subscriber;
        private final Thread onSignal;
        private CompletableFuture<Void> lastSave = CompletableFuture.completedFuture(null);
        private boolean hasMoved;

        Share(GroupSubscriber subscriber, Printing printing) {
            this.subscriber = subscriber;
            onSignal = new Thread(() -> {
                printing.end();
                subscriber.close();
            });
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
