package org.tallystick.ledger.governance;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.AppId;

/**
 * How much each member and each credential may add to the governance log, which every node and client replays (P9).
 *
 * <p>A member has two shares: one for its apps, and one for its {@link Courier}s, so that no app can use up the room for its own
 * revocation. One credential may use a quarter of its share. What has been used comes back evenly over {@link #RENEWAL}, by the
 * times of the log's batches, and at once when the credential is revoked. A quorum can raise {@link Limit#GOVERNANCE_BYTES}.
 * Shares go by the member's name, so one that takes another's seat starts afresh.
 *
 * <p>All this is a function of the log, so replicas agree on whether a batch fits.
 */
public final class GovernanceShares {
    /** The log is never trimmed, so this is long. It bounds how fast a liar can make the log grow. */
    public static final Duration RENEWAL = Duration.ofDays(365);

    /** Each record counts for this much more than its length, as even an empty one costs every replayer some work. */
    private static final int RECORD_OVERHEAD_BYTES = 64;

    /** Every replayer keeps a proposal and its effects for ever, which takes up to 30 times its length in memory. */
    private static final int PROPOSAL_WEIGHT = 8;

    /** What a signed proposal has besides. An app's request takes as much memory as that would. */
    private static final int BYTES_AROUND_A_CHANGE = 128;

    /** For the header and signature of a slice whose app has the longest name. */
    private static final int MAX_SLICE_OVERHEAD_BYTES = 640;

    private static final int CREDENTIALS_PER_SHARE = 4;

    /** A quarter of it holds the longest {@link Enactment}. No limit goes below it, so the members can always vote again. */
    private static final long MIN_AUTHORITY_BYTES = Limits.MIB;

    /** A proposal of new keys lists a node for each group, which costs about 1 KB. A quarter of this holds that too. */
    private static final long AUTHORITY_BYTES_PER_FURTHER_GROUP = 8 * Limits.KIB;

    /** Bytes that have been used, and come back at one share in each {@link #RENEWAL}. */
    private static final class Usage {
        private double bytes;
        private long asOfMillis;

        double at(long millis, long shareBytes) {
            return Math.max(0, bytes - (double) Math.max(0, millis - asOfMillis) * shareBytes / RENEWAL.toMillis());
        }

        void add(double moreBytes, long millis, long shareBytes) {
            bytes = Math.max(0, at(millis, shareBytes) + moreBytes);
            asOfMillis = millis;
        }

        /** The first time at which it has room for so much, or {@link Long#MAX_VALUE} if the share is too small for that. */
        long roomAtMillis(long wantedBytes, long shareBytes) {
            double excess = bytes + wantedBytes - shareBytes;
            if (excess <= 0) {
                return 0;
            }
            return wantedBytes > shareBytes
                    ? Long.MAX_VALUE
                    : (long) (asOfMillis + Math.ceil(excess * RENEWAL.toMillis() / shareBytes));
        }
    }

    private static final class Account {
        final Usage apps = new Usage();
        final Usage authority = new Usage();
        /** What revocations have given back. It is bounded too, or a liar would issue, pad and revoke without end. */
        final Usage writtenOff = new Usage();
        /** By the app's name, a space and its signing key. Each entry has cost its member a slice. */
        final NavigableMap<String, Usage> credentials = new TreeMap<>();

        Usage shared(boolean isCourier) {
            return isCourier ? authority : apps;
        }
    }

    private final Catalog catalog;
    private final Map<String, Account> accounts = new HashMap<>();

    GovernanceShares(Catalog catalog) {
        this.catalog = catalog;
    }

    public static long costOf(Slice slice) {
        long bytes = slice.sizeBytes();
        for (ByteBuffer record : slice.records().views()) {
            bytes += surchargeFor(record);
        }
        return bytes;
    }

    /** At least what a command counts for, if it is alone in its slice. */
    public static long costOf(byte[] command) {
        return MAX_SLICE_OVERHEAD_BYTES + command.length + surchargeFor(ByteBuffer.wrap(command));
    }

    private static long surchargeFor(ByteBuffer record) {
        return RECORD_OVERHEAD_BYTES
                + switch (record.hasRemaining() ? record.get(record.position()) : 0) {
                    case OpenMotion.TYPE -> (PROPOSAL_WEIGHT - 1L) * record.remaining();
                    case DeletionRequest.TYPE -> (PROPOSAL_WEIGHT - 1L) * (record.remaining() + BYTES_AROUND_A_CHANGE);
                    default -> 0;
                };
    }

    /** The size of the member's share for its authority, or else for its apps. */
    public long shareBytes(String member, boolean isCourier) {
        long limit = catalog.rules().limit(Limit.GOVERNANCE_BYTES, member);
        int furtherGroups = catalog.has(LevelRule.SHARES_FIT_THE_GROUPS)
                ? catalog.roster().groups().size() - 1
                : 0;
        return isCourier
                ? Math.max(MIN_AUTHORITY_BYTES + furtherGroups * AUTHORITY_BYTES_PER_FURTHER_GROUP, limit / 2)
                : limit;
    }

    public long usedBytes(String member, boolean isCourier, long millis) {
        return (long) accountOf(member).shared(isCourier).at(millis, shareBytes(member, isCourier));
    }

    /** The earliest time that a batch may bear in which the app logs so much. It is {@link Long#MAX_VALUE} if waiting is of no use. */
    public long roomAtMillis(AppId app, long costBytes) {
        return roomAtMillis(app, costBytes, costBytes);
    }

    private long roomAtMillis(AppId app, long ofCredentialBytes, long ofMemberBytes) {
        String member = catalog.roster().memberName(app.member());
        Account account = accountOf(member);
        long share = shareBytes(member, Courier.is(app));
        return Math.max(
                account.shared(Courier.is(app)).roomAtMillis(ofMemberBytes, share),
                account.credentials
                        .getOrDefault(keyOf(app), new Usage())
                        .roomAtMillis(ofCredentialBytes, share / CREDENTIALS_PER_SHARE));
    }

    /** For trying out the slices of the batch that would follow the catalog's head. */
    public final class Trial {
        private final long timeMillis;
        private final Map<String, Long> byCredential = new HashMap<>();
        private final long[] byShare = new long[2 * catalog.roster().members().size()];

        private Trial(long timeMillis) {
            this.timeMillis = Math.max(timeMillis, catalog.head().timeMillis());
        }

        /** Counts the slice, unless there is no room for it. */
        public boolean admit(Slice slice) {
            return admit(slice.header().publisher().app(), costOf(slice));
        }

        /** The same, for a slice whose {@link GovernanceShares#costOf cost} is known. */
        public boolean admit(AppId app, long costBytes) {
            String credential = app.member() + " " + keyOf(app);
            int share = 2 * app.member() + (Courier.is(app) ? 1 : 0);
            long ofCredential = byCredential.getOrDefault(credential, 0L) + costBytes;
            if (share >= byShare.length || roomAtMillis(app, ofCredential, byShare[share] + costBytes) > timeMillis) {
                return false;
            }
            byCredential.put(credential, ofCredential);
            byShare[share] += costBytes;
            return true;
        }
    }

    public Trial trial(long timeMillis) {
        return new Trial(timeMillis);
    }

    /** Call it for the batch at the catalog's head, before any of its records takes effect. */
    void charge(List<Slice> slices) {
        long now = catalog.head().timeMillis();
        for (Slice slice : slices) {
            AppId app = slice.header().publisher().app();
            if (app.member() < catalog.roster().members().size()) {
                String member = catalog.roster().memberName(app.member());
                Account account = accountOf(member);
                long share = shareBytes(member, Courier.is(app));
                account.shared(Courier.is(app)).add((double) costOf(slice), now, share);
                account.credentials
                        .computeIfAbsent(keyOf(app), any -> new Usage())
                        .add((double) costOf(slice), now, share / CREDENTIALS_PER_SHARE);
            }
        }
    }

    /** Gives the member back what the revoked credentials have used. */
    void writeOff(Revoke revoke) {
        long now = catalog.head().timeMillis();
        Account account = accountOf(revoke.member());
        boolean isCourier = revoke.app().equals(Courier.NAME);
        long share = shareBytes(revoke.member(), isCourier);
        long mostBytes = shareBytes(revoke.member(), false);
        String prefix = revoke.app() + " " + (revoke.key() == null ? "" : revoke.key());
        Map<String, Usage> revoked = account.credentials.subMap(prefix, prefix + Character.MAX_VALUE);
        for (Usage usage : revoked.values()) {
            double left = Math.max(0, mostBytes - account.writtenOff.at(now, mostBytes));
            double bytes = Math.min(usage.at(now, share / CREDENTIALS_PER_SHARE), left);
            account.writtenOff.add(bytes, now, mostBytes);
            account.shared(isCourier).add(-bytes, now, share);
        }
        revoked.clear();
    }

    private Account accountOf(String member) {
        return accounts.computeIfAbsent(member, any -> new Account());
    }

    private static String keyOf(AppId app) {
        return app.name() + " " + app.keys().signing();
    }
}
