package org.tallystick.gateway.batch;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.gateway.wire.KafkaErrors;

/** Refuses the batches of one app that the library cannot seal. It has sent none of their records, and no retry would bring it the key. Thread-safe. */
public final class MissingKeys {
    private static final Logger LOG = LoggerFactory.getLogger(MissingKeys.class);

    private final String app;

    /** By topic, the reason that is in the gateway's log. */
    private final Map<String, String> reported = new ConcurrentHashMap<>();

    public MissingKeys(String app) {
        this.app = app;
    }

    /**
     * Returns the outcome, with a lack of the key turned into a refusal for good.
     *
     * @param mayGetAKey see {@link FirstKeys#onBatchFor}
     */
    public <T> CompletableFuture<T> refuseWithoutAKey(
            String topic, CompletableFuture<T> outcome, CompletableFuture<Boolean> mayGetAKey) {
        return outcome.exceptionallyCompose(error -> KafkaErrors.is(Failure.NO_KEY, error)
                ? mayGetAKey.thenCompose(may -> CompletableFuture.failedFuture(may ? error : refusal(topic, error)))
                : outcome);
    }

    /** librdkafka shows no reason, so the operator is told too. */
    private TopicAuthorizationException refusal(String topic, Throwable error) {
        String reason = String.valueOf(KafkaErrors.causeOf(error).getMessage());
        if (!reason.equals(reported.put(topic, reason))) {
            LOG.warn("The batches of {} for {} are refused. {}", app, topic, reason);
        }
        return new TopicAuthorizationException(reason);
    }

    /** The error of a batch, if that of its later records is this one and its first are logged. P1: it may not say that nothing was. */
    public static Throwable behindLoggedRecords(Throwable error) {
        return KafkaErrors.is(Failure.NO_KEY, error)
                ? ClientException.outcomeUnknown("The topic's key was lost when a part of the batch had been logged")
                : error;
    }
}
