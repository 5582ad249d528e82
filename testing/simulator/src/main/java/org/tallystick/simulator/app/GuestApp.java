package org.tallystick.simulator.app;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.SimulatedMembers;

/** A publisher whose rights come and go. Each of its messages must be acknowledged, or fail for a true reason. */
public final class GuestApp implements SimulatedApp {
    private final GroupContext context;
    private final AppId id;
    private final AppProcess process;
    private final List<ClientException> failures = new ArrayList<>();
    private @Nullable PublisherEngine engine;
    private boolean hasMetALoss;
    private int sent;
    private int acknowledged;

    public GuestApp(GroupContext context, SimulatedMembers.App identity) {
        this.context = context;
        id = identity.credential().app();
        process = new AppProcess(context, identity, ClientOptions.DEFAULT);
    }

    public AppId id() {
        return id;
    }

    public void publish(Topic topic, int partitionIndex) {
        if (hasMetALoss) {
            return;
        }
        var publication = new Publication(id.name() + " " + sent++, topic, partitionIndex, 10);
        AppAudit audit = context.checker().apps();
        process.use(client -> {
            PublisherEngine publisher =
                    engine != null ? engine : client.newPublisher(PublisherOptions.DEFAULT.withInstance(0));
            engine = publisher;
            audit.onSent(publisher.id(), publication.text);
            process.whenDone(
                    publisher.send(publication.message()),
                    receipt -> {
                        audit.onAcknowledged(publication.text, publication.partition(), receipt);
                        acknowledged++;
                    },
                    failure -> onFailure(publication, failure));
        });
    }

    private void onFailure(Publication publication, ClientException failure) {
        switch (failure.failure()) {
            case FORBIDDEN, REVOKED, NO_SUCH_TOPIC ->
                context.checker().rights().onForbidden(id, publication.partition());
            case RECEIPT_EXPIRED -> context.checker().apps().onExpired(publication.text, publication.partition());
            default -> process.onUnexpected(failure);
        }
        failures.add(failure);
    }

    public int acknowledged() {
        return acknowledged;
    }

    public List<ClientException> failures() {
        return List.copyOf(failures);
    }

    @Override
    public AppProcess process() {
        return process;
    }

    /** The other publishers cover restarts. */
    @Override
    public void restart() {
        process.disturb();
    }

    /** The other publishers cover losses too. */
    @Override
    public void onLoss() {
        hasMetALoss = true;
        process.kill();
    }

    @Override
    public Optional<String> unfinished() {
        return Optional.of(process + " has messages without an outcome")
                .filter(_ -> !hasMetALoss && acknowledged + failures.size() < sent);
    }
}
