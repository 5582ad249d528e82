package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** What a client must know of a topic before it gives a message a partition there, and seals it or leaves it plain. */
public final class PublishClearance {
    private final Scheduler scheduler;
    private final TopicDirectory topics;
    private final int foundingGroups;

    /** The first partitions of the plain topics that are known not to have been lost when they were first used. */
    private final Set<Integer> knownToBePlain = new HashSet<>(2);

    PublishClearance(Scheduler scheduler, TopicDirectory topics, int foundingGroups) {
        this.scheduler = scheduler;
        this.topics = topics;
        this.foundingGroups = foundingGroups;
    }

    /** @param goesByKey whether the count of partitions decides where the message goes */
    public boolean isGiven(TopicLayout topic, boolean goesByKey) {
        return (topic.isEncrypted()
                        ? topics.keysOf(topic).lease.maySeal()
                        : knownToBePlain.contains(topic.firstPartition()))
                && (!goesByKey || topics.growth.isUpToDate(topic));
    }

    /** Calls back once it {@link #isGiven}, however long that takes. It fails with {@link Failure#UNAVAILABLE} if it should be tried again. */
    public void await(
            String name, BooleanSupplier goesByKey, Consumer<TopicLayout> given, Consumer<ClientException> failed) {
        Runnable again = () -> await(name, goesByKey, given, failed);
        topics.find(
                name,
                Scheduler.NEVER,
                topic -> {
                    if (topic.isEncrypted() && !topics.keysOf(topic).lease.maySeal()) {
                        awaitLease(topic, again, failed);
                    } else if (!topic.isEncrypted() && !knownToBePlain.contains(topic.firstPartition())) {
                        ruleOutALoss(topic, again, failed);
                    } else if (!topics.growth.isUpToDate(topic) && goesByKey.getAsBoolean()) {
                        topics.growth.catchUp(topic, again, failed);
                    } else {
                        given.accept(topic);
                    }
                },
                failed);
    }

    /** Whatever fails here is tried again for the first message. */
    public void prepare(TopicLayout topic, Runnable then) {
        if (isGiven(topic, false)) {
            then.run();
        } else if (topic.isEncrypted()) {
            // A lease waits for a quorum however long that takes.
            Scheduler.Alarm goOn = scheduler.alarm(then);
            goOn.setIn(SLOW_RETRY_MICROS);
            Runnable end = () -> {
                if (goOn.isSet()) {
                    goOn.setIn(0);
                }
            };
            awaitLease(topic, end, error -> end.run());
        } else {
            ruleOutALoss(topic, then, error -> then.run());
        }
    }

    private void awaitLease(TopicLayout topic, Runnable then, Consumer<ClientException> failed) {
        KeyWatch watch = topics.keysOf(topic);
        watch.lease.await(
                () -> {
                    if (watch.isLost()) {
                        topics.onLost(topic.firstPartition());
                    }
                    then.run();
                },
                failed);
    }

    /** A liar can show a plain topic that a recovery has lost, and whose name an encrypted one has taken since. It would be sent plain text. */
    private void ruleOutALoss(TopicLayout shown, Runnable then, Consumer<ClientException> failed) {
        topics.findForPublishing(
                shown,
                witnessesOf(shown).isEmpty(),
                topic -> {
                    Runnable onKept = () -> {
                        knownToBePlain.add(topic.firstPartition());
                        if (!topic.groups().contains(GroupTree.ROOT)) {
                            topics.routeTo(GroupTree.ROOT).disconnectIfUnused();
                        }
                        then.run();
                    };
                    if (topics.wasConfirmed(topic)) {
                        if (topic.groups().stream().anyMatch(this::isAdded)) {
                            topics.keyHolder.rememberAsPlain(topic);
                        }
                        onKept.run();
                    } else {
                        askHosts(topic, witnessesOf(topic).iterator(), onKept, failed);
                    }
                },
                failed);
    }

    /** A recovery can lose an added group whole. It then runs on unknown to whoever gives its topic's name to an encrypted one. */
    private List<Integer> witnessesOf(TopicLayout topic) {
        return topic.groups().stream()
                .filter(group -> group != GroupTree.ROOT)
                .filter(group -> !isAdded(group) || topics.keyHolder.trustsAddedGroupsOn(topic))
                .toList();
    }

    private boolean isAdded(int group) {
        return group >= foundingGroups;
    }

    /** A revoked app is shown no recovery, so it could try for ever. The governance log has the proof of its revocation. */
    private void explainWhyUnconfirmed(Consumer<ClientException> failed) {
        Runnable tryAgain = () ->
                failed.accept(new ClientException(Failure.UNAVAILABLE, "too few members answer to confirm the topic"));
        if (topics.routeTo(GroupTree.ROOT).isForbiddenTheRecoveryProof()) {
            topics.governance.readAll(
                    GovernanceReader.Assurance.QUORUM, (catalog, isConfirmed) -> tryAgain.run(), failed);
        } else {
            tryAgain.run();
        }
    }

    /**
     * P8: other groups take messages while group 0 is down. So the word of a quorum there must do. Each member says that it hosts the
     * topic or, relayed by the home, that it knows of no recovery since the topic's proof. An honest one of them has heard of any recovery
     * after which an encrypted topic was created, because that waits for a quorum of every group.
     */
    private void askHosts(
            TopicLayout topic, Iterator<Integer> groups, Runnable onKept, Consumer<ClientException> failed) {
        if (!groups.hasNext()) {
            explainWhyUnconfirmed(failed);
            return;
        }
        Route route = topics.routeTo(groups.next());
        var heard = new HashSet<Integer>();
        QuorumQuery.run(
                route,
                id -> new ToNode.PlacementQuery(id, topic.name()),
                (member, answer) -> heard.add(member)
                        && answer instanceof ToClient.Placed placed
                        && placed.proofs().stream()
                                .anyMatch(proof -> topic.placements().contains(proof.placement())),
                route.members::quorum,
                answers -> {
                    if (answers >= route.members.quorum()) {
                        onKept.run();
                    } else if (heard.size() - answers > route.members.maxFaulty()) {
                        askHosts(topic, groups, onKept, failed);
                    } else {
                        route.standings.askForAQuorum(reports -> {
                            long provenIn = topics.recoveryOfItsProof(topic);
                            if (reports.stream()
                                            .filter(report -> report.recoveryOfGroupZero() <= provenIn)
                                            .count()
                                    < route.members.quorum()) {
                                askHosts(topic, groups, onKept, failed);
                            } else {
                                onKept.run();
                            }
                        });
                    }
                });
    }
}
