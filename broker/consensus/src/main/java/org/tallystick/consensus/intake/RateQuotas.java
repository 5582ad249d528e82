package org.tallystick.consensus.intake;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.governance.AgreedLimits;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.rate.TokenBucket;
import org.tallystick.ledger.roster.AppId;

/**
 * Holds each member's apps, and each app, to their agreed bytes a second. Every replica sees all that its group logs, so
 * each keeps the whole account by itself, whatever homes and credentials the traffic comes through.
 *
 * <p>A debt is measured in the time that it takes to pay off. Replicas' accounts differ a little, so each role acts at its
 * own depth of debt: a home first, and only against a lying home the leader, and only against a lying leader the voters.
 *
 * <p>A leader and its voters go only by what that leader has logged. A lying leader can hide its own batches from some replicas,
 * so by the sum over all leaders they would disagree about an honest one, and depose it. The price is that a lying home gets
 * the rate once from each leader.
 *
 * <p>A rate that a member has set for its own app binds only homes. A liar would set one so low that a single slice is a debt of
 * hours, and replicas that missed that slice would disagree with the rest about every leader for as long.
 */
public final class RateQuotas {
    /** This much may be sent in a burst. */
    private static final long HOME_MICROS = Timings.RATE_BURST_MICROS;
    /** Below the leader's, so that nobody blames it for what it rightly drops. */
    private static final long TIMER_MICROS = 2 * HOME_MICROS;

    private static final long LEADER_MICROS = 3 * HOME_MICROS;
    private static final long VOTER_MICROS = 6 * HOME_MICROS;
    /** For so long after a debt has become deep, batches that an honest leader proposed before may still be on their way. */
    private static final long VOTER_GRACE_MICROS = 3 * HOME_MICROS;

    private static final int APPS_BEFORE_PRUNING = 1024;

    /** Each bucket holds no burst and is charged the time that the bytes take at the rate, so its debt is the time to fill it. */
    private final class Account {
        private final TokenBucket logged = TokenBucket.ofTime(0);
        /** What this node's own clients have handed in. It counts at once, so they cannot overshoot by all that is in flight. */
        private final TokenBucket taken = TokenBucket.ofTime(0);

        private final TokenBucket[] loggedBy = TokenBucket.several(env.seat().size(), 1, 0);
        private final long[] deepSince = new long[loggedBy.length];
        private double bytesPerMicro = 1;

        void setRate(long bytesPerSecond) {
            // The bytes that are owed stay the same, so a lower rate makes the debt deeper at a stroke.
            double factor = bytesPerMicro / (bytesPerSecond / 1e6);
            logged.scaleSpent(env.now(), factor);
            taken.scaleSpent(env.now(), factor);
            for (int leader = 0; leader < loggedBy.length; leader++) {
                addToLeader(leader, 0);
                loggedBy[leader].scaleSpent(env.now(), factor);
                noteDepth(leader);
            }
            bytesPerMicro = bytesPerSecond / 1e6;
        }

        long microsWith(int leader) {
            return loggedBy[leader].timeToFill(env.now());
        }

        long worstMicros() {
            return Math.max(logged.timeToFill(env.now()), taken.timeToFill(env.now()));
        }

        /**
         * Apps whose own node is away spread over all the others, and none of those sees what the rest have taken until it is logged.
         * So each supposes that they have taken as much as it has, and together they allow one burst.
         */
        long microsAtThisHome(Slice slice) {
            return slice.member() == env.self()
                    ? worstMicros()
                    : logged.timeToFill(env.now()) + (env.seat().memberCount() - 1) * taken.timeToFill(env.now());
        }

        boolean hasLongBeenDeepWith(int leader) {
            return microsWith(leader) > VOTER_MICROS && env.since(deepSince[leader]) > VOTER_GRACE_MICROS;
        }

        void onTaken(int bytes) {
            taken.spendExactly(env.now(), bytes / bytesPerMicro);
        }

        void onLogged(int leader, int bytes) {
            logged.spendExactly(env.now(), bytes / bytesPerMicro);
            addToLeader(leader, bytes);
            noteDepth(leader);
        }

        private void addToLeader(int leader, int bytes) {
            if (microsWith(leader) <= VOTER_MICROS) {
                deepSince[leader] = env.now();
            }
            loggedBy[leader].spendExactly(env.now(), bytes / bytesPerMicro);
        }

        private void noteDepth(int leader) {
            anyDeepUntil = Math.max(anyDeepUntil, env.now() + microsWith(leader) - VOTER_MICROS);
        }
    }

    private final class Payer {
        final Account account = new Account();
        final Map<String, Account> apps = new HashMap<>();
        final Map<String, Account> ownRates = new HashMap<>();
        final RegisterPace registers = new RegisterPace(env, catalog, shares);
        String name = "";

        /** False while the agreed rate for an app is not below the member's, so that the member's account says it all. */
        boolean hasAppRates;

        boolean hasOwnRates;

        int pruneAt = APPS_BEFORE_PRUNING;

        Account of(AppId app) {

            Account known = apps.get(app.name());
            if (known == null) {
                if (apps.size() >= pruneAt) {
                    apps.values().removeIf(other -> other.worstMicros() == 0);
                    pruneAt = 2 * apps.size() + APPS_BEFORE_PRUNING;
                }
                known = new Account();
                known.setRate(catalog.rules().limit(Limit.APP_RATE, name));
                apps.put(app.name(), known);
            }
            return known;
        }

        /** Null unless the member has set a rate for the app. */
        @Nullable
        Account ownRateOf(Slice slice) {
            if (!hasOwnRates) {
                return null;
            }
            AppId app = slice.publisher().app();
            Long rate = catalog.rules().appRatesOf(name).get(app.name());
            if (rate == null) {
                return null;
            }
            return ownRates.computeIfAbsent(app.name(), _ -> {
                var fresh = new Account();
                fresh.setRate(rate);
                return fresh;
            });
        }
    }

    private final Environment env;
    private final Catalog catalog;
    private final DiskShares shares;
    private final Payer[] payers;
    /** After this no debt is deep, which spares a voter the look at each slice. */
    private long anyDeepUntil = Clock.NEVER;

    public RateQuotas(Environment env, Catalog catalog, DiskShares shares) {
        this.env = env;
        this.catalog = catalog;
        this.shares = shares;
        payers = new Payer[env.seat().size()];
        Arrays.setAll(payers, _ -> new Payer());
    }

    public void onGovernance() {
        AgreedLimits agreedLimits = catalog.rules();
        for (int member = 0; member < payers.length; member++) {
            Payer payer = payers[member];
            payer.name = catalog.roster().memberName(member);
            long rate = agreedLimits.limit(Limit.MEMBER_RATE, payer.name);
            payer.account.setRate(rate);
            long appRate = agreedLimits.limit(Limit.APP_RATE, payer.name);
            payer.hasAppRates = appRate < rate;
            payer.apps.values().forEach(account -> account.setRate(appRate));
            payer.hasOwnRates = !agreedLimits.appRatesOf(payer.name).isEmpty();
            payer.ownRates.forEach((app, account) -> account.setRate(agreedLimits.rateOf(payer.name, app)));
        }
    }

    boolean admitsFromClient(Slice slice, boolean skipsAhead) {
        // What a slice skips may have been refused a moment ago. It would use up the rate, and wait in vain.
        long mostMicros = skipsAhead ? HOME_MICROS / 2 : HOME_MICROS;
        return !isTrueOfEither(slice, account -> account.microsAtThisHome(slice) > mostMicros)
                && !isOverItsOwnRate(slice, mostMicros)
                && payers[slice.member()].registers.admits(slice);
    }

    /** Whether to take a slice from a peer, or to propose one, in a partition with this leader. */
    boolean admitsFor(int leader, Slice slice) {
        return !isTrueOfEither(slice, account -> account.microsWith(leader) > LEADER_MICROS);
    }

    private boolean isOverItsOwnRate(Slice slice, long mostMicros) {
        Account own = payers[slice.member()].ownRateOf(slice);
        return own != null
                && slice.partition() != Catalog.GOVERNANCE_PARTITION
                && own.microsAtThisHome(slice) > mostMicros;
    }

    /** False if {@link #admitsFor} is true of every leader and slice. */
    boolean mayRefusePeers() {
        return env.now() <= anyDeepUntil + VOTER_MICROS - LEADER_MICROS;
    }

    /** True if an honest leader may be dropping this publisher's slices. */
    boolean excuses(int leader, Slice slice) {
        return isTrueOfEither(slice, account -> account.microsWith(leader) > TIMER_MICROS);
    }

    public boolean admitsAll(Batch batch, int leader) {
        for (int i = 0; env.now() <= anyDeepUntil && i < batch.sliceCount(); i++) {
            if (isTrueOfEither(batch.slice(i), account -> account.hasLongBeenDeepWith(leader))) {
                return false;
            }
        }
        return true;
    }

    void onTaken(Slice slice) {
        if (slice.partition() != Catalog.GOVERNANCE_PARTITION) {
            payers[slice.member()].account.onTaken(slice.sizeBytes());
            chargeApp(slice, Account::onTaken);
        }
    }

    /** Only for live traffic. A replica that catches up would charge hours of it at once. */
    public void onLogged(List<Batch> batches, int leader) {
        ObjIntConsumer<Account> charge = (account, bytes) -> account.onLogged(leader, bytes);
        int[] bytesByMember = new int[payers.length];
        for (Batch batch : batches) {
            for (int i = 0; i < batch.sliceCount() && batch.partition() != Catalog.GOVERNANCE_PARTITION; i++) {
                Slice slice = batch.slice(i);
                bytesByMember[slice.member()] += slice.sizeBytes();
                chargeApp(slice, charge);
                payers[slice.member()].registers.onLogged(slice);
            }
        }
        for (int member = 0; member < payers.length; member++) {
            if (bytesByMember[member] > 0) {
                payers[member].account.onLogged(leader, bytesByMember[member]);
            }
        }
    }

    /** The governance log has limits of its own, and a member in debt must still be able to vote. */
    private boolean isTrueOfEither(Slice slice, Predicate<Account> test) {
        Payer payer = payers[slice.member()];
        return slice.partition() != Catalog.GOVERNANCE_PARTITION
                && (test.test(payer.account)
                        || (payer.hasAppRates
                                && test.test(payer.of(slice.publisher().app()))));
    }

    private void chargeApp(Slice slice, ObjIntConsumer<Account> charge) {
        Payer payer = payers[slice.member()];
        if (payer.hasAppRates) {
            charge.accept(payer.of(slice.publisher().app()), slice.sizeBytes());
        }
        Account own = payer.ownRateOf(slice);
        if (own != null) {
            charge.accept(own, slice.sizeBytes());
        }
    }
}
