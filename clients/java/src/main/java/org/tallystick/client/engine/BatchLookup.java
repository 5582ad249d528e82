package org.tallystick.client.engine;

import static org.tallystick.client.engine.time.ClientTimings.ROUND_MICROS;
import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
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
    private final CompletableFuture<VerifiedRange> result = new CompletableFuture<>();
    private final Scheduler.Alarm next;
    private final long deadlineMicros;
    private final List<Integer> order;
    private int tries;
    private boolean isDone;

    /**
     * @param where the question that a member answers with the batch's height
     * @param isWanted says whether a verified range begins with the batch that is looked for
     */
    BatchLookup(
            Scheduler scheduler,
            TrustedRoster trusted,
            Route route,
            int partition,
            LongFunction<ToNode> where,
            Predicate<VerifiedRange> isWanted) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.partition = partition;
        this.where = where;
        this.isWanted = isWanted;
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

    CompletableFuture<VerifiedRange> start() {
        askNext();
        return result;
    }

    private void askNext() {
        if (route.isOffline() || scheduler.now() >= deadlineMicros) {
            isDone = true;
            scheduler.fail(
                    result,
                    new ClientException(
                            Failure.UNAVAILABLE,
                            "No member showed that part of the log. It may have just expired. Check their status, then try again."));
            return;
        }
        int member = order.get(tries++ % order.size());
        Link link = route.linkTo(member);
        // A member that is slow stays in the race while the next is asked.
        next.setIn(ROUND_MICROS);
        link.ask(where, answer -> {
            if (!isDone && answer instanceof ToClient.Located located && located.height() > 0) {
                long height = located.height();
                link.ask(id -> new ToNode.Fetch(id, partition, height - 1, height, Limits.KIB), this::onFetched);
            }
        });
    }

    private void onFetched(@Nullable ToClient answer) throws InvalidProofException {
        CertifiedRange range = answer instanceof ToClient.Fetched fetched ? fetched.range() : null;
        if (isDone || range == null) {
            return;
        }
        check(range.first().partition() == partition, "the batch is of another partition");
        VerifiedRange verified = trusted.verify(range);
        if (isWanted.test(verified)) {
            isDone = true;
            next.cancel();
            scheduler.complete(result, verified);
        }
    }
}
