package org.tallystick.consensus.catchup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Fetches several stripes of a long partition at once, from all peers. One range for each round trip is less than a busy partition gains
 * meanwhile, so a distant replica would never catch up (P7). {@link CatchUp} goes on asking for the next range, so liars can make this
 * slower, and nothing worse.
 */
final class StripeFetcher {
    private static final int MAX_STRIPES_PER_PEER = 3;
    private static final int MAX_STRIPES = 32;
    private static final long MAX_HELD_BYTES = (long) MAX_STRIPES * HistoryServer.REPLY_BYTES;

    private static final class Stripe {
        final int member;
        final long askedAt;
        final Run run;
        final long afterHeight;
        /** A guess, until its range has come. */
        long untilHeight;

        @Nullable
        CertifiedRange range;

        Stripe(int member, long askedAt, Run run, long afterHeight) {
            this.member = member;
            this.askedAt = askedAt;
            this.run = run;
            this.afterHeight = afterHeight;
            untilHeight = afterHeight + run.strideBatches;
        }
    }

    /** The stripes of one partition that has lately filled a range. */
    private static final class Run {
        final Partition partition;
        final TreeMap<Long, Stripe> stripes = new TreeMap<>();
        long strideBatches;
        long filledAt;

        Run(Partition partition) {
            this.partition = partition;
        }

        long firstUncoveredHeight() {
            long height = partition.certifiedHeight();
            for (Stripe stripe : stripes.values()) {
                height = stripe.afterHeight <= height ? Math.max(height, stripe.untilHeight) : height;
            }
            return height;
        }
    }

    private final Environment env;
    private final LongSupplier queryIds;
    private final LinkedHashMap<Partition, Run> runs = new LinkedHashMap<>();
    private final Map<Long, Stripe> openByQuery = new HashMap<>();
    /** By peer, how many stripes it may be asked for at once. */
    private final int[] windows;

    private final int[] open;
    private final long[] promptMicros;

    StripeFetcher(Environment env, LongSupplier queryIds) {
        this.env = env;
        this.queryIds = queryIds;
        windows = new int[env.seat().size()];
        open = new int[windows.length];
        promptMicros = new long[windows.length];
    }

    private static boolean isFull(CertifiedRange range) {
        return range.sizeBytes() >= HistoryServer.REPLY_BYTES / 4
                || range.batches().size() >= Limits.MAX_RANGE_BATCHES / 2;
    }

    /** The peer has supplied a range that this replica needed, so long after it was asked. */
    void onSupplied(Peer peer, Partition partition, CertifiedRange range, long tookMicros) {
        if (!isFull(range) || (runs.size() >= MAX_STRIPES && !runs.containsKey(partition))) {
            return;
        }
        Run run = runs.computeIfAbsent(partition, Run::new);
        // A little overlap costs less than a gap, which takes another round trip.
        long batches = range.batches().size();
        run.strideBatches = batches - batches / 8;
        run.filledAt = env.now();
        promptMicros[peer.member] = HistorySource.promptMicros(peer);
        int change = tookMicros <= promptMicros[peer.member] ? 1 : -1;
        windows[peer.member] = Math.clamp(windows[peer.member] + change, 0, MAX_STRIPES_PER_PEER);
    }

    void ask(Peer peer) {
        while (open[peer.member] < windows[peer.member] && stripeCount() < MAX_STRIPES) {
            Run run = nextRunFor(peer);
            if (run == null) {
                return;
            }
            var stripe = new Stripe(peer.member, env.now(), run, run.firstUncoveredHeight());
            long id = queryIds.getAsLong();
            run.stripes.put(stripe.afterHeight, stripe);
            runs.putLast(run.partition, run);
            openByQuery.put(id, stripe);
            open[peer.member]++;
            var after = new Height(run.partition.id, stripe.afterHeight);
            env.effects().send(peer.member, new HistoryQuery(Purpose.CATCH_UP, id, List.of(after)));
        }
    }

    private @Nullable Run nextRunFor(Peer peer) {
        for (Run run : runs.values()) {
            Peer.Claim claim = peer.claims.get(run.partition.id);
            if (claim != null && claim.latest() > run.firstUncoveredHeight() + run.strideBatches) {
                return run;
            }
        }
        return null;
    }

    private int stripeCount() {
        return runs.values().stream().mapToInt(run -> run.stripes.size()).sum();
    }

    private long heldBytes() {
        return runs.values().stream()
                .flatMap(run -> run.stripes.values().stream())
                .mapToLong(stripe -> stripe.range == null ? 0 : stripe.range.sizeBytes())
                .sum();
    }

    /** Returns false unless it answers a query for a stripe. */
    boolean onReply(Peer peer, HistoryReply reply) {
        Stripe stripe = openByQuery.get(reply.id());
        if (stripe == null || stripe.member != peer.member) {
            return false;
        }
        openByQuery.remove(reply.id());
        open[peer.member]--;
        CertifiedRange range = reply.ranges().isEmpty() ? null : reply.ranges().getFirst();
        if (range == null
                || range.partition() != stripe.run.partition.id
                || range.first().height() > stripe.afterHeight + 1
                || range.last().height() <= stripe.afterHeight
                || heldBytes() >= MAX_HELD_BYTES) {
            giveUp(stripe);
            return true;
        }
        stripe.range = range;
        stripe.untilHeight = range.last().height();
        // A liar that trickles would otherwise be asked for the rest of its stripe again and again.
        windows[peer.member] = isFull(range) && range.first().height() > stripe.afterHeight ? windows[peer.member] : 0;
        if (windows[peer.member] > 0) {
            onSupplied(peer, stripe.run.partition, range, env.since(stripe.askedAt));
        }
        return true;
    }

    private void giveUp(Stripe stripe) {
        stripe.run.stripes.remove(stripe.afterHeight, stripe);
        windows[stripe.member] = 0;
    }

    /** Hands over, in order, the ranges that the certified logs have reached. */
    void drain(BiConsumer<Partition, CertifiedRange> take) {
        for (Run run : List.copyOf(runs.values())) {
            for (Stripe stripe : new ArrayList<>(run.stripes.values())) {
                long certified = run.partition.certifiedHeight();
                if (stripe.untilHeight <= certified || (stripe.range != null && stripe.afterHeight <= certified)) {
                    run.stripes.remove(stripe.afterHeight);
                    if (stripe.range != null && stripe.untilHeight > certified) {
                        take.accept(run.partition, stripe.range);
                    }
                }
            }
        }
    }

    /** Call it once for each heartbeat. */
    void expire() {
        for (Iterator<Stripe> stripes = openByQuery.values().iterator(); stripes.hasNext(); ) {
            Stripe stripe = stripes.next();
            if (env.since(stripe.askedAt) > promptMicros[stripe.member] + Timings.SILENCE_MICROS) {
                stripes.remove();
                open[stripe.member]--;
                giveUp(stripe);
            }
        }
        runs.values().removeIf(run -> env.since(run.filledAt) > Timings.LONGEST_DELAY_MICROS);
    }
}
