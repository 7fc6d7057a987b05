package org.gngtree.formats.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.gngtree.api.ExportDirectory;
import org.jspecify.annotations.Nullable;

/** The objects below one key prefix. S3 makes each write atomic and durable. */
public final class S3ExportDirectory implements ExportDirectory {
    private final S3Client client;
    private final String prefix;

    /** {@code location} is {@code s3://BUCKET[/PREFIX]}. */
    public S3ExportDirectory(String location, @Nullable S3Access access) throws IOException {
        client = InputLocations.createClient(location, access);
        prefix = location.endsWith("/") ? location : location + "/";
        if (!prefix.matches("s3://[^/]+/.*")) {
            throw new SourceException.InvalidLocation(location + ": expected s3://BUCKET/PREFIX");
        }
    }

    @Override
    public String getLocation() {
        return prefix;
    }

    /** Omits the empty object with which some tools mark a directory. */
    @Override
    public List<String> listNames() throws IOException {
        return client.listObjects(prefix).stream()
                .map(object -> object.location().substring(prefix.length()))
                .filter(name -> !name.isEmpty())
                .toList();
    }

    @Override
    public Optional<byte[]> readFile(String name, LongConsumer sizeCheck) throws IOException {
        try {
            S3Object object = client.describeObject(prefix + name);
            int size = ExportDirectory.checkSize(object.location(), object.size(), sizeCheck);
            return Optional.of(size == 0 ? new byte[0] : client.readRange(object, 0, size));
        } catch (SourceException.NotFound _) {
            return Optional.empty();
        }
    }

    @Override
    public void writeFile(String name, byte[] contents) throws IOException {
        client.putObject(prefix + name, contents);
    }

    @Override
    public void createFile(String temporaryName, byte[] contents) throws IOException {
        writeFile(temporaryName, contents);
    }

    @Override
    public void renameFile(String temporaryName, String name) throws IOException {
        if (!client.copyObject(prefix + temporaryName, prefix + name)) {
            writeFile(name, requireFile(temporaryName));
        }
        deleteFile(temporaryName);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        client.deleteObject(prefix + name);
    }
}
