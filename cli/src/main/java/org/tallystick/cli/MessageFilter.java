package org.tallystick.cli;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import picocli.CommandLine.Option;

/** What {@code tally find} looks for. A message must have all of it, byte for byte. */
final class MessageFilter {
    @Option(names = "--key", paramLabel = "KEY", description = "Its key is exactly this.")
    private @Nullable String key;

    @Option(
            names = "--header",
            paramLabel = "NAME[=VALUE]",
            description = "It has this header, with this value if one is given. May be repeated.")
    private List<String> headers = new ArrayList<>();

    @Option(names = "--contains", paramLabel = "TEXT", description = "Its value has this text. May be repeated.")
    private List<String> texts = new ArrayList<>();

    Predicate<Content> toPredicate() {
        var tests = new ArrayList<Predicate<Content>>();
        if (key != null) {
            byte[] wanted = key.getBytes(StandardCharsets.UTF_8);
            tests.add(content -> Arrays.equals(content.key(), wanted));
        }
        for (String given : headers) {
            String[] parts = given.split("=", 2);
            Predicate<Header> isWanted =
                    parts.length == 1 ? header -> header.name().equals(given) : Header.of(parts[0], parts[1])::equals;
            tests.add(content -> content.headers().stream().anyMatch(isWanted));
        }
        for (String text : texts) {
            String wanted = byteForByte(text.getBytes(StandardCharsets.UTF_8));
            tests.add(content ->
                    content.value() != null && byteForByte(content.value()).contains(wanted));
        }
        return tests.stream()
                .reduce(Predicate::and)
                .orElseThrow(() -> new CommandException("Say what to look for, with --key, --header or --contains."));
    }

    /** One character for each byte, so that a value need not be UTF-8, and the JDK's fast search can be used. */
    private static String byteForByte(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
