package org.tallystick.simulator.invariant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Checks that one group logs nothing that its publisher had no right to publish. */
public final class RightsAudit {
    /** The promised three seconds, on the slowest clock. */
    private static final long GRACE_MILLIS = 3_600;

    private final World world;
    private final HonestMembers honestMembers;
    private final MessageRecord messageRecord;
    private final Roster founding;
    private Catalog catalog;
    private final GuestsAudit guests;
    /** By member: since when its disk has held each governance height, from height 1 on. */
    private final List<List<Long>> heldSinceMillis = new ArrayList<>();

    RightsAudit(World world, HonestMembers honestMembers, MessageRecord messageRecord, Roster roster) {
        this.world = world;
        this.honestMembers = honestMembers;
        this.messageRecord = messageRecord;
        founding = roster;
        guests = new GuestsAudit(world, this::latest);
        catalog = new Catalog(roster);
        while (heldSinceMillis.size() < SimulatedMembers.MOST) {
            heldSinceMillis.add(new ArrayList<>());
        }
    }

    public GuestsAudit guests() {
        return guests;
    }

    void onDecisionsLost() {
        catalog = new Catalog(founding);
        guests.onDecisionsLost();
    }

    /** The height falls when a disk is lost. */
    void onGovernanceHeld(int member, long height) {
        List<Long> since = heldSinceMillis.get(member);
        while (since.size() > height) {
            since.removeLast();
        }
        while (since.size() < height) {
            since.add(world.trueDateMillis());
        }
    }

    void onCertified(Batch batch) {
        long named = batch.header().governanceHeight();
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            latest().historyOf(batch.partition()).ifPresent(topic -> checkRetention(batch, checkpoint, topic));
        }
        for (Slice slice : batch.slices()) {
            SliceHeader header = slice.header();
            Invariant.ONLY_ALLOWED_PUBLISHERS.require(
                    !forbids(header, named), () -> TraceFormat.slice(header) + " is logged under height " + named);
            Invariant.ONLY_ALLOWED_PUBLISHERS.require(
                    !hasExpired(header, batch.timeMillis()),
                    () -> TraceFormat.slice(header) + " is logged after its guest has expired");
            long lostAt = latest().head().height();
            if (forbids(header, lostAt)) {
                while (forbids(header, lostAt - 1)) {
                    lostAt--;
                }
                world.coverage().count(Milestone.LOGGED_WHILE_LOSING_THE_RIGHT);
                Invariant.LOST_RIGHTS_STAY_LOST.require(
                        hadAQuorumUnawareOf(lostAt, batch),
                        () -> TraceFormat.slice(header) + " was proposed long after its publisher had lost the right");
            }
        }
    }

    /** A trim is judged by the retention at the height that its leader names, so that must not be one long replaced. */
    private void checkRetention(Batch batch, Checkpoint checkpoint, TopicHistory topic) {
        long head = catalog.head().height();
        long lastInForce = head;
        while (lastInForce > 0 && !topic.at(lastInForce).retention().equals(checkpoint.retention())) {
            lastInForce--;
        }
        Invariant.NOTHING_IS_DROPPED_EARLY.require(
                lastInForce == head || hadAQuorumUnawareOf(lastInForce + 1, batch),
                () -> TraceFormat.batch(batch) + " was proposed long after its retention had been replaced");
    }

    private boolean hadAQuorumUnawareOf(long height, Batch batch) {
        long proposedMillis = messageRecord.firstSeenMillis(batch);
        return honestMembers.isQuorumWithLiarsAfter(proposedMillis, member -> {
            List<Long> since = heldSinceMillis.get(member);
            return since.size() < height || since.get((int) height - 1) > proposedMillis - GRACE_MILLIS;
        });
    }

    public @Nullable Topic topicOf(int partition) {
        return latest().topicOf(partition).orElse(null);
    }

    public boolean forbidsNow(SliceHeader slice) {
        return forbids(slice, latest().head().height()) || hasExpired(slice, world.trueDateMillis());
    }

    private static boolean hasExpired(SliceHeader slice, long timeMillis) {
        AppId app = slice.publisher().app();
        return app.isGuest() && app.guestUntilMillis() <= timeMillis;
    }

    /** A client may be told that it is not allowed only if that has been so. */
    public void onForbidden(AppId app, int partition) {
        Invariant.P6_NO_FALSE_FAILURE.require(
                LongStream.rangeClosed(1, latest().head().height()).anyMatch(height -> forbids(app, partition, height)),
                () -> app.name() + " was told that it may not publish");
        world.coverage().count(Milestone.PUBLISHER_FORBIDDEN);
    }

    private boolean forbids(SliceHeader slice, long height) {
        return forbids(slice.publisher().app(), slice.partition(), height);
    }

    private boolean forbids(AppId app, int partition, long height) {
        String member = latest().roster().memberName(app.member());
        if (app.isGuest()) {
            return !guests.has(Right.PUBLISH, app, partition, height);
        }
        List<String> allowed = catalog.historyOf(partition)
                .map(topic -> topic.at(height).access().publishers().entries())
                .orElse(List.of("*"));
        return catalog.revocations().heightOf(member, app) <= height
                || Collections.disjoint(allowed, List.of("*", member, member + "/" + app.name()));
    }

    private Catalog latest() {
        List<Batch> log = messageRecord.log(Catalog.GOVERNANCE_PARTITION);
        log.subList((int) catalog.head().height(), log.size()).forEach(catalog::apply);
        return catalog;
    }
}
