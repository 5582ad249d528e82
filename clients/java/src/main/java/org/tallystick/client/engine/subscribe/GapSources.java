package org.tallystick.client.engine.subscribe;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.MirrorAddress;

/**
 * What each mirror has shown of one gap. It outlasts a {@link GapSearch}, since the trim point moves on meanwhile: if a slow mirror were
 * asked about each new one, a reader of a briefly kept topic would never come to a message.
 */
final class GapSources {
    static final long UNASKED = 0;
    static final long NOTHING = Long.MAX_VALUE;

    static final class Source {
        final MirrorAddress mirror;
        final LostTime lost = new LostTime();

        /** The lowest height beyond the reader's place that it may have. */
        long nextHeight = UNASKED;

        /** How long its last answer took, if that was slow. It then has its turn only after those that may have the same. */
        long slowMicros;

        /** Its batches up to here are of no use to this reader. */
        long uselessUpToHeight;

        /** A start at an offset or a time lies no further on than this, as far as this mirror goes. */
        long startsByHeight = NOTHING;

        private Source(MirrorAddress mirror) {
            this.mirror = mirror;
        }
    }

    private final List<Source> sources;

    /** When the last search ended. */
    long searchedAtMicros;

    /** Whether a mirror offers some of the gap, which cannot be taken until a quorum answers. */
    boolean awaitsQuorum;

    GapSources(List<MirrorAddress> inOrderOfAsking) {
        sources = inOrderOfAsking.stream().map(Source::new).toList();
    }

    /** The one that may have the earliest batch after the one height and up to the other, or null if none has any. */
    @Nullable
    Source earliest(long afterHeight, long untilHeight) {
        return sources.stream()
                .filter(source -> source.nextHeight <= untilHeight)
                .min(Comparator.<Source>comparingLong(source -> Math.max(afterHeight + 1, source.nextHeight))
                        .thenComparingLong(source -> source.slowMicros))
                .orElse(null);
    }

    boolean noneMayHaveABatchBefore(long height) {
        return sources.stream().allMatch(source -> source.nextHeight >= height);
    }
}
