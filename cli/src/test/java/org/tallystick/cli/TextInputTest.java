package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextInputTest {
    @Test
    void textPassesUnchangedEvenIfEveryCharacterIsCutInPieces() throws IOException {
        byte[] text = "ä€🚢\t\033[1m\r\n".getBytes(StandardCharsets.UTF_8);
        var in = new TextInput(new ByteArrayInputStream(text));

        for (byte each : text) {
            assertThat(in.read()).isEqualTo(each & 0xff);
        }
        assertThat(in.read()).isEqualTo(-1);
    }

    @Test
    void noLineIsGivenOutFromWhatWasReadTogetherWithBinaryBytes() {
        // A PDF's first lines, a protobuf that is valid UTF-8, UTF-16, and a character that never ends.
        for (String hex : List.of("255044460a25e2e3cfd30a", "0a03616263", "61000a00", "61e282")) {
            var lineSplitter = new LineSplitter(
                    new TextInput(new ByteArrayInputStream(HexFormat.of().parseHex(hex))), 100);

            assertThatThrownBy(lineSplitter::next).as(hex).hasMessageContaining("--whole");
        }
    }
}
