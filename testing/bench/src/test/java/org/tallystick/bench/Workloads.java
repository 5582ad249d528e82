package org.tallystick.bench;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.Schedule;
import org.tallystick.bench.workload.WorkloadParser;

/** Small workloads for tests. */
public final class Workloads {
    private Workloads() {}

    /** A stream named "s" with the given keys, in a run of 100 s with a warm-up of 10 s and a timeout of 5 s. */
    public static String yaml(String streamKeys, String moreKeys) {
        return "{seed: 1, seconds: 100, warmup: 10, timeout: 5, streams: [{name: s, " + streamKeys + "}], " + moreKeys
                + "}";
    }

    public static RunLayout layout(String streamKeys) {
        return new RunLayout(WorkloadParser.parse(yaml(streamKeys, "")));
    }

    public static List<PlannedMessage> messages(RunLayout layout) {
        var messages = new ArrayList<PlannedMessage>();
        for (PublisherPlan publisher : layout.publishers()) {
            Schedule schedule = layout.scheduleOf(publisher);
            for (PlannedMessage next = schedule.next(); next != null; next = schedule.next()) {
                messages.add(next);
            }
        }
        return messages;
    }
}
