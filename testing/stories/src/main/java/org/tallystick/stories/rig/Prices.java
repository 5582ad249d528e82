package org.tallystick.stories.rig;

import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * What work costs, in microseconds of one core. {@code journal/stories-with-costs.md} says where each figure comes from.
 *
 * <p>A story may be <em>thinned</em>: it carries one message in so many, and each of those is as large and as costly as so many.
 * What is paid for each beat, each wake-up and each view change stays as it is. So the nodes are as busy as at the full rate.
 */
final class Prices {
    static final double WAKE_UP = 25;
    static final double TASK = 1.5;
    static final double FRAME = 20;
    static final double SIGN = 45;
    static final double VERIFY = 85;
    static final double TURN = 40;
    static final double INPUT = 3;
    static final double SYNC = 130;
    static final double HANDSHAKE = 1000;

    private static final double STATEMENT = 2.5;
    private static final double VIEW_STATEMENT = 10;
    private static final double NEW_VIEW = 100;

    private static final double SLICE_INSPECTED = 9;
    private static final double SLICE_ORDERED = 6;
    private static final double SLICE_SUBMITTED = 6;
    private static final double BATCH_CERTIFIED = 7;
    private static final double BATCH_JOURNALED = 7;
    /** Not thickened, because more traffic makes the ranges of history longer, and hardly more numerous. */
    private static final double RANGE_INSPECTED = 150;

    private static final double CLIENT_FRAME = 9;

    /** A system call and a TLS record, which the frames that a connection carries in one beat share. */
    private static final double CLIENT_CALL = 22;

    private static final long BEAT_MICROS = 5_000;
    private static final double DISK_READ = 30;
    private static final double RECORD = 0.5;
    private static final double BYTE_HASHED = 0.003;
    private static final double BYTE_COPIED = 0.001;

    private int thinning = 1;

    void setThinning(int messagesForOne) {
        thinning = messagesForOne;
    }

    /** How many messages, slices or batches so many of them stand for. */
    int thickened(int count) {
        return thinning * count;
    }

    double toSend(long bytes) {
        return FRAME + bytes * BYTE_COPIED;
    }

    /** On a network thread. Signatures are counted by the inspector, and charged besides. */
    double toInspect(PeerMessage message, long bytes) {
        return FRAME
                + bytes * BYTE_HASHED
                + switch (message) {
                    case Envelope envelope -> envelope.statements().size() * STATEMENT;
                    case NewViews views -> views.views().size() * NEW_VIEW;
                    case HistoryReply reply -> reply.ranges().size() * RANGE_INSPECTED;
                    default -> 0;
                }
                + thinning * slicesIn(message) * SLICE_INSPECTED;
    }

    /** On the replica's thread. */
    double toApply(PeerMessage message) {
        double micros = INPUT + thinning * slicesIn(message) * SLICE_ORDERED;
        if (message instanceof Envelope envelope) {
            for (Statement statement : envelope.statements()) {
                micros += statement instanceof Statement.Vote ? STATEMENT : VIEW_STATEMENT;
            }
        }
        return micros + (message instanceof NewViews views ? views.views().size() * VIEW_STATEMENT : 0);
    }

    private static int slicesIn(PeerMessage message) {
        int slices = 0;
        switch (message) {
            case Relay relay -> slices = relay.submissions().size();
            case Proposal proposal -> {
                for (Proposal.Entry entry : proposal.entries()) {
                    slices += entry.batch().slices().size();
                }
            }
            case HistoryReply reply -> {
                for (CertifiedRange range : reply.ranges()) {
                    slices += range.batches().size();
                }
            }
            default -> {}
        }
        return slices;
    }

    double toCheckPublishers(long signatures) {
        return thinning * signatures * VERIFY;
    }

    double toSubmit() {
        return thinning * SLICE_SUBMITTED;
    }

    double toCertify(int batches) {
        return thinning * batches * BATCH_CERTIFIED;
    }

    double toJournal(JournalRecord record) {
        return record instanceof JournalRecord.Held held
                ? thinning * BATCH_JOURNALED + held.batch().sizeBytes() * 2 * BYTE_COPIED
                : STATEMENT;
    }

    /** Reading, checking and decoding what is on the disk. */
    static double toRead(int bytes) {
        return DISK_READ + bytes * BYTE_HASHED;
    }

    /** Finding what a client or a peer has asked for, besides that. */
    double toLookUp() {
        return (thinning - 1) * DISK_READ;
    }

    double toTake(ToNode request, int bytes, long microsSinceLast) {
        if (!(request instanceof ToNode.Publish publish)) {
            return FRAME;
        }
        double micros = CLIENT_FRAME;
        for (Submission submission : publish.submissions()) {
            micros += SLICE_INSPECTED + submission.header().count() * RECORD;
        }
        return thinning * micros + toCall(microsSinceLast) + bytes * BYTE_HASHED;
    }

    double toAnswer(ToClient answer, int bytes, long microsSinceLast) {
        boolean isTraffic = answer instanceof ToClient.Deliver
                || answer instanceof ToClient.Logged
                || answer instanceof ToClient.Fetched
                || answer instanceof ToClient.Refused;
        return (isTraffic ? thinning * CLIENT_FRAME + toCall(microsSinceLast) : FRAME) + bytes * BYTE_COPIED;
    }

    /** The frames that a thinned one stands for would have been spread over the time since the last. */
    private double toCall(long microsSinceLast) {
        return CLIENT_CALL * Math.min(thinning, (double) microsSinceLast / BEAT_MICROS);
    }

    /** In a client. Stories are about nodes, so each client has a core of its own, and its costs are not thickened. */
    double toVerify(int bytes) {
        return FRAME + bytes * BYTE_COPIED / thinning;
    }
}
