package org.tallystick.consensus;

import java.util.HashMap;
import java.util.Map;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.intake.DiskShares;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GovernanceShares;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.RowStock;
import org.tallystick.ledger.governance.SetAppBytes;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowKey;

/** How much one member has used of its shares of this group's disks, of its allowance there for registers, and of the governance log for its apps and its authority. */
public record SharesInUse(
        Share disk,
        Share registers,
        Share governanceByApps,
        Share governanceByAuthority,
        long fullestAppPercent,
        long rowStockPercent) {
    public record Share(long usedBytes, long limitBytes) {}

    static SharesInUse of(int member, Core core, long wallMillis) {
        Catalog catalog = core.partitions().catalog();
        String name = catalog.roster().memberName(member);
        GovernanceShares log = catalog.shares();
        long diskBytes = catalog.rules().limit(Limit.RETAINED_BYTES, name);
        return new SharesInUse(
                new Share(core.holdings().retainedBytes(member), diskBytes),
                new Share(
                        core.holdings().registerBytes(member),
                        DiskShares.registerAllowanceBytes(core.holdings(), member, diskBytes)),
                new Share(log.usedBytes(name, false, wallMillis), log.shareBytes(name, false)),
                new Share(log.usedBytes(name, true, wallMillis), log.shareBytes(name, true)),
                fullestAppPercent(member, core.holdings(), catalog.rules().appBytesOf(name)),
                100 - 100L * catalog.rowStock().rowsLeft(member) / RowStock.ROWS);
    }

    /** The most that any of the member's apps holds of the cap that the member has set for it. */
    private static long fullestAppPercent(int member, Holdings holdings, Map<String, Long> caps) {
        var capsByKey = new HashMap<Long, Long>();
        caps.forEach((app, bytes) -> capsByKey.put(RowKey.nameOf(member, app), bytes));
        long usualCap = caps.getOrDefault(SetAppBytes.EACH_APP, Retention.UNLIMITED);
        return caps.isEmpty()
                ? 0
                : holdings.apps()
                        .filter(app -> RowKey.memberIn(app) == member)
                        .map(app -> 100 * holdings.appBytes(app) / capsByKey.getOrDefault(app, usualCap))
                        .max()
                        .orElse(0);
    }
}
