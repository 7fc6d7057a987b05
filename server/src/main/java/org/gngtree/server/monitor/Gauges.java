package org.gngtree.server.monitor;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** Adds gauges of constant value to the registry of one scrape. {@code tags} alternates names and values. */
record Gauges(MeterRegistry registry) {
    void addValue(String name, String description, Number value, String... tags) {
        Gauge.builder(name, () -> value).description(description).tags(tags).register(registry);
    }

    void addFlag(String name, String description, boolean value, String... tags) {
        addValue(name, description, value ? 1 : 0, tags);
    }
}
