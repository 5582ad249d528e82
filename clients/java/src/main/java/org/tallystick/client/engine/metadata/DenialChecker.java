package org.tallystick.client.engine.metadata;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GovernanceShares;
import org.tallystick.ledger.governance.GuestRights;
import org.tallystick.ledger.governance.MotionEffect;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.GroupTree;

/** "Not allowed" is an easy lie. So a member's refusal only makes the client look in the governance log, which has the proof. */
public final class DenialChecker {
    /** @param right null if it asks whether the partition still exists */
    private record Question(
            int partition, @Nullable Right right, @Nullable PublisherId publisher) {}

    private final AppId app;
    private final GovernanceReader governance;
    private final IntFunction<GovernanceReader> followers;
    private final IntConsumer onLost;
    /** One look at the log serves all that were refused before it began. */
    private Map<Question, Map<Object, Consumer<ClientException>>> waiting = new LinkedHashMap<>(0);

    private boolean isLooking;
    private boolean isClosed;

    DenialChecker(AppId app, GovernanceReader governance, IntFunction<GovernanceReader> followers, IntConsumer onLost) {
        this.followers = followers;
        this.onLost = onLost;
        this.app = app;
        this.governance = governance;
    }

    /**
     * Calls back only if the log bears the refusal out, and once for each asker.
     *
     * @param publisher the ID that was refused, if one was
     */
    public void check(
            int partition,
            Right right,
            @Nullable PublisherId publisher,
            Object asker,
            Consumer<ClientException> ifDenied) {
        ask(new Question(partition, right, publisher), asker, ifDenied);
    }

    /** Calls back only if a quorum confirms that the log lacks a partition that was once proven to exist. */
    public void checkNotLost(int partition, Object asker, Consumer<ClientException> ifLost) {
        if (partition != Catalog.GOVERNANCE_PARTITION) {
            ask(new Question(partition, null, null), asker, ifLost);
        }
    }

    private void ask(Question question, Object asker, Consumer<ClientException> ifDenied) {
        waiting.computeIfAbsent(question, any -> new LinkedHashMap<>()).put(asker, ifDenied);
        look();
    }

    /** Reads that group's copy of the log at least up to the height, since group 0 may be down (P8). The answer is the denial, if there is one, and the catalog, if it could be read. */
    public void checkAt(
            int group,
            long height,
            int partition,
            PublisherId publisher,
            BiConsumer<@Nullable ClientException, @Nullable Catalog> answer) {
        GovernanceReader reader = group == GroupTree.ROOT ? governance : followers.apply(group);
        reader.readUpTo(
                height,
                (catalog, isConfirmed) ->
                        answer.accept(denial(catalog, new Question(partition, Right.PUBLISH, publisher)), catalog),
                error -> answer.accept(error.failure() == Failure.REVOKED ? error : null, null));
    }

    private void look() {
        if (isLooking || waiting.isEmpty() || isClosed) {
            return;
        }
        isLooking = true;
        var questions = waiting;
        waiting = new LinkedHashMap<>(0);
        governance.readAll(
                GovernanceReader.Assurance.QUORUM,
                (catalog, isConfirmed) -> answer(questions, question -> denial(catalog, question)),
                error -> answer(questions, question -> error.failure() == Failure.REVOKED ? error : null));
    }

    private void answer(
            Map<Question, Map<Object, Consumer<ClientException>>> questions,
            Function<Question, @Nullable ClientException> verdict) {
        isLooking = false;
        questions.forEach((question, askers) -> {
            ClientException error = verdict.apply(question);
            if (error != null) {
                waiting.remove(question);
                askers.values().forEach(asker -> asker.accept(error));
            }
        });
        look();
    }

    private @Nullable ClientException denial(Catalog catalog, Question question) {
        String member = catalog.roster().memberName(app.member());
        Topic topic = catalog.topicOf(question.partition()).orElse(null);
        Right right = question.right();
        PublisherId publisher = question.publisher();
        if (app.isGuest()
                && (topic == null || (right != null && !topic.access().of(right).includes(member, app.name())))) {
            return new ClientException(
                    Failure.FORBIDDEN,
                    "The guest " + member + "/" + app.name() + " may not " + (right == null ? "use" : right.verb())
                            + (topic == null ? " this topic any longer" : " the topic '" + topic.name() + "'") + ". "
                            + GuestRights.howToGet(member));
        }
        if (right == null) {
            return topic == null ? lost(question.partition()) : null;
        }
        if (publisher != null && catalog.publisherRules().endedAt(publisher) != PublisherRules.NEVER) {
            ClientException revoked = governance.revocation(catalog);
            return revoked != null
                    ? revoked
                    : new ClientException(
                            Failure.FORBIDDEN,
                            "The publisher ID " + publisher
                                    + " has been retired, or an earlier holder of the seat revoked"
                                    + " the app's name. `tally proposal list` shows the decision. Publish under another ID or name.");
        }
        if (topic == null || topic.access().of(right).includes(member, app.name())) {
            return null;
        }
        if (topic.isDeleted()) {
            return new ClientException(Failure.FORBIDDEN, deleted(topic));
        }
        return new ClientException(
                Failure.FORBIDDEN,
                member + "/" + app.name() + " may not " + right.verb() + " the topic '" + topic.name() + "', whose "
                        + right.holders() + " are " + topic.access().of(right) + ". "
                        + topic.howToGet(
                                right, MotionEffect.of(List.of(), catalog).whoCanGrant()));
    }

    private ClientException lost(int partition) {
        onLost.accept(partition);
        return new ClientException(
                Failure.NO_SUCH_TOPIC,
                "A recovery has lost the creation of this topic, and with it the topic's messages. Create it again, and"
                        + " then send the message again.");
    }

    /** Says when the app's share of the governance log has room for the command, if the log shows that it is what was in the way. */
    public void explainQuota(Encodable command, ClientException refusal, Consumer<ClientException> failure) {
        governance.readAll(
                GovernanceReader.Assurance.BEST_EFFORT,
                (catalog, isConfirmed) -> {
                    long roomAt = roomAtMillis(catalog, command);
                    failure.accept(
                            roomAt <= catalog.head().timeMillis()
                                    ? refusal
                                    : ClientException.refusedWithoutProof(
                                            Failure.OVER_QUOTA,
                                            "The command was refused, though a member that has kept it may still log it, once: "
                                                    + usedUp(roomAt)));
                },
                error -> failure.accept(refusal));
    }

    /** Keeps back a command for which the log shows no room by that time. Only what was never sent is sure to stay out of the log. */
    public void ifRoomFor(Encodable command, long timeMillis, Runnable send, Consumer<ClientException> failure) {
        ifRoomFor(command, timeMillis, GovernanceReader.Assurance.ONE_MEMBER, send, failure);
    }

    private void ifRoomFor(
            Encodable command,
            long timeMillis,
            GovernanceReader.Assurance assurance,
            Runnable send,
            Consumer<ClientException> failure) {
        governance.readAll(
                assurance,
                (catalog, isConfirmed) -> {
                    long roomAt = roomAtMillis(catalog, command);
                    if (roomAt <= Math.max(timeMillis, catalog.head().timeMillis())) {
                        send.run();
                    } else if (assurance == GovernanceReader.Assurance.ONE_MEMBER) {
                        // That one member may be hiding the decision that gives room.
                        ifRoomFor(command, timeMillis, GovernanceReader.Assurance.QUORUM, send, failure);
                    } else {
                        failure.accept(
                                new ClientException(Failure.OVER_QUOTA, "Nothing was logged: " + usedUp(roomAt)));
                    }
                },
                failure);
    }

    private long roomAtMillis(Catalog catalog, Encodable command) {
        return catalog.shares().roomAtMillis(app, GovernanceShares.costOf(command.encode()));
    }

    private static String usedUp(long roomAtMillis) {
        return "this credential or its member has used up its share of the governance log. "
                + (roomAtMillis == Long.MAX_VALUE
                        ? "The share is too small for this command. "
                        : "It comes back gradually, and has room for this by " + Instant.ofEpochMilli(roomAtMillis)
                                + ". ")
                + "Revoking a credential gives its member back what it used, and a quorum can raise the limit 'governance-bytes'.";
    }

    static String deleted(Topic topic) {
        return "The members have deleted the topic '" + topic.name()
                + "'. Its name cannot be used again. `tally proposal list` shows the decision.";
    }

    void close() {
        isClosed = true;
    }
}
