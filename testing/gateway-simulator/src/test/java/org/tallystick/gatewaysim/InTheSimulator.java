package org.tallystick.gatewaysim;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/** Runs each test of a {@link GatewayStory} on a copy of its class that {@link SimulatingLoader} has loaded. */
final class InTheSimulator implements InvocationInterceptor {
    private static final ClassLoader LOADER = new SimulatingLoader();

    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> test, ExtensionContext context)
            throws Exception {
        invocation.skip();
        try (var _ = (AutoCloseable) context.getRequiredTestInstance()) {
            run(test.getTargetClass(), test.getExecutable().getName());
        }
    }

    static void run(Class<?> storyClass, String method) throws Exception {
        Class<?> copy = LOADER.loadClass(storyClass.getName());
        try (var story = (AutoCloseable) ReflectionSupport.newInstance(copy)) {
            ReflectionSupport.invokeMethod(copy.getDeclaredMethod(method), story);
        }
    }
}
