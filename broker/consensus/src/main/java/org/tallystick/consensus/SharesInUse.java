package org.tallystick.consensus;

import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.intake.DiskShares;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GovernanceShares;
import org.tallystick.ledger.governance.Limit;

/** How much one member has used of its shares of this group's disks, of its allowance there for registers, and of the governance log for its apps and its authority. */
public record SharesInUse(Share disk, Share registers, Share governanceByApps, Share governanceByAuthority) {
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
                new Share(log.usedBytes(name, true, wallMillis), log.shareBytes(name, true)));
    }
}
