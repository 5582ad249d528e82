package org.tallystick.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Message;

/** A message as one line of output. Whatever its publisher wrote, it cannot pass for two. */
final class MessageLines {
    private MessageLines() {}

    /** For a pipe or file, a line that was published comes out byte for byte. */
    static byte[] plain(Message message, boolean isTerminal) {
        byte[] value = message.value();
        if (isTerminal || value == null) {
            return SafeText.printable(value).getBytes(StandardCharsets.UTF_8);
        }
        var line = new ByteArrayOutputStream(value.length);
        int from = 0;
        for (int i = 0; i < value.length; i++) {
            if (value[i] == '\n') {
                line.write(value, from, i - from);
                line.writeBytes(new byte[] {'\\', 'n'});
                from = i + 1;
            }
        }
        line.write(value, from, value.length - from);
        return line.toByteArray();
    }

    static byte[] json(Message message, boolean isTerminal) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("topic", message.topic())
                .put("partition", message.partition())
                .put("offset", message.offset())
                .put("time", Instant.ofEpochMilli(message.timeMillis()).toString());
        json.putObject("publisher")
                .put("member", message.publisherMember())
                .put("app", message.publisherApp())
                .put("key", message.publisher().app().keys().signing().toString())
                // As text, since JSON's readers round numbers above 2^53.
                .put("instance", Long.toString(message.publisher().instance()))
                .put("sequence", message.sequence());
        putBytes(json, "key", message.key());
        putBytes(json, "value", message.value());
        ArrayNode headers = json.putArray("headers");
        for (Header header : message.headers()) {
            putBytes(headers.addObject().put("name", header.name()), "value", header.value());
        }
        if (!message.isDecodable()) {
            json.put("undecodableBase64", message.plainRecord());
        }
        json.put("chainHash", message.chainHash().toString()).put("possiblyStale", message.possiblyStale());
        // JSON escapes only the controls of ASCII.
        return (isTerminal ? SafeText.printable(json.toString()) : json.toString()).getBytes(StandardCharsets.UTF_8);
    }

    private static void putBytes(ObjectNode json, String name, byte @Nullable [] bytes) {
        if (bytes == null) {
            json.putNull(name);
        } else {
            SafeText.utf8(bytes).ifPresentOrElse(text -> json.put(name, text), () -> json.put(name + "Base64", bytes));
        }
    }
}
