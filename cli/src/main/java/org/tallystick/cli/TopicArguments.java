package org.tallystick.cli;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.governance.GuestRights;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Names;

/** Checks a command's topic and partition before any work starts. */
final class TopicArguments {
    private TopicArguments() {}

    /** The certified governance log says who may read, so a refusal needs no member's word. */
    static Topic findReadable(TallyClient client, ClientProfile reader, String name, @Nullable Integer partition) {
        Topic topic = find(client, name, partition);
        AppId app = reader.credential().app();
        String member = client.roster().memberName(app.member());
        if (!topic.access().readers().includes(member, app.name())) {
            throw new CommandException("Nothing was written, because " + member + "/" + app.name() + " may not read "
                    + name + ". " + whoMayRead(topic, member, app));
        }
        return topic;
    }

    /** For an app that may not. A guest is not told the list. */
    static String whoMayRead(Topic topic, String member, AppId app) {
        return app.isGuest()
                ? GuestRights.howToGet(member)
                : "Its readers are " + topic.access().readers() + ".";
    }

    /** With every partition that a quorum knows of. */
    static Topic latest(TallyClient client, String name) {
        return client.listTopics().join().topics().stream()
                .filter(topic -> topic.name().equals(name))
                .findFirst()
                .orElseGet(() -> client.topic(name).join());
    }

    /** Empty unless a quorum confirms that it has no further partitions. */
    static Optional<Topic> confirmed(TallyClient client, String name) {
        return ifAnswered(client.listTopics()).filter(list -> !list.possiblyStale()).stream()
                .flatMap(list -> list.topics().stream())
                .filter(topic -> topic.name().equals(name))
                .findFirst();
    }

    /** Empty if too few members answer. */
    static <T> Optional<T> ifAnswered(CompletableFuture<T> question) {
        try {
            return Optional.of(question.join());
        } catch (CompletionException e) {
            if (Tally.unwrap(e) instanceof ClientException refusal
                    && (refusal.failure() == Failure.UNAVAILABLE || refusal.failure() == Failure.TIMED_OUT)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    static Topic find(TallyClient client, String name, @Nullable Integer partition) {
        Names.require(name);
        Topic topic = client.topic(name).join();
        if (partition != null && partition >= topic.partitionCount()) {
            // One member may have missed a growth. This call denies a partition only on a quorum's word.
            client.placementOf(new TopicPartition(name, partition)).join();
            return client.topic(name).join();
        }
        if (partition != null && partition < 0) {
            throw new CommandException("The topic " + name + " has no partition " + partition
                    + ". Its partitions are 0 to " + (topic.partitionCount() - 1) + ".");
        }
        return topic;
    }
}
