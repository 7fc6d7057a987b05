package org.gngtree.formats.storage;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Parses the directories {@code NAME=VALUE}, to which Hive, Spark and Arrow move the partition columns of a table. */
public final class PartitionPaths {
    private static final Pattern DIRECTORY = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");

    private PartitionPaths() {}

    /** Returns the values by column name, from the outermost directory of {@code path}. */
    public static Map<String, String> parseValues(String path) {
        Map<String, String> values = new LinkedHashMap<>();
        DIRECTORY.matcher(path).results().forEach(match -> values.put(match.group(1), match.group(2)));
        return values;
    }
}
