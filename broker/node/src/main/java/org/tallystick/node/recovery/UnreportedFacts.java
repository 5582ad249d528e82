package org.tallystick.node.recovery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.GroupTree;

/**
 * What a supply's folders would have stated in reports of their own, where their member's report does not. So a folder counts the same,
 * whether it reports or is supplied (P1).
 *
 * @param reports the hashes of the reports whose floors the supply begins at
 * @param children how many groups follow group 0 directly, by any of the folders
 * @param hasAnUnreadFolder true if one could not be opened, so that nothing shows what it holds
 * @param hasForgotten in a copy of the governance log, true if it is from backups, so that its node may once have had more
 */
record UnreportedFacts(
        List<Digest> reports,
        List<NodeReport.Claim> claims,
        List<PlacementProof> placements,
        int children,
        boolean hasAnUnreadFolder,
        boolean hasForgotten)
        implements Encodable {
    static final UnreportedFacts NONE = new UnreportedFacts(List.of(), List.of(), List.of(), 0, false, false);

    /** Gathers them, folder by folder. */
    static final class Collector {
        private final List<Digest> reports;
        private final Set<Digest> stated = new HashSet<>();
        private final List<NodeReport.Claim> claims = new ArrayList<>();
        private final List<PlacementProof> placements = new ArrayList<>();
        private int children;
        private boolean hasForgotten;

        Collector(List<NodeReport> reports) {
            this.reports = reports.stream().map(NodeReport::digest).toList();
        }

        void leaveOut(NodeReport own) {
            own.claims().forEach(claim -> stated.add(hashOf(claim)));
        }

        /** @param lost the partitions of topics that an earlier recovery has lost */
        void add(StoppedReplica replica, Set<Integer> lost) {
            List<NodeReport.Claim> fresh = replica.claims().stream()
                    .filter(claim -> !lost.contains(claim.partition()) && stated.add(hashOf(claim)))
                    .toList();
            claims.addAll(fresh);
            if (fresh.stream().anyMatch(claim -> claim.partition() == Catalog.GOVERNANCE_PARTITION)) {
                children = Math.max(children, replica.children());
                PlacementProof last = replica.lastPlaced();
                if (last != null) {
                    placements.add(last);
                }
            }
        }

        void noteForgetting() {
            hasForgotten = true;
        }

        UnreportedFacts finish(boolean hasAnUnreadFolder) {
            return new UnreportedFacts(reports, claims, placements, children, hasAnUnreadFolder, hasForgotten);
        }

        private static Digest hashOf(NodeReport.Claim claim) {
            return Sha256.hash(Sha256.Domain.RECOVERY, claim);
        }
    }

    boolean isEmpty() {
        return claims.isEmpty() && !hasAnUnreadFolder && !hasForgotten;
    }

    static UnreportedFacts read(ByteReader in) {
        return new UnreportedFacts(
                in.list(Group.MAX_SIZE, Digest::read),
                in.list(RecoveryPlanner.MAX_FOLDERS * (Catalog.MAX_HOSTED_PER_GROUP + 1), NodeReport.Claim::read),
                in.list(RecoveryPlanner.MAX_FOLDERS, PlacementProof::read),
                Math.min(in.u8(), GroupTree.MAX_CHILDREN),
                in.bool(),
                in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.list(reports)
                .list(claims)
                .list(placements)
                .u8(children)
                .bool(hasAnUnreadFolder)
                .bool(hasForgotten);
    }
}
