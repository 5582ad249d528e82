package org.tallystick.cli;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.Names;

/** Checks a command's topic and partition before any work starts. */
final class TopicArguments {
    private TopicArguments() {}

    static Topic find(TallyClient client, String name, @Nullable Integer partition) {
        Names.require(name);
        Topic topic = client.topic(name).join();
        if (partition != null && partition >= topic.partitionCount()) {
            // One member may have missed a growth. This call denies a partition only on a quorum's word.
            client.placementOf(new TopicPartition(name, partition)).join();
            return client.topic(name).join();
        }
        if (partition != null && partition < 0) {
            throw new CommandException("The topic " + name + " has no partition " + partition
                    + ". Its partitions are 0 to " + (topic.partitionCount() - 1) + ".");
        }
        return topic;
    }
}
