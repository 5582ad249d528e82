package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Mirrors;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Cursor;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * The one way from a fetcher's subscriptions to the mirrors. A mirror's word never counts: whatever goes wrong, a partition goes back to
 * its subscription as far as it has been verified. These are the rules:
 *
 * <ul>
 *   <li>A reader passes a gap only when no source has the messages ({@link GapSearch}).
 *   <li>It takes what the members have too only from a place that it has pinned or saved, and while that is quick and safe from the
 *       retention ({@link MirroredBacklog}).
 *   <li>It takes nothing until a quorum has named the last recovery, in answer to a question that was put after the partition left its
 *       subscription, and it asks again every ten seconds. A mirror knows of no recovery, and a lost batch keeps its certificate.
 *   <li>A mirror is called false only for what is false. A genuine range that is of no use is {@linkplain
 *       InvalidProofException#isOutdated outdated}, and concerns only its partition.
 * </ul>
 */
final class MirrorReader {
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final Mirrors mirrors;
    private final Scheduler.Alarm tick;
    private final Map<Assignment, MirrorErrand> errands = new LinkedHashMap<>(0);
    private final Map<MirrorAddress, MirrorTurns> turns = new LinkedHashMap<>(0);
    private @Nullable MirrorAddress forBacklogs;

    MirrorReader(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.mirrors = fetcher.route.mirrors();
        this.tick = scheduler.alarm(this::tick);
    }

    /** The clock only says whether to ask how far behind it is. Whatever is in doubt is left to the members. */
    boolean mayHelp(Assignment assignment) {
        Cursor cursor = assignment.cursor;
        return mirrors.areAvailable()
                && scheduler.now() >= assignment.mirrorAgainAtMicros
                && cursor.knowsItsPlace()
                && cursor.placeMillis() >= assignment.mirrorFromMillis
                && (scheduler.wallMillis() - cursor.placeMillis()) > TIMEOUT_MICROS / Scheduler.MILLIS
                && isBeyondDoubt(assignment);
    }

    /** Takes over these, which are not subscribed to, and gives back at once those that are not far behind. */
    void consider(Link member, List<Assignment> some) {
        var backlogs = new ArrayList<MirroredBacklog>();
        some.forEach(assignment -> backlogs.add(new MirroredBacklog(this, scheduler, assignment)));
        backlogs.forEach(backlog -> errands.put(backlog.assignment, backlog));
        tick.setIn(RETRY_MICROS);
        List<Integer> partitions =
                some.stream().map(one -> one.cursor.partition).toList();
        member.ask(id -> new ToNode.HeadQuery(id, partitions), answer -> {
            List<PartitionHeight> heads = answer instanceof ToClient.Heads all ? all.heights() : List.of();
            for (int i = 0; i < backlogs.size(); i++) {
                backlogs.get(i).onHead(member, i < heads.size() ? heads.get(i).height() : 0);
            }
        });
    }

    /** A paused application would be no further on with the members. */
    private void tick() {
        for (MirrorErrand errand : List.copyOf(errands.values())) {
            if (errand instanceof MirroredBacklog backlog) {
                backlog.onWaited(fetcher.isPaused() ? 0 : RETRY_MICROS);
                tick.setIn(RETRY_MICROS);
            }
        }
    }

    /**
     * Whether a mirror may have messages that the reader would miss by a jump to this trim point.
     *
     * @throws InvalidProofException if the member's proof is false
     */
    boolean mayFillGap(Assignment assignment, CertifiedCheckpoint proof, long askedAfter) throws InvalidProofException {
        if (mirrors.areNone() || !assignment.cursor.missesSomeBefore(proof)) {
            return false;
        }
        assignment.cursor.verifyTrimPoint(proof, askedAfter);
        return sourcesOf(assignment)
                        .earliest(
                                assignment.cursor.height(),
                                proof.checkpoint().start().height())
                != null;
    }

    private GapSources sourcesOf(Assignment assignment) {
        GapSources sources = assignment.gapSources;
        if (sources == null || scheduler.now() - sources.searchedAtMicros > MEMORY_MICROS) {
            sources = new GapSources(mirrors.allWellOnesFirst());
            sources.searchedAtMicros = scheduler.now();
            assignment.gapSources = sources;
        }
        return sources;
    }

    /** Takes over one that is not subscribed to, and for which {@link #mayFillGap} holds. */
    void fillGap(Assignment assignment, CertifiedCheckpoint proof, boolean isUnconfirmed) {
        assignment.cursor.startAtGenesisUnlessItKnowsItsPlace();
        var search = new GapSearch(this, scheduler, assignment, sourcesOf(assignment), proof, isUnconfirmed);
        errands.put(assignment, search);
        afterAQuorum(search, search::proceed);
    }

    /** Every errand begins so. The members may also have failed to answer, which {@link #isBeyondDoubt} then shows. */
    void afterAQuorum(MirrorErrand errand, Runnable then) {
        fetcher.recoveryCheck.askAnew(() -> {
            if (runs(errand)) {
                then.run();
            }
        });
    }

    boolean isBeyondDoubt(Assignment assignment) {
        return fetcher.recoveryCheck.known.isSure()
                && !assignment.isTopicUnconfirmed
                && !assignment.unconfirmed.exist();
    }

    /** All backlogs share one connection. Null while the mirrors are left alone. */
    @Nullable
    MirrorAddress mirrorForBacklogs() {
        if (!mirrors.areAvailable()) {
            return null;
        }
        if (forBacklogs == null || !mirrors.isWell(forBacklogs)) {
            forBacklogs = mirrors.allWellOnesFirst().get(0);
        }
        return forBacklogs;
    }

    void ask(MirrorAddress mirror, MirrorErrand errand) {
        turns.computeIfAbsent(mirror, one -> new MirrorTurns(scheduler, trusted, fetcher, one))
                .add(errand);
    }

    boolean reads(Assignment assignment) {
        return !errands.isEmpty() && errands.containsKey(assignment);
    }

    boolean runs(MirrorErrand errand) {
        return errand.equals(errands.get(errand.assignment));
    }

    void proceed() {
        turns.values().forEach(MirrorTurns::proceed);
    }

    void giveBack(MirrorErrand errand) {
        forget(errand.assignment);
        fetcher.add(errand.assignment);
    }

    void forget(Assignment assignment) {
        MirrorErrand errand = errands.isEmpty() ? null : errands.remove(assignment);
        if (errand != null) {
            turns.values().forEach(one -> one.forget(errand));
        }
    }

    /** For when the fetcher subscribes to all anew, or to none. */
    void forgetAll() {
        errands.clear();
        turns.values().forEach(MirrorTurns::close);
    }
}
