package org.tallystick.cli;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import picocli.CommandLine.Option;

/** The options of the commands that take a topic between two certified times. */
final class PeriodOptions {
    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "From this certified time on, such as 2027-01-31T09:00:00Z, the day 2027-01-31 in UTC, or"
                    + " 15m ago. Default: the oldest that is kept.")
    private TimeConverter.@Nullable Moment since;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Up to this time, which is left out. Default: now.")
    private TimeConverter.@Nullable Moment until;

    record Times(@Nullable Long sinceMillis, @Nullable Long untilMillis) {}

    boolean isGiven() {
        return since != null || until != null;
    }

    boolean isSinceAnAge() {
        return since != null && since.isAge();
    }

    Times at(TallyClient client, Topic topic) {
        Long sinceMillis = millisOf(since, client, topic);
        Long untilMillis = millisOf(until, client, topic);
        if (untilMillis != null && untilMillis <= Objects.requireNonNullElse(sinceMillis, 0L)) {
            throw new CommandException("Nothing was done, because --until must be later than --since.");
        }
        return new Times(sinceMillis, untilMillis);
    }

    private static @Nullable Long millisOf(TimeConverter.@Nullable Moment moment, TallyClient client, Topic topic) {
        return moment == null ? null : Math.clamp(moment.dateMillis(client, topic.groupOf(0)), 0, Retention.UNLIMITED);
    }
}
