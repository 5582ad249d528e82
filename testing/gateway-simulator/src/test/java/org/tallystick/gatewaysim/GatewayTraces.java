package org.tallystick.gatewaysim;

import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a seed of the gateway's simulations. As a program it prints the traces that {@code tools/same-traces} compares. */
final class GatewayTraces {
    private static final ClassLoader LOADER = new SimulatingLoader();

    private GatewayTraces() {}

    static void main(String[] arguments) throws Throwable {
        long seed = Long.parseLong(arguments[0]);
        long fingerprint = 0;
        for (Class<?> story : List.of(
                GatewaySimulation.class, ReaderSimulation.class, ReaderSimulation.Shared.class, LossSimulation.class)) {
            fingerprint = 31 * fingerprint + run(story, seed, System.out::println);
        }
        System.out.println("fingerprint %d %016x".formatted(seed, fingerprint));
    }

    /** Returns the run's fingerprint. */
    static long run(Class<?> story, long seed, @Nullable Consumer<String> trace) throws Throwable {
        try {
            return (long) LOADER.loadClass(story.getName())
                    .getMethod("run", long.class, Consumer.class)
                    .invoke(null, seed, trace);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }
}
