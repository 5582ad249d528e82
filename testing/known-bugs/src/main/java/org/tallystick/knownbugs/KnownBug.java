package org.tallystick.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and fails because of a bug that is still open. The test runs, and its
 * failure is counted apart. If it passes, the check fails, so that the mark goes when the bug does. The README's known
 * issues must name the bug.
 *
 * <p>A marked test must fail every time, and in its own body. On a parameterized test the mark holds for every case, so
 * a control that passes needs a method of its own.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's ID, such as {@code CON-1}. */
    String value();

    /** What the test throws. Anything else fails the check, because a broken rig must not pass for the bug. */
    Class<? extends Throwable> failsWith() default AssertionError.class;
}
