package org.tallystick.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.ProvenMessage;

/** Proven messages as JSON lines or as CSV. */
final class MessageFile {
    private static final List<String> COLUMNS = List.of(
            "topic",
            "partition",
            "offset",
            "time",
            "publisher",
            "key",
            "value",
            "headers",
            "timestampMillis",
            "signed",
            "encrypted",
            "keyBase64",
            "valueBase64",
            MessageLines.UNDECODABLE);

    /**
     * What ends a cell or a row in some locale: list separators other than the comma, controls and line ends. Quotes are no guard, since
     * a spreadsheet that expects another separator does not see them at the start of a cell.
     */
    private static final Pattern BREAK = Pattern.compile("[;\\x{60c}\\x{61b}\\p{Cc}\\p{Zl}\\p{Zp}]");

    private final OutputStream out;
    private final boolean isCsv;
    private final Path folder;
    private long count;
    private long sealed;

    /** @param folder where the parts wait */
    MessageFile(OutputStream out, boolean isCsv, Path folder) throws IOException {
        this.folder = folder;
        this.out = out;
        this.isCsv = isCsv;
        if (isCsv) {
            // Without the mark, spreadsheets guess the encoding.
            out.write(("\ufeff" + String.join(",", COLUMNS) + "\r\n").getBytes(StandardCharsets.UTF_8));
        }
    }

    static boolean isCsv(Path file) {
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (!name.endsWith(".csv") && !name.endsWith(".jsonl")) {
            throw new CommandException("Nothing was checked. The name after --messages must end in .jsonl or .csv.");
        }
        return name.endsWith(".csv");
    }

    Part newPart() {
        return new Part();
    }

    /** Closes the part. */
    void append(Part part) throws IOException {
        try (part) {
            if (part.spool != null) {
                part.out().flush();
                Channels.newInputStream(part.spool.position(0)).transferTo(out);
            }
            count += part.count;
            sealed += part.sealed;
        }
    }

    /** The messages of one file. They wait on the disk, so that files can be checked side by side and still come in order. */
    final class Part implements Closeable {
        private @Nullable FileChannel spool;
        private @Nullable OutputStream buffered;
        private long count;
        private long sealed;

        /** The spool has no name once it is open, so even a kill leaves nothing behind. */
        private OutputStream out() throws IOException {
            if (buffered == null) {
                spool = FileChannel.open(
                        Files.createTempFile(folder, ".part", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
                buffered = new BufferedOutputStream(Channels.newOutputStream(spool), 1 << 16);
            }
            return buffered;
        }

        void add(ProvenMessage message) throws IOException {
            ObjectNode json = MessageLines.json(message);
            if (isCsv) {
                json.put(
                        "publisher",
                        message.member() + "/" + message.publisher().app().name());
                out().write(row(json).getBytes(StandardCharsets.UTF_8));
            } else {
                out().write(MessageLines.JSON.writeValueAsBytes(json));
                out().write('\n');
            }
            count++;
            sealed += message.isSealed() ? 1 : 0;
        }

        @Override
        public void close() throws IOException {
            if (spool != null) {
                spool.close();
            }
        }
    }

    /** One line of CSV. A key or value that has to be shown with escapes is also given exactly, in its Base64 column. */
    static String row(ObjectNode message) {
        ObjectNode cells = message.objectNode().setAll(message);
        for (String column : List.of("key", "value")) {
            String text = message.path(column).asText();
            if (BREAK.matcher(text).find()) {
                cells.put(column + "Base64", text.getBytes(StandardCharsets.UTF_8));
            }
        }
        return COLUMNS.stream()
                .map(column -> cell(column, cells.path(column)))
                .collect(Collectors.joining(",", "", "\r\n"));
    }

    /** All text gets an apostrophe in front, since any word may be a date or a truth value in some language. */
    private static String cell(String column, JsonNode value) {
        if (value.isNull() || value.isMissingNode()) {
            return "";
        }
        String text = value.isArray() ? value.toString() : value.asText();
        if (value.isNumber() || value.isBoolean() || column.equals("time")) {
            return text;
        }
        String unbroken = BREAK.matcher(text)
                .replaceAll(
                        found -> Matcher.quoteReplacement(escapeOf(found.group().charAt(0))));
        return (text.isEmpty() ? "\"" : "\"'") + unbroken.replace("\"", "\"\"") + "\"";
    }

    /** As in JSON, so the headers stay JSON with the same meaning. */
    private static String escapeOf(char character) {
        return switch (character) {
            case '\n' -> "\\n";
            case '\r' -> "\\r";
            case '\t' -> "\\t";
            default -> "\\u" + HexFormat.of().toHexDigits(character);
        };
    }

    String summary() {
        return SafeText.count(count, "message")
                + (sealed == 0
                        ? ""
                        : String.format(Locale.ROOT, ", of which %,d are encrypted and came without a key", sealed));
    }
}
