package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.GovernanceReader.Assurance;
import org.tallystick.client.engine.route.AnswersByKey;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Reads the governance log until a quorum of one of the topic's groups has shown that it holds no more. A change of readers succeeds only
 * once a quorum of every group has stored it, and two quorums share an honest member. So any group will do, and a topic takes messages
 * while group 0 is down (P8).
 */
final class NoLaterKeyCheck {
    interface Outcome {
        /** @param height one that a following group's members all had reached */
        void accept(int group, long height);
    }

    private record Head(long recovery, long height) {
        /** The certificate is not checked, because a liar that claims too much only fails to count. */
        static Head of(@Nullable CertifiedHeader proof) {
            return proof == null
                    ? new Head(0, 0)
                    : new Head(proof.recovery(), proof.header().height());
        }
    }

    private final Scheduler scheduler;
    private final TopicDirectory topics;
    private final List<Integer> groups;
    private final KeyWatch watch;
    private final Outcome outcome;
    private final Consumer<ClientException> failed;
    private final Scheduler.Alarm askAnother;
    private int nextIndex;
    private int groupsLeft;
    private boolean isOver;

    NoLaterKeyCheck(
            Scheduler scheduler,
            TopicDirectory topics,
            Topic topic,
            KeyWatch watch,
            Outcome outcome,
            Consumer<ClientException> failed) {
        this.scheduler = scheduler;
        this.topics = topics;
        this.groups = new ArrayList<>(topic.groups());
        this.watch = watch;
        this.outcome = outcome;
        this.failed = failed;
        this.askAnother = scheduler.alarm(this::askNextGroup);
    }

    void startWith(int group) {
        if (!groups.contains(group)) {
            // The topic has grown into it.
            groups.add(group);
        }
        nextIndex = groups.indexOf(group);
        groupsLeft = groups.size();
        askNextGroup();
    }

    private void askNextGroup() {
        int group = groups.get(nextIndex++ % groups.size());
        if (--groupsLeft > 0) {
            askAnother.setIn(RETRY_MICROS);
        }
        if (group == GroupTree.ROOT) {
            watch.confirm(() -> !isOver, () -> succeed(group, 0), this::fail);
        } else {
            new Round(group).ask();
        }
    }

    /** One question to the members of a following group. */
    private final class Round {
        private final int group;
        private final Route route;
        private final AnswersByKey<Head> heads;
        private boolean readsFollower;
        private boolean readsRoot;

        Round(int group) {
            this.group = group;
            this.route = topics.routeTo(group);
            this.heads = new AnswersByKey<>(route);
        }

        void ask() {
            if (topics.isClosed()) {
                fail(ClientException.closed());
            } else if (!isOver) {
                QuorumQuery.runUntil(
                        route,
                        id -> new ToNode.HeadProofQuery(id, Catalog.GOVERNANCE_PARTITION),
                        this::take,
                        answers -> isOver || isProven(),
                        answers -> {
                            if (!concludes()) {
                                scheduler.alarm(new Round(group)::ask).setIn(scheduler.jittered(RETRY_MICROS));
                            }
                        });
            }
        }

        private boolean take(int member, ToClient answer) {
            if (!(answer instanceof ToClient.HeadProof shown)) {
                return false;
            }
            Head head = Head.of(shown.proof());
            if (!shown.possiblyStale()) {
                heads.add(member, head);
            }
            if (!watch.hasRead(head.recovery, head.height) && !readsFollower) {
                readsFollower = true;
                read(topics.follower(group));
            }
            // Only group 0 can prove what its recovery has kept.
            if (head.recovery > watch.readRecovery() && !readsRoot) {
                readsRoot = true;
                read(topics.governance);
            }
            return true;
        }

        private void read(GovernanceReader reader) {
            reader.await(
                    catalog -> {
                        watch.learn(reader);
                        return isOver || isProven();
                    },
                    Assurance.NONE,
                    scheduler.now() + 2 * SLOW_RETRY_MICROS,
                    (catalog, isConfirmed) -> concludes(),
                    error -> {
                        if (error.failure() != Failure.UNAVAILABLE) {
                            fail(error);
                        }
                    });
        }

        private List<Head> headsRead() {
            return heads.values().stream()
                    .filter(head -> watch.hasRead(head.recovery, head.height))
                    .toList();
        }

        private boolean isProven() {
            return headsRead().size() >= route.members.quorum();
        }

        private boolean concludes() {
            if (isProven()) {
                succeed(
                        group,
                        headsRead().stream().mapToLong(Head::height).min().orElseThrow());
            }
            return isOver;
        }
    }

    private void succeed(int group, long height) {
        if (end()) {
            outcome.accept(group, height);
        }
    }

    private void fail(ClientException error) {
        if (end()) {
            failed.accept(error);
        }
    }

    private boolean end() {
        boolean isFirst = !isOver;
        isOver = true;
        askAnother.cancel();
        return isFirst;
    }
}
