package org.tallystick.simulator.machine;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /** About as many as an idle node has. */
    private static final int USUAL_OBJECTS = 4_000;

    /**
     * How to walk the objects of one class.
     *
     * @param references gives an array of all that an object's fields refer to. To read each field by itself took a twentieth of a
     *     sweep's time.
     */
    private record Layout(MethodHandle references, boolean isContainer) {}

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            MethodHandle[] getters = gettersOf(type);
            MethodHandle toArray = MethodHandles.identity(Object[].class).asCollector(Object[].class, getters.length);
            return new Layout(
                    MethodHandles.permuteArguments(
                            MethodHandles.filterArguments(toArray, 0, getters),
                            MethodType.methodType(Object[].class, Object.class),
                            new int[getters.length]),
                    // The product's own lists and maps make their items on demand, so only their fields count.
                    type.isArray() || type.getModule().isNamed() || HashMap.class.isAssignableFrom(type));
        }
    };

    private final IdentityHashMap<Object, Object> seen = new IdentityHashMap<>(USUAL_OBJECTS);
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

    private static MethodHandle[] gettersOf(Class<?> type) {
        return Stream.<Class<?>>iterate(type, level -> !isOpaque(level), Class::getSuperclass)
                .flatMap(level -> Stream.of(level.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers())
                        && !field.getType().isPrimitive()
                        && !linksToOthersKeys(field)
                        && field.trySetAccessible())
                .map(HeapWalk::getterOf)
                .toArray(MethodHandle[]::new);
    }

    private static MethodHandle getterOf(Field field) {
        try {
            return MethodHandles.lookup().unreflectGetter(field).asType(MethodType.genericMethodType(1));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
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
        follow(object);
    }

    private void reachAll(@Nullable Object[] objects) {
        bytes += (long) REFERENCE_BYTES * objects.length;
        for (Object object : objects) {
            follow(object);
        }
    }

    private void follow(@Nullable Object object) {
        if (object != null && seen.put(object, object) == null) {
            pending.add(object);
        }
    }

    private void visit(Object object) {
        bytes += OBJECT_BYTES;
        Layout layout = LAYOUTS.get(object.getClass());
        try {
            reachAll((Object[]) layout.references.invokeExact(object));
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (layout.isContainer) {
            visitContents(object);
        }
    }

    /** The JDK's classes are closed to reflection, so its containers are read through their methods. */
    private void visitContents(Object object) {
        switch (object) {
            case byte[] array -> bytes += array.length;
            case Object[] array -> reachAll(array);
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
}
