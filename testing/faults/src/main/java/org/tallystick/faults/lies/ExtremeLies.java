package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Well-formed messages with one extreme field, which {@link ExtremeValues} draws. They go in the place of the true message,
 * beside it, and in volleys among true messages about the same batches. A liar sends a peer only what passes inspection,
 * since nothing else reaches the replica. A replica also drops unread what it has seen certified, so a lying leader keeps some
 * batches from one peer, for whom the volley about them is then news.
 */
public final class ExtremeLies extends LieFamily implements ExtremeValues.Keys {
    /** Of all that a liar says. With more, its own node could not keep up with the others, and would have little to say. */
    private static final double SHARE_OF_MESSAGES = 0.15;

    private static final int MUTANTS_PER_VOLLEY = 24;
    /** A volley can set off what calls for the next. */
    private static final long MIN_GAP_MICROS = 50_000;

    private static final Records OWN_RECORDS = Records.of(List.of(new byte[16]));

    /** What these lies need beyond any host. */
    public interface Probes {
        long nowMicros();

        /** Tells the liar what a peer will make of a message. */
        Inspector inspectorAt(int peer);

        /** The messages arrive together and in this order, though they are of several lanes. */
        void sendTogether(int peer, List<PeerMessage> messages);

        void sendAsRogueApp(int home, List<ToNode> requests);
    }

    private final Probes probes;
    private final ExtremeValues extremeValues;
    private final Map<Integer, Inspector> inspectors = new HashMap<>();
    /** One of each kind, so that a rare kind is tried as often as a common one. */
    private final Map<Class<?>, PeerMessage> latestByKind = new LinkedHashMap<>();

    /** What has been kept from {@link #peerKeptBehind}, and is not certified yet. */
    private final Set<Height> withheld = new LinkedHashSet<>();

    private int peerKeptBehind;
    private @Nullable PeerMessage lastSaid;
    private @Nullable PeerMessage lastMutant;
    private boolean isSameForAll;
    private long provokedAtMicros;

    public ExtremeLies(Liar liar, Probes probes) {
        super(liar);
        this.probes = probes;
        extremeValues = new ExtremeValues(dice, host.seat().size(), this);
        peerKeptBehind = dice.oneOf(liar.peers());
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        latestByKind.put(message.getClass(), message);
        if (peer == peerKeptBehind && message instanceof Proposal proposal && withholds(proposal)) {
            return List.of();
        }
        // Only a mutant that all are sent can find a quorum.
        if (!message.equals(lastSaid) || !isSameForAll) {
            lastSaid = message;
            isSameForAll = dice.nextBoolean();
            lastMutant = liar.wants(Lie.EXTREME_FIELD) && dice.chance(shareOf(message))
                    ? extremeValues.mutate(message, PeerMessage::read).orElse(null)
                    : null;
        }
        PeerMessage mutant = lastMutant;
        if (mutant == null || !passesInspection(peer, mutant)) {
            return List.of(message);
        }
        liar.told(Lie.EXTREME_FIELD);
        if (mutant instanceof Proposal proposal) {
            known.add(proposal);
            // The backing votes pass through this method, and must not make it forget the mutant that all are to be
            // sent.
            boolean wasSameForAll = isSameForAll;
            liar.back(proposal.bundle());
            lastSaid = message;
            lastMutant = mutant;
            isSameForAll = wasSameForAll;
        }
        return insteadOrBeside(message, mutant);
    }

    /** The chance falls with the height, so that a long log costs little more than a short one. */
    private boolean withholds(Proposal proposal) {
        Batch batch = dice.oneOf(proposal.entries()).batch();
        return liar.always(Lie.EXTREME_FIELD)
                && dice.chance(1.0 / batch.height())
                && withheld.add(new Height(batch.partition(), batch.height()));
    }

    private void breakNews() {
        for (Height place : List.copyOf(withheld)) {
            if (known.log(place.partition()).size() >= place.height()) {
                withheld.remove(place);
                sendNews(known.ranges(place.partition()).stream()
                        .filter(range -> range.last().height() >= place.height())
                        .findFirst()
                        .orElseThrow());
            }
        }
    }

    private void sendNews(CertifiedRange range) {
        var volley = new ArrayList<PeerMessage>();
        for (PeerMessage real : passingInspection(peerKeptBehind, messagesAbout(range))) {
            volley.add(real);
            volley.addAll(toldTo(peerKeptBehind, extremeValues.mutantsOfEveryField(real, PeerMessage::read)));
        }
        probes.sendTogether(
                peerKeptBehind,
                dice.shuffled(volley).stream()
                        .sorted(Comparator.comparingInt(message -> turnOf(message, range.last())))
                        .toList());
    }

    /**
     * Once the peer can certify the batch, the rest of the volley is stale, so whatever lets it do that comes late. The true
     * proposal comes last: the peer has the votes for it already, and would then look at no proof.
     */
    private static int turnOf(PeerMessage message, Batch news) {
        return switch (message) {
            case Proposal proposal when proposal.entries().getFirst().batch().isSameAs(news) -> 2;
            case LockChain _, HistoryReply _ -> 1;
            default -> 0;
        };
    }

    /** Proposals are rare, have the most fields, and are looked into only while they are the next. */
    private static double shareOf(PeerMessage message) {
        return message instanceof Proposal ? 3 * SHARE_OF_MESSAGES : SHARE_OF_MESSAGES;
    }

    /** A replica that is changing a view is in its rarest states, so that is a good time for a volley. */
    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        latestByKind.put(message.getClass(), message);
        if (message instanceof Envelope envelope && liar.always(Lie.EXTREME_FIELD)) {
            breakNews();
            for (Statement statement : envelope.statements()) {
                if (statement instanceof Statement.ViewChange viewChange
                        && !known.ranges(viewChange.partition()).isEmpty()
                        && probes.nowMicros() - provokedAtMicros > MIN_GAP_MICROS) {
                    provokedAtMicros = probes.nowMicros();
                    sendVolley(peer, messagesAbout(anyRangeOf(viewChange.partition())));
                }
            }
        }
        return List.of(message);
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        if (!liar.wants(Lie.EXTREME_ANSWER) || !dice.chance(2 * SHARE_OF_MESSAGES)) {
            return List.of(answer);
        }
        return extremeValues
                .mutate(answer, ToClient::read)
                .filter(_ -> liar.told(Lie.EXTREME_ANSWER))
                .map(mutant -> insteadOrBeside(answer, mutant))
                .orElse(List.of(answer));
    }

    private <M> List<M> insteadOrBeside(M real, M mutant) {
        return dice.oneOf(List.of(List.of(mutant), List.of(mutant, real), List.of(real, mutant)));
    }

    @Override
    void improvise() {
        List<Integer> partitions = known.partitions();
        if (partitions.isEmpty()) {
            return;
        }
        if (liar.wants(Lie.EXTREME_FIELD)) {
            sendVolley(
                    dice.oneOf(liar.peers()),
                    dice.nextBoolean()
                            ? messagesAbout(anyRangeOf(dice.oneOf(partitions)))
                            : List.copyOf(latestByKind.values()));
        }
        if (liar.tells(Lie.EXTREME_REQUEST)) {
            List<ToNode> real = requestsAbout(anyRangeOf(dice.oneOf(partitions)));
            var requests = new ArrayList<>(dice.someOf(real, 0.3));
            requests.addAll(extremeValues.mutants(real, MUTANTS_PER_VOLLEY / 2, ToNode::read));
            probes.sendAsRogueApp(dice.oneOf(liar.peers()), dice.shuffled(requests));
        }
    }

    /** The ends of a log are its extremes. */
    private CertifiedRange anyRangeOf(int partition) {
        List<CertifiedRange> ranges = known.ranges(partition);
        return dice.oneOf(List.of(ranges.getFirst(), ranges.getLast(), dice.oneOf(ranges)));
    }

    /** What a member could truly have said of these batches, in each kind of message that names a place in a log. */
    private List<PeerMessage> messagesAbout(CertifiedRange range) {
        int partition = range.partition();
        long view = range.certificate().leaf().view();
        var before = new Height(partition, range.first().height() - 1);
        return List.of(
                new Proposal(List.of(forger.entry(liar.nextViewLed(partition, view), range.last(), null))),
                new LockChain(range.certificate(), range.batches()),
                new HistoryReply(Purpose.CATCH_UP, dice.nextLong(4), List.of(range)),
                new HistoryQuery(Purpose.CATCH_UP, 1, List.of(before)),
                new LockQuery(before),
                new ViewQuery(partition),
                new Rejoin(liar.progress().boot(), List.of(partition)),
                liar.invent(List.of(
                        new Statement.ViewChange(view + 1, range.certificate().leaf(), List.of()))));
    }

    private List<ToNode> requestsAbout(CertifiedRange range) {
        int partition = range.partition();
        long height = range.first().height();
        Submission slice = sign(ownSlice(partition));
        return List.of(
                new ToNode.Publish(List.of(slice)),
                new ToNode.SequenceQuery(1, slice.header().publisher(), partition),
                new ToNode.FinalSequenceQuery(10, slice.header().publisher(), partition),
                new ToNode.Subscribe(2, List.of(new PartitionHeight(partition, height - 1))),
                new ToNode.Unsubscribe(List.of(partition)),
                new ToNode.Credit(range.sizeBytes()),
                new ToNode.Locate(3, partition, range.first().header().firstOffset()),
                new ToNode.HeadQuery(4, List.of(partition)),
                new ToNode.Watch(4, List.of(partition)),
                new ToNode.HeadProofQuery(5, partition),
                new ToNode.StatusQuery(6, true),
                new ToNode.CheckpointQuery(7, partition, height),
                new ToNode.LocateTime(8, partition, range.first().header().timeMillis()),
                new ToNode.Fetch(9, partition, height - 1, height, range.sizeBytes()));
    }

    private void sendVolley(int peer, List<PeerMessage> candidates) {
        List<PeerMessage> real = passingInspection(peer, candidates);
        var volley = new ArrayList<>(dice.someOf(real, 0.7));
        volley.addAll(toldTo(peer, extremeValues.mutants(real, MUTANTS_PER_VOLLEY, PeerMessage::read)));
        probes.sendTogether(peer, dice.shuffled(volley));
    }

    private List<PeerMessage> toldTo(int peer, List<PeerMessage> mutants) {
        List<PeerMessage> passing = passingInspection(peer, mutants);
        passing.forEach(_ -> liar.told(Lie.EXTREME_FIELD));
        return passing;
    }

    private List<PeerMessage> passingInspection(int peer, List<PeerMessage> messages) {
        return messages.stream()
                .filter(message -> passesInspection(peer, message))
                .toList();
    }

    private boolean passesInspection(int peer, PeerMessage message) {
        try {
            var _ = inspectors.computeIfAbsent(peer, probes::inspectorAt).inspect(liar.member(), message);
            return true;
        } catch (InvalidProofException _) {
            return false;
        } catch (RuntimeException _) {
            // It would stop the peer too, and the run is to show that.
            return true;
        }
    }

    @Override
    public Envelope sign(List<Statement> statements) {
        return liar.sign(statements);
    }

    @Override
    public SliceHeader ownSlice(int partition) {
        return host.rogueApp().newHeader(partition, 0, OWN_RECORDS);
    }

    @Override
    public Submission sign(SliceHeader own) {
        return host.rogueApp().signed(own, OWN_RECORDS);
    }
}
