package org.tallystick.client.engine;

import static org.tallystick.client.engine.time.ClientTimings.ROUND_MICROS;
import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.engine.verify.VerifiedRange;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Fetches one batch that is known to be certified. The answer proves itself, so members are simply tried in turn. */
final class BatchLookup {

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;
    private final int partition;
    private final LongFunction<ToNode> where;
    private final Predicate<VerifiedRange> isWanted;
    private final Supplier<CompletableFuture<Boolean>> isTrimmed;
    private final CompletableFuture<Optional<VerifiedRange>> result = new CompletableFuture<>();
    private final Scheduler.Alarm next;
    private long deadlineMicros;
    private final List<Integer> order;

    /** By member. One that has yet to answer is not asked again. */
    private final Map<Integer, Link.Question> underWay = new TreeMap<>();

    private int furtherBatches;
    private int softLimitBytes = Limits.KIB;
    private int tries;
    private boolean isAskingWhetherTrimmed;
    private boolean isDone;

    /**
     * @param where the question that a member answers with the batch's height
     * @param isWanted says whether a verified range begins with the batch that is looked for
     * @param isTrimmed asks for a proof that the batch has expired since it was found to be kept
     */
    BatchLookup(
            Scheduler scheduler,
            TrustedRoster trusted,
            Route route,
            int partition,
            LongFunction<ToNode> where,
            Predicate<VerifiedRange> isWanted,
            Supplier<CompletableFuture<Boolean>> isTrimmed) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.partition = partition;
        this.where = where;
        this.isWanted = isWanted;
        this.isTrimmed = isTrimmed;
        this.next = scheduler.alarm(this::askNext);
        this.deadlineMicros = route.requestDeadline();
        this.order = orderOn(route);
    }

    /** From the home on, but those that have just been heard from go first. A member that is down would cost every look-up a round. */
    private static List<Integer> orderOn(Route route) {
        List<Link> open = route.readableLinks();
        long newestMicros = open.stream().mapToLong(Link::heardAtMicros).max().orElse(0);
        List<Integer> lively = open.stream()
                .filter(link -> newestMicros - link.heardAtMicros() < ROUND_MICROS)
                .map(link -> link.member)
                .toList();
        List<Integer> all = route.members.all();
        return IntStream.range(0, all.size())
                .mapToObj(step -> all.get((route.members.home() + step) % all.size()))
                .sorted(Comparator.comparing(member -> !lively.contains(member)))
                .toList();
    }

    /** Asks for so many of the next batches too, as far as they fit. A member may send fewer. */
    BatchLookup withFurther(int batches, int bytes) {
        furtherBatches = batches;
        softLimitBytes = Math.max(Limits.KIB, bytes);
        return this;
    }

    /** Empty if the batch is proven to have expired meanwhile. */
    CompletableFuture<Optional<VerifiedRange>> start() {
        askNext();
        return result;
    }

    private void askNext() {
        // Time in the client's own queue counts against no member.
        if (underWay.values().stream()
                        .filter(question -> question.isKeptBack(ClientTimings.SLOW_RETRY_MICROS))
                        .count()
                > route.members.maxFaulty()) {
            deadlineMicros += ROUND_MICROS;
        }
        if (route.isOffline() || scheduler.now() >= deadlineMicros) {
            end();
            scheduler.fail(
                    result,
                    new ClientException(
                            Failure.UNAVAILABLE,
                            "No member showed that part of the log. Check their status, then try again."));
            return;
        }
        // A member that is slow stays in the race while the next is asked.
        next.setIn(ROUND_MICROS);
        if (arriving() > route.members.maxFaulty()) {
            // One of them is honest, and further copies would only share a slow line with it.
            return;
        }
        int member = order.get(tries++ % order.size());
        if (underWay.containsKey(member)) {
            return;
        }
        Link link = route.linkTo(member);
        ask(link, where, answer -> {
            if (!isDone && answer instanceof ToClient.Located located && located.height() > 0) {
                long height = Math.min(located.height(), Long.MAX_VALUE - furtherBatches);
                ask(
                        link,
                        id -> new ToNode.Fetch(id, partition, height - 1, height + furtherBatches, softLimitBytes),
                        this::onFetched);
            }
        });
    }

    private long arriving() {
        return underWay.keySet().stream()
                .map(route::existingLink)
                .filter(link -> link != null && link.isReceiving())
                .count();
    }

    private void ask(Link link, LongFunction<ToNode> request, Link.Answer then) {
        underWay.put(link.member, link.ask(request, answer -> {
            underWay.remove(link.member);
            then.accept(answer);
        }));
    }

    private void onFetched(@Nullable ToClient answer) throws InvalidProofException {
        CertifiedRange range = answer instanceof ToClient.Fetched fetched ? fetched.range() : null;
        if (answer instanceof ToClient.Trimmed) {
            askWhetherTrimmed();
        }
        if (isDone || range == null) {
            return;
        }
        check(range.first().partition() == partition, "the batch is of another partition");
        VerifiedRange verified = trusted.verify(range);
        if (isWanted.test(verified)) {
            complete(Optional.of(verified));
        } else {
            // For an offset that it has trimmed, a member names the first batch that it keeps.
            askWhetherTrimmed();
        }
    }

    private void askWhetherTrimmed() {
        if (!isDone && !isAskingWhetherTrimmed) {
            isAskingWhetherTrimmed = true;
            isTrimmed.get().whenComplete((isProven, error) -> {
                isAskingWhetherTrimmed = false;
                if (!isDone && error == null && isProven) {
                    complete(Optional.empty());
                }
            });
        }
    }

    private void complete(Optional<VerifiedRange> found) {
        end();
        scheduler.complete(result, found);
    }

    private void end() {
        isDone = true;
        next.cancel();
        underWay.values().forEach(Link.Question::withdraw);
    }
}
