package org.tallystick.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.checker.history.ObservedMessage;

/** What the publishers of one partition sent and got back. */
final class Publications {
    /** All sends of one message. */
    static final class Sends {
        final ObservedMessage message;
        int count;
        int acknowledgements;
        int abandoned;
        long firstSentMs = Long.MAX_VALUE;
        long lastSentMs;
        long firstAcknowledgedMs = Long.MAX_VALUE;
        long offset;
        long chainHash;
        boolean isAbsent;

        @Nullable
        Long origin;

        @Nullable
        String error;

        Sends(ObservedMessage message) {
            this.message = message;
        }
    }

    private record Numbered(long publisher, long sequence) {}

    private final VerdictBuilder verdictBuilder;
    private final Set<Numbered> givenUp = new HashSet<>();
    // In order of first mention, so that the examples in a verdict are the earliest ones.
    private final Map<ObservedMessage, Sends> byMessage = new LinkedHashMap<>();
    private @Nullable Map<Long, ObservedMessage> byContent;

    Publications(VerdictBuilder verdictBuilder) {
        this.verdictBuilder = verdictBuilder;
    }

    /** An answer may be recorded before its send, so any event may be the first to mention a message. */
    Sends of(ObservedMessage message) {
        return byMessage.computeIfAbsent(message, Sends::new);
    }

    void sent(ObservedMessage message, long atMs) {
        Sends sends = of(message);
        sends.count++;
        sends.firstSentMs = Math.min(sends.firstSentMs, atMs);
        sends.lastSentMs = Math.max(sends.lastSentMs, atMs);
    }

    void acknowledged(ObservedMessage message, long offset, long chainHash, long atMs) {
        Sends sends = of(message);
        sends.firstAcknowledgedMs = Math.min(sends.firstAcknowledgedMs, atMs);
        if (sends.acknowledgements++ == 0) {
            sends.offset = offset;
            sends.chainHash = chainHash;
        } else if (sends.offset != offset || sends.chainHash != chainHash) {
            verdictBuilder.report(
                    Violation.RESEND_MOVED,
                    () -> "%s was acknowledged at offset %d under chain hash %x, and at %d under %x"
                            .formatted(message, sends.offset, sends.chainHash, offset, chainHash));
        }
    }

    void givenUp(ObservedMessage message, boolean isAbsent) {
        Sends sends = of(message);
        sends.abandoned++;
        sends.isAbsent |= isAbsent;
        givenUp.add(new Numbered(message.publisher(), message.sequence()));
    }

    boolean wasGivenUp(long publisher, long sequence) {
        return givenUp.contains(new Numbered(publisher, sequence));
    }

    /** A message that was never sent, or whose origin was not recorded, is not judged here. */
    void checkOrigin(ObservedMessage message, long named, String by) {
        Sends sends = find(message);
        if (sends != null && sends.origin != null && sends.origin != named) {
            verdictBuilder.report(Violation.WRONG_ORIGIN, () -> by + " names another origin for " + message);
        }
    }

    void checkMayBeLogged(ObservedMessage message, long offset) {
        Sends sends = find(message);
        if (sends != null && sends.isAbsent) {
            verdictBuilder.report(
                    Violation.REFUSED_BUT_LOGGED, () -> message + " was refused, but is at offset " + offset);
        }
    }

    @Nullable
    Sends find(ObservedMessage message) {
        Sends sends = byMessage.get(message);
        return sends == null || sends.count == 0 ? null : sends;
    }

    /** A message that was sent with these bytes. Only needed to name a violation, so the index is built late. */
    @Nullable
    ObservedMessage withContent(long content) {
        if (byContent == null) {
            byContent = new HashMap<>();
            for (Sends sends : byMessage.values()) {
                if (sends.count > 0) {
                    byContent.putIfAbsent(sends.message.content(), sends.message);
                }
            }
        }
        return byContent.get(content);
    }

    List<Sends> acknowledged() {
        return byMessage.values().stream()
                .filter(sends -> sends.acknowledgements > 0)
                .toList();
    }

    /** Checks what needs no reader: that answers came when they had to, and only when they could. */
    void judge(Timeline timeline) {
        for (Sends sends : byMessage.values()) {
            verdictBuilder.sent += Math.min(1, sends.count);
            if (sends.acknowledgements > 0) {
                judgeAcknowledged(sends, timeline);
            }
            int unanswered = Math.max(0, sends.count - sends.acknowledgements);
            verdictBuilder.unanswered += unanswered;
            if (unanswered <= sends.abandoned) {
                continue;
            }
            if (sends.error != null) {
                verdictBuilder.report(Violation.NEVER_ACKNOWLEDGED, () -> sends.message + " failed: " + sends.error);
            } else if (timeline.answerWasOwed(sends.lastSentMs)) {
                verdictBuilder.report(
                        Violation.NEVER_ACKNOWLEDGED,
                        () -> "%s, sent at %d, got no answer".formatted(sends.message, sends.lastSentMs));
            }
        }
    }

    private void judgeAcknowledged(Sends sends, Timeline timeline) {
        verdictBuilder.acknowledged++;
        verdictBuilder.resendsAcknowledged += sends.acknowledgements - 1;
        if (sends.count == 0) {
            verdictBuilder.report(Violation.NEVER_PUBLISHED, () -> sends.message + " was acknowledged but never sent");
        } else if (timeline.lackedQuorumThroughout(sends.firstSentMs, sends.firstAcknowledgedMs)) {
            verdictBuilder.report(
                    Violation.ACKNOWLEDGED_WITHOUT_QUORUM,
                    () -> "%s was first sent at %d and acknowledged at %d"
                            .formatted(sends.message, sends.firstSentMs, sends.firstAcknowledgedMs));
        }
    }
}
