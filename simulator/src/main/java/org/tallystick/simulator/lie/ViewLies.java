package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.simulator.world.World;

/** Lies about leader changes. */
final class ViewLies implements Tactics {
    private record Term(int partition, long view) {}

    /** What is said instead of a view's start, and the proposal that follows it in place of the honest ones. */
    private record Plot(NewView start, @Nullable Proposal proposal) {}

    private final Liar liar;
    private final Conspiracy gang;
    private final Map<Term, Plot> plots = new HashMap<>();

    ViewLies(Liar liar) {
        this.liar = liar;
        this.gang = liar.gang;
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (!gang.isLying()) {
            return List.of(message);
        }
        return switch (message) {
            case Envelope envelope -> List.of(withFalseReports(envelope));
            case NewViews starts ->
                gang.isVictim(peer) && liar.tells(Lie.NEW_VIEW_WITHHELD) ? List.of() : plot(peer, starts);
            case Proposal proposal when proposal.entries().stream().anyMatch(this::isReplaced) -> List.of();
            default -> List.of(message);
        };
    }

    private boolean isReplaced(Proposal.Entry entry) {
        Plot plot = plots.get(new Term(entry.batch().partition(), entry.view()));
        return plot != null && plot.proposal != null;
    }

    private Envelope withFalseReports(Envelope envelope) {
        List<Statement> changed = envelope.statements().stream()
                .map(statement -> statement instanceof Statement.Report report ? falsify(report) : statement)
                .toList();
        return changed.equals(envelope.statements()) ? envelope : liar.sign(changed);
    }

    private Statement falsify(Statement.Report report) {
        int partition = report.partition();
        if (liar.tells(Lie.LOCK_HIDDEN)) {
            Digest genesis = ChainHead.genesis(gang.founders.roster().exchange(), partition)
                    .hash();
            return new Statement.Report(report.view(), new Leaf(partition, 0, 0, genesis), report.echoes());
        }
        if (liar.tells(Lie.LOCK_INVENTED)) {
            // All liars invent the same lock, so that as many as possible vouch for it.
            long view = Math.max(0, report.view() - gang.dice.nextInt(4) / 3 * 2 - 1);
            var lock = new Leaf(partition, view, report.lock().height() + 1, new Digest(partition, view, 0, 0));
            return new Statement.Report(report.view(), lock, report.echoes());
        }
        return report;
    }

    private List<PeerMessage> plot(int peer, NewViews starts) {
        var told = new ArrayList<NewView>();
        for (NewView start : starts.views()) {
            Plot plot = plots.computeIfAbsent(new Term(start.partition(), start.view()), _ -> plotFor(start));
            told.add(plot.start);
            Proposal proposal = plot.proposal;
            if (proposal != null) {
                // Late enough to find the view begun.
                gang.world.after(30 * World.MILLISECOND, () -> {
                    liar.send(peer, proposal);
                    gang.back(proposal.bundle());
                });
            }
        }
        return List.of(new NewViews(told));
    }

    private Plot plotFor(NewView start) {
        Batch base = gang.chronicle.batch(start.base().batchHash()).orElse(null);
        if (base == null) {
            return new Plot(start, null);
        }
        Proposal rival = proposalOf(gang.forger.entry(start.view(), Forger.rival(base, Forger.parentOf(base)), null));
        QuorumProof lower = proofOfParent(base, start.view());
        if (lower != null && liar.tells(Lie.NEW_VIEW_IGNORES_A_LOCK)) {
            return new Plot(new NewView(start.view(), lower.leaf(), lower, start.reports()), rival);
        }
        if (lower != null && liar.tells(Lie.NEW_VIEW_WITH_TOO_FEW_REPORTS)) {
            return new Plot(new NewView(start.view(), lower.leaf(), lower, reportsUpTo(lower.leaf(), start)), rival);
        }
        if (liar.tells(Lie.INHERITED_CHAIN_REPLACED)) {
            return new Plot(start, rival);
        }
        Batch parent = gang.chronicle.batch(base.header().parent()).orElse(null);
        if (parent != null && liar.tells(Lie.INHERITED_CHAIN_CUT_SHORT)) {
            return new Plot(
                    start,
                    proposalOf(
                            gang.dice.nextBoolean()
                                    ? new Proposal.Entry(start.view(), parent, List.of())
                                    : gang.forger.entry(start.view(), parent, null)));
        }
        return new Plot(start, null);
    }

    private static Proposal proposalOf(Proposal.Entry entry) {
        return new Proposal(List.of(entry));
    }

    private @Nullable QuorumProof proofOfParent(Batch base, long view) {
        return gang.chronicle.ranges(base.partition()).stream()
                .map(CertifiedRange::certificate)
                .filter(proof -> proof.leaf().batchHash().equals(base.header().parent()))
                .filter(proof -> proof.leaf().view() < view)
                .findFirst()
                .orElse(null);
    }

    /** The reports that do not give the game away, and the liars' own; at times repeated to look like a quorum. */
    private List<Signed<Statement.Report>> reportsUpTo(Leaf base, NewView start) {
        var reports = new ArrayList<Signed<Statement.Report>>();
        for (int member : gang.members()) {
            var report = new Statement.Report(start.view(), base, List.of());
            reports.add(new Signed<>(
                    report, gang.forger.envelope(member, List.of(report)).endorsementOf(0)));
        }
        start.reports().stream()
                .filter(signed -> !signed.statement().lock().outranks(base))
                .filter(signed -> !gang.members().contains(signed.signer()))
                .forEach(reports::add);
        int padded = gang.dice.nextBoolean() ? gang.founders.quorum() : 0;
        while (reports.size() < padded) {
            reports.add(reports.getFirst());
        }
        return reports;
    }

    @Override
    public void improvise() {
        Map<Integer, Long> views = liar.views();
        if (!views.isEmpty() && liar.tells(Lie.ASKS_FOR_VIEWS)) {
            var asks = new ArrayList<Statement>();
            long leap = gang.dice.oneOf(List.of(1L, 1L, 2L, 50L, (1L << 62) - 1));
            views.forEach((partition, view) -> {
                long asked = Math.min(view + leap, (1L << 62) - 1);
                asks.add(new Statement.AskView(partition, asked, gang.dice.chance(0.8)));
            });
            Envelope envelope = liar.invent(asks);
            gang.dice.someOf(liar.peers(), 0.8).forEach(peer -> liar.send(peer, envelope));
        }
        if (!views.isEmpty() && liar.tells(Lie.FALSE_REJOIN)) {
            long boot = gang.dice.nextBoolean() ? liar.boot() : gang.dice.nextLong();
            var rejoin = new Rejoin(boot, List.copyOf(views.keySet()));
            gang.dice.someOf(liar.peers(), 0.8).forEach(peer -> liar.send(peer, rejoin));
        }
    }
}
