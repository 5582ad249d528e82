package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Contact;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Learns of the partitions that are added to the topics in use. Every node tells each of its connections which topics have grown, and is
 * then asked for the proof. A client at work holds connections to f + 1 members, so no liars can hide a growth from it. One whose
 * topics never grow sends nothing for this, and has no timer.
 */
public final class GrowthWatch {
    /** What one connection has announced, and the topics that it has yet to be asked about. */
    private static final class Informant {
        final Link link;
        final Set<String> unasked = new TreeSet<>();

        /** Those that it is asked about again later, whatever it announces meanwhile. A liar could otherwise keep the client replaying the log. */
        final Set<String> postponed = new HashSet<>(0);

        long topicBits;
        boolean isBusy;

        Informant(Link link) {
            this.link = link;
        }

        void owe(String topic) {
            if (!postponed.contains(topic)) {
                unasked.add(topic);
            }
        }

        boolean names(String topic) {
            return !link.isClosed() && (topicBits & ToClient.Grown.bitOf(topic)) != 0;
        }
    }

    /** Somebody waits for a topic to have a partition. Two waits are never the same one. */
    private static final class Wait {
        final int index;
        final boolean hasDeadline;
        final Consumer<TopicLayout> found;
        final Consumer<ClientException> failed;

        Wait(int index, boolean hasDeadline, Consumer<TopicLayout> found, Consumer<ClientException> failed) {
            this.index = index;
            this.hasDeadline = hasDeadline;
            this.found = found;
            this.failed = failed;
        }
    }

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final TopicDirectory topics;
    private final Contact contact;
    private final Map<Link, Informant> informants = new LinkedHashMap<>(0);
    private final List<Consumer<TopicLayout>> listeners = new ArrayList<>(0);

    /** When an honest member last showed each topic's partitions, apart from any notice. */
    private final Map<String, Long> shownAtMicros = new HashMap<>(2);

    /** A topic has an entry while the governance log is being read for it. */
    private final Map<String, Set<Wait>> waits = new HashMap<>(0);

    GrowthWatch(Scheduler scheduler, TrustedRoster trusted, TopicDirectory topics, Contact contact) {
        this.contact = contact;
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.topics = topics;
    }

    /** The listener gets each topic whose layout is new to the client. */
    public void add(Consumer<TopicLayout> listener) {
        listeners.add(listener);
    }

    public void remove(Consumer<TopicLayout> listener) {
        listeners.remove(listener);
    }

    void onNotice(Link from, ToClient.Grown notice) {
        informants.keySet().removeIf(Link::isClosed);
        Informant informant = informants.computeIfAbsent(from, Informant::new);
        informant.topicBits |= notice.topicBits();
        for (String topic : topics.namesInUse()) {
            if ((notice.topicBits() & ToClient.Grown.bitOf(topic)) != 0) {
                informant.owe(topic);
            }
        }
        askNext(informant);
    }

    /** @param isGrowth false if it is not what an earlier layout has grown into. Its one source may then have left a placement out */
    void onLayout(TopicLayout topic, boolean isGrowth) {
        for (Informant informant : informants.values()) {
            if (!isGrowth && informant.names(topic.name())) {
                informant.owe(topic.name());
                askNext(informant);
            }
        }
        Set<Wait> waiting = waits.getOrDefault(topic.name(), Set.of());
        for (Wait wait : List.copyOf(waiting)) {
            if (wait.index < topic.partitionCount() && waiting.remove(wait)) {
                wait.found.accept(topic);
            }
        }
        List.copyOf(listeners).forEach(listener -> listener.accept(topic));
    }

    /** False if the client may have missed the notice of a growth, for want of a connection. */
    boolean isUpToDate(TopicLayout topic) {
        return contact.hasLastedSince(shownAtMicros.getOrDefault(topic.name(), KeyWatch.LONG_AGO));
    }

    /** Calls back once members of any of the topic's groups have shown what it has grown by. It outlasts any outage. */
    public void catchUp(TopicLayout topic, Runnable then, Consumer<ClientException> failed) {
        String name = topic.name();
        var queries = new ArrayList<MemberInUseQuery>();

        Runnable onShown = () -> {
            shownAtMicros.put(name, scheduler.now());
            scheduler.later(then);
        };
        for (int group : topic.groups()) {
            queries.add(new MemberInUseQuery(
                    scheduler,
                    topics.routeTo(group),
                    questionAbout(name),
                    (from, answer) -> {
                        Runnable goOn = () -> scheduler.later(() -> askWitnesses(topics.routeTo(group), name, onShown));
                        if (answer instanceof ToClient.Placed shown) {
                            take(from, name, shown, goOn);
                        } else {
                            goOn.run();
                        }
                        queries.forEach(MemberInUseQuery::end);
                    },
                    error -> {
                        queries.forEach(MemberInUseQuery::end);
                        scheduler.later(() -> failed.accept(error));
                    }));
        }
    }

    /** The member in use may hide a growth, so f + 1 must answer. For an app that reaches only its home, a relayed quorum confirms the governance log. */
    private void askWitnesses(Route route, String topic, Runnable then) {
        var done = new CompletableFuture<Void>();
        var answers = new Answers(route, topic);
        Scheduler.Alarm askMore = scheduler.alarm(() -> askUntilShown(route, topic, done));
        askMore.setIn(route.delay.patienceMicros());
        QuorumQuery.runWithAFew(route, questionAbout(topic), answers, count -> {
            if (count > route.members.maxFaulty()) {
                askMore.cancel();
                answers.whenTaken(() -> done.complete(null));
            } else if (askMore.isSet()) {
                askMore.setIn(0);
            }
        });
        done.thenRun(then);
    }

    private void askUntilShown(Route route, String topic, CompletableFuture<Void> done) {
        var answers = new Answers(route, topic);
        QuorumQuery.run(route, questionAbout(topic), answers, () -> route.members.maxFaulty() + 1, count -> {
            if (count > route.members.maxFaulty()) {
                answers.whenTaken(() -> done.complete(null));
            }
        });
        awaitPartition(topic, Integer.MAX_VALUE, grown -> {}, error -> {
            if (error.failure() != Failure.UNAVAILABLE) {
                done.complete(null);
            } else if (!done.isDone()) {
                scheduler.alarm(() -> askUntilShown(route, topic, done)).setIn(RETRY_MICROS);
            }
        });
    }

    /** Takes what several members show of one topic. */
    private final class Answers implements QuorumQuery.AnswerCheck {
        private final Route route;
        private final String topic;
        private final List<CompletableFuture<Void>> taken = new ArrayList<>();

        Answers(Route route, String topic) {
            this.route = route;
            this.topic = topic;
        }

        @Override
        public boolean accept(int member, ToClient answer) throws InvalidProofException {
            if (answer instanceof ToClient.Placed shown) {
                var done = new CompletableFuture<Void>();
                take(route.linkTo(member), topic, shown, () -> done.complete(null));
                taken.add(done);
            }
            return answer instanceof ToClient.Placed;
        }

        void whenTaken(Runnable then) {
            CompletableFuture.allOf(taken.toArray(CompletableFuture<?>[]::new)).thenRun(() -> scheduler.later(then));
        }
    }

    /** One question at a time, so that a client with many topics holds up no other on that link. */
    private void askNext(Informant informant) {
        if (informant.isBusy || informant.unasked.isEmpty() || informant.link.isClosed()) {
            return;
        }
        String topic = informant.unasked.iterator().next();
        informant.unasked.remove(topic);
        informant.isBusy = true;
        informant.link.askPastTheGate(questionAbout(topic), answer -> {
            if (answer instanceof ToClient.Placed shown && isNews(topic, shown)) {
                informant.postponed.add(topic);
                // If it is still news afterwards, too few members have answered, or this one serves a lost log.
                take(
                        informant.link,
                        topic,
                        shown,
                        () -> askAgain(informant, topic, isNews(topic, shown) ? TIMEOUT_MICROS : 0));
            } else if (answer instanceof ToClient.Failed failed && failed.problem() != QueryError.FORBIDDEN) {
                informant.postponed.add(topic);
                askAgain(informant, topic, RETRY_MICROS);
            }
            informant.unasked.removeAll(informant.postponed);
            informant.isBusy = false;
            askNext(informant);
        });
    }

    private LongFunction<ToNode> questionAbout(String topic) {
        return id -> new ToNode.GrowthQuery(id, topic, lastPlacedAt(topic));
    }

    /** IDs only rise, also across a recovery, which may lose a growth and give its indexes to another. */
    private int lastPlacedAt(String topic) {
        TopicLayout known = topics.known(topic);
        return known == null ? 0 : known.lastPlacement().firstPartition();
    }

    private void askAgain(Informant informant, String topic, long delayMicros) {
        scheduler
                .alarm(() -> {
                    informant.postponed.remove(topic);
                    informant.owe(topic);
                    askNext(informant);
                })
                .setIn(delayMicros);
    }

    private boolean isNews(String topic, ToClient.Placed shown) {
        return shown.proofs().stream().anyMatch(proof -> proof.placement().firstPartition() > lastPlacedAt(topic));
    }

    /** The governance log decides where the proof alone cannot: after a change of keys or a recovery, and in a group that is new. */
    private void take(Link from, String topic, ToClient.Placed shown, Runnable whenDone) throws InvalidProofException {
        if (!isNews(topic, shown)
                || (trusted.verify(shown, topic, from.group() == GroupTree.ROOT ? from.recovery() : 0)
                        && topics.grow(shown.proofs()))) {
            whenDone.run();
        } else {
            readToTheEnd(topic, whenDone);
        }
    }

    /** No index is that high, so the wait ends when the log has no more. It also ends without a quorum, or one liar's claim would hold the client up. */
    private void readToTheEnd(String topic, Runnable whenDone) {
        awaitPartition(topic, Integer.MAX_VALUE, grown -> {}, error -> whenDone.run());
    }

    /**
     * Calls back with all the partitions that the topic had at this call, as far as a quorum answers. Call it just after a quorum has
     * answered something else: if none of those has named the topic, it has not grown, and nobody is asked.
     */
    public void confirm(TopicLayout topic, Consumer<TopicLayout> then) {
        if (informants.values().stream().noneMatch(informant -> informant.names(topic.name()))) {
            then.accept(topics.grown(topic));
            return;
        }
        Route route = topics.routeTo(topic.groupOf(0));
        var answers = new Answers(route, topic.name());
        QuorumQuery.run(
                route,
                questionAbout(topic.name()),
                answers,
                route.members::quorum,
                count -> answers.whenTaken(() -> then.accept(topics.grown(topic))));
    }

    /**
     * For a partition beyond those that the client knows. It fails once a quorum of group 0 has shown that the topic does not have it.
     * {@code found} is called at the moment when the client learns of the partition, so no later use of it comes first.
     * It also fails if no quorum answers in the time that a request may take.
     */
    void awaitPartition(String topic, int index, Consumer<TopicLayout> found, Consumer<ClientException> failed) {
        await(topic, new Wait(index, true, found, failed));
    }

    /**
     * Like {@link #awaitPartition}, but it outlasts any outage.
     *
     * @return ends the wait, and tells whether it was still open
     */
    public BooleanSupplier awaitPartitionWithoutDeadline(
            String topic, int index, Consumer<TopicLayout> found, Consumer<ClientException> failed) {
        return await(topic, new Wait(index, false, found, failed));
    }

    private BooleanSupplier await(String topic, Wait wait) {
        boolean isFirst = !waits.containsKey(topic);
        Set<Wait> waiting = waits.computeIfAbsent(topic, any -> new LinkedHashSet<>());
        waiting.add(wait);
        if (isFirst) {
            readLog(topic, waiting);
        }
        return () -> waiting.remove(wait);
    }

    private void readLog(String topic, Set<Wait> waiting) {
        // A wait that begins later may be for a growth that follows these answers.
        List<Wait> covered = List.copyOf(waiting);
        int before = lastPlacedAt(topic);
        Consumer<@Nullable IntFunction<ClientException>> end = errorFor -> {
            for (Wait wait : covered) {
                ClientException error = errorFor == null ? null : errorFor.apply(wait.index);
                if (error != null
                        && (wait.hasDeadline || error.failure() != Failure.UNAVAILABLE)
                        && waiting.remove(wait)) {
                    wait.failed.accept(error);
                }
            }
            if (waiting.isEmpty()) {
                waits.remove(topic);
            } else {
                readLog(topic, waiting);
            }
        };
        topics.findGrowth(
                topic,
                before,
                latest -> end.accept(
                        latest.lastPlacement().firstPartition() > before
                                ? null
                                : index -> TopicDirectory.noSuchPartition(latest, index)),
                error -> end.accept(index -> error));
    }
}
