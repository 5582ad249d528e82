package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.MemberQuestion;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Takes one request to the nodes that hold a secret for it, one after another, until one has helped. */
public final class KeyErrand {
    /** A node that might help. */
    public record Keeper(Route route, int member, String name) {}

    public interface Taker {
        /** Returns false if the answer is not what was wanted. It is also given one that comes after the errand has ended. */
        boolean take(ToClient answer) throws InvalidProofException;
    }

    private static final String LACKS_SECRET = "lacks its member's secret, which `tally keys secret` writes";

    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final String whatFailed;
    private final List<Keeper> keepers;
    private final LongFunction<ToNode> request;
    private final Taker taker;
    private final Scheduler.Alarm hedge;

    /** For each that has been asked, why it has not helped. */
    private final List<String> reasons = new ArrayList<>();

    private int answers;

    private KeyErrand(
            Scheduler scheduler, String whatFailed, List<Keeper> keepers, LongFunction<ToNode> request, Taker taker) {
        this.whatFailed = whatFailed;
        this.keepers = keepers.stream()
                .filter(keeper -> keeper.route.members.all().contains(keeper.member))
                .toList();
        this.request = request;
        this.taker = taker;
        hedge = scheduler.alarm(this::askNext);
    }

    /**
     * It fails with {@link Failure#NO_KEY} if every one of them says that it lacks the secret, or the client may talk to none. Otherwise
     * a failure is {@link Failure#UNAVAILABLE}. It never ends within this call.
     *
     * @param whatFailed begins the error's message
     */
    public static CompletableFuture<Void> run(
            Scheduler scheduler, String whatFailed, List<Keeper> keepers, LongFunction<ToNode> request, Taker taker) {
        var errand = new KeyErrand(scheduler, whatFailed, keepers, request, taker);
        scheduler.later(errand::askNext);
        return errand.done;
    }

    private void askNext() {
        int place = reasons.size();
        if (place == keepers.size() || keepers.get(place).route.isOffline()) {
            fail();
            return;
        }
        reasons.add("does not answer");
        hedge.setIn(reasons.size() < keepers.size() ? PATIENCE_MICROS : SLOW_RETRY_MICROS);
        Keeper keeper = keepers.get(place);
        MemberQuestion.ask(keeper.route, keeper.member, request, (link, answer) -> {
            boolean hasHelped = false;
            try {
                hasHelped = answer != null && taker.take(answer);
            } finally {
                onAnswer(place, answer, hasHelped);
            }
        });
    }

    private void onAnswer(int place, @Nullable ToClient answer, boolean hasHelped) {
        if (done.isDone()) {
            return;
        }
        if (answer != null) {
            reasons.set(place, describe(answer));
        }
        if (hasHelped) {
            hedge.cancel();
            done.complete(null);
        } else if (++answers == keepers.size() || reasons.size() < keepers.size()) {
            askNext();
        }
    }

    /** A node that knows no such request has been sent a ping in its place. */
    private static String describe(ToClient answer) {
        if (!(answer instanceof ToClient.KeyRefused refused)) {
            return answer instanceof ToClient.Pong ? "runs an earlier release, which hands out no keys" : "is behind";
        }
        return switch (refused.reason()) {
            case LACKS_SECRET -> LACKS_SECRET;
            case UNKNOWN -> "is behind";
            case FORBIDDEN -> "refuses this app";
            case UNTRUSTED -> "does not trust a member's authority key: see `tally keys secret --trust-authority`";
            case BUSY -> "is busy";
        };
    }

    private void fail() {
        hedge.cancel();
        boolean isFinal = reasons.size() == keepers.size() && reasons.stream().allMatch(LACKS_SECRET::equals);
        String details = IntStream.range(0, reasons.size())
                .mapToObj(place -> " The node of " + keepers.get(place).name + " in group "
                        + keepers.get(place).route.group + " " + reasons.get(place) + ".")
                .collect(Collectors.joining());
        done.completeExceptionally(new ClientException(
                isFinal ? Failure.NO_KEY : Failure.UNAVAILABLE,
                whatFailed + (keepers.isEmpty() ? " This client may talk to none of them." : details)));
    }
}
