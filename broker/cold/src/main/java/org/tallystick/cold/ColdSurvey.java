package org.tallystick.cold;

import java.io.IOException;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.storage.history.HoleSurvey;

/**
 * After a start, asks the object store for the end of each stretch that has left the disk. That shows at once if the store is empty, is
 * another one, or has been rolled back, which the audit would find only within its round. Thread-safe.
 */
record ColdSurvey(ColdParts parts) {
    /** Returns false if nothing waits. */
    boolean step() throws IOException {
        HoleSurvey survey = parts.store().holeSurvey();
        return survey.seekNextInCold((partition, height) -> {
            if (parts.bucket().namesFrom(partition, height, 1).stream().noneMatch(name -> name.holds(height))) {
                read(partition, height);
            }
        });
    }

    private void read(int partition, long height) throws IOException {
        try {
            var _ = parts.store().readBatch(partition, height);
        } catch (DamagedHistoryException e) {
            if (e.isOutage()) {
                throw new IOException(e.getMessage(), e);
            }
            parts.refill(partition, height - 1, height);
        }
    }
}
