package org.tallystick.transport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Limits;

/** Any byte stream, cut into any pieces. The frames do not depend on the cuts, and all borrowed memory is given back. */
public final class FramingSubject implements Subject {
    private static final long BUDGET_BYTES = Limits.MIB;
    private static final int MAX_FRAME_BYTES = 100 * Limits.KIB;

    @Override
    public List<byte[]> seeds() {
        return List.of(
                Subject.choosing(
                        2,
                        new ByteWriter()
                                .bytes(new byte[9])
                                .bytes(new byte[0])
                                .bytes(new byte[1])
                                .toArray()),
                Subject.choosing(
                        250,
                        new ByteWriter()
                                .u32(MAX_FRAME_BYTES)
                                .raw(new byte[12_000])
                                .toArray()));
    }

    @Override
    public void run(byte[] input) {
        byte[] stream = Subject.restOf(input);
        Subject.require(
                frames(stream, 1 + Subject.choiceOf(input, 256)).equals(frames(stream, stream.length)),
                "the frames depend on how the stream was cut");
    }

    private static List<String> frames(byte[] stream, int pieceBytes) {
        var budget = new AtomicLong(BUDGET_BYTES);
        var decoder = new FrameDecoder(budget);
        var frames = new ArrayList<String>();
        var sink = new FrameDecoder.Sink() {
            @Override
            public int maxFrameBytes() {
                return MAX_FRAME_BYTES;
            }

            @Override
            public boolean accept(ByteBuffer payload) {
                return frames.add(HexFormat.of().formatHex(new ByteReader(payload).raw(payload.remaining())));
            }
        };
        try {
            for (int from = 0; from < stream.length; from += pieceBytes) {
                decoder.decode(ByteBuffer.wrap(stream, from, Math.min(pieceBytes, stream.length - from)), sink);
            }
        } catch (TransportException e) {
            frames.add("refused: " + e.reason());
        }
        decoder.reset();
        Subject.require(budget.get() == BUDGET_BYTES, "the decoder kept memory");
        return frames;
    }
}
