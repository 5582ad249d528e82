package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;

class FrameBudgetsTest {
    private static final FrameDecoder.Sink ANY_FRAME = new FrameDecoder.Sink() {
        @Override
        public int maxFrameBytes() {
            return Limits.MIB;
        }

        @Override
        public boolean accept(ByteBuffer payload) {
            return true;
        }
    };

    private final FrameBudgets budgets = new FrameBudgets(Limits.MIB);

    @Test
    void oneMembersAppsCannotUseUpTheRoomForAnothersLargeFrames() throws TransportException {
        leaveAFrameUnfinished(1);

        assertThatThrownBy(() -> leaveAFrameUnfinished(1)).hasMessageContaining("too many large frames");
        leaveAFrameUnfinished(0);
    }

    private void leaveAFrameUnfinished(int issuer) throws TransportException {
        var app = new AppId(issuer, "app", PrivateKeys.generate(new Random()).publicKeys());
        var peer = new RemoteIdentity.App(new Credential(app, new Signature(new byte[Signature.BYTES])));
        new FrameDecoder(budgets.of(peer))
                .decode(
                        ByteBuffer.allocate(WireFrame.LENGTH_BYTES + Limits.MIB - 1)
                                .putInt(0, Limits.MIB),
                        ANY_FRAME);
    }
}
