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
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.governance.AddGroup;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.SetAppRate;
import org.tallystick.ledger.governance.SetCreators;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;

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
        var motion = new Motion(
                1,
                2,
                3,
                "a reason",
                List.of(
                        new DeleteTopic("old"),
                        new SetAccess("releases", Right.READ, AppSet.of("customs", "port/cranes")),
                        new SetRetention("releases", Retention.DEFAULT),
                        new SetLimit(Limit.MEMBER_RATE, "port", 4096),
                        new SetAppRate("port", "cranes", 4096),
                        new SetCreators("port", AppSet.NOBODY),
                        new Revoke("port", "cranes", null)));
        var proposal = new OpenMotion(motion, new Signature(new byte[Signature.BYTES]));
        seeds.add(Subject.choosing(COMMAND, proposal.encode()));
        seeds.add(Subject.choosing(COMMAND, proposal.approval().encode()));
        var head = new ChainHead(1, 2, 3, 4, 1, new Digest(1, 2, 3, 4));
        seeds.add(Subject.choosing(POSITION, new Position(new TopicPartition("releases", 0), 2, head, 0).encode()));
        return seeds;
    }

    @Override
    public void run(byte[] input) {
        byte[] bytes = Subject.restOf(input);
        try {
            switch (Subject.choiceOf(input, 3)) {
                case CONTENT -> Content.decode(bytes);
                case COMMAND -> Decoding.strictly(bytes, RecordSubject::command);
                default ->
                    Subject.require(Arrays.equals(Position.decode(bytes).encode(), bytes), "a position has two forms");
            }
        } catch (MalformedException expected) {
            // The one promised way to fail.
        }
    }

    private static Encodable command(ByteReader in) {
        return switch (in.peekU16(0) >> 8) {
            case 2 -> AddGroup.read(in);
            case 3 -> OpenMotion.read(in);
            case 4 -> MotionVote.read(in);
            default -> CreateTopic.read(in);
        };
    }
}
