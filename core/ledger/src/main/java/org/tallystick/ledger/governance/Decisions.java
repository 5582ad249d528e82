package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Counts the votes on motions, and carries out those that pass, at the very record that makes them pass. */
public final class Decisions {
    private final Catalog catalog;
    private final List<Decision> all = new ArrayList<>();
    private final Map<Digest, Integer> numbers = new HashMap<>();
    private final Map<DeletionRequest, Integer> lastRequested = new HashMap<>();

    Decisions(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Oldest first. */
    public List<Decision> all() {
        return List.copyOf(all);
    }

    public Optional<Decision> numbered(int number) {
        return number >= 1 && number <= all.size() ? Optional.of(all.get(number - 1)) : Optional.empty();
    }

    public Optional<Decision> on(Digest motion) {
        return numbered(numbers.getOrDefault(motion, 0));
    }

    /** The changes of the roster that are open or approved. */
    Stream<SeatChange> pendingChanges() {
        return changesThatAre(Decision.State::isPending, catalog.head().timeMillis());
    }

    /** The changes that would add the next seat, and lack only their enactment. */
    public Stream<SeatChange> approvedSeats() {
        return approvedSeatsAt(catalog.head().timeMillis());
    }

    /** The same without those that have expired by then, which an idle log does not note. */
    public Stream<SeatChange> approvedSeatsAt(long millis) {
        return changesThatAre(
                        Decision.State.APPROVED::equals,
                        Math.max(millis, catalog.head().timeMillis()))
                .filter(change -> change.addsASeatTo(catalog.roster()));
    }

    private Stream<SeatChange> changesThatAre(Predicate<Decision.State> wanted, long millis) {
        return all.stream()
                .filter(decision -> wanted.test(decision.stateAt(millis)))
                .map(decision -> decision.motion().changes().get(0))
                .filter(ChangeSeat.class::isInstance)
                .map(change -> ((ChangeSeat) change).change());
    }

    /** Returns why the record has no effect, or null if it has one. */
    @Nullable
    String open(OpenMotion record) {
        if (record.motion().changes().stream().anyMatch(change -> change.level() > catalog.level())) {
            return "it asks for a kind of change that level " + catalog.level() + " does not have";
        }
        MotionVote approval = record.approval();
        if (numbers.containsKey(approval.motion())) {
            return "the proposal is in the log already";
        }
        if (!approval.isValidIn(catalog.roster())) {
            return "the proposal is not signed by its member's authority";
        }
        count(add(record.motion(), null), approval);
        return null;
    }

    /** Returns why the record has no effect, or null if it has one. */
    @Nullable
    String open(DeletionRequest request, AppId app) {
        String objection = request.objectionTo(app, catalog);
        if (objection != null) {
            return objection;
        }
        Motion motion = request.motionOf(app, catalog.head());
        if (numbers.containsKey(motion.digest())
                || openedBy(request, catalog.head().timeMillis()).isPresent()) {
            return "the proposal is in the log already";
        }
        lastRequested.put(request, add(motion, app.name()).number());
        return null;
    }

    /** The motion of such a request, if one is open at that time. */
    public Optional<Decision> openedBy(DeletionRequest request, long millis) {
        return numbered(lastRequested.getOrDefault(request, 0))
                .filter(decision -> decision.stateAt(millis).isPending());
    }

    private Decision add(Motion motion, @Nullable String app) {
        ChainHead head = catalog.head();
        var opened = new Decision(
                all.size() + 1,
                motion,
                new Decision.Opening(catalog.roster().memberName(motion.proposer()), app, head.timeMillis()),
                Decision.State.OPEN,
                List.of(),
                head.height(),
                // Otherwise the proposer's approval follows at once, and brings them.
                app == null
                        ? List.of()
                        : MotionEffect.of(motion.changes(), catalog).differences(),
                null);
        all.add(opened);
        numbers.put(motion.digest(), opened.number());
        return opened;
    }

    /** Returns why the record has no effect, or null if it has one. */
    @Nullable
    String vote(MotionVote motionVote) {
        String objection = objectionTo(motionVote);
        if (objection == null) {
            count(on(motionVote.motion()).orElseThrow(), motionVote);
        }
        return objection;
    }

    /** Why the vote would not count now, or null if it would. A rejection is final, so an old approval cannot be replayed. */
    public @Nullable String objectionTo(MotionVote motionVote) {
        Decision decision = on(motionVote.motion()).orElse(null);
        Roster roster = catalog.roster();
        if (decision == null) {
            return "there is no such proposal";
        }
        boolean givesUpAChange = decision.state() == Decision.State.APPROVED
                && !motionVote.approves()
                && catalog.has(LevelRule.APPROVED_CHANGES_TAKE_REJECTIONS);
        if (decision.state() != Decision.State.OPEN && !givesUpAChange) {
            return "proposal " + decision.number() + " is closed ("
                    + decision.state().name().toLowerCase(Locale.ROOT) + ")";
        }
        if (!roster.hasSeat(motionVote.member())) {
            return "there is no such member";
        }
        String member = roster.memberName(motionVote.member());
        if (decision.side(false, roster).contains(member)) {
            return member + " has rejected proposal " + decision.number() + ", which is final";
        }
        if (motionVote.approves() && decision.side(true, roster).contains(member)) {
            return member + " has approved proposal " + decision.number() + " already";
        }
        return motionVote.isValidIn(roster) ? null : "the vote is not signed by the authority of " + member;
    }

    private void count(Decision before, MotionVote motionVote) {
        ChainHead head = catalog.head();
        var countedVotes = new ArrayList<>(before.countedVotes());
        countedVotes.add(new Decision.CountedVote(
                catalog.roster().members().get(motionVote.member()), motionVote, head.height(), head.timeMillis()));
        var motionEffect = MotionEffect.of(before.motion().changes(), catalog);
        var counted = new Decision(
                before.number(),
                before.motion(),
                before.opening(),
                before.state(),
                countedVotes,
                before.height(),
                List.of(),
                null);
        Decision.State state = judge(counted, motionVote, motionEffect);
        all.set(
                before.number() - 1,
                new Decision(
                        before.number(),
                        before.motion(),
                        before.opening(),
                        state,
                        countedVotes,
                        state == before.state() ? before.height() : head.height(),
                        motionEffect.differences(),
                        state == Decision.State.FAILED ? motionEffect.objection() : null));
        if (!motionVote.approves() && before.motion().changes().get(0) instanceof ChangeSeat) {
            catalog.revise();
        }
        if (state == Decision.State.ENACTED) {
            motionEffect.effects().forEach(ChangeEffect::carryOut);
            catalog.guests().endMotion();
        }
    }

    /** An epoch has begun. That enacts the motions that asked for this very change, and fails those approved for another. */
    void onEnacted(SeatChange change) {
        all.replaceAll(decision -> {
            if (!decision.stateAt(catalog.head().timeMillis()).isPending()
                    || !(decision.motion().changes().get(0) instanceof ChangeSeat asked)) {
                return decision;
            }
            if (asked.change().equals(change)) {
                return close(decision, Decision.State.ENACTED, null);
            }
            return decision.state() == Decision.State.APPROVED
                    ? close(decision, Decision.State.FAILED, "another change of the roster was enacted first")
                    : decision;
        });
    }

    private Decision close(Decision decision, Decision.State state, @Nullable String objection) {
        return new Decision(
                decision.number(),
                decision.motion(),
                decision.opening(),
                state,
                decision.countedVotes(),
                catalog.head().height(),
                decision.differences(),
                objection);
    }

    private Decision.State judge(Decision decision, MotionVote last, MotionEffect motionEffect) {
        Roster roster = catalog.roster();
        if (decision.stateAt(catalog.head().timeMillis()) == Decision.State.EXPIRED) {
            return Decision.State.EXPIRED;
        }
        if (motionEffect.objection() != null) {
            return Decision.State.FAILED;
        }
        if (last.approves()) {
            if (!decision.isBacked(roster) || !motionEffect.passesWith(decision.side(true, roster))) {
                return Decision.State.OPEN;
            }
            return decision.motion().changes().get(0) instanceof ChangeSeat
                    ? Decision.State.APPROVED
                    : Decision.State.ENACTED;
        }
        boolean isWithdrawn = last.member() == decision.motion().proposer()
                && (!catalog.has(LevelRule.ONLY_THE_PROPOSER_WITHDRAWS)
                        || roster.memberName(last.member())
                                .equals(decision.opening().member()));
        int left = roster.generation().size() - decision.side(false, roster).size();
        if (isWithdrawn || left < motionEffect.quorum()) {
            return Decision.State.REJECTED;
        }
        return motionEffect.passesWith(decision.side(true, roster)) ? decision.state() : Decision.State.OPEN;
    }
}
