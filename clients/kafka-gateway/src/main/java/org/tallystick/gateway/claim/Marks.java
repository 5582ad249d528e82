package org.tallystick.gateway.claim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** The {@link HandoverLog}'s marks: tiny values by key, which change often. None is dropped before its time. */
final class Marks {
    /** @param value empty for one that is removed */
    record Mark(long key, byte[] value, long keepUntilMillis) implements Encodable {
        static Mark read(ByteReader in) {
            return new Mark(in.i64(), in.bytes(HandoverLog.MAX_MARK_BYTES), in.i64());
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(key).bytes(value).i64(keepUntilMillis);
        }
    }

    private final Map<Long, Mark> all = new HashMap<>();

    /** The keys that {@link #takeAll} returned last. */
    private Set<Long> taken = Set.of();

    /** Since then. */
    private final Map<Long, Mark> changed = new HashMap<>();

    byte @Nullable [] get(long key, long nowMillis) {
        Mark mark = all.get(key);
        return mark == null || mark.keepUntilMillis < nowMillis ? null : mark.value;
    }

    boolean hasRoomFor(long key, long nowMillis) {
        if (all.size() >= HandoverLog.MAX_MARKS) {
            all.values().stream()
                    .filter(mark -> mark.keepUntilMillis < nowMillis)
                    .toList()
                    .forEach(mark -> remove(mark.key));
        }
        return all.size() < HandoverLog.MAX_MARKS || all.containsKey(key);
    }

    void set(Mark mark) {
        all.put(mark.key, mark);
        changed.put(mark.key, mark);
    }

    void remove(long key) {
        all.remove(key);
        changed.remove(key);
        if (taken.contains(key)) {
            changed.put(key, new Mark(key, new byte[0], 0));
        }
    }

    List<Mark> changes() {
        return List.copyOf(changed.values());
    }

    List<Mark> takeAll(long nowMillis) {
        all.values().removeIf(mark -> mark.keepUntilMillis < nowMillis);
        changed.clear();
        taken = Set.copyOf(all.keySet());
        return List.copyOf(all.values());
    }

    void restore(List<Mark> oldestFirst) {
        all.clear();
        oldestFirst.forEach(mark -> all.put(mark.key, mark));
        all.values().removeIf(mark -> mark.value.length == 0);
    }
}
