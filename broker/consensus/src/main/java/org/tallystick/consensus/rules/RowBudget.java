package org.tallystick.consensus.rules;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.SequenceTable;

/**
 * Counts new publisher IDs against a partition's budgets, for one batch. Each member has its own, so that one who abuses it shuts
 * out nobody's apps but its own (P6), and one credential may use half of that. In the governance log a member's {@link Courier}
 * has a budget apart from its other apps, so that they cannot keep out their own revocation.
 *
 * <p>A name's app-wide rows count for each of its credentials. They outlast a stolen key, so they must leave an eighth
 * of a credential's rows to the next one.
 */
public final class RowBudget {
    private record Credential(long name, long signer) implements Comparable<Credential> {
        @Override
        public int compareTo(Credential other) {
            return name != other.name ? Long.compare(name, other.name) : Long.compare(signer, other.signer);
        }
    }

    private final SequenceTable rows;
    private final int column;
    private final IntUnaryOperator budgets;
    private final boolean isGovernance;

    // The rows in use, for those that have been asked about. A courier's budget is under the complement of its member's
    // number.
    private final Map<Integer, Integer> byMember = new HashMap<>();
    private final Map<Credential, Integer> byCredential = new HashMap<>();

    /**
     * @param column is not 0 in the rows that count
     * @param budgets by member
     */
    public RowBudget(SequenceTable rows, int column, IntUnaryOperator budgets, boolean isGovernance) {
        this.rows = rows;
        this.column = column;
        this.budgets = budgets;
        this.isGovernance = isGovernance;
    }

    /** Counts an ID that has no row yet, unless there is no room for it. */
    public boolean admit(PublisherId publisher) {
        RowKey key = publisher.rowKey();
        int member = key.member();
        int share = isGovernance && Courier.is(publisher.app()) ? ~member : member;
        var credential = new Credential(key.name(), key.signer());
        int ofMember = byMember.computeIfAbsent(
                share, _ -> share < 0 ? ofCouriers(member) : rows.countOfMember(member, column) - ofCouriers(member));
        int budget = budgets.applyAsInt(member);
        boolean hasRoom = ofMember < budget && hasAppRoom(publisher, PublisherRules.budgetOfOneApp(budget));
        if (hasRoom) {
            byMember.put(share, ofMember + 1);
            byCredential.put(credential, rowsOf(key.name(), key.signer()) + 1);
        }
        return hasRoom;
    }

    private boolean hasAppRoom(PublisherId publisher, int budget) {
        RowKey key = publisher.rowKey();
        int appWide = rowsOf(key.name(), PublisherId.APP_WIDE_SIGNER);
        int own = publisher.signer() == PublisherId.APP_WIDE_SIGNER ? 0 : rowsOf(key.name(), publisher.signer());
        return appWide + own < budget
                && (publisher.expiresAtMillis() != PublisherId.APP_WIDE || appWide < budget - budget / 8);
    }

    private int rowsOf(long name, long signer) {
        return byCredential.computeIfAbsent(
                new Credential(name, signer), _ -> rows.countOfCredential(new RowKey(name, signer, 0, 0, 0), column));
    }

    private int ofCouriers(int member) {
        return isGovernance ? rows.countOfName(RowKey.nameOf(member, Courier.NAME), column) : 0;
    }
}
