package org.tallystick.client.engine.publish;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.MemberClocks;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;

/** The ID that one publisher's new messages go under. Each partition moves on to it by itself: see {@link Sequencer}. */
final class PublisherIds implements Sequencer.Ids {
    /** Longer than clocks differ, and than a partition that has an expired ID's row takes to make the checkpoint. */
    static final long MARGIN_MILLIS = 2 * RowRemoval.GRACE_MILLIS;

    /** A session is its start time in milliseconds times this, plus a random part, so that two are hardly ever equal. */
    private static final int SESSIONS_PER_MILLI = 1 << 16;

    /** These bits of a session are all 0 if its start {@linkplain Seniority#isWitnessedTwice is witnessed twice}. Any other is odd. */
    private static final long DOUBT_BITS = 0xf;

    private final Scheduler scheduler;
    private final MemberClocks clocks;
    private final AppId app;

    /** 0 if the application has chosen the ID. */
    private final long lifeMillis;

    private final boolean isSessionFixed;

    /** The given session, or the random part of a drawn one. */
    private final long sessionPart;

    private final Seniority seniority;

    /** Whether processes of this ID rank by their starts. Those of a register take turns, and the last to begin writing has it. */
    private final boolean ranksByStart;

    private @Nullable PublisherId current;
    private boolean hasReachedLastSession;

    /** A partition's certified time, and the ID that is used there until this client's clock has reached that time. */
    private record Ahead(long timeMillis, PublisherId id) {}

    /** By partition. Only those whose time has expired an ID before this client's clock did. */
    private final Map<Integer, Ahead> ahead = new HashMap<>();

    /** By partition, the latest certified time that this publisher has had to ask for. */
    private final Map<Integer, Long> certifiedMillis = new HashMap<>();

    PublisherIds(Scheduler scheduler, MemberClocks clocks, AppId app, PublisherOptions.Ids choice) {
        this.scheduler = scheduler;
        this.clocks = clocks;
        this.app = app;
        lifeMillis = choice instanceof PublisherOptions.RenewedIds renewed
                ? renewed.life().toMillis()
                : 0;
        current = choice instanceof PublisherOptions.FixedId fixed ? fixed.of(app) : null;
        long givenSession = choice instanceof PublisherOptions.FixedId fixed ? fixed.session() : 0;
        isSessionFixed = givenSession != 0;
        sessionPart = isSessionFixed ? givenSession : scheduler.random().nextInt(SESSIONS_PER_MILLI);
        seniority = new Seniority(scheduler);
        ranksByStart = current != null && !current.isAppWide() && !isSessionFixed;
    }

    /**
     * Renews at half the life, which leaves the other half for the messages that are still on their way. It also renews an ID
     * that was drawn while the clock was so far ahead that no partition would take it now.
     */
    PublisherId current() {
        long nowMillis = scheduler.wallMillis();
        if (current == null || isFarAheadOf(current, nowMillis)) {
            current = newIdAt(nowMillis);
        } else if (areRenewed() && current.isExpiredAt(nowMillis + lifeMillis / 2)) {
            // With the same instance and a later expiry, it takes over the last one's rows.
            current = new PublisherId(app, current.instance(), nowMillis + lifeMillis);
        }
        return current;
    }

    @Override
    public PublisherId current(int partition) {
        Ahead known = ahead.get(partition);
        if (known == null) {
            return current();
        } else if (scheduler.wallMillis() < known.timeMillis) {
            return known.id;
        }
        // A partition numbers from 0 under each ID that it moves to, so it must not come back to this one (P4).
        ahead.remove(partition);
        return current();
    }

    /**
     * P8: a chain's time never falls, so a partition that wrong clocks once dated far ahead takes only IDs that are dated from that
     * time. It must be a certified time, which liars cannot put more than the clock tolerance past an honest clock.
     */
    void onCertifiedTime(int partition, long timeMillis) {
        certifiedMillis.merge(partition, timeMillis, Math::max);
        if (timeMillis > timeIn(partition, scheduler.wallMillis())
                && current(partition).isExpiredAt(timeMillis)) {
            ahead.put(partition, new Ahead(timeMillis, areRenewed() ? newIdAt(timeMillis) : current()));
        }
    }

    /** That reading of the clock, or the partition's time if that is known to be later. */
    long timeIn(int partition, long clockMillis) {
        Ahead known = ahead.get(partition);
        return known == null ? clockMillis : Math.max(clockMillis, known.timeMillis);
    }

    private PublisherId newIdAt(long timeMillis) {
        long renewable = PublisherId.INSTANCES + scheduler.random().nextLong(PublisherId.INSTANCES);
        return new PublisherId(app, renewable, timeMillis + lifeMillis);
    }

    @Override
    public boolean areRenewed() {
        return lifeMillis > 0;
    }

    /** By this client's clock, allowing for others that run ahead of it. */
    boolean mayHaveExpired(PublisherId publisher, int partition) {
        return publisher.isExpiredAt(timeIn(partition, scheduler.wallMillis() + MARGIN_MILLIS));
    }

    /** By this client's clock and a quorum's, allowing for others that run behind. Its own alone may have stepped ahead. */
    @Override
    public boolean hasSurelyExpired(PublisherId publisher, int partition) {
        return hasExpiredBy(clocks.confirmedDateMillis(), publisher, partition);
    }

    /** P2: to leave the ID might let later messages overtake its failed slices, and to stay might be in vain. So a quorum is asked. */
    private boolean isExpiryUnconfirmed(PublisherId publisher, int partition) {
        return hasExpiredBy(clocks.dateMillis(), publisher, partition) && !hasSurelyExpired(publisher, partition);
    }

    private boolean hasExpiredBy(long membersMillis, PublisherId publisher, int partition) {
        long clockMillis = Math.min(scheduler.wallMillis(), membersMillis);
        return publisher.isExpiredAt(timeIn(partition, clockMillis - MARGIN_MILLIS));
    }

    /**
     * P8: a slice under an ID that is not yet valid can be neither logged nor cancelled, and later messages must wait behind it (P2).
     * So nothing is signed under an ID of its own drawing until the members' clocks, or the partition's time, show it to be valid.
     * Nor is anything signed under a chosen ID until they have dated the publisher's start.
     */
    boolean maySignUnder(PublisherId publisher, int partition) {
        if (ranksByStart) {
            if (!seniority.isDated()) {
                clocks.recentTime().ifPresent(seniority::dateBy);
            }
            return seniority.isDated();
        }
        return !areRenewed() || (isValidYet(publisher, partition) && !isExpiryUnconfirmed(publisher, partition));
    }

    private boolean isValidYet(PublisherId publisher, int partition) {
        return clocks.dateMillis() >= validFromMillis(publisher)
                || certifiedMillis.getOrDefault(partition, 0L) >= validFromMillis(publisher);
    }

    boolean mayRankBelowAPredecessor() {
        return seniority.isDisputed();
    }

    void askClocksAbout(PublisherId publisher, int partition, Route route, Runnable whenDone) {
        if (ranksByStart || isExpiryUnconfirmed(publisher, partition)) {
            clocks.askAQuorum(route, whenDone);
        } else {
            clocks.ask(route, validFromMillis(publisher), whenDone);
        }
    }

    private static long validFromMillis(PublisherId publisher) {
        return publisher.expiresAtMillis() - Limits.MAX_PUBLISHER_ID_LIFE_MILLIS;
    }

    /** True for one of its own drawing that is not yet valid at that time, even allowing for clocks that differ. */
    private boolean isFarAheadOf(PublisherId publisher, long timeMillis) {
        return areRenewed() && validFromMillis(publisher) > timeMillis + MARGIN_MILLIS;
    }

    @Override
    public long firstSession() {
        if (isSessionFixed) {
            return sessionPart;
        }
        long session = seniority.startMillis() * SESSIONS_PER_MILLI + sessionPart;
        return seniority.isWitnessedTwice() ? session & ~DOUBT_BITS : inDoubt(session);
    }

    private long inDoubt(long session) {
        return ranksByStart ? session | 1 : session;
    }

    @Override
    public boolean isSessionFixed() {
        return isSessionFixed;
    }

    /**
     * P1: a request must differ from every earlier process's, or the proof of a slice that a recovery has lost would pass for its
     * acknowledgement. A session that was drawn sees to that, so only one that the application has chosen, or the highest, needs a nonce.
     */
    @Nullable
    Digest drawNonce() {
        RandomGenerator random = scheduler.random();
        return isSessionFixed || hasReachedLastSession
                ? new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong())
                : null;
    }

    /** With a random step, so that two processes that overtake the same one do not end up equal. A stolen key may have left an app-wide ID at the
     * highest session, and the app's next key then goes on in that. */
    @Override
    public long sessionAbove(long logged) {
        long session = Math.min(
                SliceHeader.NO_SESSION, inDoubt(logged + 1 + scheduler.random().nextInt(SESSIONS_PER_MILLI)));
        hasReachedLastSession |= session == SliceHeader.NO_SESSION;
        return session;
    }

    @Override
    public void onAcknowledged(long timeMillis) {
        seniority.onAcknowledged(timeMillis);
    }

    @Override
    public boolean isOfASuccessor(long session, long timeMillis, int level) {
        boolean isWitnessedTwice = LevelRule.SESSIONS_SHOW_DOUBT.holdsAt(level) && (session & DOUBT_BITS) == 0;
        return seniority.isBefore(session / SESSIONS_PER_MILLI, isWitnessedTwice, timeMillis);
    }
}
