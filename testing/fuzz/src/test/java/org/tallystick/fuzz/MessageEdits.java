package org.tallystick.fuzz;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;

/**
 * Reads an input as edits to the real messages of a running exchange. Random bytes would never pass a hash or a
 * signature; a real message with one field changed often does, and so reaches the code behind the checks.
 */
final class MessageEdits<M extends Encodable> {
    static final int EDIT_BYTES = 7;
    private static final int MAX_EDITS = 24;
    private static final int KINDS = 20;
    private static final long[] EXTREMES = {0, 1, 255, Integer.MAX_VALUE, 1L << 32, (1L << 62) - 1, Long.MAX_VALUE, -1};

    private enum Action {
        ADD,
        SET_BYTE,
        SET_INT,
        SET_LONG,
        COPY_FROM_EARLIER,
        REPEAT_EARLIER,
        DROP,
        /** Changes one field or list, wherever its bytes lie. */
        CHANGE_A_PART
    }

    /** Applies to {@code count} messages of one kind, from the {@code first}, and perhaps sends the original too. */
    private record Edit(
            int kind, int first, int count, Action action, boolean keepsOriginal, int position, int value) {}

    private final Function<ByteReader, M> read;
    private final MessageMutator messageMutator = new MessageMutator();
    private final List<Edit> edits = new ArrayList<>();
    private final Map<Integer, List<byte[]>> seenByKind = new HashMap<>();

    MessageEdits(byte[] input, Function<ByteReader, M> read) {
        this.read = read;
        var in = new ByteReader(input);
        while (in.remaining() >= EDIT_BYTES && edits.size() < MAX_EDITS) {
            int kind = in.u8() % KINDS;
            int first = in.u8();
            int count = in.u8();
            int how = in.u8();
            edits.add(new Edit(
                    kind,
                    first,
                    count,
                    Action.values()[how / 2 % Action.values().length],
                    how % 2 == 1,
                    in.u16(),
                    in.u8()));
        }
    }

    /** One edit for each kind of message, with the actions taken in turn, in each of the plots. */
    static List<byte[]> seeds() {
        return IntStream.range(1, KINDS)
                .mapToObj(kind -> new byte[] {(byte) kind, 0, 40, (byte) kind, 0, 12, 1})
                .flatMap(edit -> Stream.of(edit, Arrays.copyOf(edit, 2 * EDIT_BYTES)))
                .toList();
    }

    /** Mostly changes of parts, starting with early messages, because some kinds are rare. */
    static byte[] randomInput(RandomGenerator random) {
        var input = new ByteWriter();
        for (int edits = random.nextInt(1, MAX_EDITS + 1); edits > 0; edits--) {
            Action action = random.nextInt(4) == 0
                    ? Action.values()[random.nextInt(Action.values().length)]
                    : Action.CHANGE_A_PART;
            input.u8(random.nextInt(KINDS))
                    .u8(random.nextInt(1 << random.nextInt(9)))
                    .u8(1 + random.nextInt(1 << random.nextInt(8)));
            input.u8(2 * action.ordinal() + random.nextInt(2))
                    .u16(random.nextInt(1 << 16))
                    .u8(random.nextInt(256));
        }
        return input.toArray();
    }

    /** What arrives instead of this message. Edits that no longer decode are dropped, as a receiver would drop them. */
    List<M> apply(M message) {
        byte[] original = message.encode();
        List<byte[]> seen = seenByKind.computeIfAbsent((int) original[0], _ -> new ArrayList<>());
        int number = seen.size();
        seen.add(original);
        messageMutator.observe(message);
        byte[] bytes = original.clone();
        boolean keepsOriginal = false;
        for (Edit edit : edits) {
            if (edit.kind == original[0]
                    && number >= edit.first
                    && number < edit.first + edit.count
                    && bytes.length > 0) {
                bytes = edit.action == Action.CHANGE_A_PART
                        ? withAPartChanged(bytes, edit)
                        : edited(bytes, edit, seen.get(edit.value % seen.size()));
                keepsOriginal |= edit.keepsOriginal;
            }
        }
        if (Arrays.equals(bytes, original)) {
            return List.of(message);
        }
        return Stream.concat(
                        Decoding.strictly(bytes, read).stream(), keepsOriginal ? Stream.of(message) : Stream.empty())
                .toList();
    }

    private byte[] withAPartChanged(byte[] bytes, Edit edit) {
        var choices = new Random((edit.position * 256L + edit.value) * 0x9E3779B97F4A7C15L);
        return Decoding.strictly(bytes, read)
                .map(message -> messageMutator.mutate(message, choices))
                .orElse(bytes);
    }

    private static byte[] edited(byte[] bytes, Edit edit, byte[] earlier) {
        int at = edit.position % bytes.length;
        long extreme = EXTREMES[edit.value % EXTREMES.length];
        byte[] patch = switch (edit.action) {
            case ADD -> new byte[] {(byte) (bytes[at] + edit.value)};
            case SET_BYTE -> new byte[] {(byte) edit.value};
            case SET_INT ->
                ByteBuffer.allocate(Integer.BYTES).putInt((int) extreme).array();
            case SET_LONG -> ByteBuffer.allocate(Long.BYTES).putLong(extreme).array();
            case COPY_FROM_EARLIER ->
                Arrays.copyOfRange(earlier, Math.min(at, earlier.length), Math.min(at + Digest.BYTES, earlier.length));
            case REPEAT_EARLIER, DROP, CHANGE_A_PART -> new byte[0];
        };
        System.arraycopy(patch, 0, bytes, at, Math.min(patch.length, bytes.length - at));
        return edit.action == Action.DROP
                ? new byte[0]
                : edit.action == Action.REPEAT_EARLIER ? earlier.clone() : bytes;
    }
}
