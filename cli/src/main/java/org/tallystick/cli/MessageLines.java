package org.tallystick.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.recovery.Rescue;

/** A message as one line of output. Whatever its publisher wrote, it cannot pass for two. */
final class MessageLines {
    static final String UNDECODABLE = "undecodableBase64";
    static final ObjectMapper JSON = new ObjectMapper();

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

    static byte[] json(Message message, boolean checksSignature, boolean isTerminal) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("topic", message.topic())
                .put("partition", message.partition())
                .put("offset", message.offset())
                .put("time", Instant.ofEpochMilli(message.timeMillis()).toString());
        putPublisher(json, message.publisherMember(), message.publisher(), message.sequence());
        putContent(json, message.content());
        if (!message.isDecodable()) {
            json.put(UNDECODABLE, message.plainRecord());
        }
        json.put("chainHash", message.chainHash().toString()).put("possiblyStale", message.possiblyStale());
        if (checksSignature) {
            json.put("signed", message.isSigned());
        }
        // JSON escapes only the controls of ASCII.
        return (isTerminal ? SafeText.printable(json.toString()) : json.toString()).getBytes(StandardCharsets.UTF_8);
    }

    static ObjectNode json(ProvenMessage message) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("topic", message.place().topic())
                .put("partition", message.place().partition())
                .put("offset", message.offset())
                .put("time", Instant.ofEpochMilli(message.batch().timeMillis()).toString());
        putPublisher(json, message.member(), message.publisher(), message.sequence());
        putContent(json, message);
        return json.put("chainHash", message.batch().hash().toString()).put("signed", message.isSigned());
    }

    static void putContent(ObjectNode json, ProvenMessage message) {
        if (message.isSealed()) {
            json.put("encrypted", true);
        } else {
            putRecord(json, message.record());
        }
    }

    /** One record of a rescued slice. It names no topic, since the proof of that may be lost. */
    static ObjectNode json(Rescue.Found found, int index, byte[] record, Roster roster) {
        BatchHeader batch = found.batch();
        Slice slice = found.slice();
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("partitionId", batch.partition())
                .put("offset", found.firstOffset() + index)
                .put("time", Instant.ofEpochMilli(batch.timeMillis()).toString());
        String member = roster.memberNameIn(Math.min(batch.epoch(), roster.epoch()), slice.member());
        putPublisher(json, member, slice.publisher(), slice.firstSequence() + index);
        json.put("certified", found.isCertified());
        putRecord(json, record);
        if (SealedRecord.isSealed(record)) {
            json.put(SealedLines.ORIGIN, RecordOrigin.of(slice.header(), index).encode());
        }
        return json;
    }

    static void putRecord(ObjectNode json, byte[] record) {
        try {
            putContent(json, Content.decode(record));
        } catch (MalformedException undecodable) {
            json.put(UNDECODABLE, record);
        }
    }

    private static void putPublisher(ObjectNode json, String member, PublisherId publisher, long sequence) {
        json.putObject("publisher")
                .put("member", member)
                .put("app", publisher.app().name())
                .put("key", publisher.app().keys().signing().toString())
                // As text, since JSON's readers round numbers above 2^53.
                .put("instance", Long.toString(publisher.instance()))
                .put("sequence", sequence);
    }

    private static void putContent(ObjectNode json, Content content) {
        putBytes(json, "key", content.key());
        putBytes(json, "value", content.value());
        ArrayNode headers = json.putArray("headers");
        for (Header header : content.headers()) {
            putBytes(headers.addObject().put("name", header.name()), "value", header.value());
        }
        if (content.timestampMillis() != null) {
            json.put("timestampMillis", content.timestampMillis().toString());
        }
    }

    private static void putBytes(ObjectNode json, String name, byte @Nullable [] bytes) {
        if (bytes == null) {
            json.putNull(name);
        } else {
            SafeText.utf8(bytes).ifPresentOrElse(text -> json.put(name, text), () -> json.put(name + "Base64", bytes));
        }
    }
}
