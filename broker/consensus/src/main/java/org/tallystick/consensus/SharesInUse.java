package org.tallystick.consensus;

import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GovernanceShares;
import org.tallystick.ledger.governance.Limit;

/** How much one member has used of its shares of this group's disks, and of the governance log for its apps and its authority. */
public record SharesInUse(Share disk, Share governanceByApps, Share governanceByAuthority) {
    public record Share(long usedBytes, long limitBytes) {}

    static SharesInUse of(int member, Catalog catalog, Context context) {
        String name = catalog.roster().memberName(member);
        GovernanceShares log = catalog.shares();
        return new SharesInUse(
                new Share(
                        context.diskShares.retainedBytes(member),
                        catalog.rules().limit(Limit.RETAINED_BYTES, name)),
                new Share(log.usedBytes(name, false, context.wallMillis), log.shareBytes(name, false)),
                new Share(log.usedBytes(name, true, context.wallMillis), log.shareBytes(name, true)));
    }
}
