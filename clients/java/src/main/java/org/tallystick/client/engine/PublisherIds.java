package org.tallystick.client.engine;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;

/** The ID that one publisher's new messages go under. Each partition moves on to it by itself: see {@link Sequencer}. */
final class PublisherIds {
    private final ClientContext clientContext;

    /** 0 if the application has chosen the ID. */
    private final long lifeMillis;

    /** 0 unless the application has chosen it. */
    final long givenSession;

    private @Nullable PublisherId current;

    PublisherIds(ClientContext clientContext, PublisherOptions.Ids choice) {
        this.clientContext = clientContext;
        lifeMillis = choice instanceof PublisherOptions.RenewedIds renewed
                ? renewed.life().toMillis()
                : 0;
        givenSession = choice instanceof PublisherOptions.FixedId fixed ? fixed.session() : 0;
        current = choice instanceof PublisherOptions.FixedId fixed ? fixed.of(app()) : null;
    }

    private AppId app() {
        return clientContext.identity.credential().app();
    }

    boolean areRenewed() {
        return lifeMillis > 0;
    }

    /** Renews at half the life, which leaves the other half for the messages that are still on their way. */
    PublisherId current() {
        if (current == null || (areRenewed() && current.isExpiredAt(clientContext.wallMillis + lifeMillis / 2))) {
            current = new PublisherId(
                    app(), clientContext.random.nextLong(PublisherId.INSTANCES), clientContext.wallMillis + lifeMillis);
        }
        return current;
    }
}
