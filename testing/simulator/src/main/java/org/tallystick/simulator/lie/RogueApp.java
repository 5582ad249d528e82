package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.tallystick.client.engine.route.Network.Receiver;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedConnection;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** A publisher with a real credential, which makes its own slices instead of using the client library. */
public final class RogueApp {
    private static final Receiver DEAF = new Receiver() {
        @Override
        public void onMessage(ToClient message) {}

        @Override
        public void onMalformed(String problem) {}

        @Override
        public void onClosed(String reason) {}
    };

    private final GroupContext context;
    private final SimulatedMembers.App app;
    private final Map<Integer, RogueApp> cousins = new HashMap<>();
    private final List<TagKey> tagKeys = new ArrayList<>();
    private int instances;

    RogueApp(GroupContext context) {
        this(context, 0, "rogue");
    }

    private RogueApp(GroupContext context, int issuer, String name) {
        this.context = context;
        app = context.founders().app(issuer, name);
    }

    /** Aardvark's attack, by an app of {@code issuer}: a bad signature, under tags that are right only for some members. */
    public void publishUnsigned(int issuer, int partition, int home, List<Integer> favoured) {
        RogueApp cousin = cousins.computeIfAbsent(issuer, _ -> new RogueApp(context, issuer, "cousin"));
        cousin.send(home, cousin.unsigned(partition, favoured::contains));
        context.world().record(Lie.TAGS_FOR_SOME_ON_A_BAD_SIGNATURE, "rogue");
    }

    /** Sends a well-signed slice whose tags are right only for some members. */
    public void publishWithBadTags(int partition, int home) {
        List<Integer> favoured = context.dice().someOf(context.founders().members(), 0.5);
        send(home, submission(instances++, partition, true, favoured::contains));
        context.world().record(Lie.BAD_TAGS, "rogue");
    }

    /** Sends each of two members other bytes under one sequence number. */
    public void publishTwoVersions(int partition, int home, int otherHome) {
        send(home, submission(instances, partition, true, _ -> true));
        send(otherHome, submission(instances++, partition, true, _ -> true));
        context.world().record(Lie.TWO_SLICES_WITH_ONE_NUMBER, "rogue");
    }

    /** For a lying member: a slice that only the members with a good tag can accept. */
    Submission unsigned(int partition, IntPredicate hasGoodTag) {
        Submission submission = submission(instances++, partition, false, hasGoodTag);
        context.messageRecord().addUnsigned(submission);
        return submission;
    }

    /** That of a new publisher. */
    SliceHeader newHeader(int partition, long firstSequence, Records records) {
        return headerOf(instances++, partition, firstSequence, records);
    }

    /** A valid slice, which anybody may now log. If the header names another app, it is a forgery. */
    Submission signed(SliceHeader header, Records records) {
        Submission submission = submission(header, records, true, _ -> true);
        if (header.publisher().app().equals(app.credential().app())) {
            context.messageRecord().add(submission);
        }
        return submission;
    }

    private void send(int home, Submission submission) {
        send(home, List.of(new ToNode.Publish(List.of(submission))));
    }

    void send(int home, List<ToNode> requests) {
        var connection = new SimulatedConnection(context, app.credential().app(), home, DEAF);
        requests.forEach(connection::send);
        context.world().after(World.SECOND, connection::close);
    }

    private Submission submission(int instance, int partition, boolean isSigned, IntPredicate hasGoodTag) {
        Records records = Records.of(List.of(context.dice().bytes(16)));
        return submission(headerOf(instance, partition, 0, records), records, isSigned, hasGoodTag);
    }

    private SliceHeader headerOf(int instance, int partition, long firstSequence, Records records) {
        var publisher = new PublisherId(app.credential().app(), instance);
        return new SliceHeader(publisher, partition, 0, firstSequence, records.count(), records.root());
    }

    private Submission submission(SliceHeader header, Records records, boolean isSigned, IntPredicate hasGoodTag) {
        Digest exchange = context.founders().roster().exchange();
        Authorship authorship = Authorship.sign(
                        isSigned ? exchange : records.root(),
                        app.credential(),
                        app.keys().signing(),
                        List.of(header))
                .getFirst();
        var slice = new Slice(header, authorship, records);
        Authenticator authenticator = Authenticator.of(tagKeys(), slice);
        for (int member : context.founders().members()) {
            if (!hasGoodTag.test(member)) {
                authenticator.tags()[member * TagKey.TAG_BYTES] ^= 1;
            }
        }
        return new Submission(slice, authenticator);
    }

    private List<TagKey> tagKeys() {
        if (tagKeys.isEmpty()) {
            Roster roster = context.founders().roster();
            for (NodeEntry node : roster.group(context.founders().group()).nodes()) {
                tagKeys.add(app.keys()
                        .agreement()
                        .agree(
                                node.keys().agreement(),
                                roster.exchange(),
                                app.credential().app())
                        .orElseThrow());
            }
        }
        return tagKeys;
    }
}
