package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewPasswordTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"secret ", "secret\t", "secret\u00A0", " secret", "\uFEFFsecret", "s\0e\0c\0", "s\uFFFDcret", ""
            })
    void aPasswordWithSomethingThatNobodySeesIsRefused(String password) {
        assertThatThrownBy(() -> NewPassword.check(password)).hasMessageContaining("nothing was changed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"secret", "two  words", "Zürich #1 \"€\""})
    void anyOtherIsKeptAsItIs(String password) {
        assertThat(NewPassword.check(password)).isEqualTo(password);
    }
}
