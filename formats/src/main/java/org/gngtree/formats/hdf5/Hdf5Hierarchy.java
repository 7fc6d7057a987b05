package org.gngtree.formats.hdf5;

import io.jhdf.Superblock;
import io.jhdf.SymbolTableEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.gngtree.formats.hdf5.Hdf5Object.MessageType;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;

/** Finds the datasets of an HDF5 file by their paths. */
final class Hdf5Hierarchy {
    private static final String DEFAULT_DATASET = "train";

    /** HDF5's own default limit. */
    private static final int MAX_SOFT_LINK_COUNT = 16;

    private final String location;
    private final Hdf5Storage storage;
    private final Hdf5Object root;

    /** An element of a path. One that the user typed matches in any letter case. */
    private record PathElement(String name, boolean isTyped) {}

    private record Group(String pathPrefix, Hdf5Object object) {}

    Hdf5Hierarchy(String location, Hdf5Storage storage) {
        this.location = location;
        this.storage = storage;
        long rootAddress = storage.getSuperblock() instanceof Superblock.SuperblockV0V1 superblock
                ? new SymbolTableEntry(
                                storage, superblock.getRootGroupSymbolTableAddress() - storage.getUserBlockSize())
                        .getObjectHeaderAddress()
                : ((Superblock.SuperblockV2V3) storage.getSuperblock()).getRootGroupObjectHeaderAddress();
        root = new Hdf5Object(storage, rootAddress);
    }

    /** Returns the path of the dataset that holds the vectors: the selected one, {@code train} or the only matrix. */
    String selectMatrixPath(List<String> selectedPaths, ReadOptions options) throws InvalidVectorFileException {
        String path = findMatrixPath(selectedPaths, options);
        if (isPandasStore(resolvePath(path).getLast())) {
            throw new InvalidVectorFileException(
                    location,
                    "'" + path + "' was written by pandas' to_hdf, whose columns and index are not read;"
                            + " save it with to_parquet or to_csv");
        }
        return path;
    }

    private String findMatrixPath(List<String> selectedPaths, ReadOptions options) throws InvalidVectorFileException {
        if (selectedPaths.size() > 1) {
            throw new InvalidVectorFileException(location, "--vector-column must name one HDF5 dataset");
        } else if (!selectedPaths.isEmpty()) {
            return selectedPaths.getFirst();
        }
        List<String> rootNames = listNames(Hdf5Link.listLinks(root));
        if (ColumnNames.indexOfName(rootNames, DEFAULT_DATASET) >= 0
                && !isIgnored(DEFAULT_DATASET, options)
                && canHoldVectors(resolvePath(DEFAULT_DATASET).getLast())) {
            return DEFAULT_DATASET;
        }
        List<String> candidates = isPandasStore(root) ? List.of("/") : listCandidates(options);
        if (candidates.isEmpty()) {
            throw new InvalidVectorFileException(
                    location,
                    "has no dataset of the shape (row count, dimension); its root group holds "
                            + ColumnNames.formatNames(rootNames));
        } else if (candidates.size() > 1) {
            throw new InvalidVectorFileException(
                    location,
                    "has no matrix '" + DEFAULT_DATASET + "', so --vector-column must name one of "
                            + ColumnNames.formatNames(candidates));
        }
        return candidates.getFirst();
    }

    /** Returns the root group, each group on the way, and last the object at {@code path}. */
    List<Hdf5Object> resolvePath(String path) throws InvalidVectorFileException {
        List<Hdf5Object> objects = new ArrayList<>(List.of(root));
        Deque<PathElement> elements = new ArrayDeque<>(splitPath(path, /* isTyped= */ true));
        int softLinkCount = 0;
        while (!elements.isEmpty()) {
            switch (findLink(objects.getLast(), elements.removeFirst(), path)) {
                case Hdf5Link.Hard link -> objects.add(new Hdf5Object(storage, link.address()));
                case Hdf5Link.Soft link -> {
                    if (++softLinkCount > MAX_SOFT_LINK_COUNT) {
                        throw new InvalidVectorFileException(
                                location, "'" + path + "' passes more than " + MAX_SOFT_LINK_COUNT + " soft links");
                    }
                    splitPath(link.path(), /* isTyped= */ false).reversed().forEach(elements::addFirst);
                    if (link.path().startsWith("/")) {
                        objects.add(root);
                    }
                }
                case Hdf5Link.External _ ->
                    throw new InvalidVectorFileException(
                            location,
                            "'" + path + "' is an external link to another file, which is not followed;"
                                    + " import the file that holds the dataset");
            }
        }
        return objects;
    }

    /** Returns the paths of the other links in each group on the way to {@code path}. */
    List<String> listSiblingPaths(String path) throws InvalidVectorFileException {
        List<String> paths = new ArrayList<>();
        String prefix = "";
        for (PathElement element : splitPath(path, /* isTyped= */ true)) {
            List<String> names =
                    listNames(Hdf5Link.listLinks(resolvePath(prefix).getLast()));
            int index = ColumnNames.indexOfName(names, element.name);
            for (int other = 0; other < names.size(); other++) {
                if (other != index) {
                    paths.add(prefix + names.get(other));
                }
            }
            prefix += element.name + "/";
        }
        return paths;
    }

    /** Returns whether {@code path} names a link, whose target need not be readable. */
    boolean hasLink(String path) {
        int nameOffset = path.lastIndexOf('/') + 1;
        try {
            Hdf5Object group = resolvePath(path.substring(0, nameOffset)).getLast();
            return ColumnNames.indexOfName(listNames(Hdf5Link.listLinks(group)), path.substring(nameOffset)) >= 0;
        } catch (InvalidVectorFileException _) {
            return false;
        }
    }

    private Hdf5Link findLink(Hdf5Object group, PathElement element, String path) throws InvalidVectorFileException {
        List<Hdf5Link> links = Hdf5Link.listLinks(group);
        List<String> names = listNames(links);
        int index =
                element.isTyped ? ColumnNames.findColumn(location, names, element.name) : names.indexOf(element.name);
        if (index < 0) {
            throw new InvalidVectorFileException(
                    location, "'" + path + "' is a soft link whose target '" + element.name + "' does not exist");
        }
        return links.get(index);
    }

    /** Lists each matrix and pandas store once, and each external link, whose target may be one. A soft link adds no object. */
    private List<String> listCandidates(ReadOptions options) {
        List<String> paths = new ArrayList<>();
        Set<Long> visitedAddresses = new HashSet<>(Set.of(root.getAddress()));
        Queue<Group> groups = new ArrayDeque<>(List.of(new Group("", root)));
        while (!groups.isEmpty() && paths.size() <= ColumnNames.MAX_LISTED_NAME_COUNT) {
            Group group = groups.remove();
            for (Hdf5Link link : Hdf5Link.listLinks(group.object)) {
                String path = group.pathPrefix + link.name();
                if (isIgnored(path, options)) {
                    continue;
                }
                if (link instanceof Hdf5Link.External) {
                    paths.add(path);
                } else if (link instanceof Hdf5Link.Hard hardLink && visitedAddresses.add(hardLink.address())) {
                    Hdf5Object object = new Hdf5Object(storage, hardLink.address());
                    if (canHoldVectors(object) || isPandasStore(object)) {
                        paths.add(path);
                    } else if (!object.isDataset()) {
                        groups.add(new Group(path + "/", object));
                    }
                }
            }
        }
        return paths;
    }

    /** Includes the shape (n, 1, d) and a column of arrays, so that no other matrix is imported in their place. */
    private static boolean canHoldVectors(Hdf5Object object) {
        if (!object.isDataset()) {
            return false;
        }
        long[] shape = object.readDataSpace().getDimensionsAsLong();
        return shape.length == 1
                ? Hdf5Types.isArray(object.requireMessage(MessageType.DATATYPE))
                : shape.length > 1
                        && Arrays.stream(shape)
                                        .skip(1)
                                        .filter(length -> length > 1)
                                        .count()
                                <= 1;
    }

    /** The matrices in such a group are blocks of columns with one dtype, or the index of a PyTables table. */
    private static boolean isPandasStore(Hdf5Object object) {
        return !object.isDataset()
                && !Hdf5Attributes.listStrings(object, "pandas_type").isEmpty();
    }

    private static boolean isIgnored(String path, ReadOptions options) {
        return ColumnNames.indexOfName(options.ignoredColumns(), path) >= 0;
    }

    private static List<String> listNames(List<Hdf5Link> links) {
        return links.stream().map(Hdf5Link::name).toList();
    }

    private static List<PathElement> splitPath(String path, boolean isTyped) {
        return Arrays.stream(path.split("/", -1))
                .filter(name -> !name.isEmpty() && !name.equals("."))
                .map(name -> new PathElement(name, isTyped))
                .toList();
    }
}
