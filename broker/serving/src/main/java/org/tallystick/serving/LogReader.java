package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Anchors;
import org.tallystick.consensus.durable.CertifiedBatch;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.SlimFrame;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Finds things in the stored log. It may wait for the disk, so only {@link DiskReads} hands it out.
 *
 * <p>Trimming may come between any two calls to the store. The trim point only rises, so each method looks for the data
 * first and at the trim point second: what it failed to find is then either below that point, or damaged.
 */
final class LogReader {
    private final History history;
    private final Anchors anchors;
    private final long governanceHeight;

    /** @param governanceHeight see {@link Permissions#mayShow} */
    LogReader(History history, Supplier<Roster> rosters, long governanceHeight) {
        this.governanceHeight = governanceHeight;
        this.anchors = new Anchors(history, rosters);
        this.history = history;
    }

    long height(int partition) {
        return history.height(partition);
    }

    /** Clients of every level share the governance log's frames, so those are never slim. */
    ReadResult deliveryAfter(int partition, long height, int softLimitBytes, boolean mayBeSlim) {
        return rangeAfter(
                partition,
                height,
                Long.MAX_VALUE,
                softLimitBytes,
                range -> mayBeSlim && partition != Catalog.GOVERNANCE_PARTITION
                        ? SlimFrame.delivery(range.batches(), range.certificate())
                        : range.after(ToClient.Deliver.PREFIX));
    }

    ReadResult fetch(ToNode.Fetch fetch, int softLimitBytes, boolean mayBeSlim) {
        return rangeAfter(
                fetch.partition(),
                fetch.afterHeight(),
                Math.max(fetch.untilHeight(), fetch.afterHeight() + 1),
                softLimitBytes,
                range -> mayBeSlim
                        ? SlimFrame.fetched(fetch.id(), range.batches(), range.certificate())
                        : range.after(ToClient.Fetched.prefix(fetch.id(), fetch.partition())));
    }

    private ReadResult rangeAfter(
            int partition, long height, long untilHeight, int softLimitBytes, Function<EncodedRange, byte[]> frameOf) {
        long storedHeight = history.height(partition);
        EncodedRange range = history.readEncoded(partition, height, untilHeight, softLimitBytes)
                .flatMap(stored -> mayShow(partition, stored.last().governanceHeight())
                        ? Optional.of(stored)
                        : cutShort(partition, height, stored.sizeBytes()).map(EncodedRange::of))
                .map(anchors::addTo)
                .orElse(null);
        if (range == null) {
            return new ReadResult.Gone(trimCovering(partition, height + 1));
        }
        BatchHeader last = range.last();
        if (!mayShow(partition, last.governanceHeight())) {
            return new ReadResult.Withheld(last.governanceHeight());
        }
        var delivery = new Delivery(new Reply(frameOf.apply(range)), last.height(), range.sizeBytes());
        return new ReadResult.Range(delivery, last.height() < storedHeight);
    }

    private boolean mayShow(int partition, long namedHeight) {
        return Permissions.mayShow(partition, namedHeight, governanceHeight);
    }

    /** Ends at the last certificate that covers only batches which may be shown (P5), or else at the first. */
    private Optional<CertifiedRange> cutShort(int partition, long height, int limitBytes) {
        return history.read(partition, height, limitBytes)
                .map(whole -> whole.batches().stream()
                        .filter(batch -> mayShow(partition, batch.header().governanceHeight()))
                        .mapToInt(Batch::sizeBytes)
                        .sum())
                .flatMap(shownBytes -> history.read(partition, height, Math.max(1, shownBytes)));
    }

    /** If the head may not be shown, the answer has the last header that may, and is marked as possibly stale. */
    ToClient.HeadProof headProof(ToNode.HeadProofQuery query, SessionReads.Reach reach, int recovery) {
        int partition = query.partition();
        CertifiedHeader head = headerAtOrAbove(partition, reach.height());
        if (mayShow(head)) {
            return new ToClient.HeadProof(query.id(), partition, head, recovery, reach.possiblyStale());
        }
        CertifiedHeader shown = null;
        for (long low = history.startHeight(partition), high = reach.height(); high - low > 1; ) {
            long middle = (low + high) / 2;
            CertifiedHeader header = headerAtOrAbove(partition, middle);
            if (mayShow(header)) {
                shown = header;
                low = middle;
            } else {
                high = middle;
            }
        }
        return new ToClient.HeadProof(query.id(), partition, shown, recovery, true);
    }

    boolean mayShow(@Nullable CertifiedHeader proof) {
        return proof == null
                || mayShow(proof.header().partition(), proof.chain().getLast().governanceHeight());
    }

    /** 0 if the log does not reach the offset, and the lowest kept height if the offset is trimmed. */
    long heightOfOffset(int partition, long offset) {
        return history.heightOfOffset(partition, offset)
                .or(() -> history.checkpoint(partition)
                        .map(latest -> latest.checkpoint().start().head())
                        .filter(start -> offset < start.nextOffset())
                        .map(start -> start.height() + 1))
                .orElse(0L);
    }

    long heightOfTime(int partition, long timeMillis) {
        return history.heightOfTime(partition, timeMillis).orElse(0L);
    }

    /** Null for height 0. */
    private @Nullable CertifiedHeader headerAtOrAbove(int partition, long height) {
        if (height == 0) {
            return null;
        }
        return history.read(partition, height - 1, 1)
                .map(anchors::addTo)
                .map(range -> CertifiedHeader.of(range, range.batches().size() - 1))
                .orElseGet(() -> trimCovering(partition, height).batch());
    }

    List<PlacementProof> placement(String topic, PlacementIndex placements) {
        return governanceCheckpoint()
                .map(latest -> placements.prove(topic, latest))
                .orElse(List.of());
    }

    Optional<CertifiedCheckpoint> governanceCheckpoint() {
        return history.checkpoint(Catalog.GOVERNANCE_PARTITION);
    }

    ToClient latestCheckpoint(ToNode.CheckpointQuery query, int recovery) {
        int partition = query.partition();
        CertifiedCheckpoint latest = history.checkpoint(partition).orElse(null);
        if (latest != null && !mayShow(latest.batch())) {
            return new ToClient.Failed(query.id(), partition, QueryError.UNAVAILABLE);
        }
        long size = latest == null ? 0 : latest.checkpoint().here().height();
        InclusionProof path = query.provenHeight() > 0 && query.provenHeight() <= size
                ? history.proveHistory(partition, query.provenHeight(), size).orElse(null)
                : null;
        return new ToClient.LatestCheckpoint(query.id(), partition, latest, path, recovery);
    }

    /** The publisher's latest slice as {@code Logged}, or {@code SliceTrimmed} if all its slices are trimmed. */
    Optional<ToClient> latestOf(int partition, PublisherId publisher) {
        return latestSlice(partition, publisher).map(ToClient.class::cast).or(() -> sliceTrimmed(partition, publisher));
    }

    /**
     * What the log holds under the slice's first sequence number, if anything, and then the publisher's latest.
     *
     * @param likelyHeight where to look first, or {@link RecentSlices#UNKNOWN}
     */
    List<ToClient> whatPassed(SliceHeader passed, long likelyHeight) {
        int partition = passed.partition();
        PublisherId publisher = passed.publisher();
        long sequence = passed.firstSequence();
        Optional<ToClient.Logged> holder = holderAt(likelyHeight, passed)
                .or(() -> history.heightOfSequence(partition, publisher, sequence)
                        .flatMap(height -> lastMatch(
                                partition,
                                height,
                                slice -> slice.publisher().sharesRowWith(publisher)
                                        && slice.firstSequence() <= sequence)));
        Optional<ToClient.Logged> latest = latestSlice(partition, publisher);
        var found = new ArrayList<ToClient>(2);
        holder.ifPresentOrElse(
                found::add,
                () -> sliceTrimmed(partition, publisher)
                        .filter(trim -> latest.isEmpty()
                                || sequence < trim.proof().entry().nextSequence())
                        .ifPresent(found::add));
        latest.filter(slice -> holder.isEmpty()
                        || !holder.get().proof().header().equals(slice.proof().header()))
                .ifPresent(found::add);
        return found;
    }

    private Optional<ToClient.Logged> holderAt(long height, SliceHeader passed) {
        return height == RecentSlices.UNKNOWN
                ? Optional.empty()
                : history.readBatch(passed.partition(), height)
                        .flatMap(stored -> lastMatchIn(
                                stored,
                                slice -> slice.publisher().equals(passed.publisher())
                                        && slice.firstSequence() <= passed.firstSequence()
                                        && passed.firstSequence() < slice.nextSequence()));
    }

    private Optional<ToClient.Logged> latestSlice(int partition, PublisherId publisher) {
        return history.heightOfLatest(partition, publisher)
                .flatMap(height ->
                        lastMatch(partition, height, slice -> slice.publisher().sharesRowWith(publisher)));
    }

    /** Where the publisher stood at the trim point, if it had published by then. */
    private Optional<ToClient.SliceTrimmed> sliceTrimmed(int partition, PublisherId publisher) {
        return history.logStart(partition)
                .flatMap(start -> start.sequences().stream()
                        .filter(entry -> entry.isOf(publisher))
                        .findFirst()
                        .map(entry -> new SequenceProof(
                                entry, new SequenceTable(start.sequences()).prove(entry.key()), start.trim()))
                        .map(ToClient.SliceTrimmed::new));
    }

    /** True if there is no checkpoint after the ID's expiry yet. The governance log makes none on request, so none is promised there. */
    boolean awaitsCheckpoint(int partition, PublisherId publisher) {
        return !publisher.isNamed()
                && partition != Catalog.GOVERNANCE_PARTITION
                && history.heightOfCheckpoint(partition, publisher.expiresAtMillis())
                        .isEmpty();
    }

    /** By the first checkpoint after the ID's expiry that is still kept. Null if there is none, or if the row had gone by then. */
    @Nullable
    FinalSequenceProof finalSequence(int partition, PublisherId publisher) {
        Optional<Long> height = publisher.isNamed()
                ? Optional.empty()
                : history.heightOfCheckpoint(partition, publisher.expiresAtMillis());
        return height.flatMap(found -> history.read(partition, found - 1, 1))
                .map(range -> CertifiedCheckpoint.of(anchors.addTo(range), 0))
                .filter(proof ->
                        !publisher.isExpiredAt(proof.checkpoint().removal().removedUpToMillis()))
                .flatMap(proof -> history.sequencesBefore(partition, height.orElseThrow())
                        .map(table -> new FinalSequenceProof(table.prove(publisher.rowKey()), proof)))
                .filter(proof -> !proof.rows().showRenewalOf(publisher))
                .orElse(null);
    }

    /**
     * The publisher's row by the latest checkpoint, or null if it has published since. Unlike its latest slice, that never leaves the
     * disk, so a member can vouch for a saved position while its object store is down.
     */
    @Nullable
    SequenceProof unchangedRow(int partition, PublisherId publisher, CheckpointRows shown) {
        CertifiedCheckpoint latest = history.checkpoint(partition).orElse(null);
        if (latest == null || !mayShow(latest.batch())) {
            return null;
        }
        long height = latest.batch().header().height();
        // After a jump it can be a peer's, from beyond this log's end.
        if (height > history.height(partition)
                || history.heightOfLatest(partition, publisher).orElse(0L) > height) {
            return null;
        }
        return shown.of(
                        latest.batch().header().hash(),
                        publisher.rowKey().member(),
                        () -> history.sequencesBefore(partition, height).map(table -> table.prove(publisher.rowKey())))
                .map(rows -> new SequenceProof(
                        rows.entryOf(publisher).orElse(new SequenceEntry(publisher, 0, 0)), rows, latest))
                .orElse(null);
    }

    /** Empty if the batch has just been trimmed. */
    private Optional<ToClient.Logged> lastMatch(int partition, long height, Predicate<SliceHeader> isWanted) {
        Optional<CertifiedBatch> stored = history.readBatch(partition, height);
        if (stored.isEmpty() && height <= history.startHeight(partition)) {
            return Optional.empty();
        }
        return Optional.of(stored.flatMap(batch -> lastMatchIn(batch, isWanted))
                .orElseThrow(() -> damage(partition, height, "lacks a slice that the index places there")));
    }

    private Optional<ToClient.Logged> lastMatchIn(CertifiedBatch stored, Predicate<SliceHeader> isWanted) {
        List<Slice> slices = stored.batch().slices();
        for (int index = slices.size() - 1; index >= 0; index--) {
            if (isWanted.test(slices.get(index).header())) {
                SliceProof proof = SliceProof.of(stored.batch(), anchors.addTo(stored.proof()), index);
                return Optional.of(
                        new ToClient.Logged(proof, slices.get(index).records().hashes()));
            }
        }
        return Optional.empty();
    }

    private CertifiedCheckpoint trimCovering(int partition, long height) {
        return history.checkpoint(partition)
                .filter(latest -> height <= latest.checkpoint().start().height())
                .orElseThrow(() -> damage(partition, height, "cannot be found, and is not trimmed"));
    }

    private static DamagedHistoryException damage(int partition, long height, String problem) {
        return new DamagedHistoryException(
                "Partition " + partition + ": the batch at height " + height + " " + problem
                        + ". Clients can read it from other members. Check this node's disk.",
                null);
    }
}
