package org.tallystick.fuzz;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;

/**
 * Changes one part of a real message. Besides editing numbers, lists and bytes, it can swap in any value of the same type
 * that it has seen before, which gives real signatures and proofs in the wrong places.
 */
final class MessageMutator {
    private static final int REMEMBERED_PER_TYPE = 256;
    private static final List<Long> EDGES = List.of(
            0L,
            1L,
            2L,
            3L,
            4L,
            31L,
            32L,
            255L,
            1023L,
            1024L,
            65_535L,
            (long) Integer.MAX_VALUE,
            1L << 32,
            (1L << 62) - 1,
            Long.MAX_VALUE,
            -1L);

    private final Map<Class<?>, List<Object>> seen = new HashMap<>();

    void observe(Object message) {
        MessageParts.walk(message, part -> {
            if (part instanceof Encodable) {
                List<Object> values = seen.computeIfAbsent(part.getClass(), _ -> new ArrayList<>());
                if (values.size() < REMEMBERED_PER_TYPE && !values.contains(part)) {
                    values.add(part);
                }
            }
        });
    }

    /** The changed message's bytes, or none if no such message can be built. */
    byte[] mutate(Encodable message, Random choices) {
        try {
            return ((Encodable) changePart(message, MessageParts.of(message), choices)).encode();
        } catch (RuntimeException cannotBeBuilt) {
            return new byte[0];
        }
    }

    private static <T> T oneOf(List<T> options, Random choices) {
        return options.get(choices.nextInt(options.size()));
    }

    private @Nullable Object change(@Nullable Object value, Random choices) {
        return switch (value) {
            case null -> null;
            case Boolean flag -> !flag;
            case Long number -> changeNumber(number, choices);
            case Integer number -> (int) changeNumber(number, choices);
            case Enum<?> constant -> oneOf(List.of(constant.getDeclaringClass().getEnumConstants()), choices);
            case byte[] bytes -> changeBytes(bytes, choices);
            case List<?> list -> changeList(list, choices);
            case Encodable encodable -> changeValue(encodable, choices);
            default -> value;
        };
    }

    private @Nullable Object changeValue(Encodable value, Random choices) {
        int way = choices.nextInt(16);
        List<@Nullable Object> parts = MessageParts.of(value);
        if (way == 15) {
            return null;
        }
        if (way >= (parts.isEmpty() ? 8 : 13) || value instanceof Digest) {
            return oneOf(seen.getOrDefault(value.getClass(), List.of(value)), choices);
        }
        return parts.isEmpty()
                ? MessageParts.decodeAs(value.getClass(), changeBytes(value.encode(), choices))
                : changePart(value, parts, choices);
    }

    private Object changePart(Object whole, List<@Nullable Object> parts, Random choices) {
        int index = choices.nextInt(parts.size());
        parts.set(index, change(parts.get(index), choices));
        return MessageParts.assemble(whole, parts);
    }

    private Object changeList(List<?> list, Random choices) {
        List<@Nullable Object> items = MessageParts.of(list);
        if (items.isEmpty()) {
            return items;
        }
        switch (choices.nextInt(12)) {
            case 11 -> items.clear();
            case 10 -> items.remove(choices.nextInt(items.size()));
            case 9 -> items.add(items.get(choices.nextInt(items.size())));
            case 8 -> Collections.rotate(items, 1 + choices.nextInt(items.size()));
            case 7 -> items.add(change(items.get(choices.nextInt(items.size())), choices));
            default -> changePart(list, items, choices);
        }
        return items;
    }

    private static long changeNumber(long number, Random choices) {
        int way = choices.nextInt(32);
        return way < EDGES.size() ? EDGES.get(way) : number + (way - 24) + (way >= 24 ? 1 : 0);
    }

    private static byte[] changeBytes(byte[] bytes, Random choices) {
        // A byte after a zero is most likely part of a number, and so more interesting than one of a hash.
        List<Integer> places = IntStream.range(0, bytes.length)
                .filter(i -> i == 0 || i == bytes.length - 1 || bytes[i - 1] == 0)
                .boxed()
                .toList();
        byte[] changed = bytes.clone();
        int place = oneOf(places, choices);
        changed[place] = (byte) changeNumber(changed[place], choices);
        return changed;
    }
}
