package org.gngtree.formats.storage;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The objects of an S3 endpoint, with key prefixes as directories. A listing also answers for all longer prefixes. */
final class S3FileTree implements FileTree {
    private final S3Client client;
    private final Set<String> listedPrefixes = new HashSet<>();
    private final NavigableMap<String, S3Object> objects = new TreeMap<>();

    S3FileTree(S3Client client) {
        this.client = client;
    }

    @Override
    public boolean isFile(String location) throws IOException {
        return !location.endsWith("/") && listObjects(location).containsKey(location);
    }

    @Override
    public boolean isAccessibleFile(String location) throws IOException {
        try {
            client.describeObject(location);
            return true;
        } catch (SourceException.AccessDenied | SourceException.NotFound _) {
            return false;
        }
    }

    @Override
    public boolean isDirectory(String directory) throws IOException {
        return !listObjects(directory).isEmpty();
    }

    @Override
    public List<String> listFiles(String directory, String namePrefix, int depth) throws IOException {
        return listObjects(directory + namePrefix).keySet().stream()
                .filter(location -> !location.endsWith("/"))
                .map(location -> location.substring(directory.length()))
                .toList();
    }

    @Override
    public List<String> listAncestors(String location) {
        return IntStream.range(S3Client.URL_PREFIX.length(), location.length())
                .filter(index -> location.charAt(index) == '/')
                .mapToObj(index -> location.substring(0, index + 1))
                .toList();
    }

    @Override
    public InputFile describeFile(String location) throws IOException {
        S3Object object = listObjects(location).get(location);
        if (object == null) {
            throw new IOException(location + ": matches no vector file");
        }
        return object;
    }

    private static boolean hasKey(String location) {
        return location.indexOf('/', S3Client.URL_PREFIX.length()) >= 0;
    }

    private Map<String, S3Object> listObjects(String prefix) throws IOException {
        if (hasKey(prefix)
                && IntStream.rangeClosed(0, prefix.length())
                        .noneMatch(length -> listedPrefixes.contains(prefix.substring(0, length)))) {
            client.listObjects(prefix).forEach(object -> objects.put(object.location(), object));
            listedPrefixes.add(prefix);
        }
        return objects.subMap(prefix, prefix + Character.MAX_VALUE);
    }
}
