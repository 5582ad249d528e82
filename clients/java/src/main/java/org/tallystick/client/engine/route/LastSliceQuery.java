package org.tallystick.client.engine.route;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallystick.client.engine.verify.ProvenLastSlice;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;

/**
 * One run of {@link QuorumQuery#askForLastSlice}. A member cannot show a slice that has left its disk while its object store is down.
 * So if too few have answered, the others are asked for the publisher's row, which needs only the disk. A member whose row goes no further than
 * what another has proved counts as if it had shown that itself.
 */
final class LastSliceQuery {
    private interface Round {
        boolean accept(ProvenLastSlice shown, ToClient answer) throws InvalidProofException;
    }

    private final Route route;
    private final Supplier<ProvenLastSlice> inquiries;
    private final Consumer<QuorumQuery.LastSlice> whenDone;
    private final Map<Integer, ProvenLastSlice> shownByRecovery = new TreeMap<>();
    private final AnswersByKey<Integer> counted;
    private final BitSet heard = new BitSet();
    private boolean hasAnyReplied;

    LastSliceQuery(Route route, Supplier<ProvenLastSlice> inquiries, Consumer<QuorumQuery.LastSlice> whenDone) {
        this.route = route;
        this.inquiries = inquiries;
        this.whenDone = whenDone;
        counted = new AnswersByKey<>(route);
    }

    void ask() {
        ProvenLastSlice asking = inquiries.get();
        QuorumQuery.runUntil(
                route,
                asking::question,
                (member, answer) -> take(ProvenLastSlice::accept, member, answer),
                any -> hasQuorum(),
                any -> askForRowsIfNeeded(asking));
    }

    private void askForRowsIfNeeded(ProvenLastSlice asking) {
        if (hasQuorum() || !asking.isOfANamedId() || !hasAnyReplied || route.members.areAllIn(heard)) {
            finish();
            return;
        }
        QuorumQuery.runAmongTheRest(
                route,
                (BitSet) heard.clone(),
                asking::questionOfRow,
                (member, answer) -> take(ProvenLastSlice::acceptRow, member, answer),
                any -> hasQuorum(),
                any -> finish());
    }

    private boolean take(Round round, int member, ToClient answer) throws InvalidProofException {
        hasAnyReplied = true;
        int recovery = route.linkTo(member).recovery();
        if (!round.accept(shownByRecovery.computeIfAbsent(recovery, any -> inquiries.get()), answer)) {
            return false;
        }
        heard.set(member);
        if (QuorumQuery.isCounted(route, route.linkTo(member), answer)) {
            counted.add(member, recovery);
        }
        return true;
    }

    private void finish() {
        int recovery = mostNamed();
        ProvenLastSlice latest = shownByRecovery.get(recovery);
        ProvenLastSlice kept = latest != null && hasQuorum() && latest.setAsideWhatIsLost(recovery) ? latest : null;
        whenDone.accept(new QuorumQuery.LastSlice(kept, recovery, naming(recovery), heard.cardinality()));
    }

    private boolean hasQuorum() {
        return naming(mostNamed()) >= route.members.quorum();
    }

    private int mostNamed() {
        return counted.values().stream()
                .max(Comparator.comparingInt(this::naming))
                .orElse(0);
    }

    private int naming(int recovery) {
        return Collections.frequency(counted.values(), recovery);
    }
}
