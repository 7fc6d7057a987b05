package org.gngtree.cluster.catalog;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a command, or a nullable field within one, that a feature level has introduced. Below that level the leader appends
 * no such command, and none in which the field has a value, because some nodes could not decode it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
public @interface SinceLevel {
    int value();
}
