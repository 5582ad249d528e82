package org.tallystick.simulator.machine;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SignatureCache;

/**
 * Estimates the bytes that some objects keep alive, by following their references. It knows nothing of the product's
 * own accounts, so it also finds what those leave out. It stops at the simulator and the store, and at the cache of
 * signatures, which all simulated nodes share.
 */
public final class HeapWalk {
    private static final int OBJECT_BYTES = 32;
    private static final int REFERENCE_BYTES = 8;
    private static final String NATIVE_KEY_LISTS = "com.amazon.corretto.crypto.provider.Janitor$";

    private static final ClassValue<List<Field>> REFERENCES = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            var fields = new ArrayList<Field>();
            for (Class<?> level = type; level != null && !isOpaque(level); level = level.getSuperclass()) {
                for (Field field : level.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers())
                            && !field.getType().isPrimitive()
                            && !linksToOthersKeys(field)
                            && field.trySetAccessible()) {
                        fields.add(field);
                    }
                }
            }
            return fields;
        }
    };

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> pending = new ArrayDeque<>();
    private long bytes;

    private HeapWalk() {}

    public static long bytesReachableFrom(Object... roots) {
        var walk = new HeapWalk();
        walk.reach(roots);
        while (!walk.pending.isEmpty()) {
            walk.visit(walk.pending.remove());
        }
        return walk.bytes;
    }

    private static boolean isOpaque(Class<?> type) {
        return type.getModule().isNamed()
                || type == SignatureCache.class
                || type.getName().startsWith("org.tallystick.simulator.")
                || type.getName().startsWith("org.tallystick.stories.")
                || type.getName().startsWith("org.tallystick.storage.");
    }

    /**
     * The native provider keeps an entry for every key in the process on shared lists, until the key is collected. A key's own
     * entry counts. Its neighbours do not, because they belong to any node of any seed, and count where their keys are held.
     */
    private static boolean linksToOthersKeys(Field field) {
        return field.getDeclaringClass().getName().startsWith(NATIVE_KEY_LISTS)
                && field.getType().getName().startsWith(NATIVE_KEY_LISTS);
    }

    private void reach(@Nullable Object object) {
        bytes += REFERENCE_BYTES;
        if (object != null && seen.add(object)) {
            pending.add(object);
        }
    }

    private void visit(Object object) {
        bytes += OBJECT_BYTES;
        REFERENCES.get(object.getClass()).forEach(field -> reach(valueOf(field, object)));
        // The product's own lists and maps make their items on demand, so only their fields count.
        if (object.getClass().isArray() || object.getClass().getModule().isNamed() || object instanceof HashMap) {
            visitContents(object);
        }
    }

    /** The JDK's classes are closed to reflection, so its containers are read through their methods. */
    private void visitContents(Object object) {
        switch (object) {
            case byte[] array -> bytes += array.length;
            case Object[] array -> Arrays.stream(array).forEach(this::reach);
            case ByteBuffer buffer -> bytes += buffer.capacity();
            case Collection<?> items -> items.forEach(this::reach);
            case Map<?, ?> map ->
                map.forEach((key, value) -> {
                    reach(key);
                    reach(value);
                });
            case Optional<?> optional -> optional.ifPresent(this::reach);
            case AtomicReference<?> reference -> reach(reference.get());
            case AtomicReferenceArray<?> array ->
                IntStream.range(0, array.length()).forEach(i -> reach(array.get(i)));
            default -> bytes += object.getClass().isArray() ? (long) Array.getLength(object) * Long.BYTES : 0;
        }
    }

    private static @Nullable Object valueOf(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
