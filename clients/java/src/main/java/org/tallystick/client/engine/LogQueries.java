package org.tallystick.client.engine;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallystick.client.engine.metadata.TopicDirectory;
import org.tallystick.client.engine.metadata.TopicDirectory.Place;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Inquiry;
import org.tallystick.client.engine.verify.KnownRecovery;
import org.tallystick.client.engine.verify.LastMessages;
import org.tallystick.client.engine.verify.LostPosition;
import org.tallystick.client.engine.verify.ProvenCheckpoint;
import org.tallystick.client.engine.verify.ProvenHead;
import org.tallystick.client.engine.verify.ProvenLastSlice;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.engine.verify.VerifiedRange;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PartitionSize;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.GuestRights;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Single questions about a partition's log. Every answer is proven, and "there is nothing newer" takes a quorum. */
public final class LogQueries {
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final AppId app;
    private final Routes routes;
    private final TopicDirectory topics;
    private final SharedRounds<Place, Extent> extents = new SharedRounds<>(this::askForExtent);
    private final SharedRounds<Integer, KnownRecovery> recoveries = new SharedRounds<>(this::askForRecoveries);

    LogQueries(Scheduler scheduler, TrustedRoster trusted, AppId app, Routes routes, TopicDirectory topics) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.app = app;
        this.routes = routes;
        this.topics = topics;
    }

    public CompletableFuture<LogSpan> span(TopicPartition name) {
        return in(name, this::extent).thenCompose(extent -> {
            LogSpan span = extent.span();
            return extent.endsInCheckpoint()
                    ? withLastMessages(span.end())
                            .thenApply(end -> new LogSpan(span.start(), end, span.possiblyStale()))
                    : CompletableFuture.completedFuture(span);
        });
    }

    /** Reads no batch, so its end is not for saving. */
    public CompletableFuture<LogSpan> spanOfOffsets(TopicPartition name) {
        return in(name, this::extent).thenApply(Extent::span);
    }

    public CompletableFuture<PartitionSize> sizeOf(TopicPartition name) {
        return in(name, this::extent).thenApply(extent -> new PartitionSize(extent.span(), extent.keptBytes()));
    }

    /** Adds the last batch with messages to a position at a checkpoint. If no member shows that in time, it stays as it is. */
    CompletableFuture<Position> withLastMessages(Position checkpoint) {
        var last = new LastMessages(trusted, checkpoint);
        long offset = checkpoint.nextOffset() - 1;
        if (offset < 0) {
            return CompletableFuture.completedFuture(last.atGenesis());
        }
        var trimmed = new AtomicReference<>(checkpoint);
        return in(
                        checkpoint.topicPartition(),
                        place -> lookUp(
                                place,
                                offset,
                                range -> last.at(range) != null,
                                trimPoint -> trimmed.set(last.atTrimPoint(trimPoint))))
                .handle((found, error) -> error == null ? found.map(last::at).orElse(trimmed.get()) : checkpoint);
    }

    public KafkaOffsetQueries kafkaOffsets() {
        return new KafkaOffsetQueries(this, trusted);
    }

    /** The place in the kept log after the same messages. It fails with the reason why there is none, or as unavailable. */
    CompletableFuture<Position> keptPlaceOf(Position position, LostPosition lost) {
        long offset = position.nextOffset() - 1;
        if (offset < 0) {
            return CompletableFuture.completedFuture(lost.atGenesis());
        }
        return in(
                position.topicPartition(),
                place -> extent(place).thenCompose(extent -> {
                    LogSpan span = extent.span();
                    if (offset >= span.end().nextOffset()
                            || place.partition() != position.batch().partition()) {
                        throw span.possiblyStale() ? tooFew(place) : lost.diverged();
                    }
                    CompletableFuture<Optional<VerifiedRange>> found =
                            offset < span.start().nextOffset()
                                    ? CompletableFuture.completedFuture(Optional.empty())
                                    : lookUp(place, offset, lost::isJudgedBy, trimPoint -> {});
                    return found.thenApply(range -> lost.placeIn(range.orElseThrow(lost::expired)));
                }));
    }

    /**
     * @param heads also knows what the last recovery kept
     * @param level that of the last batch, or 0 if there is none
     */
    record Extent(LogSpan span, ProvenHead heads, boolean endsInCheckpoint, long keptBytes, int level) {}

    CompletableFuture<Extent> extent(Place place) {
        return extents.ask(place);
    }

    private CompletableFuture<Extent> askForExtent(Place place) {
        var checkpoints = askAll(place, () -> new ProvenCheckpoint(trusted, place.partition(), null));
        return checkpoints.thenCombine(
                askAll(place, () -> new ProvenHead(trusted, place.partition())), (some, heads) -> {
                    if (some.answers() == 0 || (heads.heard() == 0 && !heads.isRefused())) {
                        throw some.isRefused() ? refused(place) : tooFew(place);
                    }
                    ProvenCheckpoint checkpoint = some.inquiry();
                    ProvenHead end = heads.inquiry();
                    // The two are asked side by side, so the checkpoint may be the newer.
                    boolean isNewer = checkpoint.head().height() > end.head().height();
                    var newest = isNewer ? checkpoint.positionIn(place.name()) : end.positionIn(place.name());
                    boolean possiblyStale = Math.min(some.answers(), heads.answers()) < trusted.members.quorum();
                    var span = new LogSpan(checkpoint.trimPointIn(place.name()), newest, possiblyStale);
                    int level = isNewer ? checkpoint.level() : end.level();
                    return new Extent(span, end, isNewer || end.isCheckpoint(), checkpoint.keptBytes(), level);
                });
    }

    /** Empty if the log has not reached the offset, or has trimmed it. */
    public CompletableFuture<Optional<Receipt>> receiptAt(TopicPartition name, long offset) {
        return in(
                name,
                place -> extent(place)
                        .thenCompose(extent -> isKept(place, extent.span(), offset)
                                ? receiptAt(place, offset, extent.heads())
                                : CompletableFuture.completedFuture(Optional.empty())));
    }

    private CompletableFuture<Optional<Receipt>> receiptAt(Place place, long offset, ProvenHead heads) {
        return rangeAt(place, offset, heads, trimOffset -> {})
                .thenApply(found -> found.map(range -> topics.receiptFor(range.recordAt(offset))));
    }

    /** Empty if the log has not reached the offset, or has trimmed it. */
    public CompletableFuture<List<Receipt>> receiptsFrom(TopicPartition name, long offset, int aboutBytes) {
        var run = new ReceiptRun(offset, aboutBytes);
        return in(
                name,
                place -> extent(place)
                        .thenCompose(extent -> isKept(place, extent.span(), offset)
                                ? extend(run, place, extent)
                                : CompletableFuture.completedFuture(run.receipts())));
    }

    private CompletableFuture<List<Receipt>> extend(ReceiptRun run, Place place, Extent extent) {
        long offset = run.nextOffset();
        return lookupOf(
                        place,
                        offset,
                        range ->
                                range.firstBatchHolds(offset) && !extent.heads().disowns(range),
                        trimPoint -> {})
                .withFurther(ReceiptRun.FURTHER_BATCHES, run.roomBytes())
                .start()
                .thenCompose(found -> {
                    found.ifPresent(
                            range -> range.forRecordsFrom(offset, logged -> run.add(topics.receiptFor(logged))));
                    // Among members that do not answer, each look-up can take seconds.
                    return found.isPresent()
                                    && run.roomBytes() > 0
                                    && extent.span().holds(run.nextOffset())
                                    && !extent.span().possiblyStale()
                            ? extend(run, place, extent)
                            : CompletableFuture.completedFuture(run.receipts());
                });
    }

    /** @throws ClientException if too few members have answered to tell */
    private boolean isKept(Place place, LogSpan span, long offset) {
        if (span.possiblyStale() && offset >= span.end().nextOffset()) {
            throw tooFew(place);
        }
        return span.holds(offset);
    }

    /** The proof of the partition's topic and group, under the present keys of group 0. */
    public CompletableFuture<PlacementProof> placementOf(TopicPartition name) {
        return in(name, place -> {
            var proof = new CompletableFuture<PlacementProof>();
            topics.provePlacement(place, proof::complete, proof::completeExceptionally);
            return proof;
        });
    }

    /**
     * Empty if the offset is trimmed while it is being looked for.
     *
     * @param onTrimPoint hears the first offset that is kept, whenever that is proved anew
     */
    CompletableFuture<Optional<VerifiedRange>> rangeAt(
            Place place, long offset, ProvenHead heads, LongConsumer onTrimPoint) {
        return lookUp(
                place,
                offset,
                range -> range.firstBatchHolds(offset) && !heads.disowns(range),
                trimPoint -> onTrimPoint.accept(trimPoint.nextOffset()));
    }

    private CompletableFuture<Optional<VerifiedRange>> lookUp(
            Place place, long offset, Predicate<VerifiedRange> isWanted, Consumer<Position> onTrimPoint) {
        return lookupOf(place, offset, isWanted, onTrimPoint).start();
    }

    private BatchLookup lookupOf(
            Place place, long offset, Predicate<VerifiedRange> isWanted, Consumer<Position> onTrimPoint) {
        return new BatchLookup(
                scheduler,
                trusted,
                routes.main(place.group()),
                place.partition(),
                id -> new ToNode.Locate(id, place.partition(), offset),
                isWanted,
                () -> extent(place).thenApply(later -> {
                    Position trimPoint = later.span().start();
                    onTrimPoint.accept(trimPoint);
                    return offset < trimPoint.nextOffset();
                }));
    }

    /** The offset of the first kept message whose certified time is not before this, or else the end of the log. */
    public CompletableFuture<Long> offsetAt(TopicPartition name, long timeMillis) {
        return in(
                name,
                place -> extent(place).thenCompose(extent -> {
                    LogSpan span = extent.span();
                    if (span.possiblyStale() && span.end().batch().timeMillis() < timeMillis) {
                        // The answer lies at or beyond an end that is not confirmed, and an offset has no mark to say
                        // so.
                        throw tooFew(place);
                    }
                    var search = new BatchSearch(place, batch -> batch.header().timeMillis() < timeMillis, extent);
                    if (search.low == search.high || span.end().batch().timeMillis() < timeMillis) {
                        return CompletableFuture.completedFuture(search.high);
                    }
                    long asked = Math.max(0, timeMillis);
                    return new BatchLookup(
                                    scheduler,
                                    trusted,
                                    routes.main(place.group()),
                                    place.partition(),
                                    id -> new ToNode.LocateTime(id, place.partition(), asked),
                                    range -> !extent.heads().disowns(range),
                                    () -> CompletableFuture.completedFuture(false))
                            .start()
                            .thenCompose(claimed -> search.narrow(claimed, true));
                }));
    }

    /** The number of a group's last recovery, or 0 if it has had none. */
    public CompletableFuture<QueryResult<Integer>> lastRecoveryOf(TopicPartition name) {
        return in(name, this::recoveries).thenApply(known -> new QueryResult<>(known.number(), !known.isSure()));
    }

    CompletableFuture<KnownRecovery> recoveries(Place place) {
        return recoveries.ask(place.group());
    }

    private CompletableFuture<KnownRecovery> askForRecoveries(int group) {
        var known = new KnownRecovery(trusted, group);
        var answered = new CompletableFuture<KnownRecovery>();
        QuorumQuery.askForLastRecovery(routes.main(group), known, stated -> {
            known.conclude(stated);
            answered.complete(known);
        });
        return answered;
    }

    /** The offset up to which the log is surely still what a reader saw that came to {@code offset} between that recovery and the next. */
    public CompletableFuture<Long> keptUpTo(TopicPartition name, long offset, long recovery) {
        return in(
                name,
                place -> recoveries(place).thenCompose(known -> {
                    KeptHead kept = known.keptOf(place.partition());
                    if (kept == null || kept.recovery() <= recovery) {
                        return CompletableFuture.completedFuture(offset);
                    }
                    long height = kept.heightKeptOf(recovery);
                    return extent(place)
                            .thenCompose(extent -> new BatchSearch(
                                            place, batch -> batch.header().height() <= height, extent)
                                    .narrow(Optional.empty(), true)
                                    .thenApply(end -> {
                                        if (end < offset
                                                && end == extent.span().end().nextOffset()
                                                && extent.span().possiblyStale()) {
                                            throw tooFew(place);
                                        }
                                        return Math.min(offset, end);
                                    }));
                }));
    }

    /** A binary search for the first message beyond the earlier batches. An honest member's claim and a look at the message before it settle it at once. */
    final class BatchSearch {
        private final Place place;
        private final Predicate<Batch> isEarlier;
        private final ProvenHead heads;
        private long low;
        private long high;

        BatchSearch(Place place, Predicate<Batch> isEarlier, Extent extent) {
            this.place = place;
            this.isEarlier = isEarlier;
            this.heads = extent.heads();
            this.low = extent.span().start().nextOffset();
            this.high = extent.span().end().nextOffset();
        }

        CompletableFuture<Long> narrow(Optional<VerifiedRange> seen, boolean isClaim) {
            for (Batch batch : seen.map(VerifiedRange::batches).orElse(List.of())) {
                if (isEarlier.test(batch)) {
                    low = Math.max(low, batch.header().nextOffset());
                } else {
                    high = Math.min(high, batch.header().firstOffset());
                }
            }
            return low >= high
                    ? CompletableFuture.completedFuture(low)
                    : rangeAt(
                                    place,
                                    isClaim ? high - 1 : (low + high) >>> 1,
                                    heads,
                                    trimOffset -> low = Math.max(low, trimOffset))
                            .thenCompose(next -> narrow(next, false));
        }
    }

    /** The last message of one of this app's publishers. Empty if it has none that is still kept. */
    public CompletableFuture<Optional<Receipt>> lastOf(TopicPartition name, long instance) {
        return lastOf(name, new PublisherId(app, instance));
    }

    private CompletableFuture<Optional<Receipt>> lastOf(TopicPartition name, PublisherId publisher) {
        return lastWriteOf(name, publisher).thenApply(LastWrite::message);
    }

    /**
     * How far a publisher has come, by one proof.
     *
     * @param message the one before {@code nextSequence}. Empty only if there is none, or it is proven to be trimmed
     */
    public record LastWrite(long nextSequence, Optional<Receipt> message) {}

    public CompletableFuture<LastWrite> lastWriteOf(TopicPartition name, long instance) {
        return lastWriteOf(name, new PublisherId(app, instance));
    }

    /** The sequence number that the log expects next from one of this app's IDs. */
    public CompletableFuture<Long> nextSequenceOf(TopicPartition name, PublisherId publisher) {
        return in(name, place -> lastSlice(place, publisher)).thenApply(ProvenLastSlice::nextSequence);
    }

    public CompletableFuture<LastWrite> lastWriteOf(TopicPartition name, PublisherId publisher) {
        return in(
                name,
                place -> lastSlice(place, publisher).thenCompose(latest -> {
                    long offset = latest.lastOffset();
                    long next = latest.nextSequence();
                    return offset < 0
                            ? CompletableFuture.completedFuture(new LastWrite(next, Optional.empty()))
                            : unlessTrimmed(place, offset).thenApply(message -> {
                                if (message.isPresent() && !isNumber(next - 1, publisher, message.get())) {
                                    // It is of a lost branch, and too few members know of the recovery yet.
                                    throw tooFew(place);
                                }
                                return new LastWrite(next, message);
                            });
                }));
    }

    /** Like {@link #askAll}, it asks again for a while if a quorum has answered and that has not settled it. */
    private CompletableFuture<ProvenLastSlice> lastSlice(Place place, PublisherId publisher) {
        return lastSlice(place, publisher, 1, scheduler.now() + ClientTimings.MAX_PATIENCE_MICROS);
    }

    private CompletableFuture<ProvenLastSlice> lastSlice(
            Place place, PublisherId publisher, int round, long untilMicros) {
        var asked = new CompletableFuture<QuorumQuery.LastSlice>();
        QuorumQuery.askForLastSlice(
                routes.main(place.group()),
                () -> new ProvenLastSlice(trusted, publisher, place.partition()),
                asked::complete);
        return asked.thenCompose(last -> {
            if (last.kept() != null) {
                return CompletableFuture.completedFuture(last.kept());
            }
            if (last.heard() < trusted.members.quorum() || !mayAskAgain(round, untilMicros)) {
                throw tooFew(place);
            }
            var paused = new CompletableFuture<Void>();
            scheduler.alarm(() -> paused.complete(null)).setIn(scheduler.jittered(ClientTimings.QUIET_MICROS));
            return paused.thenCompose(any -> lastSlice(place, publisher, round + 1, untilMicros));
        });
    }

    /** A round can spend all the time behind the questions about other partitions. */
    private boolean mayAskAgain(int round, long untilMicros) {
        return round == 1 || scheduler.now() < untilMicros;
    }

    private static boolean isNumber(long sequence, PublisherId publisher, Receipt message) {
        return message.sequence() == sequence && message.publisher().sharesRowWith(publisher);
    }

    /** For an offset that the log is known to have reached. Empty if it has been trimmed. */
    public CompletableFuture<Optional<Receipt>> receiptOfLogged(TopicPartition name, long offset) {
        return in(name, place -> unlessTrimmed(place, offset));
    }

    /** The offset is proven, so heads that lag behind it are no reason to say that nothing is there. */
    private CompletableFuture<Optional<Receipt>> unlessTrimmed(Place place, long offset) {
        return extent(place)
                .thenCompose(extent -> offset < extent.span().start().nextOffset()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : receiptAt(place, offset, extent.heads()));
    }

    /**
     * Like {@link #lastOf}, but for a process that goes on to write. An earlier one's messages may still be on their way, so this publishes the last
     * message again under the next number. The log takes that only if nothing lies between, and then fences earlier processes.
     *
     * @param ifNone what to publish if there is no last message
     */
    public CompletableFuture<Optional<Receipt>> takeOver(
            TopicPartition name, PublisherEngine publisher, Content ifNone) {
        return in(
                name,
                place -> lastOf(name, publisher.id())
                        .thenCompose(last -> new TakeOver(place, publisher, ifNone)
                                .attempt(
                                        last,
                                        last.map(known -> known.sequence() + 1).orElse(0L))));
    }

    private final class TakeOver {
        private static final int MAX_ATTEMPTS = 16;

        private final Place place;
        private final PublisherEngine publisher;
        private final Content ifNone;
        private int attempts;

        TakeOver(Place place, PublisherEngine publisher, Content ifNone) {
            this.place = place;
            this.publisher = publisher;
            this.ifNone = ifNone;
        }

        CompletableFuture<Optional<Receipt>> attempt(Optional<Receipt> last, long sequence) {
            if (++attempts > MAX_ATTEMPTS) {
                throw new ClientException(
                        Failure.UNAVAILABLE,
                        "Another process keeps writing under this publisher ID. Stop it, then try again.");
            }
            Content same = last.map(Receipt::content).orElse(ifNone);
            // Without the mark, an earlier message with the same bytes would pass for this one.
            var marked = new Content(
                    same.key(),
                    same.value(),
                    List.of(Header.of(
                            "taken-over", Long.toHexString(scheduler.random().nextLong()))),
                    null);
            return publisher
                    .send(new OutgoingMessage(place.name().topic(), place.name().partition(), sequence, marked))
                    .thenApply(logged -> last)
                    .exceptionallyCompose(this::learnFrom);
        }

        private CompletableFuture<Optional<Receipt>> learnFrom(Throwable error) {
            if (error.getCause() instanceof ClientException refusal) {
                SliceProof later = refusal.evidence().orElse(null);
                if (later != null) {
                    return unlessTrimmed(
                                    place, later.firstOffset() + later.header().count() - 1)
                            .thenCompose(last -> attempt(last, later.header().nextSequence()));
                }
                if (refusal.expiredEvidence().isPresent()) {
                    return attempt(
                            Optional.empty(),
                            refusal.expiredEvidence().orElseThrow().entry().nextSequence());
                }
            }
            return CompletableFuture.failedFuture(error);
        }
    }

    <T> CompletableFuture<T> in(TopicPartition name, Function<Place, CompletableFuture<T>> question) {
        var found = new CompletableFuture<Place>();
        topics.locate(name, found::complete, found::completeExceptionally);
        return found.thenCompose(question);
    }

    /**
     * @param answers the number of members that answered and know of nothing newer
     * @param heard the number that answered at all
     * @param isRefused true if more than f members, or all that the client may use, say that the app may not ask that
     */
    private record Asked<I extends Inquiry>(I inquiry, int answers, int heard, boolean isRefused) {}

    /** If enough members answer but some await a certificate, it asks again for as long as a change of leader may take. */
    private <I extends Inquiry> CompletableFuture<Asked<I>> askAll(Place place, Supplier<I> inquiries) {
        var result = new CompletableFuture<Asked<I>>();
        askAll(place, inquiries, 1, scheduler.now() + ClientTimings.MAX_PATIENCE_MICROS, result);
        return result;
    }

    /** Each round has an inquiry of its own, or a liar's word on a recovery would count once for each round. */
    private <I extends Inquiry> void askAll(
            Place place, Supplier<I> inquiries, int round, long untilMicros, CompletableFuture<Asked<I>> result) {
        I inquiry = inquiries.get();
        var heard = new BitSet();
        var refusing = new BitSet();
        QuorumQuery.AnswerCheck check = (member, answer) -> {
            refusing.set(member, answer instanceof ToClient.Failed failed && failed.problem() == QueryError.FORBIDDEN);
            heard.set(member, inquiry.accept(answer));
            return heard.get(member);
        };
        QuorumQuery.run(routes.main(place.group()), inquiry, check, answers -> {
            int quorum = trusted.members.quorum();
            if (answers < quorum && heard.cardinality() >= quorum && mayAskAgain(round, untilMicros)) {
                scheduler
                        .alarm(() -> askAll(place, inquiries, round + 1, untilMicros, result))
                        .setIn(scheduler.jittered(ClientTimings.QUIET_MICROS));
            } else {
                int enough = trusted.members.isHomeOnly() ? 1 : trusted.members.maxFaulty() + 1;
                result.complete(new Asked<>(inquiry, answers, heard.cardinality(), refusing.cardinality() >= enough));
            }
        });
    }

    /** Not {@link Failure#FORBIDDEN}, which is final and takes the governance log's proof. These members may only lag behind a grant. */
    private ClientException refused(Place place) {
        return new ClientException(
                Failure.UNAVAILABLE,
                "The members that were asked say that this app may not read " + place.name() + ". "
                        + (app.isGuest()
                                ? GuestRights.howToGet(trusted.memberName(app.member()))
                                : "`tally topic list` shows its readers, and `tally propose access` changes them, or `tally topic readers` if it is encrypted."));
    }

    ClientException tooFew(Place place) {
        return new ClientException(
                Failure.UNAVAILABLE,
                "Too few members answered to be sure of what " + place.name() + " holds. "
                        + routes.main(place.group()).adviceWithoutAQuorum());
    }
}
