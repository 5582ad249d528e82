package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.crypto.Signature;

/** Old messages again, and bytes that no encoder would write. It needs a link that carries any bytes. */
public final class NoiseLies extends LieFamily {
    private static final int REMEMBERED_MESSAGES = 64;

    /** Sends bytes to a peer as they are. */
    public interface RawSender {
        void send(int peer, byte[] bytes);
    }

    private final RawSender raw;
    private final List<PeerMessage> remembered = new ArrayList<>();

    public NoiseLies(Liar liar, RawSender raw) {
        super(liar);
        this.raw = raw;
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        remember(message);
        if (message instanceof Envelope envelope && host.isVictim(peer) && liar.tells(Lie.FORGED_SIGNATURE)) {
            raw.send(peer, misSigned(envelope));
            return List.of();
        }
        return List.of(message);
    }

    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        remember(message);
        return List.of(message);
    }

    /** Spoils the signature, which ends the envelope, or names another signer, which follows its type. */
    private byte[] misSigned(Envelope envelope) {
        byte[] bytes = envelope.encode();
        if (dice.nextBoolean()) {
            bytes[bytes.length - Signature.BYTES] ^= 1;
        } else {
            bytes[1] = dice.oneOf(liar.peers()).byteValue();
        }
        return bytes;
    }

    private void remember(PeerMessage message) {
        if (remembered.size() < REMEMBERED_MESSAGES) {
            remembered.add(message);
        } else if (dice.chance(message instanceof Heartbeat ? 0.005 : 0.05)) {
            remembered.set(dice.nextInt(REMEMBERED_MESSAGES), message);
        }
    }

    @Override
    void improvise() {
        for (int i = 0; i < 4 && !remembered.isEmpty(); i++) {
            if (liar.tells(Lie.OLD_MESSAGE_REPLAYED)) {
                liar.broadcast(dice.oneOf(remembered));
            }
            if (liar.tells(Lie.GARBLED_BYTES)) {
                byte[] bytes = garbled(dice.oneOf(remembered).encode());
                liar.peers().forEach(peer -> raw.send(peer, bytes));
            }
        }
    }

    private byte[] garbled(byte[] bytes) {
        if (dice.chance(0.1)) {
            return Arrays.copyOf(bytes, dice.nextInt(bytes.length + 8));
        }
        // The first bytes hold the numbers that no hash or signature protects.
        int position = dice.nextInt(dice.nextBoolean() ? bytes.length : Math.min(bytes.length, 64));
        bytes[position] ^= (byte) (1 << dice.nextInt(8));
        return bytes;
    }
}
