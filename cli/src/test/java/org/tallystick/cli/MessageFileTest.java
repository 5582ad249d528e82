package org.tallystick.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A message has the same text as its key, its value, and a header's name and value. */
class MessageFileTest {
    private static final Pattern CELL = Pattern.compile("\\G(?:\"((?:[^\"]|\"\")*)\"|([^,\"\r]*))(?:,|\r\n)");
    private static final int KEY = 5;
    private static final int VALUE = 6;
    private static final int HEADERS = 7;
    private static final int KEY_BASE64 = 11;
    private static final int VALUE_BASE64 = 12;

    static List<String> texts() {
        return List.of(
                "=6*7",
                "Invoice 4711\n=6*7\r\nThank you",
                "Invoice 4712;=6*8;Thank you",
                "Invoice 4713\t=6*9",
                "Invoice 4714\u061b=1\u060c=2\u0085=3\u2028=4\0=5",
                "says \"so\",=1+1,\";\"",
                "Mon 1/2/2027",
                "Mai 5",
                "WAHR",
                "007",
                "'quoted",
                "C:\\new\\table $1",
                "a \\n that is none, and one\n");
    }

    @ParameterizedTest
    @MethodSource("texts")
    void withCommasEveryTextIsMarkedAndWithAnyOtherSeparatorNoneBeginsACell(String text) {
        String row = MessageFile.row(messageWith(text));

        assertThat(cellsOf(row).subList(KEY, HEADERS + 1)).allMatch(cell -> cell.startsWith("'"));
        assertThat(row).endsWith("\r\n");
        assertThat(row.substring(0, row.length() - 2))
                .doesNotContain(";", "\t", "\n", "\r", "\0", "\u061b", "\u060c", "\u0085", "\u2028");
    }

    @ParameterizedTest
    @MethodSource("texts")
    void everyTextIsReadBackExactly(String text) throws IOException {
        ObjectNode message = messageWith(text);

        List<String> cells = cellsOf(MessageFile.row(message));

        assertThat(cells).hasSize(14);
        assertThat(readBack(cells.get(KEY), cells.get(KEY_BASE64))).isEqualTo(text);
        assertThat(readBack(cells.get(VALUE), cells.get(VALUE_BASE64))).isEqualTo(text);
        assertThat(MessageLines.JSON.readTree(cells.get(HEADERS).substring(1))).isEqualTo(message.get("headers"));
    }

    @Test
    void aTextWithBreaksCanStillBeRead() {
        assertThat(cellsOf(MessageFile.row(messageWith("Pay 4711\nto me; now"))).get(VALUE))
                .isEqualTo("'Pay 4711\\nto me\\u003b now");
    }

    private static ObjectNode messageWith(String text) {
        ObjectNode message =
                MessageLines.JSON.createObjectNode().put("key", text).put("value", text);
        message.putArray("headers").addObject().put("name", text).put("value", text);
        return message;
    }

    /** As docs/guides/disputes.md says. */
    private static String readBack(String shown, String base64) {
        return base64.isEmpty()
                ? shown.substring(1)
                : new String(Base64.getDecoder().decode(base64.substring(1)), UTF_8);
    }

    private static List<String> cellsOf(String row) {
        return CELL.matcher(row)
                .results()
                .map(cell ->
                        cell.group(1) == null ? cell.group(2) : cell.group(1).replace("\"\"", "\""))
                .toList();
    }
}
