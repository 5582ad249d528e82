package org.tallystick.client.engine;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;

/** Asks one member where a cursor's offset or time lies, or for the head to wait at if the log is not there yet. */
final class StartLocator {
    private final Fetcher fetcher;
    private final Link link;
    private final Cursor cursor;
    private final ProvenHead newest;

    StartLocator(ClientContext clientContext, Link link, Cursor cursor) {
        this.fetcher = cursor.fetcher;
        this.link = link;
        this.cursor = cursor;
        this.newest = new ProvenHead(clientContext, cursor.partition);
    }

    void start() {
        link.ask(newest::question, this::onHead);
    }

    private void onHead(@Nullable ToClient answer) throws InvalidProofException {
        if (answer == null || !isStillNeeded()) {
            return;
        }
        if (!newest.accept(link.member, answer)) {
            fetcher.onRefused(cursor, answer);
        } else if (cursor.wantsNothingUpTo(newest.head())) {
            cursor.startAt(newest.head(), newest.recovery());
            fetcher.add(cursor);
        } else {
            link.ask(cursor::locateQuestion, this::onLocated);
        }
    }

    private void onLocated(@Nullable ToClient answer) {
        if (answer == null || !isStillNeeded()) {
            return;
        }
        if (answer instanceof ToClient.Located located && located.height() > 0) {
            // Trimming may have moved on since the head was proved, but a claim beyond it could be waited at for ever.
            cursor.startAtClaimed(Math.min(located.height(), newest.head().height()));
            fetcher.add(cursor);
        } else {
            fetcher.onRefused(cursor, answer);
        }
    }

    private boolean isStillNeeded() {
        return fetcher.readsFrom(link) && fetcher.holds(cursor) && !cursor.isLocated();
    }
}
