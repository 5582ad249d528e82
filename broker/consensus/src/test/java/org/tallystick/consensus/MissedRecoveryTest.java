package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * A member is down through three changes of keys, and through a recovery that loses their rekey checkpoints. It comes back among two
 * honest members that state the recovery, and two liars that deny it. Those must not make it honour the leaked keys (P8).
 */
class MissedRecoveryTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final int LYING_LEADER = 2;
    private static final int ABSENT = 5;
    private static final List<Integer> LIARS = List.of(LYING_LEADER, 6);
    private static final List<Integer> HEARD = List.of(0, 1);
    private static final List<Integer> UNHEARD = List.of(3, 4);

    private final MemoryExchange exchange = new MemoryExchange(2);
    private final Roster founding = exchange.roster;
    private final Map<Integer, SigningKey> heldKeys = new TreeMap<>();

    @Test
    void aNewViewByRetiredKeysDoesNotSilenceIt() {
        exchange.govern(new CreateTopic("topic", 2, Retention.DEFAULT, false, 2));
        exchange.node(GROUP, ABSENT).isUp = false;
        LIARS.forEach(liar -> heldKeys.put(liar, exchange.signingKeyOf(GROUP, liar)));
        for (int member : List.of(0, 1, 3)) {
            heldKeys.put(member, exchange.rotate(GROUP, member));
            exchange.runUntil(() -> home().height(PARTITION) == exchange.roster.epoch());
            exchange.runFor(SECOND);
        }
        HEARD.forEach(this::recoverFromAnEmptyDisk);
        UNHEARD.forEach(member -> exchange.node(GROUP, member).isUp = false);
        LIARS.forEach(liar -> exchange.startLiar(GROUP, liar, List.of()));
        exchange.start(GROUP, ABSENT, exchange.node(GROUP, ABSENT).journal());
        exchange.runFor(2 * SECOND);
        assertThat(exchange.node(GROUP, ABSENT).isCurrent()).isTrue();

        exchange.node(GROUP, LYING_LEADER).deliver(ABSENT, forgedStart());
        exchange.runFor(SECOND / 10);
        LIARS.forEach(liar -> exchange.node(GROUP, liar).isUp = false);
        UNHEARD.forEach(this::recoverFromAnEmptyDisk);
        exchange.runFor(2 * SECOND);

        Submission message = exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]);
        home().submit(message);
        exchange.runUntil(() -> home().timesLogged(message) == 1);
    }

    /** The journal gets what enacting adds to it. Those who are heard first lack the signatures, as after an upgrade. */
    private void recoverFromAnEmptyDisk(int member) {
        var bases = new RecoveryBases(1, List.of(), List.of(), 0, exchange.roster.epoch());
        long counter =
                Statement.Progress.counterAt(exchange.roster.keyNumber(GROUP, member), exchange.wallMillis() + 1);
        exchange.start(
                GROUP,
                member,
                List.of(
                        HEARD.contains(member)
                                ? new JournalRecord.RecoveryStatus(1, counter, bases)
                                : exchange.enacted(GROUP, counter, bases),
                        new JournalRecord.Counter(counter)));
    }

    private NewViews forgedStart() {
        long view = LeaderSchedule.firstViewOf(LeaderSchedule.MAX_RECOVERY, MEMBERS);
        var empty = new Leaf(
                PARTITION,
                0,
                0,
                ChainHead.genesis(founding.exchange(), PARTITION).hash());
        var change = new Statement.ViewChange(view, empty, List.of());
        List<Signed<Statement.ViewChange>> changes = heldKeys.entrySet().stream()
                .map(held -> Envelope.sign(founding, GROUP, held.getKey(), held.getValue(), List.of(change)))
                .map(envelope -> new Signed<>(change, envelope.proofOf(0)))
                .toList();
        return new NewViews(List.of(new NewView(view, empty, null, changes)));
    }

    private Node home() {
        return exchange.node(GROUP, 0);
    }
}
