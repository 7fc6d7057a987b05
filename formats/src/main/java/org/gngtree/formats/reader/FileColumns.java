package org.gngtree.formats.reader;

import java.util.List;

/**
 * What an open file supplies.
 *
 * @param vectorNames the vector columns of the schema after this file; empty if the axes have no names
 * @param defaultScalarNames the column of each axis if the vector is all remaining columns by default, and otherwise empty
 * @param omittedNames the columns that are neither read nor ignored by an option
 * @param namesInFileOrder the vector columns in the order in which a table has them
 */
public record FileColumns(
        List<String> vectorNames,
        ValueColumns values,
        List<String> defaultScalarNames,
        List<String> omittedNames,
        List<String> namesInFileOrder) {
    /** Describes a matrix. */
    public FileColumns(List<String> vectorNames, ValueColumns values, List<String> omittedNames) {
        this(vectorNames, values, List.of(), omittedNames, vectorNames);
    }
}
