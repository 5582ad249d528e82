package org.tallystick.gatewaysim;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.roster.Address;
import org.tallystick.simulator.world.World;

/** One client's connections, and the gateway that it takes for the leader. It asks any gateway about that after an error, and now and then. */
final class KafkaLinks {
    static final long TIMEOUT_MICROS = 6 * World.SECOND;

    private final GatewaySimulation simulation;
    private final Map<Address, KafkaLink> links = new HashMap<>();
    private Address leader;
    private boolean isInDoubt;
    private boolean isAsking;

    /** @param curiosity the chance that it asks without an error, five times a second */
    KafkaLinks(GatewaySimulation simulation, double curiosity) {
        this.simulation = simulation;
        Dice dice = simulation.world.dice();
        this.leader = dice.oneOf(simulation.addresses);
        simulation.world.repeat(200 * World.MILLISECOND, () -> true, () -> {
            if (!isAsking && (isInDoubt || dice.chance(curiosity))) {
                isAsking = true;
                isInDoubt = false;
                ask(
                        dice.oneOf(simulation.addresses),
                        new MetadataRequestData(),
                        12,
                        TIMEOUT_MICROS,
                        this::onMetadata,
                        () -> isAsking = false);
            }
        });
    }

    private void onMetadata(MetadataResponseData answer) {
        var broker = answer.brokers().find(answer.controllerId());
        leader = new Address(broker.host(), broker.port());
    }

    private KafkaLink linkTo(Address gateway) {
        links.values().removeIf(KafkaLink::isClosed);
        return links.computeIfAbsent(
                gateway, _ -> new KafkaLink(Objects.requireNonNull(simulation.gatewayAt(gateway))));
    }

    int inFlightToLeader() {
        return linkTo(leader).inFlight();
    }

    void onError() {
        isInDoubt = true;
    }

    /** @param atTheEnd runs after the answer, or once there will be none */
    <T extends ApiMessage> void askLeader(
            ApiMessage request, int version, long timeoutMicros, Consumer<T> onAnswer, Runnable atTheEnd) {
        ask(leader, request, version, timeoutMicros, onAnswer, atTheEnd);
    }

    /** The answer is handled in an event of its own, where no future can swallow a failed check. */
    @SuppressWarnings("unchecked")
    private <T extends ApiMessage> void ask(
            Address gateway,
            ApiMessage request,
            int version,
            long timeoutMicros,
            Consumer<T> onAnswer,
            Runnable atTheEnd) {
        var _ = linkTo(gateway)
                .ask(request, version, timeoutMicros)
                .whenComplete((answer, error) -> simulation.world.after(0, () -> {
                    if (error == null) {
                        onAnswer.accept((T) answer);
                    } else {
                        onError();
                    }
                    atTheEnd.run();
                }));
    }
}
