package org.tallystick.cli;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Roster;

/** Shows bytes that another organization wrote. */
final class SafeText {
    private SafeText() {}

    /** Empty unless the bytes are UTF-8. */
    static Optional<String> utf8(byte[] bytes) {
        try {
            return Optional.of(StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString());
        } catch (CharacterCodingException e) {
            return Optional.empty();
        }
    }

    /** Escapes what could start a new line, steer a terminal or reverse the text, and so pass for other output. */
    static String printable(String text) {
        return printableLines(text).replace("\n", "\\n");
    }

    /** Like {@link #printable(String)}, but line feeds stay. */
    static String printableLines(String text) {
        var shown = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            boolean isDirectional = (c >= 0x202a && c <= 0x202e) || (c >= 0x2066 && c <= 0x2069);
            if ((Character.isISOControl(c) && c != '\t' && c != '\n') || isDirectional) {
                shown.append("\\u").append(HexFormat.of().toHexDigits(c));
            } else {
                shown.append(c);
            }
        }
        return shown.toString();
    }

    static String printable(byte @Nullable [] bytes) {
        return bytes == null ? "" : printable(new String(bytes, StandardCharsets.UTF_8));
    }

    /** Whoever sends a file chooses its name. */
    static String printable(Path file) {
        return printable(file.toString());
    }

    static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    static String memberNames(Roster roster, List<Integer> members) {
        return members.stream().sorted().map(roster::memberName).collect(Collectors.joining(", "));
    }
}
