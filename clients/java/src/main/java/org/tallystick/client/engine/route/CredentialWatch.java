package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;

/**
 * Tells a credential that a change of the roster has voided from an outage. Members prove the change, and then refuse the
 * connection. So such an app cannot read the governance log, and that proof is all that it gets.
 */
final class CredentialWatch {
    private final Scheduler scheduler;
    private final Credential credential;
    private int checkedEpoch;
    private @Nullable ClientException voided;
    private long toldFromMicros;

    CredentialWatch(Scheduler scheduler, Credential credential, int epoch) {
        this.scheduler = scheduler;
        this.credential = credential;
        this.checkedEpoch = epoch;
    }

    /** A credential from an authority that this roster does not know yet is not void. */
    void check(Roster proven) {
        if (voided != null || proven.epoch() <= checkedEpoch) {
            return;
        }
        checkedEpoch = proven.epoch();
        if (credential.issuerIn(proven) != null && !credential.isValidIn(proven)) {
            int member = credential.app().member();
            voided = new ClientException(
                    Failure.REVOKED,
                    "The credential of the app '" + credential.app().name() + "' is void in epoch " + proven.epoch()
                            + " of the roster, so it can do nothing more. Messages that were under way may have been"
                            + " logged. "
                            + (proven.hasLeft(member)
                                    ? "Its member " + proven.lastNameOf(member) + " has left the exchange."
                                    : "Ask " + proven.memberName(member) + " for a new credential."));
            toldFromMicros = scheduler.now() + SLOW_RETRY_MICROS;
        }
    }

    /** Null for a moment after the proof too, because answers may still come on connections that were open. */
    @Nullable
    ClientException voided() {
        return scheduler.now() >= toldFromMicros ? voided : null;
    }
}
