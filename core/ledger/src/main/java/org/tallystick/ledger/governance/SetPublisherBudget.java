package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Names;

/**
 * Sets how many publisher IDs each member's apps may have in each of a topic's partitions. Every node pays for them with memory,
 * so it takes a quorum. Lowering it removes no row: it only keeps new IDs out.
 */
public record SetPublisherBudget(String topic, int budget) implements Change {
    static final int TYPE = 25;

    public SetPublisherBudget {
        Names.require(topic);
        MalformedException.require(
                budget >= 2 && budget <= Limits.MAX_ROWS_PER_MEMBER,
                "a budget is 2 to " + Limits.MAX_ROWS_PER_MEMBER + " publisher IDs");
    }

    @Override
    public String subject() {
        return "publisher IDs of each member in each partition of topic " + topic;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        PublisherRules rules = catalog.publisherRules();
        long height = catalog.head().height();
        return catalog.withTopic(
                topic,
                found -> ChangeEffect.of(
                        null,
                        List.of(new Difference(
                                subject(), Integer.toString(rules.budget(found, height)), Integer.toString(budget))),
                        () -> rules.setBudget(topic, budget, height)));
    }

    static SetPublisherBudget read(ByteReader in) {
        in.skip(1);
        return new SetPublisherBudget(in.string(Names.MAX_LENGTH), in.u32());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic).u32(budget);
    }
}
