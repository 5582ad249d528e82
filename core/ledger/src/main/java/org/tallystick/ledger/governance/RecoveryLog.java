package org.tallystick.ledger.governance;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/**
 * The recoveries that the governance log holds. It takes the authority keys of a quorum in one epoch to add one.
 *
 * <p>Any app can log a forged one, and to refute that takes a check for every key that a seat has had. No other record depends on the
 * verdict, so a replay checks no signature, and a record is judged only once somebody asks about its plan. Even then, a sender can bring
 * about only a few such searches (P9).
 */
public final class RecoveryLog {
    /** Of one sender's records that the keys of their time have not all signed, so many are tried with retired keys. */
    private static final int MAX_COSTLY_RECORDS = 8;

    /** When the plan of a group's recovery was put in the log. */
    public record Dated(int group, int number, long loggedAtMillis) implements Encodable {
        static Dated read(ByteReader in) {
            return new Dated(in.u16(), in.u32(), in.u64());
        }

        @Override
        public void write(ByteWriter out) {
            out.u16(group).u32(number).i64(loggedAtMillis);
        }
    }

    /** A member's authority has an account apart from its apps, so that a stolen app cannot use that up. */
    private record Sender(String member, boolean isCourier) {}

    private static final class Entry {
        final ApprovedRecovery recovery;
        final Roster whenLogged;
        final long timeMillis;
        private final Account account;
        private @Nullable Boolean isByPresentKeys;
        private @Nullable Boolean isSigned;

        Entry(ApprovedRecovery recovery, Roster whenLogged, long timeMillis, Account account) {
            this.timeMillis = timeMillis;
            this.recovery = recovery;
            this.whenLogged = whenLogged;
            this.account = account;
        }

        /** By those in use when it was logged, which takes one check for each approval at most. */
        boolean isByPresentKeys() {
            if (isByPresentKeys == null) {
                isByPresentKeys = recovery.objectionIn(whenLogged) == null;
            }
            return isByPresentKeys;
        }

        boolean isSigned() {
            if (isSigned == null) {
                isSigned = isByPresentKeys()
                        || (account.covers(this)
                                && recovery.signedIn(whenLogged).isPresent());
            }
            return isSigned;
        }
    }

    /** It is spent in the order of the log, so no verdict depends on what is asked first. */
    private static final class Account {
        final Queue<Entry> unseen = new ArrayDeque<>();
        private final List<Entry> covered = new ArrayList<>();

        boolean covers(Entry costly) {
            while (!covered.contains(costly) && covered.size() < MAX_COSTLY_RECORDS) {
                Entry next = unseen.remove();
                if (!next.isByPresentKeys()) {
                    covered.add(next);
                }
            }
            return covered.contains(costly);
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Map<Sender, Account> accounts = new HashMap<>();
    private List<Dated> shown = List.of();

    RecoveryLog() {}

    /** All that a guest knows of this log. */
    void show(List<Dated> last) {
        shown = last;
    }

    /** By rising group, the recovery with the highest number. */
    public List<Dated> lastOfEachGroup() {
        var last = new TreeMap<Integer, Dated>();
        dated(plan -> true)
                .forEach(next -> last.merge(next.group, next, (one, other) -> other.number > one.number ? other : one));
        return List.copyOf(last.values());
    }

    private Stream<Dated> dated(Predicate<RecoveryPlan> isWanted) {
        return listed(isWanted)
                .map(entry -> new Dated(
                        entry.recovery.plan().group(), entry.recovery.plan().number(), entry.timeMillis));
    }

    /** In the order of the log. */
    public List<ApprovedRecovery> all() {
        return listed(plan -> true).map(entry -> entry.recovery).toList();
    }

    public Optional<ApprovedRecovery> of(RecoveryPlan plan) {
        return listed(plan::equals).map(entry -> entry.recovery).findFirst();
    }

    /** Those of one group with that number. */
    public Stream<ApprovedRecovery> numbered(int group, int number) {
        return listed(plan -> plan.group() == group && plan.number() == number).map(entry -> entry.recovery);
    }

    /** The certified time of the first such record. */
    public Optional<Long> loggedAtMillis(int group, int number) {
        return Stream.concat(
                        shown.stream().filter(one -> one.group == group && one.number == number),
                        dated(plan -> plan.group() == group && plan.number() == number))
                .map(Dated::loggedAtMillis)
                .findFirst();
    }

    /** How many records it holds, signed or not. */
    public int records() {
        return entries.size();
    }

    /** The roster's epoch when a listed recovery was logged. If it was signed in an earlier one, thieves of retired keys could have made it. */
    public int epochWhenLogged(RecoveryPlan plan) {
        return listed(plan::equals).findFirst().orElseThrow().whenLogged.epoch();
    }

    /** The first signed record of each such plan. */
    private Stream<Entry> listed(Predicate<RecoveryPlan> isWanted) {
        var found = new HashSet<RecoveryPlan>();
        return entries.stream().filter(entry -> {
            RecoveryPlan plan = entry.recovery.plan();
            return isWanted.test(plan) && !found.contains(plan) && entry.isSigned() && found.add(plan);
        });
    }

    /** If asked to, it returns why the record has no effect. Otherwise, or if it has one, it returns null. */
    @Nullable
    String add(ApprovedRecovery recovery, AppId app, Roster roster, long timeMillis, boolean wantsObjection) {
        boolean isRepeated = wantsObjection && of(recovery.plan()).isPresent();
        if (recovery.namesAQuorumOf(roster)) {
            Account account = accounts.computeIfAbsent(
                    new Sender(roster.memberName(app.member()), Courier.is(app)), any -> new Account());
            var entry = new Entry(recovery, roster, timeMillis, account);
            account.unseen.add(entry);
            entries.add(entry);
        }
        if (isRepeated) {
            return "the log holds this recovery already";
        }
        return wantsObjection && of(recovery.plan()).isEmpty() ? recovery.objectionIn(roster) : null;
    }
}
