package org.tallystick.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Says which saved files a change of node keys may leave not conclusive. */
final class WeakenedFiles {
    private WeakenedFiles() {}

    /** Empty if no file of any epoch can lose its force by it. */
    static Optional<String> warningFor(Roster roster, SeatChange change) {
        if (change.addsASeatTo(roster)) {
            // It retires no key, and the proposal itself says what a larger f outweighs.
            return Optional.empty();
        }
        var byEpoch = new TreeMap<Integer, String>();
        for (SeatChange.Node node : change.nodes()) {
            int group = node.group();
            if (group < roster.groups().size()
                    && !node.entry()
                            .keys()
                            .signing()
                            .equals(roster.group(group)
                                    .node(change.member())
                                    .keys()
                                    .signing())) {
                IntUnaryOperator keyEpoch =
                        member -> member == change.member() ? change.epoch() : roster.keyEpoch(group, member);
                Group nodes = roster.group(group);
                // A certificate stands alone while more than f of its quorum's keys are in use.
                List<Integer> latest = IntStream.range(0, nodes.size())
                        .boxed()
                        .sorted(Comparator.comparingInt(keyEpoch::applyAsInt).reversed())
                        .limit(nodes.quorum() - nodes.maxFaulty())
                        .toList();
                int epoch = keyEpoch.applyAsInt(latest.getLast());
                if (epoch > 0) {
                    byEpoch.put(
                            epoch,
                            "With this change, " + SafeText.memberNames(roster, latest)
                                    + " will all have retired a key since epoch " + (epoch - 1) + "."
                                    + " Receipts, exports and evidence that were made or last anchored before epoch "
                                    + epoch + " may then be NOT CONCLUSIVE.");
                }
            }
        }
        return Optional.ofNullable(byEpoch.lastEntry())
                .map(
                        worst -> worst.getValue()
                                + " Ask all who keep such files to run `tally anchor` before it is enacted."
                                + " A file that was never anchored, and whose messages have expired, cannot be renewed afterwards.");
    }
}
