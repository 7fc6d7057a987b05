package org.gngtree.system.fault;

/** Decides whether the scenarios marked {@link FullSuiteOnly} run. */
final class ScenarioSelection {
    static final String PROPERTY = "gngtree.faults.all";
    static final int MIN_CORE_COUNT = 8;

    private ScenarioSelection() {}

    static boolean isFullSuiteEnabled() {
        String value = System.getProperty(PROPERTY);
        return value == null
                ? Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT
                : Boolean.parseBoolean(value);
    }
}
