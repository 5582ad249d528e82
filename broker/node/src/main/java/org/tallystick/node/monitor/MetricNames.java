package org.tallystick.node.monitor;

import io.micrometer.core.instrument.Meter;
import io.micrometer.prometheusmetrics.PrometheusNamingConvention;
import java.util.ResourceBundle;
import org.jspecify.annotations.Nullable;

/** What a meter is called in a scrape, and what its HELP line says. */
final class MetricNames extends PrometheusNamingConvention {
    private static final ResourceBundle MEANINGS = ResourceBundle.getBundle("org.tallystick.node.monitor.meanings");

    @Override
    public String name(String name, Meter.Type type, @Nullable String unit) {
        boolean isStandard = name.startsWith("jvm.") || name.startsWith("process.");
        return super.name(isStandard ? name : "tallystick." + name.replace('-', '.'), type, unit);
    }

    @Nullable
    String meaningOf(Meter.Id id) {
        String key = id.getConventionName(this).replaceAll("^tallystick_|_seconds$", "");
        return MEANINGS.containsKey(key) ? MEANINGS.getString(key) : id.getDescription();
    }
}
