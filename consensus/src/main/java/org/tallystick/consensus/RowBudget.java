package org.tallystick.consensus;

import java.util.HashMap;
import java.util.Map;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.SequenceTable;

/**
 * Counts new publisher IDs against a partition's budgets, for one batch. Each member has its own, so that one who abuses it shuts
 * out nobody's apps but its own (P6), and one credential may use half of that. In the governance log a member's {@link Courier}
 * has a budget apart from its other apps, so that they cannot keep out their own revocation.
 */
final class RowBudget {
    private record Credential(long name, long signer) implements Comparable<Credential> {
        @Override
        public int compareTo(Credential other) {
            return name != other.name ? Long.compare(name, other.name) : Long.compare(signer, other.signer);
        }
    }

    private final SequenceTable rows;
    private final int column;
    private final int budget;
    private final boolean isGovernance;

    /** For each member that has been asked about. */
    private final Map<Integer, Use> uses = new HashMap<>();

    private final class Use {
        private final long courierName;
        private final Map<Credential, Integer> byCredential = new HashMap<>();
        private int byCouriers;
        private int byOthers;

        Use(int member) {
            courierName = isGovernance ? RowKey.nameOf(member, Courier.NAME) : -1;
            rows.forEachRowOf(member, row -> {
                if (rows.get(row, column) != 0) {
                    count(rows.key(row));
                }
            });
        }

        void count(RowKey key) {
            byCredential.merge(new Credential(key.name(), key.signer()), 1, Integer::sum);
            byCouriers += key.name() == courierName ? 1 : 0;
            byOthers += key.name() == courierName ? 0 : 1;
        }

        boolean hasRoomFor(RowKey key) {
            return (key.name() == courierName ? byCouriers : byOthers) < budget
                    && byCredential.getOrDefault(new Credential(key.name(), key.signer()), 0)
                            < PublisherRules.budgetOfOneApp(budget);
        }
    }

    /** @param column is not 0 in the rows that count */
    RowBudget(SequenceTable rows, int column, int budget, boolean isGovernance) {
        this.rows = rows;
        this.column = column;
        this.budget = budget;
        this.isGovernance = isGovernance;
    }

    /** Counts an ID that has no row yet, unless there is no room for it. */
    boolean admit(PublisherId publisher) {
        RowKey key = publisher.rowKey();
        Use use = uses.computeIfAbsent(key.member(), Use::new);
        boolean hasRoom = use.hasRoomFor(key);
        if (hasRoom) {
            use.count(key);
        }
        return hasRoom;
    }
}
