package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.Fault;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/**
 * Tells two stories. The honest members are split into two sides. One hears the truth; the other hears a valid rival of
 * each proposal, and votes for that rival in all three phases.
 *
 * <p>The rival and the sides follow from the proposal and the clock alone, so accomplices back the same rival before
 * the same side without a word between them. Thread-safe.
 */
public final class Equivocator {
    private static final int REMEMBERED_BUNDLES = 8192;
    private static final long SIDES_LAST_MILLIS = 2_000;
    /** A batch this soon after its parent is taken to be pipelined, so its rival extends the parent's rival. */
    private static final long PIPELINE_MILLIS = 20;

    private record Fork(ChainHead truth, ChainHead rival) {}

    private record Story(BundleId rival, BitSet audience) {}

    private final LyingMember lyingMember;
    private final Map<Integer, Fork> forks = new HashMap<>();
    private final LinkedHashMap<BundleId, Story> stories = new LinkedHashMap<>();
    private @Nullable Proposal latestRival;

    public Equivocator(LyingMember lyingMember) {
        this.lyingMember = lyingMember;
    }

    /** Prepares a rival for another leader's proposal, to vote for in its place. */
    public synchronized void overhear(Proposal proposal) {
        rivalOf(proposal);
    }

    /** What {@code peer} is sent in place of this node's proposal. */
    public synchronized Proposal retell(int peer, Proposal proposal) {
        Story story = stories.get(proposal.bundle().id());
        Proposal rival = latestRival;
        if (story == null || rival == null || !rival.bundle().id().equals(story.rival())) {
            rival = rivalOf(proposal);
            latestRival = rival;
            story = Objects.requireNonNull(stories.get(proposal.bundle().id()));
        }
        if (!story.audience().get(peer)) {
            return proposal;
        }
        lyingMember.switches().fire(Fault.EQUIVOCATE, 1);
        return rival;
    }

    /** What {@code peer} is sent in place of this node's envelope. */
    public Envelope retell(int peer, Envelope envelope) {
        List<Statement> told = retell(peer, envelope.statements());
        if (told.equals(envelope.statements())) {
            return envelope;
        }
        lyingMember.switches().fire(Fault.EQUIVOCATE, 1);
        return lyingMember.envelope(told.subList(0, Math.min(told.size(), Envelope.MAX_STATEMENTS)));
    }

    private synchronized List<Statement> retell(int peer, List<Statement> statements) {
        var told = new ArrayList<Statement>();
        for (Statement statement : statements) {
            Story story = statement instanceof Statement.Vote vote ? stories.get(vote.bundle()) : null;
            if (statement instanceof Statement.Vote vote
                    && story != null
                    && story.audience().get(peer)) {
                if (vote.phase() == Phase.PREPARE) {
                    for (Phase phase : Phase.values()) {
                        told.add(new Statement.Vote(phase, story.rival(), LeafSet.ALL));
                    }
                }
            } else if (statement instanceof Statement.ViewChange viewChange
                    && audience(System.currentTimeMillis()).get(peer)) {
                // It denies its lock, in the hope that the next leader drops a committed batch.
                ChainHead genesis =
                        ChainHead.genesis(lyingMember.seat().roster().exchange(), viewChange.partition());
                told.add(new Statement.ViewChange(
                        viewChange.view(),
                        new Leaf(viewChange.partition(), 0, 0, genesis.hash()),
                        viewChange.echoes()));
            } else {
                told.add(statement);
            }
        }
        return told.isEmpty() ? statements : told;
    }

    private Proposal rivalOf(Proposal proposal) {
        var rival = new Proposal(proposal.entries().stream().map(this::rivalOf).toList());
        long time = proposal.entries().getFirst().batch().header().timeMillis();
        stories.put(proposal.bundle().id(), new Story(rival.bundle().id(), audience(time)));
        if (stories.size() > REMEMBERED_BUNDLES) {
            stories.pollFirstEntry();
        }
        return rival;
    }

    /** One millisecond later, and with the first publisher's slices moved last. An honest leader might have made it. */
    private Proposal.Entry rivalOf(Proposal.Entry entry) {
        Batch batch = entry.batch();
        if (batch.checkpoint() != null) {
            // Its contents follow from its parent, so only its time can differ.
            return new Proposal.Entry(
                    entry.view(), ChainEdits.like(batch, ChainEdits.before(batch), 1, List.of()), List.of());
        }
        PublisherId first = batch.slices().getFirst().header().publisher();
        List<Integer> order = IntStream.range(0, batch.slices().size())
                .boxed()
                .sorted(Comparator.comparing(
                        i -> batch.slices().get(i).header().publisher().equals(first)))
                .toList();
        Fork fork = forks.get(batch.partition());
        ChainHead parent = fork != null
                        && fork.truth().isFollowedBy(batch.header())
                        && batch.header().timeMillis() - fork.truth().timeMillis() < PIPELINE_MILLIS
                ? fork.rival()
                : ChainEdits.before(batch);
        Batch rival = ChainEdits.like(
                batch, parent, 1, order.stream().map(batch.slices()::get).toList());
        forks.put(batch.partition(), new Fork(batch.head(), rival.head()));
        List<Authenticator> authenticators = entry.authenticators().isEmpty()
                ? List.of()
                : order.stream().map(entry.authenticators()::get).toList();
        return new Proposal.Entry(entry.view(), rival, authenticators);
    }

    /** About half of the honest members. With an odd number, the truth and the rival take turns at the larger half. */
    private BitSet audience(long timeMillis) {
        long round = timeMillis / SIDES_LAST_MILLIS;
        var honest = new ArrayList<>(
                IntStream.range(0, lyingMember.seat().size()).boxed().toList());
        honest.removeAll(lyingMember.accomplices(Fault.EQUIVOCATE));
        Collections.shuffle(honest, new SplittableRandom(round));
        var audience = new BitSet();
        honest.subList(0, (honest.size() + (int) (round % 2)) / 2).forEach(audience::set);
        return audience;
    }
}
