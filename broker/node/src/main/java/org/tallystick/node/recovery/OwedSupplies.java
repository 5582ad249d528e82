package org.tallystick.node.recovery;

import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.log.LevelRule;

/**
 * Which reports count only together with a supply. P1: a report from an empty folder says nothing of one that was moved aside, which may
 * hold the only copy of any log.
 */
final class OwedSupplies {
    private OwedSupplies() {}

    /** Below level 4 an empty folder that has taken cold history looks like any other. */
    static boolean isOwedFor(NodeReport report) {
        return report.needsASupply() || !showsFourthLevel(report);
    }

    /** Unless one does, other members may run a release that cannot read the newer parts of reports and supplies. */
    static boolean showsFourthLevel(NodeReport report) {
        return report.claims().stream()
                .anyMatch(claim -> claim.head() != null
                        && LevelRule.REPORTS_SHOW_THEIR_FOLDER.holdsAt(
                                claim.head().header().level()));
    }

    /** The report of an empty or restored folder that has taken cold history, or of any beside one that was set aside. */
    static NodeReport needingASupply(NodeReport report) {
        return new NodeReport(
                report.group(),
                report.member(),
                report.number(),
                report.counter(),
                report.claims(),
                report.enacted(),
                report.lastPlaced(),
                report.children(),
                report.unreadable(),
                report.holes(),
                report.approved(),
                showsFourthLevel(report));
    }
}
