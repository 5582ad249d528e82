package org.tallystick.gateway.admin;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.gateway.habits.MirrorMakerIds;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;

/** Keeps the topics that Kafka's frameworks create unasked from harming the member's other apps, or showing this one's secrets. */
final class TopicSafeguards {
    private TopicSafeguards() {}

    /** Gives the command to send in place of this one, or fails with Kafka's error. */
    static CompletableFuture<CreateTopic> applyTo(CreateTopic command, CreatableTopic asked, GatewayApp app) {
        if (app.keepsRegistersIn(command.name())) {
            return CompletableFuture.failedFuture(
                    new InvalidTopicException("That name is kept for the registers of the member's apps."));
        }
        var settings = new TopicSettings(asked.configs(), app.policy().timestampLead());
        // Each app has its own groups, so two apps' workers would not share the connectors out, but each run them all.
        AppSet itself = AppSet.of(app.name());
        boolean isForConnectors = TopicPolicy.isForConnectors(command.name());
        CreateTopic kept =
                isForConnectors && !settings.sayWhoMayUseIt() ? command.with(new Access(itself, itself)) : command;
        if (kept.isEncrypted() || settings.sayWhetherToEncrypt() || !app.hasItsMembersSecret()) {
            return CompletableFuture.completedFuture(kept);
        }
        return isForConnectors && !app.policy().plainTopics().contains(kept.name())
                ? CompletableFuture.completedFuture(kept.encrypted())
                : encryptIfItReadsSecrets(kept, app);
    }

    /** Kafka counts compressed bytes, so the old topic's limit could drop most of its copy. */
    static void requireNoCopiedLimit(CreatableTopic asked, String clientId, GatewayApp app) {
        if (MirrorMakerIds.createsCopies(clientId)
                && new TopicSettings(asked.configs(), app.policy().timestampLead()).limitBytes()) {
            throw new InvalidConfigurationException(
                    "retention.bytes counts unpacked records here, so the copy could lose most of them."
                            + " Add it to MirrorMaker's config.properties.exclude, or create the topic by hand.");
        }
    }

    /** Frameworks copy what they read into changelogs and dead letters, whose topics they create before they have read anything. */
    private static CompletableFuture<CreateTopic> encryptIfItReadsSecrets(CreateTopic command, GatewayApp app) {
        return app.client().listTopics().thenApply(all -> {
            // An encrypted one may lack its first key after a crash, and the same command adds that.
            if (all.topics().stream().anyMatch(topic -> topic.name().equals(command.name()) && !topic.isEncrypted())) {
                return command;
            }
            if (all.possiblyStale()) {
                throw KafkaErrors.timedOut();
            }
            if (all.topics().stream().noneMatch(app::readsSecretsIn)) {
                return command;
            }
            AppSet readers = command.readers();
            if (readers != null
                    && !readers.isWithin(AppSet.of(app.member()))
                    && all.topics().stream().noneMatch(topic -> topic.name().equals(command.name()))) {
                // Those readers may have no keys.
                throw new PolicyViolationException(
                        app.name() + " can read encrypted topics, and every member could see what it copies into '"
                                + command.name()
                                + "'. Create the topic with tallystick.encrypted set to true or false, or start the gateway with --encrypted.");
            }
            return command.encrypted();
        });
    }
}
