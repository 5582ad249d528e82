package org.tallystick.faults.lies;

import java.util.List;
import java.util.function.Supplier;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.wire.ToClient;

/** Lies about the group's last recovery, to peers and to clients. */
public final class RecoveryLies extends LieFamily {
    public static final List<Lie> LIES = List.of(Lie.RECOVERY_MADE_UP, Lie.RECOVERY_DENIED);

    private final Supplier<SignedRecovery> madeUp;

    /** @param madeUp gives all the liars the same one */
    public RecoveryLies(Liar liar, Supplier<SignedRecovery> madeUp) {
        super(liar);
        this.madeUp = madeUp;
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (!(message instanceof Heartbeat real) || real.survey() == null) {
            return List.of(message);
        }
        return List.of(new Heartbeat(
                real.boot(),
                real.number(),
                real.fitToLead(),
                real.wantsSurvey(),
                falsify(real.survey()),
                real.opinion(),
                real.heights()));
    }

    private Heartbeat.Survey falsify(Heartbeat.Survey real) {
        if (liar.tells(Lie.RECOVERY_MADE_UP)) {
            SignedRecovery recovery = madeUp.get();
            return new Heartbeat.Survey(real.askerBoot(), real.lastSeen(), recovery.bases(), recovery.approved());
        }
        return real.recovery().number() > 0 && liar.tells(Lie.RECOVERY_DENIED)
                ? new Heartbeat.Survey(real.askerBoot(), real.lastSeen())
                : real;
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        return List.of(
                switch (answer) {
                    case ToClient.StandingIs real
                    when liar.tells(Lie.RECOVERY_MADE_UP) ->
                        new ToClient.StandingIs(
                                real.standing(), madeUp.get().bases().number());
                    case ToClient.StandingIs real
                    when real.recovery() > 0 && liar.tells(Lie.RECOVERY_DENIED) ->
                        new ToClient.StandingIs(real.standing());
                    case ToClient.RecoveryProof real
                    when liar.tells(Lie.RECOVERY_MADE_UP) -> new ToClient.RecoveryProof(real.id(), madeUp.get());
                    case ToClient.RecoveryProof real
                    when real.proof() != null && liar.tells(Lie.RECOVERY_DENIED) ->
                        new ToClient.RecoveryProof(real.id(), null);
                    default -> answer;
                });
    }
}
