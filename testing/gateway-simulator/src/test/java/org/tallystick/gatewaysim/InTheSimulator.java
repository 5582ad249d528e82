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
        Class<?> copy = LOADER.loadClass(test.getTargetClass().getName());
        try (var _ = (AutoCloseable) context.getRequiredTestInstance();
                var story = (AutoCloseable) ReflectionSupport.newInstance(copy)) {
            ReflectionSupport.invokeMethod(
                    copy.getDeclaredMethod(test.getExecutable().getName()), story);
        }
    }
}
