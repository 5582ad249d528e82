package org.tallystick.gateway.wire;

import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.codec.MalformedException;

/** Says in Kafka's terms what went wrong. Whatever a retry may cure becomes an error that Kafka's clients retry. */
public final class KafkaErrors {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaErrors.class);

    private KafkaErrors() {}

    public static Throwable causeOf(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? causeOf(error.getCause()) : error;
    }

    public static boolean is(Failure failure, @Nullable Throwable error) {
        return error != null && causeOf(error) instanceof ClientException known && known.isDueTo(failure);
    }

    public static short codeOf(Throwable error) {
        return Errors.forException(asKafkas(error)).code();
    }

    public static ApiException asKafkas(Throwable error) {
        return switch (causeOf(error)) {
            case ApiException known -> known;
            case ClientException known -> errorOf(known.failure()).exception(known.getMessage());
            case ServedElsewhereException end -> Errors.NOT_LEADER_OR_FOLLOWER.exception(end.getMessage());
            // Its threads have ended, and the next gateway can answer the same request.
            case RejectedExecutionException _ -> Errors.NOT_LEADER_OR_FOLLOWER.exception("This gateway is stopping.");
            case MalformedException malformed -> Errors.INVALID_REQUEST.exception(malformed.getMessage());
            case TimeoutException _ -> timedOut();
            case Throwable unexpected -> {
                LOG.warn("A request failed unexpectedly", unexpected);
                yield Errors.UNKNOWN_SERVER_ERROR.exception(unexpected.toString());
            }
        };
    }

    public static ApiException timedOut() {
        return Errors.REQUEST_TIMED_OUT.exception("The exchange did not answer in time. It may have no quorum.");
    }

    private static Errors errorOf(Failure failure) {
        return switch (failure) {
            case NO_SUCH_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
            case SEQUENCE_GAP, SEQUENCE_CONFLICT -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;

            case GAP -> Errors.OFFSET_OUT_OF_RANGE;
            case FORBIDDEN, REVOKED, NOT_AUTHENTIC, NO_KEY -> Errors.TOPIC_AUTHORIZATION_FAILED;
            case TOPIC_DIFFERS -> Errors.TOPIC_ALREADY_EXISTS;
            case TOPIC_NOT_CREATED, TOPIC_NOT_GROWN -> Errors.POLICY_VIOLATION;
            // Of Kafka's errors, this one leaves open whether a write took effect. OVER_QUOTA does not prove that it
            // did not.
            case OVER_QUOTA,
                    NOT_IN_FORCE,
                    UNAVAILABLE,
                    TIMED_OUT,
                    OUTCOME_UNKNOWN,
                    BUFFER_FULL,
                    FENCED,
                    ID_EXPIRED,
                    RECEIPT_EXPIRED,
                    CLOSED -> Errors.REQUEST_TIMED_OUT;
            default -> Errors.UNKNOWN_SERVER_ERROR;
        };
    }

    public static ApiException noTransactions() {
        // The one error at which every client gives up at once.
        return new TransactionalIdAuthorizationException(
                "Tallystick has no transactions. Remove transactional.id: an idempotent producer is exactly-once in each partition.");
    }
}
