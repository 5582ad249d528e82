package org.tallystick.knownbugs;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Turns the failure of a test that is marked {@link KnownBug} into an abort, and its success into a failure. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        expectFailure(call.getExecutable().getAnnotation(KnownBug.class), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void expectFailure(KnownBug bug, Invocation<@Nullable Void> test) throws Throwable {
        try {
            test.proceed();
        } catch (Throwable failure) {
            if (!bug.failsWith().isInstance(failure)) {
                throw failure;
            }
            // tools/run-tests counts these words.
            throw new TestAbortedException("Failed as expected of known bug " + bug.value(), failure);
        }
        throw new AssertionError(
                "This test passed, but is marked as showing %s. If that bug is fixed, remove the mark and its known issue."
                        .formatted(bug.value()));
    }
}
