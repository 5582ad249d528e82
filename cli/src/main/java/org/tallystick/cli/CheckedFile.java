package org.tallystick.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.Exhibit;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.PeriodEdges;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.roster.Roster;

/** One reading of a file, with the keys that lie beside it. */
record CheckedFile(FileVerdict verdict, Exhibit exhibit) {
    /**
     * @param onBytes hears of each further part that has been checked
     * @param onMessage hears of each message, opened if there is its key. Only the verdict says whether that counts
     * @throws MalformedException if the keys are damaged
     */
    static CheckedFile read(
            Path file,
            Roster roster,
            PeriodEdges edges,
            LongConsumer onBytes,
            @Nullable Consumer<ProvenMessage> onMessage)
            throws IOException {
        Path keyFile = ExportKeys.besides(file);
        try (InputStream in = Files.newInputStream(file);
                ExportKeys keys = Files.isRegularFile(keyFile) ? new ExportKeys(keyFile) : null) {
            var reading = new Reading(edges.watch(), keys, onBytes, onMessage);
            FileVerdict verdict = ProofFiles.checkTelling(in, roster, reading);
            reading.onProgress(file.toFile().length());
            if (reading.wrongKey != null) {
                throw reading.wrongKey;
            }
            if (onMessage != null && verdict instanceof FileVerdict.WithReceipt of) {
                onMessage.accept(of.message());
            }
            return new CheckedFile(verdict, reading.watch.exhibitOf(file, verdict, keys != null));
        }
    }

    private static final class Reading implements ProofFiles.Listener {
        private final PeriodEdges.Watch watch;
        private final @Nullable ExportKeys keys;
        private final LongConsumer onBytes;
        private final @Nullable Consumer<ProvenMessage> onMessage;
        private @Nullable MalformedException wrongKey;
        private long counted;

        Reading(
                PeriodEdges.Watch watch,
                @Nullable ExportKeys keys,
                LongConsumer onBytes,
                @Nullable Consumer<ProvenMessage> onMessage) {
            this.watch = watch;
            this.keys = keys;
            this.onBytes = onBytes;
            this.onMessage = onMessage;
        }

        @Override
        public void onProgress(long bytes) {
            onBytes.accept(bytes - counted);
            counted = bytes;
        }

        @Override
        public void onBatch(Batch batch) {
            watch.onBatch(batch);
        }

        @Override
        public boolean wantsMessages() {
            return wrongKey == null && (keys != null || onMessage != null);
        }

        @Override
        public void onMessage(ProvenMessage message) throws IOException {
            try {
                ProvenMessage opened = keys == null ? message : keys.open(message);
                if (onMessage != null) {
                    onMessage.accept(opened);
                }
            } catch (MalformedException e) {
                wrongKey = Objects.requireNonNullElse(wrongKey, e);
            }
        }
    }
}
