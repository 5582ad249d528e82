package org.tallystick.bench.thin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.transport.Loop;

/** An app that publishes to one topic. Once it has connected, only its thread touches it. */
final class ThinPublisher {
    private static final long RESEND_MICROS = 100_000;

    /** A slice that is cut and not yet signed. */
    record Cut(Lane lane, SliceHeader header, Records records, long dueNanos) {}

    private record Sent(Submission submission, long nextSequence, int count, long dueNanos) {}

    /** What it sends to one partition. */
    final class Lane {
        final ThinLink link;

        private final int partition;
        private final List<byte[]> waiting = new ArrayList<>(1);
        private final ArrayDeque<Sent> unanswered = new ArrayDeque<>(1);
        private long nextSequence;
        private boolean willSendAgain;

        private Lane(int partition, ThinLink link) {
            this.partition = partition;
            this.link = link;
        }

        Credential credential() {
            return credential;
        }

        /** The record begins with the time at which it was due. Returns true if it is the first that waits. */
        boolean add(byte[] record) {
            waiting.add(record);
            return waiting.size() == 1;
        }

        Cut cut() {
            Records records = Records.of(waiting);
            long dueNanos = BigEndian.getLong(waiting.getFirst(), 0);
            waiting.clear();
            long previousSession = nextSequence == 0 ? SliceHeader.ANY_SESSION : 1;
            var header =
                    new SliceHeader(id, partition, 1, previousSession, nextSequence, records.count(), records.root());
            nextSequence = header.nextSequence();
            return new Cut(this, header, records, dueNanos);
        }

        /** @param share of a signature that covers other apps' slices too */
        void submit(Cut cut, Authorship share) {
            var authorship = new Authorship(share.path(), share.signature(), credential.issuerSignature());
            var slice = new Slice(cut.header, authorship, cut.records);
            var submission = new Submission(slice, Authenticator.of(link.tagKeys, slice));
            link.add(submission);
            unanswered.add(new Sent(submission, slice.nextSequence(), slice.count(), cut.dueNanos));
        }

        void onLogged(long loggedUpTo, long nowNanos, ThinCounts counts) {
            while (!unanswered.isEmpty() && unanswered.element().nextSequence <= loggedUpTo) {
                Sent sent = unanswered.remove();
                counts.acknowledgements.recordValueWithCount(Math.max(0, nowNanos - sent.dueNanos) / 1000, sent.count);
            }
        }

        void sendAgainSoon(Loop loop) {
            if (!willSendAgain) {
                willSendAgain = true;
                var _ = loop.schedule(this::sendAgain, RESEND_MICROS);
            }
        }

        private void sendAgain() {
            willSendAgain = false;
            for (Sent sent : unanswered) {
                link.add(sent.submission);
                link.flush();
            }
        }
    }

    final List<Lane> lanes = new ArrayList<>();
    final int firstPartition;

    /** Its part of all messages. */
    final double share;

    private final Credential credential;
    private final PublisherId id;

    ThinPublisher(Credential credential, long instance, int firstPartition, double share) {
        this.credential = credential;
        this.firstPartition = firstPartition;
        this.share = share;
        id = new PublisherId(credential.app(), instance);
    }

    /** For its next partition. */
    void addLane(ThinLink link) {
        lanes.add(new Lane(firstPartition + lanes.size(), link));
    }

    Lane laneOf(int partition) {
        return lanes.get(partition - firstPartition);
    }
}
