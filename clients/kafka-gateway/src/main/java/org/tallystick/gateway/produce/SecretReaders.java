package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.cache.Cache;
import org.apache.kafka.common.cache.LRUCache;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Register;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.PlainCopies;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Records;

/**
 * The app's latest Streams processes that have been given encrypted records, and so may write to no plain topic of a job. Thread-safe.
 *
 * <p>A process is in their register before it gets its first such record, and the claim is confirmed after that write. A successor reads
 * the register once it has the claim, so it misses none.
 */
public final class SecretReaders {
    private static final int MAX_PROCESSES = 1024;

    /** A register that is not written expires. */
    private static final Duration RENEWAL = Duration.ofDays(1);

    private record Entry(CompletableFuture<Void> stored, long sinceNanos) {}

    private final GatewayApp app;
    private final ServingClaim claim;
    private final Register register;
    private final Cache<Digest, Entry> served = new LRUCache<>(MAX_PROCESSES);
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<List<Digest>> inherited;

    SecretReaders(GatewayApp app, ServingClaim claim) {
        this.app = app;
        this.claim = claim;
        this.register = app.client().appWideRegister("gateway-secret-readers");
    }

    /** Gives the answer back once it may be sent. */
    public CompletableFuture<FetchResponseData> note(FetchResponseData answer, String clientId) {
        return PlainCopies.processGivenSecretsBy(answer, clientId, app)
                .map(process -> retriable(add(hashOf(process))).thenApply(_ -> answer))
                .orElseGet(() -> CompletableFuture.completedFuture(answer));
    }

    /** Fails if this client could be copying encrypted records into that topic, which is plain. */
    CompletableFuture<Void> requireNoCopyInto(Topic topic, String clientId) {
        return PlainCopies.processThatExposesItsStateIn(topic, clientId, app)
                .map(process -> retriable(includes(hashOf(process))).thenAccept(hasSecrets -> {
                    if (hasSecrets) {
                        throw PlainCopies.refusalOf(topic);
                    }
                }))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    private synchronized CompletableFuture<Void> add(Digest process) {
        Entry entry = served.get(process);
        if (entry == null
                || entry.stored.isCompletedExceptionally()
                || System.nanoTime() - entry.sinceNanos > RENEWAL.toNanos()) {
            if (claim.standsBy()) {
                return CompletableFuture.failedFuture(new NotLeaderOrFollowerException("This gateway stands by."));
            }
            lastWrite = lastWrite.handle((_, _) -> process).thenCompose(this::write);
            entry = new Entry(lastWrite, System.nanoTime());
            served.put(process, entry);
        }
        return entry.stored;
    }

    private CompletableFuture<Void> write(Digest process) {
        register.close();
        return register.latest()
                .thenCompose(version -> {
                    var all = new ArrayList<>(decode(Optional.ofNullable(version.value())));
                    all.remove(process);
                    all.addFirst(process);
                    List<Digest> latest = all.subList(0, Math.min(all.size(), MAX_PROCESSES));
                    return register.replace(
                            version, new ByteWriter().list(latest).toArray());
                })
                .thenCompose(_ -> claim.confirmed());
    }

    private synchronized CompletableFuture<Boolean> includes(Digest process) {
        if (served.get(process) != null) {
            return CompletableFuture.completedFuture(true);
        }
        if (inherited == null || inherited.isCompletedExceptionally()) {
            inherited =
                    claim.confirmedLately().thenCompose(_ -> register.read()).thenApply(SecretReaders::decode);
        }
        return inherited.thenApply(earlier -> earlier.contains(process));
    }

    private static List<Digest> decode(Optional<byte[]> value) {
        return value.map(bytes -> ByteReader.decode(bytes, in -> in.list(MAX_PROCESSES, Digest::read)))
                .orElse(List.of());
    }

    private static Digest hashOf(String process) {
        return Records.hashOf(Utils.utf8(process));
    }

    /** The client would take the register's error for that of its own topic. */
    private static <T> CompletableFuture<T> retriable(CompletableFuture<T> step) {
        return step.exceptionally(error -> {
            throw new TimeoutException("The gateway cannot reach its list of the processes that read encrypted topics. "
                    + KafkaErrors.asKafkas(error).getMessage());
        });
    }
}
