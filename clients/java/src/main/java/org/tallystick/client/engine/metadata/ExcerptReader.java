package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.GovernanceReader.Assurance;
import org.tallystick.client.engine.metadata.GovernanceReader.Outcome;
import org.tallystick.client.engine.route.AnswersByKey;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.ProvenExcerpt;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Does a {@link GovernanceReader}'s work for a guest, which may not read the log. It asks all members of one group for the guest's excerpt. */
final class ExcerptReader {
    private final class Wait {
        final Predicate<Catalog> goal;
        final Assurance assurance;
        final Outcome outcome;
        final Consumer<ClientException> onFailure;
        final Scheduler.Alarm deadline = scheduler.alarm(() -> fail(GovernanceReader.tooFewAnswered(route)));

        Wait(Predicate<Catalog> goal, Assurance assurance, Outcome outcome, Consumer<ClientException> onFailure) {
            this.goal = goal;
            this.assurance = assurance;
            this.outcome = outcome;
            this.onFailure = onFailure;
        }

        void fail(ClientException error) {
            end(() -> onFailure.accept(error));
        }

        void settle(Catalog found, boolean isConfirmed) {
            boolean isAssured = assurance == Assurance.QUORUM ? isConfirmed : assurance != Assurance.NONE;
            if (isAssured || goal.test(found)) {
                end(() -> outcome.accept(found, isConfirmed));
            }
        }

        private void end(Runnable callback) {
            if (waits.remove(this)) {
                deadline.cancel();
                scheduler.later(callback);
            }
        }
    }

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final AppId app;
    private final Route route;
    private final ProvenExcerpt judge;
    private final Function<Catalog, @Nullable ClientException> revocation;
    private final List<Wait> waits = new ArrayList<>();
    private final Scheduler.Alarm ask;
    private Catalog catalog;
    private long askedAtMicros = Long.MIN_VALUE / 2;
    private long pauseMicros;
    private boolean isAsking;

    ExcerptReader(
            Scheduler scheduler,
            TrustedRoster trusted,
            AppId app,
            Route route,
            Function<Catalog, @Nullable ClientException> revocation) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.app = app;
        this.route = route;
        this.revocation = revocation;
        judge = new ProvenExcerpt(trusted, app.member());
        ask = scheduler.alarm(this::ask);
        catalog = judge.beforeAnyAnswer();
    }

    Catalog catalog() {
        return catalog;
    }

    boolean hasReadSince(long micros) {
        return askedAtMicros >= micros;
    }

    /** Only answers to a later question end a wait. */
    void await(
            Predicate<Catalog> goal,
            Assurance assurance,
            long deadlineMicros,
            Outcome outcome,
            Consumer<ClientException> onFailure) {
        var wait = new Wait(goal, assurance, outcome, onFailure);
        if (deadlineMicros != Scheduler.NEVER) {
            wait.deadline.setIn(deadlineMicros - scheduler.now());
        }
        waits.add(wait);
        pauseMicros = 0;
        ask.setIn(0);
    }

    void failAll(ClientException error) {
        List.copyOf(waits).forEach(wait -> wait.fail(error));
    }

    private void ask() {
        if (isAsking || waits.isEmpty()) {
            return;
        }
        isAsking = true;
        List<Wait> covered = List.copyOf(waits);
        long beganAtMicros = scheduler.now();
        var answers = new AnswersByKey<ToClient.Excerpt>(route);
        QuorumQuery.runUntil(
                route,
                ToNode.ExcerptQuery::new,
                (member, answer) -> {
                    if (!(answer instanceof ToClient.Excerpt excerpt)) {
                        return false;
                    }
                    judge.verify(excerpt);
                    answers.add(member, excerpt);
                    return true;
                },
                any -> judge.isConfirmedBy(answers.values()),
                any -> onAnswers(
                        covered, beganAtMicros, judge.conclude(answers.values()).orElse(null)));
    }

    private void onAnswers(List<Wait> covered, long beganAtMicros, ProvenExcerpt.@Nullable Finding finding) {
        isAsking = false;
        if (finding != null) {
            catalog = finding.catalog();
            askedAtMicros = beganAtMicros;
        }
        ClientException ended = finding != null && finding.isExpired() ? expiry() : revocation.apply(catalog);
        if (ended != null) {
            failAll(ended);
        } else if (finding != null) {
            // Another group's copy of the log may lag, however many show it.
            covered.forEach(
                    wait -> wait.settle(finding.catalog(), finding.isConfirmed() && route.group == GroupTree.ROOT));
        }
        if (!waits.isEmpty()) {
            ask.setIn(pauseMicros);
            pauseMicros = Math.min(2 * pauseMicros + QUIET_MICROS, SLOW_RETRY_MICROS);
        }
    }

    private ClientException expiry() {
        String member = trusted.memberName(app.member());
        return new ClientException(
                Failure.REVOKED,
                "The credential of the guest " + member + "/" + app.name() + " expired at "
                        + Instant.ofEpochMilli(app.guestUntilMillis())
                        + ", so it can do nothing more. Its receipts stay valid. Only " + member
                        + " can issue another.");
    }
}
