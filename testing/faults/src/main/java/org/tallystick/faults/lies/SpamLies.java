package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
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
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Seat;

/**
 * Well-signed demands for new leaders, and badly signed messages for every lane. They name real partitions, and the views that
 * would come next. It keeps no state, so any thread may make a volley.
 */
public final class SpamLies extends LieFamily {
    private static final int PARTITIONS_PER_MESSAGE = 64;
    private static final int SLICES_PER_RELAY = 32;
    private static final SigningKey UNKNOWN_KEY = SigningKey.generate(new Dice(0));

    SpamLies(Liar liar) {
        super(liar);
    }

    @Override
    void improvise() {
        if (liar.tells(Lie.SPAM_OF_DEMANDS)) {
            wellSigned().forEach(liar::broadcast);
        }
        if (liar.tells(Lie.SPAM_OF_BAD_SIGNATURES)) {
            badlySigned().forEach(liar::broadcast);
        }
        if (liar.sample() != null && liar.tells(Lie.SPAM_OF_FORGED_SLICES)) {
            forgedSlices().forEach(liar::broadcast);
        }
    }

    /** Any from 0 to the highest that is known. */
    public int anyPartition() {
        NavigableMap<Integer, Long> views = host.views();
        return dice.nextInt(views.isEmpty() ? 1 : views.lastKey() + 1);
    }

    /** Demands for new leaders, and questions that cost work to answer. */
    public List<PeerMessage> wellSigned() {
        List<Integer> partitions = Stream.generate(this::anyPartition)
                .limit(PARTITIONS_PER_MESSAGE)
                .toList();
        int partition = partitions.getFirst();
        return List.of(
                liar.invent(demands(partitions)),
                new Rejoin(dice.nextBoolean() ? liar.progress().boot() : dice.nextLong(), partitions),
                new ViewQuery(partition),
                new LockQuery(new Height(partition, 0)),
                new HistoryQuery(
                        Purpose.values()[dice.nextInt(Purpose.values().length)],
                        dice.nextLong(),
                        List.of(new Height(partition, 0))));
    }

    /** One message for each lane. They are new each time, so that no cache of signatures helps the victim. */
    public List<PeerMessage> badlySigned() {
        int partition = anyPartition();
        var messages = new ArrayList<PeerMessage>(List.of(badEnvelope(), new NewViews(List.of(coup(partition)))));
        Submission real = liar.sample();
        if (real != null) {
            Slice slice = Forger.withRecords(real.slice(), List.of(dice.bytes(64)));
            int target = slice.header().partition();
            CertifiedRange range = forger.invent(slice);
            messages.add(new Relay(List.of(new Submission(slice, real.authenticator()))));
            messages.add(new Proposal(
                    List.of(new Proposal.Entry(nextViewLed(target), range.first(), List.of(real.authenticator())))));
            messages.add(new HistoryReply(
                    Purpose.values()[dice.nextInt(Purpose.values().length)], dice.nextLong(), List.of(range)));
        }
        return messages;
    }

    /** Forged slices in bulk, which cannot be told from what a misled honest peer relays, and a complaint about a good one. */
    public List<PeerMessage> forgedSlices() {
        Submission real = liar.sample();
        if (real == null) {
            return List.of();
        }
        var forged = new ArrayList<Submission>();
        for (int i = 0; i < SLICES_PER_RELAY; i++) {
            forged.add(new Submission(Forger.withRecords(real.slice(), List.of(dice.bytes(16))), real.authenticator()));
        }
        return List.of(new Relay(forged), BadSignature.of(real.slice(), real.authenticator()));
    }

    /** A well-formed signature by a key that is nobody's: only the full check shows it to be wrong. */
    private Envelope badEnvelope() {
        var salt = new Statement.Progress(0, dice.nextLong(), 0);
        Seat seat = host.seat();
        return Envelope.sign(seat.roster(), seat.groupId(), seat.member(), UNKNOWN_KEY, List.of(salt));
    }

    private List<Statement> demands(List<Integer> partitions) {
        var statements = new ArrayList<Statement>();
        for (int partition : partitions) {
            long step = dice.nextInt(8) == 0 ? dice.nextLong(1, 1L << 60) : dice.nextInt(1, 3);
            long view = host.views().getOrDefault(partition, 0L) + step;
            statements.add(new Statement.AskView(partition, view, dice.nextBoolean()));
            statements.add(new Statement.ViewChange(view, forger.noLock(partition), List.of()));
        }
        return statements;
    }

    /** A view that this member would lead, started on reports that it wrote in the others' names. */
    private NewView coup(int partition) {
        long view = nextViewLed(partition);
        var viewChange = new Statement.ViewChange(view, forger.noLock(partition), List.of());
        var salt = new Statement.Progress(0, dice.nextLong(), 0);
        StatementProof own = liar.sign(List.of(salt, viewChange)).proofOf(1);
        List<Signed<Statement.ViewChange>> reports = IntStream.range(
                        0, host.seat().quorum())
                .mapToObj(signer -> new Signed<>(viewChange, new StatementProof(signer, own.path(), own.signature())))
                .toList();
        return new NewView(view, viewChange.lock(), null, reports);
    }

    private long nextViewLed(int partition) {
        return liar.nextViewLed(partition, host.views().getOrDefault(partition, 0L) + 1);
    }
}
