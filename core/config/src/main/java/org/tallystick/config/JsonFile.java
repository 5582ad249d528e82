package org.tallystick.config;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Function;

/** Reads a JSON file strictly, and writes one so that a crash leaves either the old file or the new. */
public final class JsonFile {
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** Of every kind of file. One without a version is taken to have this one. */
    private static final int VERSION = 1;

    private JsonFile() {}

    /** @param kind what the file should be, for error messages: "roster", for instance */
    public static <T> T read(Path file, String kind, Function<JsonSection, T> parse) {
        String where = "The " + kind + " " + file;
        try {
            return JsonSection.parse(JSON.readTree(Files.readAllBytes(file)), file, where, "", in -> {
                requireKnownVersion(in);
                return parse.apply(in);
            });
        } catch (NoSuchFileException e) {
            throw new ConfigException(where + " does not exist. Check the path.", e);
        } catch (JsonProcessingException e) {
            // Jackson's own message quotes the text, which may be a secret key.
            JsonLocation at = e.getLocation();
            String position = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
            throw new ConfigException(where + " is not valid JSON, or repeats a setting," + position + ".");
        } catch (IOException e) {
            throw new ConfigException(where + " cannot be read: " + e, e);
        }
    }

    /** For a file of one of several kinds. Read it properly once the kind is known. */
    public static ObjectNode readUnchecked(Path file, String kind) {
        return read(file, kind, JsonSection::whole);
    }

    private static void requireKnownVersion(JsonSection in) {
        int version = in.integer("version", 0, Integer.MAX_VALUE, VERSION);
        if (version != VERSION) {
            throw in.wrong(
                    "version",
                    "is " + version + ", and this release reads only version " + VERSION
                            + ". Use the release that wrote it. Do not edit the number");
        }
    }

    public static ObjectNode newObject() {
        return JSON.createObjectNode();
    }

    public static void write(Path file, ObjectNode content) {
        write(file, content, AtomicFile.FOR_ALL);
    }

    /** Only the file's owner can read it, from the moment that it exists. */
    public static void writeSecret(Path file, ObjectNode content) {
        write(file, content, AtomicFile.FOR_OWNER);
    }

    /** How {@code file} should name {@code target}, so that their folder can be moved. */
    public static String relative(Path file, Path target) {
        return folderOf(file).relativize(target.toAbsolutePath().normalize()).toString();
    }

    static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
    }

    private static void write(Path file, ObjectNode content, String permissions) {
        try {
            String text = newObject().put("version", VERSION).setAll(content).toPrettyString() + "\n";
            AtomicFile.write(file, text.getBytes(StandardCharsets.UTF_8), permissions);
        } catch (IOException e) {
            throw new ConfigException("Cannot write " + file + ": " + e, e);
        }
    }
}
