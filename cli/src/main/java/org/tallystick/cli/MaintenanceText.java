package org.tallystick.cli;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.monitor.GroupHealth;
import org.tallystick.node.monitor.HealthSampler;

/** Puts into words what a node's counters say about its disk, its scrub and its rebuilding. */
final class MaintenanceText {
    private MaintenanceText() {}

    static String freeSpace(NodeStatus status) {
        Long free = status.counters().get("disk.free-bytes");
        return free == null ? "?" : Units.BYTES.roughly(free);
    }

    static String standing(NodeStatus status) {
        return HealthSampler.shown(status.standing(), count(status, "partitions.far-behind"))
                .name()
                .toLowerCase(Locale.ROOT)
                .replace('_', ' ');
    }

    static String scrub(NodeStatus status) {
        long partitions = count(status, "scrub.partitions");
        return "round " + (count(status, "scrub.rounds") + 1) + ", "
                + (partitions <= 0 ? 0 : 100 * count(status, "scrub.partitions-done") / partitions) + "%";
    }

    /** The last recovery that more than f of one group's nodes say they have enacted, or 0. */
    static long vouchedRecovery(List<NodeStatus> group, int maxFaulty) {
        return group.stream()
                .map(status -> count(status, "recovery.enacted"))
                .sorted(Comparator.reverseOrder())
                .skip(maxFaulty)
                .findFirst()
                .orElse(0L);
    }

    /**
     * What an operator should know, each as the rest of a sentence about the node. Liars must not have operators sent to a recovery, so
     * a node's word on one counts only if that has taken place.
     *
     * @param recovery the {@link #vouchedRecovery} of its group
     * @param governanceRecovery that of group 0, whose lost decisions any node may hold
     */
    static List<String> remarks(NodeStatus status, long recovery, long governanceRecovery) {
        var remarks = new ArrayList<String>();
        long lost = count(status, "partitions.on-lost-branch");
        long awaited = count(status, "recovery.awaited");
        if (awaited > 0 && awaited <= recovery) {
            remarks.add(
                    "has reported for recovery " + awaited
                            + ", and takes no part until its operator runs `tally recover enact`. See docs/guides/recovery.md.");
        } else if (lost > 0 && Math.max(recovery, governanceRecovery) > 0) {
            remarks.add(String.format(
                    Locale.ROOT,
                    "holds batches that a recovery gave up, in %,d of its partitions, and will never vote there. Its operator"
                            + " stops it, keeps its data folder as the only copy of those, and starts it with an empty one.",
                    lost));
        } else if (GroupHealth.isDiskHung(status)) {
            remarks.add("cannot vote, because a write is waiting for its disk. Check the disk.");
        } else if (status.hasSteppedDown()) {
            remarks.add(
                    "has stepped down, as its disk, CPU or line does not keep up. It votes, but leads nothing and takes no clients.");
        } else if (status.standing() == Standing.CATCHING_UP
                || (status.standing() == Standing.CURRENT && status.abstaining() > 0)) {
            remarks.add(String.format(
                    Locale.ROOT,
                    "is rebuilding. Batches left to fetch: %,d. Partitions in which it does not vote yet: %,d of %,d.",
                    count(status, "rebuild.batches-behind"),
                    status.abstaining(),
                    status.partitions()));
        }
        long farBehind = count(status, "partitions.far-behind");
        if (status.standing() == Standing.CURRENT && farBehind > 0) {
            remarks.add(String.format(
                    Locale.ROOT,
                    "is seconds behind the others in %,d of its partitions, where its votes come too late to count.",
                    farBehind));
        }
        if (GroupHealth.isDiskFull(status)) {
            remarks.add("has a nearly full disk, and takes no new messages until there is room. Nothing is lost.");
        }
        if (count(status, "scrub.seeking-holes") > 0) {
            remarks.add("is checking that it has all its history. With cold history, that needs its object store.");
        }
        long waiting = count(status, "scrub.damage-waiting");
        long repaired = count(status, "scrub.repaired");
        if (waiting > 0 && repaired == 0) {
            remarks.add("has damaged or missing history in " + SafeText.count(waiting, "place")
                    + ", which it is fetching from other members. Check its disk and any object store.");
        } else if (repaired > 0) {
            remarks.add("has found damage on its disk: " + SafeText.count(repaired, "range")
                    + " repaired from other members, " + waiting + " waiting. Check the disk.");
        }
        return remarks;
    }

    private static long count(NodeStatus status, String counter) {
        return status.counters().getOrDefault(counter, 0L);
    }
}
