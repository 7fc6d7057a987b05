package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gngtree.system.history.Operation;

/** Checks that a value never decreases between operations that do not overlap in time. */
final class RealTimeOrder {
    private RealTimeOrder() {}

    /** Reports each reading that is lower than one that had completed before it was invoked. */
    static void checkMonotonic(List<Reading> readings, String subject, Property property, Report report) {
        List<Reading> byInvocation = new ArrayList<>(readings);
        byInvocation.sort(
                Comparator.comparingLong(reading -> reading.operation().invokedMicros()));
        List<Reading> byCompletion = new ArrayList<>(readings);
        byCompletion.sort(
                Comparator.comparingLong(reading -> reading.operation().completedMicros()));
        Reading highest = null;
        int completedCount = 0;
        for (Reading reading : byInvocation) {
            while (byCompletion.get(completedCount).operation().completedMicros()
                    < reading.operation().invokedMicros()) {
                Reading completed = byCompletion.get(completedCount++);
                if (highest == null || completed.value() >= highest.value()) {
                    highest = completed;
                }
            }
            if (highest != null && reading.value() < highest.value()) {
                report.addViolation(
                        property,
                        "%s decreased from %s %s to %s %s"
                                .formatted(
                                        subject,
                                        highest.value(),
                                        highest.operation().describeExchange(),
                                        reading.value(),
                                        reading.operation().describeExchange()));
            }
        }
    }

    /** A value in the reply of an operation. */
    record Reading(Operation operation, double value) {}
}
