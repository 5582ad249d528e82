package org.tallystick.client;

import java.util.function.Supplier;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.wire.Standing;

/** Logs what the application's listener throws. It would otherwise end the connection in whose callback the client was running. */
record GuardedListener(MemberListener listener) implements MemberListener {
    private static final System.Logger LOG = System.getLogger(TallyClient.class.getName());

    /** For any of the application's callbacks. */
    static void guard(Runnable callback, Supplier<String> ifItFails) {
        try {
            callback.run();
        } catch (Exception | AssertionError | LinkageError e) {
            LOG.log(System.Logger.Level.ERROR, ifItFails, e);
        }
    }

    @Override
    public void onLeft(MemberChange change) {
        guard(() -> listener.onLeft(change), () -> "The listener's onLeft failed.");
    }

    @Override
    public void onUsing(int group, int member, Standing standing) {
        guard(() -> listener.onUsing(group, member, standing), () -> "The listener's onUsing failed.");
    }

    @Override
    public void onOtherRelease(String advice) {
        guard(() -> listener.onOtherRelease(advice), () -> "The listener's onOtherRelease failed.");
    }

    @Override
    public void onAwaitingKey(String why) {
        guard(() -> listener.onAwaitingKey(why), () -> "The listener's onAwaitingKey failed.");
    }

    @Override
    public void onMirrorFailed(String why) {
        guard(() -> listener.onMirrorFailed(why), () -> "The listener's onMirrorFailed failed.");
    }

    @Override
    public void onEvidence(ProvenOffence found) {
        guard(() -> listener.onEvidence(found), () -> "The listener's onEvidence failed.");
    }
}
