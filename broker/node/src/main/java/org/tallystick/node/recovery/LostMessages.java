package org.tallystick.node.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.history.Remains;

/** Joins the remains of one partition, height by height. They may be copies of each other, or of different lost branches. */
final class LostMessages {
    private static final int REMEMBERED_SIGNATURES = 1024;

    private final Roster roster;
    private final Verifier verifier;
    private final SignatureCache credentials = new SignatureCache(REMEMBERED_SIGNATURES);
    private final List<Source> sources = new ArrayList<>();

    private final class Source {
        final Remains remains;
        final long keptHeight;
        private @Nullable CertifiedRange range;

        Source(Remains remains, long keptHeight) {
            this.remains = remains;
            this.keptHeight = keptHeight;
        }

        /** The heights must rise. */
        @Nullable
        Batch certifiedAt(long height) throws IOException {
            if (range == null || range.last().height() < height) {
                range = remains.rangeWith(height)
                        .filter(LostMessages.this::isProven)
                        .orElse(null);
            }
            return range == null
                    ? null
                    : range.batches().get((int) (height - range.first().height()));
        }
    }

    LostMessages(Roster roster) {
        this.roster = roster;
        // This node took these proofs while their keys were in use.
        verifier = new Verifier(roster, new ProofCache(REMEMBERED_SIGNATURES)).trustingRetiredKeys();
    }

    /** They count only above that height. */
    void add(Remains remains, long keptHeight) {
        if (keptHeight < Long.MAX_VALUE) {
            sources.add(new Source(remains, keptHeight));
        }
    }

    void writeTo(Rescue.Sink sink) throws IOException {
        for (long height = nextAfter(0); height < Long.MAX_VALUE; height = nextAfter(height)) {
            for (Rescue.Found found : allAt(height)) {
                sink.add(found);
            }
        }
    }

    private long nextAfter(long height) {
        return sources.stream()
                .mapToLong(source -> source.remains.nextAfter(Math.max(height, source.keptHeight)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private List<Rescue.Found> allAt(long height) throws IOException {
        var found = new LinkedHashMap<Digest, Rescue.Found>();
        var unproven = new ArrayList<Remains.Fragment>();
        for (Source source : sources) {
            if (height > source.keptHeight && source.remains.nextAfter(height - 1) == height) {
                Batch batch = source.certifiedAt(height);
                if (batch != null) {
                    collect(Remains.Fragment.of(batch), true, found);
                } else {
                    unproven.addAll(source.remains.fragmentsAt(height));
                }
            }
        }
        unproven.forEach(fragment -> collect(fragment, false, found));
        return found.values().stream()
                .sorted(Comparator.comparingLong(Rescue.Found::firstOffset))
                .toList();
    }

    private void collect(Remains.Fragment batch, boolean isCertified, Map<Digest, Rescue.Found> found) {
        long offset = batch.header().firstOffset();
        for (Slice slice : batch.slices()) {
            if (isCertified || isSigned(slice, batch.header())) {
                found.putIfAbsent(slice.digest(), new Rescue.Found(batch.header(), offset, slice, isCertified));
            }
            offset += slice.count();
        }
    }

    private boolean isSigned(Slice slice, BatchHeader batch) {
        Authorship authorship = slice.authorship();
        return slice.partition() == batch.partition()
                && authorship.isSignedByPublisher(roster.exchange(), slice.header())
                && authorship.credential(slice.header()).wasValidIn(batch.epoch(), roster, credentials);
    }

    private boolean isProven(CertifiedRange range) {
        try {
            verifier.verify(range);
            return true;
        } catch (InvalidProofException e) {
            return false;
        }
    }
}
