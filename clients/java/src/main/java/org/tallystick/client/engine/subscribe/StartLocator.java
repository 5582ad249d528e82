package org.tallystick.client.engine.subscribe;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.verify.ProvenHead;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;

/** Asks one member where an assignment's offset or time lies, or for the head to wait at if the log is not there yet. */
final class StartLocator {
    private final Fetcher fetcher;
    private final Link link;
    private final Assignment assignment;
    private final ProvenHead newest;

    StartLocator(TrustedRoster trusted, Link link, Assignment assignment) {
        this.fetcher = assignment.fetcher;
        this.link = link;
        this.assignment = assignment;
        this.newest = new ProvenHead(trusted, assignment.cursor.partition);
    }

    void start() {
        assignment.locating = link.ask(newest::question, this::onHead);
    }

    private void onHead(@Nullable ToClient answer) throws InvalidProofException {
        if (answer == null || !isStillNeeded()) {
            return;
        }
        if (!newest.accept(answer)) {
            fetcher.onRefused(assignment, answer);
        } else if (assignment.cursor.waitAt(newest)) {
            fetcher.add(assignment);
            if (newest.isCheckpoint()) {
                fetcher.subscriber.findLastMessages(assignment, newest.positionIn(assignment.cursor.name), () -> {});
            }
        } else {
            assignment.locating = link.ask(assignment.cursor::locateQuestion, this::onLocated);
        }
    }

    private void onLocated(@Nullable ToClient answer) {
        if (answer == null || !isStillNeeded()) {
            return;
        }
        if (answer instanceof ToClient.Located located && located.height() > 0) {
            // Trimming may have moved on since the head was proved, but a claim beyond it could be waited at for ever.
            assignment.cursor.startAtClaimed(
                    Math.min(located.height(), newest.head().height()));
            fetcher.add(assignment);
        } else {
            fetcher.onRefused(assignment, answer);
        }
    }

    private boolean isStillNeeded() {
        return fetcher.readsFrom(link) && fetcher.holds(assignment) && !assignment.cursor.isLocated();
    }
}
