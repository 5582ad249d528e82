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
 * <p>A story may be <em>thinned</em>: it carries one message in so many, and each of those costs so many times as much. What
 * is paid for each beat, each wake-up and each view change stays as it is. So the nodes are as busy as at the full rate.
 */
final class Prices {
    static final double WAKE_UP = 15;
    static final double TASK = 1;
    static final double FRAME = 12;
    static final double SIGN = 30;
    static final double VERIFY = 55;
    static final double TURN = 25;
    static final double INPUT = 2;
    static final double SYNC = 80;
    static final double HANDSHAKE = 600;

    private static final double STATEMENT = 1.5;
    private static final double VIEW_STATEMENT = 6;
    private static final double NEW_VIEW = 60;

    private static final double SLICE_INSPECTED = 4.5;
    private static final double SLICE_ORDERED = 3;
    private static final double SLICE_SUBMITTED = 3;
    private static final double BATCH_CERTIFIED = 3.5;
    private static final double BATCH_JOURNALED = 3.5;
    private static final double RANGE_INSPECTED = 60;
    private static final double CLIENT_FRAME = 10;
    private static final double DISK_READ = 20;
    private static final double RECORD = 0.3;
    private static final double BYTE_HASHED = 0.0015;
    private static final double BYTE_COPIED = 0.0005;

    private int thinning = 1;

    void setThinning(int messagesForOne) {
        thinning = messagesForOne;
    }

    /** How many bytes a message of the traffic stands for. */
    long thickened(long bytes) {
        return thinning * bytes;
    }

    long bytesOnTheWire(PeerMessage message, int bytes) {
        return message instanceof Proposal || message instanceof Relay || message instanceof HistoryReply
                ? thickened(bytes)
                : bytes;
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
                    case HistoryReply reply -> thinning * reply.ranges().size() * RANGE_INSPECTED;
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
                ? thinning * (BATCH_JOURNALED + held.batch().sizeBytes() * 2 * BYTE_COPIED)
                : STATEMENT;
    }

    double toRead(int bytes) {
        return thinning * (DISK_READ + bytes * BYTE_HASHED);
    }

    double toTake(ToNode request, int bytes) {
        if (!(request instanceof ToNode.Publish publish)) {
            return FRAME;
        }
        double micros = CLIENT_FRAME + bytes * BYTE_HASHED;
        for (Submission submission : publish.submissions()) {
            micros += SLICE_INSPECTED + submission.header().count() * RECORD;
        }
        return thinning * micros;
    }

    double toAnswer(ToClient answer, int bytes) {
        boolean isTraffic = answer instanceof ToClient.Deliver
                || answer instanceof ToClient.Logged
                || answer instanceof ToClient.Fetched
                || answer instanceof ToClient.Refused;
        return (isTraffic ? thinning : 1) * (CLIENT_FRAME + bytes * BYTE_COPIED);
    }

    /** In a client. Stories are about nodes, so clients have cores to spare, and their costs are not thickened. */
    static double toVerify(int bytes) {
        return FRAME + VERIFY + bytes * BYTE_HASHED;
    }
}
