package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.roster.Names;

/** Closes a topic to all, lets its messages expire at once, and retires its name. It always takes a quorum. */
public record DeleteTopic(String topic) implements Change {
    static final int TYPE = 16;

    public DeleteTopic {
        Names.require(topic);
    }

    @Override
    public String subject() {
        return "topic " + topic;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        // A member's apps know no other topic for their positions, and the name could never come back (P8).
        if (catalog.roster().memberNames().stream()
                .anyMatch(member -> topic.equals(TopicCreationRules.registersOf(member))
                        || topic.equals(TopicCreationRules.briefRegistersOf(member)))) {
            return ChangeEffect.impossible("that member's apps could never save a position again without '" + topic
                    + "'. A shorter retention frees its space");
        }
        return catalog.withTopic(
                topic,
                found -> ChangeEffect.of(
                        null,
                        List.of(new Difference(
                                subject(), "owned by " + found.owner() + ", with all its messages", null)),
                        () -> {
                            catalog.change(topic, Topic::deleted);
                            catalog.rowStock().onDeleted(topic);
                        }));
    }

    static DeleteTopic read(ByteReader in) {
        in.skip(1);
        return new DeleteTopic(in.string(Names.MAX_LENGTH));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic);
    }
}
