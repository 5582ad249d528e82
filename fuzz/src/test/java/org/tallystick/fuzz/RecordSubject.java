package org.tallystick.fuzz;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.AddGroup;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.ChainHead;

/** What any publisher can put in the log, which every reader must survive, and a subscriber's saved position. */
final class RecordSubject implements Subject {
    private static final int CONTENT = 0;
    private static final int COMMAND = 1;
    private static final int POSITION = 2;

    @Override
    public List<byte[]> seeds() {
        byte[] text = "release container 4711; ".repeat(12).getBytes(StandardCharsets.UTF_8);
        var content =
                new Content(new byte[] {1}, text, List.of(Header.of("port", "north"), new Header("empty", null)), 5L);
        var seeds = new ArrayList<byte[]>();
        for (Compression compression : Compression.values()) {
            seeds.add(Subject.choosing(CONTENT, content.encode(compression)));
        }
        seeds.add(Subject.choosing(COMMAND, new CreateTopic("releases", 3).encode()));
        var head = new ChainHead(1, 2, 3, 4, 1, new Digest(1, 2, 3, 4));
        seeds.add(Subject.choosing(POSITION, new Position(new TopicPartition("releases", 0), 2, head).encode()));
        return seeds;
    }

    @Override
    public void run(byte[] input) {
        byte[] bytes = Subject.restOf(input);
        try {
            switch (Subject.choiceOf(input, 3)) {
                case CONTENT -> Content.decode(bytes);
                case COMMAND ->
                    Decoding.strictly(bytes, bytes.length > 0 && bytes[0] == 2 ? AddGroup::read : CreateTopic::read);
                default ->
                    Subject.require(Arrays.equals(Position.decode(bytes).encode(), bytes), "a position has two forms");
            }
        } catch (MalformedException expected) {
            // The one promised way to fail.
        }
    }
}
