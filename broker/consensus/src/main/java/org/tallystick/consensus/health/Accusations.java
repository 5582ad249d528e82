package org.tallystick.consensus.health;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.tallystick.consensus.core.Epochs;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Slot;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.proof.Leaf;

/**
 * What this replica holds against whole members, from its own experience. Timers catch a leader one partition at a time,
 * and never catch one that stays just inside them. An accusation alone does nothing: see {@link Peers#isShunned}.
 *
 * <p>Each charge compares a member with the median one, so trouble that all share accuses nobody.
 */
public final class Accusations {
    private static final long WINDOW_MICROS = 1_000_000;

    private static final int SLOW_WINDOWS_IN_A_ROW = 3;

    private static final long SLOW_MARGIN_MICROS = 100_000;

    /** About the longest round trip on Earth. A liar can pose as distant, but gains no more than this. */
    private static final long MAX_DISTANCE_MICROS = 300_000;

    /** A member is accused once it has been timed out of so many partitions, and several times more than is usual. */
    private static final int DEPOSALS = 8;

    private static final int TIMES_USUAL_DEPOSALS = 4;

    private static final long SENTENCE_MICROS = 20_000_000;

    private static final int MAX_DOUBLINGS = 5;

    private static final long FORGIVEN_AFTER_MICROS = 120_000_000;

    private static final class Account {
        // Of the slices that it led to their certificates in this window.
        int slices;
        long totalMicros;
        long worstMicros;

        int slowWindows;

        /** Halved in every window. */
        int deposals;

        long accusedUntil = Clock.NEVER;
        int doublings;

        long equivocations;
    }

    private final Environment env;
    private final Epochs epochs;
    private final Account[] accounts;
    private long windowStartedAt = Clock.NEVER;
    private long usualMeanMicros;

    public Accusations(Environment env, Epochs epochs) {
        this.env = env;
        this.epochs = epochs;
        accounts = new Account[env.seat().size()];
        Arrays.setAll(accounts, _ -> new Account());
    }

    void onCertified(int leader, long tookMicros) {
        Account account = accounts[leader];
        account.slices++;
        account.totalMicros += tookMicros;
        account.worstMicros = Math.max(account.worstMicros, tookMicros);
    }

    /** A member that seemed well has lost a partition for being late, and this replica was among those who asked. */
    void onTimedOut(int leader) {
        int deposals = ++accounts[leader].deposals;
        if (deposals < DEPOSALS || accuses(leader)) {
            return;
        }
        int[] counts = new int[accounts.length];
        for (int member = 0; member < counts.length; member++) {
            counts[member] = accounts[member].deposals;
        }
        Arrays.sort(counts);
        if (deposals
                > TIMES_USUAL_DEPOSALS * counts[counts.length - 1 - env.seat().maxFaulty()]) {
            accuse(leader, "it has been timed out of several partitions");
        }
    }

    /** An honest leader proposes one batch for each view and height, across restarts too: see {@link Partition#mayPropose}. */
    public void onProof(Partition partition, Leaf proven) {
        for (Slot slot : partition.slots()) {
            if (slot.leaf.view() == proven.view()
                    && slot.leaf.height() == proven.height()
                    && !slot.leaf.batchHash().equals(proven.batchHash())) {
                onEquivocated(slot.proposer());
            }
        }
    }

    /** Such a leader need not be late. It can keep two honest replicas in the dark, who must then fetch every batch. */
    private void onEquivocated(int leader) {
        accounts[leader].equivocations++;
        accuse(leader, "it showed this node one batch, and a quorum another");
    }

    long equivocations(int member) {
        return accounts[member].equivocations;
    }

    boolean accuses(int member) {
        return env.now() < accounts[member].accusedUntil;
    }

    /** The median leader's mean in the last window. */
    long usualMeanMicros() {
        return usualMeanMicros;
    }

    /** Judges a window if one has ended. */
    void review(IntToLongFunction roundTripMicros) {
        if (env.since(windowStartedAt) < WINDOW_MICROS) {
            return;
        }
        windowStartedAt = env.now();
        long usualWorst = median(account -> account.worstMicros);
        usualMeanMicros = median(account -> account.totalMicros / account.slices);
        for (int member = 0; member < accounts.length; member++) {
            Account account = accounts[member];
            if (usualWorst >= 0 && account.slices > 0) {
                long distance = Math.min(roundTripMicros.applyAsLong(member), MAX_DISTANCE_MICROS);
                long meanMicros = account.totalMicros / account.slices;
                boolean isSlow = meanMicros > usualWorst + usualWorst / 2 + distance + SLOW_MARGIN_MICROS;
                account.slowWindows = isSlow ? account.slowWindows + 1 : 0;
                if (account.slowWindows >= SLOW_WINDOWS_IN_A_ROW) {
                    accuse(member, "it takes " + meanMicros / 1000 + " ms, where others need " + usualWorst / 1000);
                }
            }
            account.slices = 0;
            account.totalMicros = 0;
            account.worstMicros = 0;
            account.deposals /= 2;
        }
    }

    /** Negative if so few have led anything that liars could set the standard. */
    private long median(ToLongFunction<Account> measure) {
        long[] values = new long[accounts.length];
        int busy = 0;
        for (Account account : accounts) {
            if (account.slices > 0) {
                values[busy++] = measure.applyAsLong(account);
            }
        }
        Arrays.sort(values, 0, busy);
        return busy > 2 * env.seat().maxFaulty() ? values[busy / 2] : -1;
    }

    /** A member that offends again as soon as it is trusted stays out twice as long. */
    private void accuse(int member, String charge) {
        Account account = accounts[member];
        if (member == env.self() || accuses(member)) {
            return;
        }
        boolean isRelapse = env.since(account.accusedUntil) < FORGIVEN_AFTER_MICROS;
        account.doublings = isRelapse ? Math.min(account.doublings + 1, MAX_DOUBLINGS) : 0;
        account.accusedUntil = env.now() + (SENTENCE_MICROS << account.doublings);
        account.slowWindows = 0;
        env.effects()
                .note("This node asks that " + epochs.roster().memberName(member) + " lead nothing for a while: "
                        + charge + ".");
    }
}
