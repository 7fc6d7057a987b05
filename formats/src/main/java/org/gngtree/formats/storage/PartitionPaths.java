package org.gngtree.formats.storage;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Parses the directories {@code NAME=VALUE}, to which Hive, Spark and Arrow move the partition columns of a table. */
public final class PartitionPaths {
    private static final Pattern DIRECTORY = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");

    private PartitionPaths() {}

    /** Returns the values by column name, from the outermost directory of {@code path}. A null is empty. */
    public static Map<String, String> parseValues(String path) {
        Map<String, String> values = new LinkedHashMap<>();
        DIRECTORY
                .matcher(path)
                .results()
                .forEach(match -> values.put(decodeText(match.group(1)), decodeText(match.group(2))));
        return values;
    }

    /** The writers use percent-encoding, in which a plus sign stands for itself. */
    private static String decodeText(String text) {
        return text.equals("__HIVE_DEFAULT_PARTITION__")
                ? ""
                : URLDecoder.decode(
                        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
