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
    private final CheckRules rules;
    private final Timeline timeline;
    private final @Nullable ReceiptVerifier verifier;
    private final VerdictBuilder verdictBuilder = new VerdictBuilder();
    private final Map<Integer, PartitionLog> logs = new HashMap<>();

    ShardChecker(CheckRules rules, Timeline timeline, @Nullable ReceiptVerifier verifier) {
        this.verifier = verifier;
        this.rules = rules;
        this.timeline = timeline;
    }

    VerdictBuilder judge(RecordedHistory history, int shard) throws IOException {
        history.replay(shard, new PublisherSide());
        history.replay(shard, new ReaderSide());
        logs.forEach((partition, log) -> {
            log.judge(rules, timeline);
            verdictBuilder.add(partition, log.verdictBuilder);
        });
        return verdictBuilder;
    }

    private PartitionLog log(int partition) {
        return logs.computeIfAbsent(partition, key -> new PartitionLog(key, new VerdictBuilder()));
    }

    private final class PublisherSide implements Events {
        @Override
        public void sent(ObservedMessage message, long atMs) {
            log(message.partition()).publications.sent(message, atMs);
        }

        @Override
        public void acknowledged(ObservedMessage message, long offset, long chainHash, long atMs) {
            log(message.partition()).publications.acknowledged(message, offset, chainHash, atMs);
        }

        @Override
        public void failed(ObservedMessage message, String error) {
            log(message.partition()).publications.of(message).error = error;
        }

        @Override
        public void abandoned(ObservedMessage message) {
            log(message.partition()).publications.of(message).abandoned++;
        }

        @Override
        public void givenUp(ObservedMessage message, boolean isAbsent) {
            log(message.partition()).publications.givenUp(message, isAbsent);
        }

        @Override
        public void origin(ObservedMessage message, long origin) {
            log(message.partition()).publications.of(message).origin = origin;
        }
    }

    private final class ReaderSide implements Events {
        @Override
        public void receipt(ObservedMessage message, long offset, long chainHash, byte[] receipt) {
            if (verifier == null) {
                throw new IllegalArgumentException("The history holds receipts, but the rules name no roster.");
            }
            try {
                var proven = verifier.verify(receipt);
                log(message.partition()).publications.checkOrigin(message, proven.origin(), "the receipt's file");
                if (proven.shows(message, offset, chainHash)) {
                    verdictBuilder.receiptsVerified++;
                } else {
                    verdictBuilder.report(
                            Violation.BAD_RECEIPT,
                            () -> "the receipt for " + message + " at offset " + offset + " shows " + proven);
                }
            } catch (InvalidReceiptException e) {
                verdictBuilder.report(
                        Violation.BAD_RECEIPT, () -> "the receipt for " + message + " is invalid: " + e.getMessage());
            }
        }

        @Override
        public void attributed(ObservedMessage message, long origin) {
            log(message.partition()).publications.checkOrigin(message, origin, "the library");
        }

        @Override
        public void subscribed(int subscriber, int partition, long fromOffset) {
            log(partition).subscriber(subscriber).seek(fromOffset);
        }

        @Override
        public void accepted(int subscriber, ObservedMessage message, long offset, long chainHash) {
            PartitionLog log = log(message.partition());
            log.read(log.subscriber(subscriber), message, offset, chainHash);
            verdictBuilder.delivered++;
        }

        @Override
        public void gapReported(int subscriber, int partition, long resumeOffset, long atMs) {
            log(partition).subscriber(subscriber).gapReported(resumeOffset, atMs);
        }

        @Override
        public void readBack(int member, ObservedMessage message, long offset, long chainHash) {
            PartitionLog log = log(message.partition());
            log.read(log.readBack(member), message, offset, chainHash);
            verdictBuilder.readBack++;
        }

        @Override
        public void readBackGap(int member, int partition, long resumeOffset, long atMs) {
            log(partition).readBack(member).gapReported(resumeOffset, atMs);
        }
    }
}
