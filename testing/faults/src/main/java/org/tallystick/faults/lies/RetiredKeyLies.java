package org.tallystick.faults.lies;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.wire.ToClient;

/** The lies that take retired keys. Once enough have leaked, or the exchange has grown enough, the liars have a whole quorum of an earlier epoch. */
public final class RetiredKeyLies extends LieFamily {
    /** Only they name a view this high, so an honest member that is in one has believed them. */
    public static final long FORGED_VIEW = 1L << 45;

    public static final List<Lie> LIES =
            List.of(Lie.HISTORY_BY_RETIRED_KEYS, Lie.VIEW_BY_RETIRED_KEYS, Lie.COUNTER_BY_A_RETIRED_KEY);

    /** The node keys of earlier epochs. */
    public interface StolenKeys {
        /** The keys of the epochs before this one have leaked, if they are retired. */
        int leakedEpochs();

        boolean hasLeaked(int epoch, int member);

        /** Only for a key that has leaked, or an accomplice's. */
        Envelope sign(int epoch, int member, Statement statement);
    }

    private final StolenKeys stolen;
    private final int group;

    public RetiredKeyLies(Liar liar, StolenKeys stolen) {
        super(liar);
        this.stolen = stolen;
        this.group = host.seat().groupId();
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (message instanceof HistoryReply reply && !reply.ranges().isEmpty()) {
            return List.of(forge(reply.ranges().getFirst())
                    .<PeerMessage>map(range -> new HistoryReply(reply.purpose(), reply.id(), List.of(range)))
                    .orElse(message));
        }
        return List.of(message instanceof Heartbeat heartbeat ? withForgedCounter(peer, heartbeat) : message);
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        return List.of(
                answer instanceof ToClient.Deliver deliver
                        ? forge(deliver.range())
                                .<ToClient>map(ToClient.Deliver::new)
                                .orElse(answer)
                        : answer);
    }

    /** Another history, with or without the true one's anchor; or the true one, as if of a view that never was. */
    private Optional<CertifiedRange> forge(CertifiedRange range) {
        BatchHeader first = range.first().header();
        OptionalInt epoch = epochWithAQuorum(first.epoch());
        if (first.group() != group || epoch.isEmpty() || !liar.tells(Lie.HISTORY_BY_RETIRED_KEYS)) {
            return Optional.empty();
        }
        long firstView = generationIn(epoch.getAsInt()).firstView(0);
        Anchor anchor = dice.nextBoolean() ? range.certificate().anchor() : null;
        if (anchor != null && dice.nextBoolean()) {
            QuorumProof proof = proof(epoch.getAsInt(), Phase.ATTEST, Leaf.of(FORGED_VIEW + firstView, range.last()));
            return Optional.of(new CertifiedRange(range.batches(), proof.with(anchor)));
        }
        Batch rival = Forger.rival(range.first(), Forger.parentOf(range.first()));
        QuorumProof proof = proof(epoch.getAsInt(), Phase.ATTEST, Leaf.of(firstView, rival));
        return Optional.of(new CertifiedRange(List.of(rival), proof.with(anchor)));
    }

    /** The highest counter that the peer's old key may sign, to make it think at each start that its disk is an old one. */
    private Heartbeat withForgedCounter(int peer, Heartbeat real) {
        Heartbeat.Survey survey = real.survey();
        int keyNumber = host.seat().roster().keyNumber(group, peer);
        if (survey == null
                || survey.lastSeen() == null
                || keyNumber == 0
                || survey.lastSeen().statement().counter() < Statement.Progress.counterAt(keyNumber, 0)
                || !stolen.hasLeaked(0, peer)
                || !liar.tells(Lie.COUNTER_BY_A_RETIRED_KEY)) {
            return real;
        }
        long highest = Statement.Progress.counterAt(dice.nextInt(1, 3), 0) - 1;
        var progress = new Statement.Progress(highest, 0, highest);
        var forged = new Heartbeat.Survey(survey.askerBoot(), new Signed<>(progress, endorse(0, peer, progress)));
        return new Heartbeat(
                real.boot(),
                real.number(),
                real.fitToLead(),
                real.wantsSurvey(),
                forged,
                real.opinion(),
                real.heights());
    }

    @Override
    void improvise() {
        OptionalInt epoch = epochWithAQuorum(stolen.leakedEpochs());
        if (epoch.isEmpty() || host.views().isEmpty() || !liar.tells(Lie.VIEW_BY_RETIRED_KEYS)) {
            return;
        }
        int partition = dice.oneOf(List.copyOf(host.views().keySet()));
        long view = liar.nextViewLed(
                partition, FORGED_VIEW + generationIn(epoch.getAsInt()).firstView(0));
        Digest genesis =
                ChainHead.genesis(host.seat().roster().exchange(), partition).hash();
        var viewChange = new Statement.ViewChange(view, new Leaf(partition, 0, 0, genesis), List.of());
        List<Signed<Statement.ViewChange>> reports = holdersIn(epoch.getAsInt()).stream()
                .map(member -> new Signed<>(viewChange, endorse(epoch.getAsInt(), member, viewChange)))
                .toList();
        liar.broadcast(new NewViews(List.of(new NewView(view, viewChange.lock(), null, reports))));
        liar.broadcast(new LockChain(
                proof(epoch.getAsInt(), Phase.PREPARE, new Leaf(partition, view, 0, genesis)), List.of()));
    }

    /** The latest up to that one. */
    private OptionalInt epochWithAQuorum(int atMost) {
        return IntStream.range(0, Math.min(atMost + 1, stolen.leakedEpochs()))
                .filter(epoch -> holdersIn(epoch).size() >= generationIn(epoch).quorum())
                .max();
    }

    private Generation generationIn(int epoch) {
        return host.seat().roster().seatHistory().generationIn(epoch);
    }

    private List<Integer> holdersIn(int epoch) {
        return generationIn(epoch)
                .seats()
                .boxed()
                .filter(member -> host.accomplices().contains(member) || stolen.hasLeaked(epoch, member))
                .toList();
    }

    private QuorumProof proof(int epoch, Phase phase, Leaf leaf) {
        var bundle = new Bundle(List.of(leaf));
        var vote = new Statement.Vote(phase, bundle.id(), LeafSet.ALL);
        return new QuorumProof(
                phase,
                leaf,
                bundle.pathOf(0),
                holdersIn(epoch).stream()
                        .map(member -> new SignedVote(LeafSet.ALL, endorse(epoch, member, vote)))
                        .toList());
    }

    private StatementProof endorse(int epoch, int member, Statement statement) {
        return stolen.sign(epoch, member, statement).proofOf(0);
    }
}
