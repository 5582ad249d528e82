package org.tallystick.client.positions;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides where any reader goes on in one partition. P2: none skips a message unawares. A native reader can be warned or refused, so it
 * chooses for itself. Kafka's protocol has no room for a warning, so a consumer is given a place that skips nothing.
 */
public final class ResumeRules {
    /** Why a reader cannot simply go on from its position, or begin by its own setting. The first that holds counts. */
    public enum Cause {
        /** A revoked key may have moved its position past messages. */
        REVOKED_KEY(true),

        /** A recovery has lost messages below its position, or the log has never reached that. */
        NOT_IN_THE_LOG(true),

        /** Its position is only a lower bound, and has expired. The true one may lie anywhere in what is kept. */
        LONG_OUTDATED(true),

        /** The partition was added after the group had begun. */
        ADDED(false),

        /** It may have had a position that has expired, or has made way. */
        EXPIRED(false),

        /** A revoked key may have cleared its position. */
        CLEARED(false),

        /** MirrorMaker has moved the group and copied the topic, and copies no offset for a group that is far behind. */
        COPIED(false),

        /** Its consumers have begun at an end, and have committed nothing since. */
        RUNNING(false),

        /** A recovery may have lost its first position. */
        RECOVERY(false);

        private final boolean isOfAPosition;

        Cause(boolean isOfAPosition) {
            this.isOfAPosition = isOfAPosition;
        }
    }

    public enum Remedy {
        /** The cause does not matter to this reader. */
        NONE,
        REFUSE,
        GO_TO_THE_START,

        /** Where the loss begins, or where the group began. */
        GO_TO_THE_KNOWN_PLACE,

        /** As if it had no position. */
        BEGIN_ANEW
    }

    public sealed interface Reader {}

    /** Nothing shows where it would begin by itself. A tool only looks, and must be shown an offset in order to confirm it. */
    public record Kafka(boolean isATool) implements Reader {}

    public record Native(boolean beginsAtTheEnd, boolean hearsWarnings) implements Reader {}

    public record Verdict(Cause cause, Remedy remedy) {}

    private ResumeRules() {}

    /** The verdicts that are possible for it, in their order. If none of their causes holds, it goes on as usual. */
    public static List<Verdict> rulesFor(Reader reader, boolean hasAPosition) {
        return Stream.of(Cause.values())
                .filter(cause -> cause.isOfAPosition == hasAPosition)
                .map(cause -> new Verdict(
                        cause, reader instanceof Native own ? remedyFor(cause, own) : remedyFor(cause, (Kafka) reader)))
                .filter(verdict -> verdict.remedy != Remedy.NONE)
                .toList();
    }

    /** A new group looks just like one that has lost its offsets, so that is not refused. */
    private static Remedy remedyFor(Cause cause, Kafka reader) {
        return switch (cause) {
            case REVOKED_KEY -> reader.isATool ? Remedy.NONE : Remedy.REFUSE;
            case LONG_OUTDATED -> reader.isATool ? Remedy.NONE : Remedy.GO_TO_THE_START;
            case NOT_IN_THE_LOG, RUNNING -> Remedy.GO_TO_THE_KNOWN_PLACE;
            case ADDED, EXPIRED, CLEARED, COPIED, RECOVERY -> Remedy.GO_TO_THE_START;
        };
    }

    /** It is told of a gap, so an outdated position hides nothing from it. */
    private static Remedy remedyFor(Cause cause, Native reader) {
        Remedy unlessItSkipsNothing = reader.beginsAtTheEnd ? Remedy.REFUSE : Remedy.NONE;
        return switch (cause) {
            case REVOKED_KEY -> reader.hearsWarnings ? Remedy.NONE : Remedy.REFUSE;
            case NOT_IN_THE_LOG -> reader.beginsAtTheEnd ? Remedy.REFUSE : Remedy.BEGIN_ANEW;
            case ADDED -> Remedy.GO_TO_THE_START;
            case EXPIRED, RECOVERY -> unlessItSkipsNothing;
            case CLEARED -> reader.hearsWarnings ? Remedy.NONE : unlessItSkipsNothing;
            case COPIED -> reader.beginsAtTheEnd ? Remedy.GO_TO_THE_START : Remedy.NONE;
            case LONG_OUTDATED, RUNNING -> Remedy.NONE;
        };
    }

    /** The first of those rules whose cause holds. Most causes take a question to the members, so it asks for one at a time. */
    public static CompletableFuture<Optional<Verdict>> decide(
            Reader reader, boolean hasAPosition, Function<Cause, CompletableFuture<Boolean>> holds) {
        CompletableFuture<Optional<Verdict>> first = CompletableFuture.completedFuture(Optional.empty());
        for (Verdict rule : rulesFor(reader, hasAPosition)) {
            first = first.thenCompose(found -> found.isPresent()
                    ? CompletableFuture.completedFuture(found)
                    : holds.apply(rule.cause).thenApply(is -> Optional.of(rule).filter(any -> is)));
        }
        return first;
    }
}
