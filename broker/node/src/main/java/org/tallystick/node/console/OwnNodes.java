package org.tallystick.node.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.monitor.ReplicaLoad;

/** What the member's nodes in all the groups say at {@code /ready}. They are asked only while somebody looks. */
final class OwnNodes {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int MAX_ANSWER_BYTES = 16 * Limits.KIB;

    enum State {
        READY,
        NEARLY_FULL,
        NOT_READY,
        GROUP_HALTED,
        STUCK,
        NO_ANSWER,
        NOT_LISTED;

        static State of(boolean isHealthy, boolean isHalted, boolean isReady) {
            if (!isHealthy) {
                return STUCK;
            }
            return isHalted ? GROUP_HALTED : isReady ? READY : NOT_READY;
        }
    }

    /** @param address null for this group, and for one that is not listed
     * @param isHere whether this port serves its console too */
    record Row(
            int group,
            @Nullable String address,
            State state,
            @Nullable String problem,
            boolean isHere) {
        Row(int group, @Nullable String address, State state, @Nullable String problem) {
            this(group, address, state, problem, address == null && state != State.NOT_LISTED);
        }

        /** A group that is ready may still call for action. */
        Row withLoad(long replicaPercent) {
            return ReplicaLoad.warningAt(replicaPercent)
                    .filter(_ -> state == State.READY)
                    .map(text -> new Row(group, address, State.NEARLY_FULL, text + " " + ReplicaLoad.ADVICE, isHere))
                    .orElse(this);
        }
    }

    private final Seat seat;
    private final List<Address> addresses;
    private List<Row> latest = List.of();
    private long askedAtNanos;

    /** @param addresses by group. There may be fewer than groups */
    OwnNodes(Seat seat, List<Address> addresses) {
        this.seat = seat;
        this.addresses = addresses;
    }

    /** Any number of pages share one round of questions. */
    synchronized List<Row> all(int groups, Row own, ObjectMapper json) {
        if (latest.size() != groups || System.nanoTime() - askedAtNanos > PATIENCE.toNanos()) {
            try (HttpClient http = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .build()) {
                List<CompletableFuture<Row>> answers = IntStream.range(0, groups)
                        .mapToObj(group ->
                                group == own.group ? CompletableFuture.completedFuture(own) : ask(http, group, json))
                        .toList();
                latest = answers.stream().map(CompletableFuture::join).toList();
                // Closing would wait for a node that has frozen.
                http.shutdownNow();
            }
            askedAtNanos = System.nanoTime();
        }
        return latest;
    }

    private CompletableFuture<Row> ask(HttpClient http, int group, ObjectMapper json) {
        if (group >= addresses.size()) {
            return CompletableFuture.completedFuture(new Row(group, null, State.NOT_LISTED, null));
        }
        String address = addresses.get(group).toString();
        return CompletableFuture.completedFuture("http://" + address + "/ready?group=" + group)
                .thenCompose(uri -> http.sendAsync(
                        HttpRequest.newBuilder(URI.create(uri)).build(),
                        HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_ANSWER_BYTES)))
                .thenApply(response -> rowOf(group, address, response.body(), json))
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> new Row(
                        group, address, State.NO_ANSWER, "It is down, or this machine cannot reach its httpListen."));
    }

    private Row rowOf(int group, String address, String body, ObjectMapper json) {
        JsonNode answer;
        try {
            answer = json.readTree(body);
        } catch (JsonProcessingException e) {
            answer = json.missingNode();
        }
        if (!answer.has("exchange") && answer.path("group").asInt(-1) == group) {
            return new Row(
                    group, address, State.NO_ANSWER, answer.path("problem").textValue());
        }
        if (!answer.path("exchange").asText().equals(seat.roster().exchange().toString())
                || !answer.path("member").asText().equals(seat.roster().memberName(seat.member()))
                || answer.path("group").asInt(-1) != group) {
            return new Row(
                    group, address, State.NO_ANSWER, "Something else answers there. Check ownNodes in node.json.");
        }
        State state = State.of(
                answer.path("healthy").asBoolean(),
                answer.path("halted").asBoolean(),
                answer.path("ok").asBoolean());
        boolean isHere = seat.groupId() < addresses.size()
                && addresses.get(seat.groupId()).equals(addresses.get(group));
        return new Row(group, address, state, answer.path("problem").textValue(), isHere)
                .withLoad(answer.path("replicaPercent").asLong());
    }
}
