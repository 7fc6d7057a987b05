package org.gngtree.system.fault;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.condition.EnabledIf;

/**
 * Marks a scenario outside the subset that a machine with few cores runs by default. {@code run-tests} lists a skipped
 * test as opt-in if its reason starts with "System property".
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@EnabledIf(
        value = "org.gngtree.system.fault.ScenarioSelection#isFullSuiteEnabled",
        disabledReason = "System property [" + ScenarioSelection.PROPERTY + "] is false, which is the default below "
                + ScenarioSelection.MIN_CORE_COUNT + " cores")
@interface FullSuiteOnly {}
