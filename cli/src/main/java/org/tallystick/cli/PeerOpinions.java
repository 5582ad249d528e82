package org.tallystick.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.wire.NodeStatus;

/**
 * What the other nodes of its group say about one node. Any f of them may lie, so a charge counts only when more make it.
 *
 * @param witnesses how many of them have answered
 * @param accusers members that have had a forged or malformed message from it, or seen it propose rival batches
 * @param shunners members that let it lead nothing at present
 * @param hearers members that hear it
 * @param waiters members at which its votes do not arrive, or that it stays seconds behind
 */
record PeerOpinions(
        int maxFaulty,
        int witnesses,
        List<String> accusers,
        List<String> shunners,
        List<String> hearers,
        List<String> waiters) {
    static PeerOpinions about(MemberStatus node, List<MemberStatus> all, int maxFaulty) {
        int member = node.member();
        List<MemberStatus> others = all.stream()
                .filter(other -> other.group() == node.group() && other.member() != member)
                .toList();
        return new PeerOpinions(
                maxFaulty,
                those(others, _ -> true).size(),
                those(
                        others,
                        counting("peers.messages-rejected." + member)
                                .or(counting("peers.equivocations." + member))
                                .or(counting("evidence.cases." + member))),
                those(others, counting("peers.shunned." + member)),
                those(
                        others,
                        status ->
                                member < status.alive().size() && status.alive().get(member)),
                those(others, counting(NodeStatus.TRAILING + member)));
    }

    /** True if more than f accuse it, shun it, or wait for it. */
    boolean areAgainstIt() {
        return accusers.size() > maxFaulty || shunners.size() > maxFaulty || findItLate();
    }

    boolean findItLate() {
        return waiters.size() > maxFaulty;
    }

    /** One word for the table. */
    String conduct() {
        if (accusers.size() > maxFaulty) {
            return "MISBEHAVED";
        }
        if (!accusers.isEmpty()) {
            return "accused";
        }
        if (witnesses <= maxFaulty) {
            return "?";
        }
        return shunners.size() > maxFaulty ? "shunned" : "ok";
    }

    /** Each is the rest of a sentence about the node. */
    List<String> remarks(boolean hasAnswered) {
        var remarks = new ArrayList<String>();
        boolean isHeard = hearers.size() > maxFaulty;
        if (!accusers.isEmpty()) {
            remarks.add((accusers.size() > maxFaulty ? "has" : "is said to have")
                    + " sent forged, malformed or rival messages, according to " + String.join(", ", accusers)
                    + (accusers.size() > maxFaulty
                            ? ". So many cannot all be lying. The messages had no effect. Tell its operator."
                            : ". So few could be lying themselves."));
        } else if (isHeard && shunners.size() > maxFaulty) {
            remarks.add("may lead nothing for a while, because the others find it slow, unfit or stopping.");
        }
        if (findItLate()) {
            remarks.add("is not a member to spare, because its votes reach the others late or not at all."
                    + " Check its load, and that large packets pass on its links.");
        }
        if (isHeard && !hasAnswered) {
            remarks.add("is heard by its peers, but did not answer here. Check the way to its client port.");
        }
        return remarks;
    }

    private static Predicate<NodeStatus> counting(String counter) {
        return status -> status.counters().getOrDefault(counter, 0L) > 0;
    }

    private static List<String> those(List<MemberStatus> nodes, Predicate<NodeStatus> says) {
        return nodes.stream()
                .filter(node -> node.status() != null && says.test(node.status()))
                .map(MemberStatus::memberName)
                .toList();
    }
}
