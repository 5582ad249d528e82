package org.tallystick.ledger.governance;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.AppId;

/** Who may add partitions to which topic. */
public final class TopicGrowthRules {
    private TopicGrowthRules() {}

    /** What comes of the command as an app's own record. An objection says who could grant it. */
    public static ChangeEffect byApp(GrowTopic command, AppId app, Catalog catalog) {
        return ifPossible(command, catalog, (topic, growth) -> {
            if (catalog.roster().memberNames().indexOf(topic.owner()) != app.member()) {
                return ChangeEffect.impossible("it belongs to " + topic.owner() + byQuorum(catalog));
            }
            String objection = TopicCreationRules.objectionToCreator(app, catalog);
            if (objection != null) {
                return ChangeEffect.impossible(objection);
            }
            String reason = reasonForAQuorum(topic, growth, catalog);
            return reason == null
                    ? effectOf(topic, growth, catalog)
                    : ChangeEffect.impossible(reason + byQuorum(catalog));
        });
    }

    private static String byQuorum(Catalog catalog) {
        return ". " + MotionEffect.of(List.of(), catalog).whoCanGrant()
                + " can grow it: see `tally propose partitions`";
    }

    static ChangeEffect byMotion(GrowTopic command, Catalog catalog) {
        return ifPossible(command, catalog, (topic, growth) -> effectOf(topic, growth, catalog));
    }

    private static ChangeEffect ifPossible(
            GrowTopic command, Catalog catalog, BiFunction<Topic, Placement, ChangeEffect> effect) {
        if (command.level() > catalog.level()) {
            return ChangeEffect.impossible(
                    "the exchange has yet to reach level " + command.level() + " of the formats");
        }
        return catalog.withTopic(command.topic(), topic -> {
            String objection = objectionTo(command, topic, catalog);
            if (objection != null) {
                return ChangeEffect.impossible(objection);
            }
            return catalog.topicTable()
                    .place(command, topic)
                    .map(growth -> effect.apply(topic, growth))
                    .orElseGet(() -> ChangeEffect.impossible("those groups have no room for so many more partitions"));
        });
    }

    private static @Nullable String objectionTo(GrowTopic command, Topic topic, Catalog catalog) {
        TopicLayout planned = catalog.topicTable().planned(topic);
        if (TopicCreationRules.holdsRegisters(topic)) {
            return "a register is found by the number of its topic's partitions, so that can never change";
        }
        if (command.partitionCount() <= planned.partitionCount()) {
            return "its count of partitions is " + planned.partitionCount() + " already, and can only rise";
        }
        if (planned.placements().size() == GrowTopic.MAX_PLACEMENTS) {
            return "a topic can grow only " + (GrowTopic.MAX_PLACEMENTS - 1) + " times";
        }
        return NamedGroups.objectionTo(command.groups(), catalog);
    }

    private static ChangeEffect effectOf(Topic topic, Placement growth, Catalog catalog) {
        String where =
                catalog.roster().groups().size() == 1 ? "" : ", with the new ones in the groups " + growth.groups();
        return ChangeEffect.of(
                reasonForAQuorum(topic, growth, catalog) == null ? topic.owner() : null,
                List.of(new Difference(
                        "partitions of topic " + topic.name(),
                        Integer.toString(growth.firstIndex()),
                        growth.endIndex() + where)),
                () -> catalog.topicTable().add(growth, catalog.head().height()));
    }

    /** Why it is not the owner's own affair, or null. */
    private static @Nullable String reasonForAQuorum(Topic topic, Placement growth, Catalog catalog) {
        String owner = topic.owner();
        AppSet own = AppSet.of(owner);
        if (topic.isCommon()
                && !(topic.access().publishers().isWithin(own)
                        && topic.access().readers().isWithin(own))) {
            return "it has a common name and other members use it, who may rely on the order of its keys";
        }
        // P9: the quorum has allowed that much memory for so many partitions, and not for any number.
        if (catalog.publisherRules().isRaised(topic)) {
            return "a quorum has set its budget of publisher IDs, which each new partition would have too";
        }
        TopicTable counts = catalog.topicTable();
        String excess = TopicCreationRules.excessOfPartitions(
                counts.heldBy(owner).partitions() + growth.partitionCount(), owner, catalog);
        return excess != null ? excess : NamedGroups.excess(growth, owner, counts, catalog);
    }
}
