package org.tallystick.client.engine.publish;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.roster.AppId;

/** The ID that one publisher's new messages go under. Each partition moves on to it by itself: see {@link Sequencer}. */
final class PublisherIds implements Sequencer.Ids {
    /** Longer than clocks differ, and than a partition that has an expired ID's row takes to make the checkpoint. */
    static final long MARGIN_MILLIS = 2 * RowRemoval.GRACE_MILLIS;

    /** A session is its start time in milliseconds times this, plus a random part, so that two are hardly ever equal. */
    private static final int SESSIONS_PER_MILLI = 1 << 16;

    private final Scheduler scheduler;
    private final AppId app;

    /** 0 if the application has chosen the ID. */
    private final long lifeMillis;

    private final boolean isSessionFixed;
    private final long firstSession;
    private @Nullable PublisherId current;

    PublisherIds(Scheduler scheduler, AppId app, PublisherOptions.Ids choice) {
        this.scheduler = scheduler;
        this.app = app;
        lifeMillis = choice instanceof PublisherOptions.RenewedIds renewed
                ? renewed.life().toMillis()
                : 0;
        current = choice instanceof PublisherOptions.FixedId fixed ? fixed.of(app) : null;
        long givenSession = choice instanceof PublisherOptions.FixedId fixed ? fixed.session() : 0;
        isSessionFixed = givenSession != 0;
        firstSession = isSessionFixed
                ? givenSession
                : Math.max(1, scheduler.wallMillis()) * SESSIONS_PER_MILLI
                        + scheduler.random().nextInt(SESSIONS_PER_MILLI);
    }

    /** Renews at half the life, which leaves the other half for the messages that are still on their way. */
    @Override
    public PublisherId current() {
        long nowMillis = scheduler.wallMillis();
        if (current == null || (areRenewed() && current.isExpiredAt(nowMillis + lifeMillis / 2))) {
            current = new PublisherId(app, scheduler.random().nextLong(PublisherId.INSTANCES), nowMillis + lifeMillis);
        }
        return current;
    }

    @Override
    public boolean areRenewed() {
        return lifeMillis > 0;
    }

    /** By this client's clock, allowing for others that run ahead of it. */
    boolean mayHaveExpired(PublisherId publisher) {
        return publisher.isExpiredAt(scheduler.wallMillis() + MARGIN_MILLIS);
    }

    /** By this client's clock, allowing for others that run behind it. */
    @Override
    public boolean hasSurelyExpired(PublisherId publisher) {
        return publisher.isExpiredAt(scheduler.wallMillis() - MARGIN_MILLIS);
    }

    @Override
    public long firstSession() {
        return firstSession;
    }

    @Override
    public boolean isSessionFixed() {
        return isSessionFixed;
    }

    /** With a random step, so that two processes that overtake the same one do not end up equal. */
    @Override
    public long sessionAbove(long logged) {
        return logged + 1 + scheduler.random().nextInt(SESSIONS_PER_MILLI);
    }
}
