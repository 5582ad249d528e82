package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;

/** A new leader's lies about what its view inherits. */
final class NewViewLies extends LieFamily {
    private record Term(int partition, long view) {}

    /** What is said instead of a view's start, and the proposal that follows it in place of the honest ones. */
    private record Plot(NewView start, @Nullable Proposal proposal, boolean isForVictimsOnly) {
        Plot(NewView start, @Nullable Proposal proposal) {
            this(start, proposal, false);
        }
    }

    private static final Comparator<Leaf> BY_RANK =
            Comparator.comparingLong(Leaf::view).thenComparingLong(Leaf::height);

    private static final List<Lie> NEEDING_A_START = List.of(
            Lie.TWO_STARTS_FOR_ONE_VIEW,
            Lie.NEW_VIEW_IGNORES_A_LOCK,
            Lie.NEW_VIEW_WITH_TOO_FEW_REPORTS,
            Lie.NEW_VIEW_WITHHELD,
            Lie.INHERITED_CHAIN_REPLACED,
            Lie.INHERITED_CHAIN_CUT_SHORT);

    /** Views that would start the short way, and in which it has asked for the locks all the same. True once it has sent a start. */
    private final Map<Term, Boolean> drawnOut = recent(8192);

    private final Map<Term, Plot> plots = recent(8192);
    private final Map<Term, Map<Integer, Signed<Statement.ViewChange>>> honestReports = recent(8192);

    NewViewLies(Liar liar) {
        super(liar);
    }

    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        if (message instanceof Envelope envelope && !host.accomplices().contains(peer)) {
            for (int i = 0; i < envelope.statements().size(); i++) {
                if (envelope.statements().get(i) instanceof Statement.ViewChange viewChange) {
                    var term = new Term(viewChange.partition(), viewChange.view());
                    honestReports
                            .computeIfAbsent(term, _ -> new TreeMap<>())
                            .put(peer, new Signed<>(viewChange, envelope.proofOf(i)));
                    startOnLeaversWords(term);
                    startIfDrawnOut(term);
                }
            }
        }
        return List.of(message);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (!host.isLying()) {
            return List.of(message);
        }
        return switch (message) {
            case Envelope envelope -> withLocksShown(envelope);
            case NewViews _ when host.isVictim(peer) && liar.tells(Lie.NEW_VIEW_WITHHELD) -> List.of();
            case NewViews starts ->
                List.of(new NewViews(starts.views().stream()
                        .map(start -> carryOutPlot(peer, start))
                        .toList()));
            case Proposal proposal
            when proposal.entries().stream().anyMatch(entry -> isReplaced(peer, entry)) -> List.of();
            default -> List.of(message);
        };
    }

    /** Its honest replica mostly sends no new view message to lie about. A leader that shows its lock is shown the others'. */
    private List<PeerMessage> withLocksShown(Envelope envelope) {
        var shown = new ArrayList<Statement>();
        for (Statement statement : envelope.statements()) {
            if (statement instanceof Statement.LockHeight(int partition, long view, long height)
                    && host.seat().generation().leader(partition, view) == liar.member()
                    && NEEDING_A_START.stream().anyMatch(liar::always)) {
                drawnOut.putIfAbsent(new Term(partition, view), false);
                shown.add(new Statement.ViewChange(view, forger.noLock(partition), List.of()));
            }
        }
        return shown.isEmpty() || shown.size() >= Envelope.MAX_STATEMENTS
                ? List.of(envelope)
                : List.of(envelope, liar.invent(shown));
    }

    private void startIfDrawnOut(Term term) {
        var unproven = new NewView(term.view, forger.noLock(term.partition), null, List.of());
        Collection<Signed<Statement.ViewChange>> reports = reportsFor(unproven);
        if (drawnOut.getOrDefault(term, true)
                || plots.containsKey(term)
                || reports.size() + host.accomplices().size() < host.seat().quorum()) {
            return;
        }
        drawnOut.put(term, true);
        Leaf base = reports.stream()
                .map(signed -> signed.statement().lock())
                .max(BY_RANK)
                .orElseThrow();
        QuorumProof proof = known.ranges(term.partition).stream()
                .map(CertifiedRange::certificate)
                .filter(certificate -> certificate.leaf().equals(base))
                .findFirst()
                .orElse(null);
        var starts = new NewViews(List.of(new NewView(term.view, base, proof, reportsUpTo(base, unproven))));
        liar.peers().forEach(peer -> say(peer, starts).forEach(told -> liar.send(peer, told)));
    }

    /** It calls the certified head a lock of the view before, which outranks every true one, and proposes a rival of what is locked above. */
    private void startOnLeaversWords(Term term) {
        if (!liar.always(Lie.LEAVERS_VOUCH_FOR_A_BASE)
                || host.seat().generation().leader(term.partition, term.view) != liar.member()
                || plots.containsKey(term)) {
            return;
        }
        var unproven = new NewView(term.view, forger.noLock(term.partition), null, List.of());
        int next = known.log(term.partition).size() + 1;
        Batch dropped = reportsFor(unproven).stream()
                .map(signed -> signed.statement().lock())
                .filter(lock -> lock.height() == next && lock.view() < term.view - 1)
                .flatMap(lock -> known.batch(lock.batchHash()).stream())
                .findFirst()
                .orElse(null);
        if (dropped == null) {
            return;
        }
        var base = new Leaf(
                term.partition, term.view - 1, next - 1, dropped.header().parent());
        var word = new Statement.ViewChange(term.view, base, List.of());
        List<Envelope> ofLeavers = host.signedByLeavers(word);
        var reports = new ArrayList<Signed<Statement.ViewChange>>();
        ofLeavers.forEach(envelope -> reports.add(new Signed<>(word, envelope.proofOf(0))));
        reports.addAll(reportsUpTo(base, unproven));
        if (!ofLeavers.isEmpty() && reports.size() >= host.seat().quorum()) {
            liar.told(Lie.LEAVERS_VOUCH_FOR_A_BASE);
            var start = new NewView(term.view, base, null, reports);
            var rival = new Proposal(List.of(forger.entry(term.view, forger.rivalOfToday(dropped), null)));
            plots.put(term, new Plot(start, rival));
            liar.peers().forEach(peer -> liar.send(peer, new NewViews(List.of(carryOutPlot(peer, start)))));
        }
    }

    private boolean isReplaced(int peer, Proposal.Entry entry) {
        Plot plot = plots.get(new Term(entry.batch().partition(), entry.view()));
        return plot != null && plot.proposal != null && (!plot.isForVictimsOnly || host.isVictim(peer));
    }

    private NewView carryOutPlot(int peer, NewView honest) {
        Plot plot = plots.computeIfAbsent(new Term(honest.partition(), honest.view()), _ -> plotFor(honest));
        if (plot.isForVictimsOnly && !host.isVictim(peer)) {
            return honest;
        }
        Proposal proposal = plot.proposal;
        if (proposal != null) {
            // Late enough to find the view begun.
            host.after(30_000, () -> {
                liar.send(peer, proposal);
                liar.back(proposal.bundle());
            });
        }
        return plot.start;
    }

    private Plot plotFor(NewView start) {
        Batch base = known.batch(start.base().batchHash()).orElse(null);
        if (base == null) {
            return new Plot(start, null);
        }
        Plot lowest = liar.always(Lie.TWO_STARTS_FOR_ONE_VIEW) ? lowestValidStart(start, base) : null;
        if (lowest != null && liar.told(Lie.TWO_STARTS_FOR_ONE_VIEW)) {
            return lowest;
        }
        QuorumProof lower = proofOfParent(base, start.view());
        if (lower != null && liar.tells(Lie.NEW_VIEW_IGNORES_A_LOCK)) {
            return new Plot(new NewView(start.view(), lower.leaf(), lower, start.viewChanges()), rivalOf(base, start));
        }
        if (lower != null && liar.tells(Lie.NEW_VIEW_WITH_TOO_FEW_REPORTS)) {
            List<Signed<Statement.ViewChange>> reports = reportsUpTo(lower.leaf(), start);
            // At times one is repeated, to look like a quorum.
            for (int size = dice.nextBoolean() ? host.seat().quorum() : 0; reports.size() < size; ) {
                reports.add(reports.getFirst());
            }
            return new Plot(new NewView(start.view(), lower.leaf(), lower, reports), rivalOf(base, start));
        }
        if (liar.tells(Lie.INHERITED_CHAIN_REPLACED)) {
            return new Plot(start, rivalOf(base, start));
        }
        Batch parent = known.batch(base.header().parent()).orElse(null);
        if (parent != null && liar.tells(Lie.INHERITED_CHAIN_CUT_SHORT)) {
            Proposal.Entry entry = dice.nextBoolean()
                    ? new Proposal.Entry(start.view(), parent, List.of())
                    : forger.entry(start.view(), parent, null);
            return new Plot(start, new Proposal(List.of(entry)));
        }
        return new Plot(start, null);
    }

    /** A second start that breaks no rule: it picks the honest reports with the lowest locks, and the liars vouch. */
    private @Nullable Plot lowestValidStart(NewView start, Batch base) {
        List<Leaf> locks = reportsFor(start).stream()
                .map(signed -> signed.statement().lock())
                .sorted(BY_RANK)
                .toList();
        int needed = host.seat().quorum() - host.accomplices().size();
        if (locks.size() < needed || !start.base().outranks(locks.get(needed - 1))) {
            return null;
        }
        Leaf lowest = locks.get(needed - 1);
        Batch dropped = base;
        while (dropped.height() > lowest.height() + 1) {
            dropped = known.batch(dropped.header().parent()).orElseThrow();
        }
        var second = new NewView(start.view(), lowest, null, reportsUpTo(lowest, start));
        return new Plot(second, rivalOf(dropped, start), true);
    }

    private Proposal rivalOf(Batch batch, NewView start) {
        return new Proposal(List.of(forger.entry(start.view(), Forger.rival(batch, Forger.parentOf(batch)), null)));
    }

    private @Nullable QuorumProof proofOfParent(Batch base, long view) {
        return known.ranges(base.partition()).stream()
                .map(CertifiedRange::certificate)
                .filter(proof -> proof.leaf().batchHash().equals(base.header().parent()))
                .filter(proof -> proof.leaf().view() < view)
                .findFirst()
                .orElse(null);
    }

    private Collection<Signed<Statement.ViewChange>> reportsFor(NewView start) {
        return honestReports
                .getOrDefault(new Term(start.partition(), start.view()), Map.of())
                .values();
    }

    /** The liars' own reports, and the honest ones that do not give the game away. */
    private List<Signed<Statement.ViewChange>> reportsUpTo(Leaf base, NewView start) {
        var reports = new ArrayList<Signed<Statement.ViewChange>>();
        for (int member : host.accomplices()) {
            var viewChange = new Statement.ViewChange(start.view(), base, List.of());
            reports.add(new Signed<>(
                    viewChange, forger.envelope(member, List.of(viewChange)).proofOf(0)));
        }
        reportsFor(start).stream()
                .filter(signed -> !signed.statement().lock().outranks(base))
                .forEach(reports::add);
        return reports;
    }
}
