package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Verifier;

/**
 * CON-1 again, in a following group. A node loses its disk, and with it a change of keys that is long complete. The leaked key sends it
 * one survey. The node hears of the change 10 ms later, and its peers show it that it has forgotten. That survey must then no longer
 * count among the q by which it rules out having voted in a partition that it does not know (P2, P7).
 */
class RetiredWitnessTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final int LYING_LEADER = 2;
    private static final List<Integer> LIARS = List.of(LYING_LEADER, 6);
    private static final int ROTATED = 0;
    private static final List<Integer> DISTANT = List.of(ROTATED, 1);
    private static final int WIPED = 3;
    private static final List<Integer> LAGGING = List.of(4, 5);
    private static final List<Integer> HONEST = List.of(0, 1, 3, 4, 5);
    private static final List<Integer> ALL = IntStream.range(0, MEMBERS).boxed().toList();

    private final MemoryExchange exchange = new MemoryExchange(2);
    private final Set<Integer> informed = new HashSet<>(ALL);
    private List<Integer> apart = List.of();
    private long boot;

    @Test
    void aSurveyUnderARetiredKeyEndsNoAmnesia() throws Exception {
        run(0, true);
    }

    @Test
    void controlTheKeyHasNotLeaked() throws Exception {
        run(0, false);
    }

    @Test
    void controlItsRosterFileIsNew() throws Exception {
        run(1, true);
    }

    private void run(int knownEpoch, boolean hasLeaked) throws Exception {
        exchange.hearsParent = node -> informed.contains(node.member);
        exchange.network = (from, to, message) -> {
            if (from.seat.groupId() == GROUP && from.member == WIPED && message instanceof Heartbeat beat) {
                boot = beat.boot();
            }
            return from.seat.groupId() != GROUP || apart.contains(from.member) == apart.contains(to);
        };
        exchange.rotate(GROUP, ROTATED);
        exchange.runFor(10 * SECOND);
        assertThat(exchange.nodes(GROUP, ALL))
                .allMatch(node ->
                        node.replica.epoch() == 1 && node.replica.gauges().partitionsAwaitingRekeyCheckpoint() == 0);
        List<List<JournalRecord>> backups =
                exchange.nodes(GROUP, ALL).stream().map(Node::journal).toList();

        // Two members miss a new topic and its first message.
        informed.removeAll(LAGGING);
        apart = LAGGING;
        exchange.govern(new CreateTopic("topic", 2, Retention.DEFAULT, false, 2));
        node(1).submit(message("acknowledged"));
        exchange.runUntil(() -> node(1).height(PARTITION) == 1 && node(WIPED).height(PARTITION) == 1);

        // A third loses its disk.
        informed.retainAll(DISTANT);
        MemoryExchange.Network usual = exchange.network;
        exchange.network = (from, to, message) -> usual.carries(from, to, message) && from.seat.groupId() != GROUP;
        exchange.startInEpoch(knownEpoch, GROUP, WIPED, List.of());
        exchange.runFor(SECOND / 200);
        if (hasLeaked) {
            var opinion = new Heartbeat.Opinion(0, false, 0, 0, 0);
            node(WIPED)
                    .hearUnderFoundingKey(
                            ROTATED,
                            new Heartbeat(1, 1, true, false, new Heartbeat.Survey(boot, null), opinion, List.of()));
        }
        exchange.runFor(SECOND / 200);
        assertThat(node(WIPED).isCurrent()).isFalse();

        // It hears the two that lag, and the liars, who pose as lagging too.
        apart = DISTANT;
        exchange.network = usual;
        LIARS.forEach(liar -> exchange.startLiar(GROUP, liar, backups.get(liar)));
        exchange.runFor(10 * SECOND);
        assertThat(node(WIPED).replica.epoch()).isOne();
        assertThat(node(WIPED).journal()).contains(new JournalRecord.Amnesia(true));

        informed.addAll(ALL);
        exchange.runFor(2 * SECOND);
        node(LYING_LEADER).submit(message("rival"));
        exchange.runFor(5 * SECOND);

        var verifier = new Verifier(exchange.roster, new SignatureCache(64));
        var apps = new TreeMap<Integer, String>();
        for (int member : HONEST) {
            if (node(member).height(PARTITION) > 0) {
                CertifiedRange first = node(member).log(PARTITION).getFirst();
                verifier.verify(first);
                apps.put(member, LeakedKeys.appOf(first.first()));
            }
        }
        assertThat(apps.values())
                .as("what honest members have certified at height 1: %s", apps)
                .containsOnly("acknowledged");
    }

    private Node node(int member) {
        return exchange.node(GROUP, member);
    }

    private Submission message(String app) {
        return exchange.slice(GROUP, PARTITION, exchange.app(0, app), 0, 0, new byte[1]);
    }
}
