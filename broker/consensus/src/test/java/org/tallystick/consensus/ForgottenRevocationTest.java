package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;

/** Members 0 and 1 hold a revocation that the rest of group 0 lacks. Members 3 and 4 lie, by going back to their backups. */
class ForgottenRevocationTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final int PARTITION = 1;
    private static final List<Integer> HOLDERS = List.of(0, 1);
    private static final List<Integer> LIARS = List.of(3, 4);

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final List<List<JournalRecord>> backups;

    ForgottenRevocationTest() {
        exchange.govern(new CreateTopic("topic", 1));
        exchange.runFor(SECOND);
        backups = IntStream.range(0, MEMBERS)
                .mapToObj(member -> node(member).journal())
                .toList();
    }

    /** The recovery loses nothing, but the holders start late. Once they have, publishing resumes without the liars. */
    @Test
    void restoredNodesLogNothingUntilTheyHaveTheGovernanceLogsBase() {
        revokeTheClerk();
        var bases = new RecoveryBases(
                1,
                List.of(RecoveryBases.Base.of(
                        node(0).log(LOG).getLast().certificate().leaf())));
        HOLDERS.forEach(member -> node(member).isUp = false);
        IntStream.range(HOLDERS.size(), MEMBERS).forEach(member -> enact(member, backups.get(member), bases));

        assertThat(isLoggedWhileOffered("clerk")).isFalse();

        LIARS.forEach(member -> node(member).isUp = false);
        HOLDERS.forEach(member -> enact(member, node(member).journal(), bases));
        assertThat(isLoggedWhileOffered("desk")).isTrue();
        assertThat(isLoggedWhileOffered("clerk")).isFalse();
    }

    /** Members 5 and 6 were down. Member 2 attested the revocation, and the holders' words let it rejoin only the topic. */
    @Test
    void aWipedNodeVotesForNoRecordsUntilItHasRejoinedTheGovernanceLog() {
        List.of(5, 6).forEach(member -> node(member).isUp = false);
        revokeTheClerk();
        exchange.network = (from, _, sent) ->
                !HOLDERS.contains(from.member) || sent instanceof Heartbeat || sent instanceof Envelope;
        LIARS.forEach(member -> exchange.startLiar(0, member, backups.get(member)));
        List.of(5, 6).forEach(member -> exchange.start(0, member, node(member).journal()));
        exchange.start(0, 2, List.of());
        exchange.runUntil(() -> node(2).replica.heightOwed(PARTITION) == 0
                && node(2).replica.views().containsKey(PARTITION));
        assertThat(node(2).replica.heightOwed(LOG)).isEqualTo(Long.MAX_VALUE);

        assertThat(isLoggedWhileOffered("clerk")).isFalse();

        exchange.network = (_, _, _) -> true;
        exchange.runUntil(node(2)::votesEverywhere);
        LIARS.forEach(member -> node(member).isUp = false);
        assertThat(isLoggedWhileOffered("desk")).isTrue();
    }

    private void revokeTheClerk() {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new Revoke("member-0", "clerk", null)));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        exchange.runFor(5 * SECOND);
    }

    private void enact(int member, List<JournalRecord> stored, RecoveryBases bases) {
        long counter = Statement.Progress.counterAt(0, exchange.wallMillis() + 1);
        var journal = new ArrayList<>(stored);
        journal.add(exchange.enacted(0, counter, bases));
        journal.add(new JournalRecord.Counter(counter));
        exchange.start(0, member, journal);
    }

    private boolean isLoggedWhileOffered(String app) {
        Submission message = exchange.slice(0, PARTITION, exchange.app(0, app), 1, 0, new byte[1]);
        for (int i = 0; i < 100; i++) {
            IntStream.range(0, MEMBERS).forEach(member -> node(member).submit(message));
            exchange.runFor(SECOND / 10);
        }
        return IntStream.range(0, MEMBERS).anyMatch(member -> node(member).timesLogged(message) > 0);
    }

    private Node node(int member) {
        return exchange.node(0, member);
    }
}
