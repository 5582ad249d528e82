package org.tallystick.cli;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Roster;

/** Shows bytes that another organization wrote. */
final class SafeText {
    /** Controls, direction marks and all else that has no shape of its own. */
    private static final Pattern DECEPTIVE = Pattern.compile(
            "[\\p{C}\\p{Zl}\\p{Zp}\\x{34f}\\x{115f}\\x{1160}\\x{17b4}\\x{17b5}\\x{180b}-\\x{180f}\\x{3164}"
                    + "\\x{fe00}-\\x{fe0f}\\x{ffa0}\\x{e0100}-\\x{e01ef}&&[^\\t\\n]]");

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

    /** Escapes what could start a new line, steer a terminal, reverse the text or go unseen, and so pass for other output. */
    static String printable(String text) {
        return printableLines(text).replace("\n", "\\n");
    }

    /** Like {@link #printable(String)}, but line feeds stay. */
    static String printableLines(String text) {
        return DECEPTIVE
                .matcher(text)
                .replaceAll(found -> Matcher.quoteReplacement(found.group()
                        .chars()
                        .mapToObj(unit -> "\\u" + HexFormat.of().toHexDigits((char) unit))
                        .collect(Collectors.joining())));
    }

    static String printable(byte @Nullable [] bytes) {
        return withStrayBytesInHex(bytes, SafeText::printable);
    }

    /** Like {@link #printable(byte[])}, with each backslash doubled, so that different bytes never give the same text. */
    static String exact(byte @Nullable [] bytes) {
        return withStrayBytesInHex(bytes, text -> printable(text.replace("\\", "\\\\")));
    }

    private static String withStrayBytesInHex(byte @Nullable [] bytes, UnaryOperator<String> escape) {
        var in = ByteBuffer.wrap(Objects.requireNonNullElse(bytes, new byte[0]));
        var text = CharBuffer.allocate(in.remaining());
        var shown = new StringBuilder();
        while (in.hasRemaining()) {
            boolean isStray = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(in, text.clear(), true)
                    .isError();
            shown.append(escape.apply(text.flip().toString()));
            if (isStray) {
                shown.append("\\x").append(HexFormat.of().toHexDigits(in.get()));
            }
        }
        return shown.toString();
    }

    /** Whoever sends a file chooses its name. */
    static String printable(Path file) {
        return printable(file.toString());
    }

    static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    static String memberNames(Roster roster, List<Integer> members) {
        return members.stream().sorted().map(roster::lastNameOf).collect(Collectors.joining(", "));
    }
}
