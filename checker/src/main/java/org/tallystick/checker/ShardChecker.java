package org.tallystick.checker;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.checker.history.Events;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.checker.history.RecordedHistory;
import org.tallystick.checker.receipt.InvalidReceiptException;
import org.tallystick.checker.receipt.ReceiptVerifier;

/** Judges the partitions of one shard. It reads the shard twice: what was sent, then what was read or proven. */
final class ShardChecker {
    private final CheckRules checkRules;
    private final Timeline timeline;
    private final @Nullable ReceiptVerifier verifier;
    private final VerdictBuilder verdictBuilder = new VerdictBuilder();
    private final Map<Integer, PartitionLog> logs = new HashMap<>();

    ShardChecker(CheckRules checkRules, Timeline timeline, @Nullable ReceiptVerifier verifier) {
        this.verifier = verifier;
        this.checkRules = checkRules;
        this.timeline = timeline;
    }

    VerdictBuilder judge(RecordedHistory recordedHistory, int shard) throws IOException {
        recordedHistory.replay(shard, new PublisherSide());
        recordedHistory.replay(shard, new ReaderSide());
        logs.forEach((partition, log) -> {
            log.judge(checkRules, timeline);
            verdictBuilder.add(partition, log.verdictBuilder);
        });
        return verdictBuilder;
    }

    private PartitionLog log(int partition) {
        return logs.computeIfAbsent(partition, key -> new PartitionLog(key, new VerdictBuilder()));
    }

    private final class PublisherSide implements Events {
        @Override
        public void sent(ObservedMessage observedMessage, long atMs) {
            log(observedMessage.partition()).publications.sent(observedMessage, atMs);
        }

        @Override
        public void acknowledged(ObservedMessage observedMessage, long offset, long chainHash, long atMs) {
            log(observedMessage.partition()).publications.acknowledged(observedMessage, offset, chainHash, atMs);
        }

        @Override
        public void failed(ObservedMessage observedMessage, String error) {
            log(observedMessage.partition()).publications.of(observedMessage).error = error;
        }

        @Override
        public void abandoned(ObservedMessage observedMessage) {
            log(observedMessage.partition()).publications.of(observedMessage).abandoned++;
        }

        @Override
        public void givenUp(ObservedMessage observedMessage, boolean isAbsent) {
            log(observedMessage.partition()).publications.givenUp(observedMessage, isAbsent);
        }

        @Override
        public void origin(ObservedMessage observedMessage, long origin) {
            log(observedMessage.partition()).publications.of(observedMessage).origin = origin;
        }
    }

    private final class ReaderSide implements Events {
        @Override
        public void receipt(ObservedMessage observedMessage, long offset, long chainHash, byte[] receipt) {
            if (verifier == null) {
                throw new IllegalArgumentException("The history holds receipts, but the rules name no roster.");
            }
            try {
                var proven = verifier.verify(receipt);
                log(observedMessage.partition())
                        .publications
                        .checkOrigin(observedMessage, proven.origin(), "the receipt's file");
                if (proven.shows(observedMessage, offset, chainHash)) {
                    verdictBuilder.receiptsVerified++;
                } else {
                    verdictBuilder.report(
                            Violation.BAD_RECEIPT,
                            () -> "the receipt for " + observedMessage + " at offset " + offset + " shows " + proven);
                }
            } catch (InvalidReceiptException e) {
                verdictBuilder.report(
                        Violation.BAD_RECEIPT,
                        () -> "the receipt for " + observedMessage + " is invalid: " + e.getMessage());
            }
        }

        @Override
        public void attributed(ObservedMessage observedMessage, long origin) {
            log(observedMessage.partition()).publications.checkOrigin(observedMessage, origin, "the library");
        }

        @Override
        public void subscribed(int subscriber, int partition, long fromOffset) {
            log(partition).subscriber(subscriber).seek(fromOffset);
        }

        @Override
        public void accepted(int subscriber, ObservedMessage observedMessage, long offset, long chainHash) {
            PartitionLog log = log(observedMessage.partition());
            log.read(log.subscriber(subscriber), observedMessage, offset, chainHash);
            verdictBuilder.delivered++;
        }

        @Override
        public void gapReported(int subscriber, int partition, long resumeOffset, long atMs) {
            log(partition).subscriber(subscriber).gapReported(resumeOffset, atMs);
        }

        @Override
        public void readBack(int member, ObservedMessage observedMessage, long offset, long chainHash) {
            PartitionLog log = log(observedMessage.partition());
            log.read(log.readBack(member), observedMessage, offset, chainHash);
            verdictBuilder.readBack++;
        }

        @Override
        public void readBackGap(int member, int partition, long resumeOffset, long atMs) {
            log(partition).readBack(member).gapReported(resumeOffset, atMs);
        }
    }
}
