package org.tallystick.node.work;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallystick.ledger.roster.Roster;

/**
 * How a node's meters are tagged, and how they appear in a status report. Every report and every scrape returns all of them, so
 * no name or tag may hold anything that a client chooses.
 */
public final class Meters {
    /** The tag that names a release. In a status report its value ends the counter's name. */
    public static final String VERSION = "version";

    private static final String PEER = "peer";

    private static final Pattern PEER_LABEL = Pattern.compile("(?<=[{,]" + PEER + "=\")[0-9]+");

    private Meters() {}

    /** The tags of a meter that is about one member. Tags never change, so they hold its seat, which may pass to another member. */
    public static Tags about(int member) {
        return Tags.of(PEER, Integer.toString(member));
    }

    /** A scrape in which each seat bears the name that this roster gives it. */
    public static String withNames(String scrape, Roster roster) {
        return PEER_LABEL
                .matcher(scrape)
                .replaceAll(seat -> Matcher.quoteReplacement(roster.memberName(Integer.parseInt(seat.group()))));
    }

    /** The counters of docs/reference/metrics.md: whole numbers, with the unit of time and the member's number in the name. Histograms are left out, and so are gauges whose value is not known. */
    public static Map<String, Long> counters(MeterRegistry meters) {
        var counters = new TreeMap<String, Long>();
        meters.forEachMeter(meter -> {
            if (!(meter instanceof Timer)) {
                add(meter.getId(), meter.measure().iterator().next().getValue(), counters);
            }
        });
        return counters;
    }

    private static void add(Meter.Id id, double value, Map<String, Long> counters) {
        if (Double.isNaN(value)) {
            return;
        }
        String name = id.getName();
        String peer = id.getTag(PEER);
        String version = id.getTag(VERSION);
        if (name.equals("clock")) {
            counters.put("clock.millis", Math.round(value * 1e3));
        } else if (version != null) {
            counters.put(name + "." + version.replaceAll("[^A-Za-z0-9._-]", "_"), Math.round(value));
        } else if ("seconds".equals(id.getBaseUnit())) {
            counters.put(name + "-micros", Math.round(value * 1e6));
        } else if (peer == null || id.getType() == Meter.Type.COUNTER) {
            // Counts about single members also show as their sum.
            counters.merge(name, Math.round(value), Long::sum);
        }
        if (peer != null) {
            counters.put(name + "." + peer, Math.round(value));
        }
    }
}
