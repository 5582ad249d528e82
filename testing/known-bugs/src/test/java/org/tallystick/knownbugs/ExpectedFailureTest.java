package org.tallystick.knownbugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

public class ExpectedFailureTest {
    @Test
    void aFailedAssertionIsCountedApartAndKeptAsTheCause() {
        var failure = new AssertionError("two batches at one height");

        assertThatThrownBy(() -> ExpectedFailure.expectFailure(mark(), () -> {
                    throw failure;
                }))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContaining("XYZ-1")
                .hasCause(failure);
    }

    @Test
    void aMarkedTestThatPassesFails() {
        assertThatThrownBy(() -> ExpectedFailure.expectFailure(mark(), () -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove the mark");
    }

    @Test
    void aBrokenRigDoesNotPassForTheBug() {
        var broken = new IllegalStateException("the port is taken");

        assertThatThrownBy(() -> ExpectedFailure.expectFailure(mark(), () -> {
                    throw broken;
                }))
                .isSameAs(broken);
    }

    private static KnownBug mark() throws NoSuchMethodException {
        return ExpectedFailureTest.class.getMethod("marked").getAnnotation(KnownBug.class);
    }

    @KnownBug("XYZ-1")
    public static void marked() {}
}
