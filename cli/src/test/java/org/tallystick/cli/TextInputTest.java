package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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
            var lineSplitter = LineSplitter.ofText(
                    new TextInput(new ByteArrayInputStream(HexFormat.of().parseHex(hex))), 100);

            assertThatThrownBy(lineSplitter::next).as(hex).hasMessageContaining("--whole");
        }
    }

    @Test
    void aFileFromWindowsGivesTheSameLinesAsACleanOne() throws IOException {
        for (String text :
                List.of("one\n\nt\ro\n", "one\r\n\r\nt\ro\r\n", "\ufeffone\r\n\r\nt\ro", "\ufeffone\n\n\ufefft\ro\n")) {
            assertThat(linesOf(LineSplitter.ofText(textOf(text, StandardCharsets.UTF_8), 3)))
                    .containsExactly("one", "", "t\ro");
        }
        assertThat(linesOf(LineSplitter.ofText(textOf("\ufeff", StandardCharsets.UTF_8), 3)))
                .isEmpty();
    }

    @Test
    void linesOfAnyBytesAreKeptWhole() throws IOException {
        assertThat(linesOf(LineSplitter.ofBytes(textOf("\ufeffone\r\n", StandardCharsets.UTF_8), 9)))
                .containsExactly("\ufeffone\r");
    }

    @Test
    void theLineThatIsAtFaultIsNamed() {
        for (String third : List.of("K\u00f6ln", "a\0b", "a line that is too long")) {
            var lines =
                    LineSplitter.ofText(textOf("one\r\ntwo\n" + third + "\nfour\n", StandardCharsets.ISO_8859_1), 9);

            assertThatThrownBy(() -> linesOf(lines)).hasMessageStartingWith("Line 3 is ");
        }
    }

    private static TextInput textOf(String text, Charset encoding) {
        return new TextInput(new ByteArrayInputStream(text.getBytes(encoding)));
    }

    private static List<String> linesOf(LineSplitter splitter) throws IOException {
        var lines = new ArrayList<String>();
        for (byte[] line = splitter.next(); line != null; line = splitter.next()) {
            lines.add(new String(line, StandardCharsets.UTF_8));
        }
        return lines;
    }
}
