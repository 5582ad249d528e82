package org.tallystick.ledger.governance;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Names;

/**
 * A record of the governance log by which an app opens a motion to delete one of its member's topics. It is nobody's vote. The motion
 * passes only with a quorum that includes that member.
 */
public record DeletionRequest(String topic) implements Encodable {
    static final int TYPE = 41;

    private static final Duration VALIDITY = Duration.ofDays(14);

    public DeletionRequest {
        Names.require(topic);
    }

    /** Why the app may not ask for this, or null if it may. */
    public @Nullable String objectionTo(AppId app, Catalog catalog) {
        if (!catalog.has(LevelRule.DELETION_REQUESTS)) {
            return "it is no governance command";
        }
        String objection = new DeleteTopic(topic).effectOn(catalog).objection();
        if (objection != null) {
            return objection;
        }
        String owner = catalog.topic(topic).orElseThrow().owner();
        return catalog.roster().memberNames().indexOf(owner) == app.member()
                ? TopicCreationRules.objectionToCreator(app, catalog)
                : "the topic belongs to " + owner + ". Any member can ask a quorum with `tally propose delete-topic`";
    }

    Motion motionOf(AppId app, ChainHead head) {
        return new Motion(
                app.member(),
                head.height(),
                head.timeMillis() + VALIDITY.toMillis(),
                "",
                List.of(new DeleteTopic(topic)));
    }

    static DeletionRequest read(ByteReader in) {
        in.skip(1);
        return new DeletionRequest(in.string(Names.MAX_LENGTH));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic);
    }
}
