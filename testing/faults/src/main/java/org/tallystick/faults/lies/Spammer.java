package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Seat;

/**
 * Makes the flood: well-signed demands for new leaders, and badly signed messages for every lane. It listens to the
 * node's real traffic, so that it names real partitions and the views that would come next. Thread-safe.
 */
public final class Spammer {
    private static final int PARTITIONS_PER_MESSAGE = 64;
    private static final int SLICES_PER_RELAY = 32;

    public record Target(int partition, int leader) {}

    private final LyingMember lyingMember;
    private final ProofForger proofForger;
    private final Map<Integer, Long> views = new ConcurrentHashMap<>();
    private volatile int highestPartition;
    private volatile Statement.Progress progress = new Statement.Progress(0, 0);
    private volatile @Nullable Submission sample;

    public Spammer(LyingMember lyingMember) {
        this.lyingMember = lyingMember;
        this.proofForger = new ProofForger(lyingMember);
    }

    /** Learns from a message that this node sends, or from a proposal that it receives. */
    public void overhear(PeerMessage message) {
        if (message instanceof Envelope envelope
                && envelope.statements().getFirst() instanceof Statement.Progress latest) {
            progress = latest;
        } else if (message instanceof Proposal proposal) {
            for (Proposal.Entry entry : proposal.entries()) {
                views.put(entry.batch().partition(), entry.view());
                highestPartition = Math.max(highestPartition, entry.batch().partition());
                if (!entry.authenticators().isEmpty() && entry.batch().sizeBytes() < 4 * Limits.KIB) {
                    sample = new Submission(
                            entry.batch().slices().getFirst(),
                            entry.authenticators().getFirst());
                }
            }
        }
    }

    private List<Integer> somePartitions(int count) {
        return ThreadLocalRandom.current()
                .ints(count, 0, highestPartition + 1)
                .boxed()
                .toList();
    }

    /** Demands for new leaders, and questions that cost work to answer. */
    public List<PeerMessage> wellSigned() {
        List<Integer> partitions = somePartitions(PARTITIONS_PER_MESSAGE);
        var random = ThreadLocalRandom.current();
        int partition = partitions.getFirst();
        return List.of(
                lyingMember.envelope(demands(partitions)),
                new Rejoin(random.nextBoolean() ? progress.boot() : random.nextLong(), partitions),
                new ViewQuery(partition),
                new LockQuery(new Height(partition, 0)),
                new HistoryQuery(random.nextLong(), List.of(new Height(partition, 0))));
    }

    /** One message for each lane. They are new each time, so that no cache of signatures helps the victim. */
    public List<PeerMessage> badlySigned() {
        Seat seat = lyingMember.seat();
        int partition = somePartitions(1).getFirst();
        var messages = new ArrayList<PeerMessage>(List.of(badEnvelope(), new NewViews(List.of(coup(partition)))));
        Submission real = sample;
        if (real != null) {
            byte[] record = new byte[64];
            ThreadLocalRandom.current().nextBytes(record);
            Slice slice = ChainEdits.withRecords(real.slice(), List.of(record));
            int target = slice.header().partition();
            CertifiedRange range =
                    proofForger.invent(ChainHead.genesis(seat.roster().exchange(), target), slice);
            messages.add(new Relay(List.of(new Submission(slice, real.authenticator()))));
            messages.add(new Proposal(
                    List.of(new Proposal.Entry(nextViewLed(target), range.first(), List.of(real.authenticator())))));
            messages.add(new HistoryReply(ThreadLocalRandom.current().nextLong(), List.of(range)));
        }
        return messages;
    }

    /** Forged slices in bulk, which cannot be told from what a misled honest peer relays, and a doubt about a good one. */
    public List<PeerMessage> forgedSlices() {
        Submission real = sample;
        if (real == null) {
            return List.of();
        }
        var forged = new ArrayList<Submission>();
        for (int i = 0; i < SLICES_PER_RELAY; i++) {
            byte[] record = new byte[16];
            ThreadLocalRandom.current().nextBytes(record);
            forged.add(new Submission(ChainEdits.withRecords(real.slice(), List.of(record)), real.authenticator()));
        }
        return List.of(new Relay(forged), BadSignature.of(real.slice(), real.authenticator()));
    }

    /** A partition that has had traffic, and its leader as last overheard. Null if there has been none. */
    public @Nullable Target anyTarget() {
        int partition = somePartitions(1).getFirst();
        Long view = views.get(partition);
        return view == null || partition == Catalog.GOVERNANCE_PARTITION
                ? null
                : new Target(
                        partition,
                        LeaderSchedule.leader(
                                partition, view, lyingMember.seat().size()));
    }

    /** Its own signature, but made for another seat: only the full check shows it to be wrong. */
    private Envelope badEnvelope() {
        var salt = new Statement.Progress(0, ThreadLocalRandom.current().nextLong());
        Seat seat = lyingMember.seat();
        return Envelope.sign(
                seat.roster(),
                seat.groupId() + 1,
                lyingMember.member(),
                lyingMember.keys().get(lyingMember.member()),
                List.of(salt));
    }

    private List<Statement> demands(List<Integer> partitions) {
        var random = ThreadLocalRandom.current();
        var statements = new ArrayList<Statement>(List.of(progress));
        for (int partition : partitions) {
            long step = random.nextInt(8) == 0 ? random.nextLong(1, 1L << 60) : random.nextInt(1, 3);
            long view = views.getOrDefault(partition, 0L) + step;
            statements.add(new Statement.AskView(partition, view, random.nextBoolean()));
            statements.add(new Statement.ViewChange(view, noLock(partition), List.of()));
        }
        return statements;
    }

    /** A view that this member would lead, started on reports that it wrote in the others' names. */
    private NewView coup(int partition) {
        long view = nextViewLed(partition);
        var viewChange = new Statement.ViewChange(view, noLock(partition), List.of());
        var salt = new Statement.Progress(0, ThreadLocalRandom.current().nextLong());
        StatementProof own = lyingMember.envelope(List.of(salt, viewChange)).endorsementOf(1);
        List<Signed<Statement.ViewChange>> reports = IntStream.range(
                        0, lyingMember.seat().quorum())
                .mapToObj(signer -> new Signed<>(viewChange, new StatementProof(signer, own.path(), own.signature())))
                .toList();
        return new NewView(view, viewChange.lock(), null, reports);
    }

    private long nextViewLed(int partition) {
        long view = views.getOrDefault(partition, 0L) + 1;
        while (LeaderSchedule.leader(partition, view, lyingMember.seat().size()) != lyingMember.member()) {
            view++;
        }
        return view;
    }

    private Leaf noLock(int partition) {
        return new Leaf(
                partition,
                0,
                0,
                ChainHead.genesis(lyingMember.seat().roster().exchange(), partition)
                        .hash());
    }
}
