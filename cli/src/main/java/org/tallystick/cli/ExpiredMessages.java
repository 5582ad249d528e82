package org.tallystick.cli;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.GroupTree;

/**
 * How late the messages that a topic has dropped can be dated. A trim point's time is a bound, but a poor one in a partition that has
 * been empty: it then moves on to each new checkpoint. The retention is another, since no checkpoint drops what is younger.
 *
 * @param retentions each that the topic has ever had. It is empty if those are not known for sure
 */
record ExpiredMessages(List<LogSpan> spans, List<Retention> retentions) {
    /** The retentions are asked for last, so that they cover every trim that the spans show. */
    static ExpiredMessages ask(TallyClient client, Topic topic, ClientProfile reader) {
        return new ExpiredMessages(
                IntStream.range(0, topic.partitionCount())
                        .mapToObj(index -> client.spanOfOffsets(new TopicPartition(topic.name(), index)))
                        .toList()
                        .stream()
                        .map(span -> span.join())
                        .toList(),
                retentionsOf(topic, client, reader));
    }

    /** A guest is shown only the present one, and a recovery may have lost the decision on one. */
    static List<Retention> retentionsOf(Topic topic, TallyClient client, ClientProfile reader) {
        if (reader.credential().app().isGuest()) {
            return List.of();
        }
        return TopicArguments.ifAnswered(client.governance()
                        .readConfirmed(catalog -> catalog.historyOf(topic.firstPartition())
                                .filter(_ -> catalog.recoveries().all().stream()
                                        .noneMatch(recovery -> recovery.plan().group() == GroupTree.ROOT))
                                .map(TopicHistory::retentions)
                                .orElse(List.of())))
                .flatMap(confirmed -> confirmed)
                .orElse(List.of());
    }

    /** The earliest time from which that partition surely has all its messages. */
    static long keptSinceMillis(LogSpan span, List<Retention> retentions) {
        // A limit by size never drops a partition's last message.
        boolean isEmpty = span.start().nextOffset() == span.end().nextOffset();
        long leastAgeMillis = retentions.stream()
                .mapToLong(one -> isEmpty || one.bytes() == Retention.UNLIMITED ? one.millis() : one.leastMillis())
                .min()
                .orElse(0);
        return Math.min(provenSinceMillis(span), Math.max(0, span.end().batch().timeMillis() - leastAgeMillis + 1));
    }

    /** The same by its trim point alone, which is all that a file can show. */
    private static long provenSinceMillis(LogSpan span) {
        return span.start().nextOffset() == 0 ? 0 : span.start().batch().timeMillis() + 1;
    }

    /** The earliest time from which the topic surely has all its messages. */
    long keptSinceMillis() {
        return spans.stream()
                .mapToLong(span -> keptSinceMillis(span, retentions))
                .max()
                .orElseThrow();
    }

    /** The earliest beginning that the proof of a period can name. */
    long provenSinceMillis() {
        return spans.stream()
                .mapToLong(ExpiredMessages::provenSinceMillis)
                .max()
                .orElseThrow();
    }

    /** By the partition's index, the first offset that is kept. */
    Map<Integer, Long> firstOffsets() {
        return firstOffsetsWhere(_ -> true);
    }

    /** The same for those partitions that have all messages since that time, although their trim point is later. */
    Map<Integer, Long> firstOffsetsSince(long millis) {
        return firstOffsetsWhere(
                span -> keptSinceMillis(span, retentions) <= millis && millis < provenSinceMillis(span));
    }

    private Map<Integer, Long> firstOffsetsWhere(Predicate<LogSpan> isWanted) {
        return spans.stream()
                .filter(isWanted)
                .collect(Collectors.toMap(
                        span -> span.start().topicPartition().partition(),
                        span -> span.start().nextOffset()));
    }
}
