"""Writes files in random layouts with h5py, pyarrow, pandas and NumPy, and records what each library reads back.

Usage: write_random_files.py DIRECTORY SEED COUNT

For each file NAME, the directory receives NAME.rows with the rows as little-endian float32, and cases.json lists the
import options, the shape, the labels and a description of the layout. File N depends only on the seed and on N.
"""

import json
import random
import sys
from dataclasses import asdict, dataclass, field
from pathlib import Path

import h5py
import hdf5plugin
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

FLOAT_TYPES = ["f2", "f4", "f4", "f8"]
INTEGER_TYPES = ["u1", "i1", "u2", "i2", "u4", "i4", "u8", "i8"]
LABEL_PARTS = ["print", "é", "\U0001f600", "\ufffd", 'a"b', "a,b", "a;b", "a b", "a\tb", "\\", "<i>", "x" * 90]
MAX_CHUNK_COUNT = 6000


@dataclass
class Case:
    name: str
    layout: list[str] = field(default_factory=list)
    vector_columns: list[str] = field(default_factory=list)
    label_column: str | None = None
    labels: list[str] = field(default_factory=list)
    row_count: int = 0
    dimension: int = 0


class Generator:
    """Draws the contents and the layout of one file."""

    def __init__(self, directory: Path, seed: int, index: int) -> None:
        self.random = random.Random(f"{seed}-{index}")
        self.values = np.random.default_rng([seed, index])
        self.directory = directory
        self.case = Case(f"{index:04d}")
        self.row_count = self.random.randint(1, self.random.choice([9, 300, 300, 3000]))
        self.dimension = self.random.randint(1, self.random.choice([4, 40, 200]))

    def choose_option(self, name, choices):
        choice = self.random.choice(choices)
        self.case.layout.append(f"{name}={choice!r}")
        return choice

    def choose_flag(self, name, probability=0.5):
        is_set = self.random.random() < probability
        if is_set:
            self.case.layout.append(name)
        return is_set

    def create_path(self, extension):
        self.case.name += extension
        return self.directory / self.case.name

    def draw_numbers(self, dtype, shape):
        """Few distinct values compress well and get a dictionary. Random ones make a writer skip its compression."""
        dtype = np.dtype(dtype)
        if self.random.random() < 0.3:
            return (self.values.integers(1, 9, shape) * (1.25 if dtype.kind == "f" else 1)).astype(dtype)
        if dtype.kind == "f":
            return self.values.normal(0, 50, shape).astype(dtype)
        limits = np.iinfo(dtype)
        return self.values.integers(limits.min, limits.max, shape, dtype.newbyteorder("="), True).astype(dtype)

    def draw_rows(self, dtypes, byte_orders=("",)):
        dtype = self.choose_option("dtype", [order + dtype for order in byte_orders for dtype in dtypes])
        return self.draw_numbers(dtype, (self.row_count, self.dimension))

    def draw_strings(self):
        return [f"{self.random.choice(LABEL_PARTS)}-{row}" for row in range(self.row_count)]

    def draw_label_array(self, kinds):
        kind = self.choose_option("labels", kinds)
        if kind == "integer":
            return self.draw_numbers(self.random.choice("<>") + self.random.choice(INTEGER_TYPES), self.row_count)
        strings = [label if self.random.random() < 0.95 else "" for label in self.draw_strings()]
        if kind == "bytes":
            return np.array([label.encode() for label in strings])
        return np.array(strings, h5py.string_dtype() if kind == "variable" else str)

    def record_contents(self, rows, labels):
        self.case.row_count, self.case.dimension = rows.shape
        rows.astype("<f4").tofile(self.directory / f"{self.case.name}.rows")
        if self.case.label_column is not None:
            self.case.labels = [label.decode() if isinstance(label, bytes) else str(label) for label in labels]


def choose_hdf5_filters(generator, data):
    compressions = {
        "none": {},
        "gzip": {"compression": "gzip"},
        "lzf": {"compression": "lzf"},
        "lz4": hdf5plugin.LZ4(generator.random.choice([0, 1000])),
        "bitshuffle": hdf5plugin.Bitshuffle(generator.random.choice([0, 64]), cname="none"),
        "bitshuffle-lz4": hdf5plugin.Bitshuffle(generator.random.choice([0, 64])),
        "bitshuffle-zstd": hdf5plugin.Bitshuffle(cname="zstd"),
    }
    # HDF5 does not configure the filters of variable-length strings, which the plugins require.
    is_variable = data.dtype.kind == "O"
    name = generator.choose_option("compression", list(compressions)[: 3 if is_variable else None])
    return {
        **compressions[name],
        "shuffle": generator.choose_flag("shuffle", 0.3),
        "fletcher32": not is_variable and generator.choose_flag("fletcher32", 0.3),
    }


def write_hdf5_dataset(generator, file, path, data):
    if generator.choose_flag("contiguous", 0.15):
        is_committed = data.dtype.kind in "fiu" and generator.choose_flag("committed-type", 0.3)
        if is_committed:
            file[f"type-{data.ndim}"] = data.dtype
        file.create_dataset(path, data=data, dtype=file[f"type-{data.ndim}"] if is_committed else data.dtype)
        return
    max_shape = tuple(generator.random.choice([length, length, None, 40 * length]) for length in data.shape)
    chunks = [min(length, generator.random.choice([1, 3, 16, 100, 1000, length])) for length in data.shape]
    while np.prod(np.ceil(np.divide(data.shape, chunks))) > MAX_CHUNK_COUNT:
        chunks[0] *= 2
    chunks[0] = min(chunks[0], len(data)) if max_shape[0] == len(data) else chunks[0] + generator.random.choice([0, 5])
    generator.case.layout.append(f"{path}: maxshape={max_shape}")
    options = {"chunks": generator.choose_option("chunks", [tuple(chunks)] * 4 + [True]), "maxshape": max_shape}
    if generator.choose_flag("allocated-early", 0.15):
        options["dcpl"] = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        options["dcpl"].set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    else:
        options |= choose_hdf5_filters(generator, data)
    dataset = file.create_dataset(path, data.shape, data.dtype, **options)
    if max_shape[0] != len(data) and generator.choose_flag("shrunk", 0.3):
        dataset.resize(2 * len(data), axis=0)
        dataset[len(data) :] = data
        dataset.resize(len(data), axis=0)
    starts = list(range(0, len(data), step := generator.random.choice([len(data), 1 + len(data) // 7])))
    for start in generator.random.sample(starts, len(starts)):
        dataset[start : start + step] = data[start : start + step]


def add_hdf5_siblings(generator, file):
    """Adds objects that the import does not need."""
    if generator.choose_flag("attributes"):
        file.attrs.update(normalized=True, distance="euclidean", opaque=np.void(b"abc"), scale=1j, none=h5py.Empty("f"))
        for index in range(generator.choose_option("large-attributes", [0, 10])):
            file.attrs[f"table-{index}"] = np.zeros(600)
    if generator.choose_flag("siblings"):
        file["is_valid"] = np.ones(3, bool)
        file["records"] = np.zeros(3, [("key", "i4"), ("value", "c8")])
        file["images"] = np.zeros((2, 3, 3))
        file["dangling"] = h5py.SoftLink("/nowhere")
        file.create_group("loop")["root"] = file
    for index in range(generator.choose_option("soft-links", [0, 0, 20, 700])):
        file[f"{'link' * 25}-{index}"] = h5py.SoftLink("/")


def write_hdf5(generator):
    path = generator.create_path(generator.random.choice([".h5", ".hdf5"]))
    name = generator.choose_option("name", ["train", "vectors", "run/é/vectors"])
    with h5py.File(
        path,
        "w",
        libver=generator.choose_option("libver", ["earliest", "v108", "v110", "latest", "latest"]),
        userblock_size=generator.choose_option("userblock", [0, 0, 512, 2048]),
        track_order=generator.choose_flag("track-order", 0.2),
    ) as file:
        add_hdf5_siblings(generator, file)
        write_hdf5_dataset(generator, file, name, generator.draw_rows(FLOAT_TYPES * 2 + INTEGER_TYPES, "<<>"))
        if generator.choose_flag("labelled", 0.7):
            generator.case.label_column = generator.random.choice(["sample", "metadata/sample"])
            labels = generator.draw_label_array(["integer", "bytes", "variable"])
            write_hdf5_dataset(generator, file, generator.case.label_column, labels)
        if generator.choose_flag("second-matrix", 0.4):
            file["test"] = np.ones((2, generator.dimension))
            if name != "train" and generator.choose_flag("train-is-soft-link"):
                file["train"] = h5py.SoftLink(generator.random.choice(["", "/", "./"]) + name)
            elif name != "train":
                generator.case.vector_columns = [name]
    with h5py.File(path) as file:
        label_column = generator.case.label_column
        generator.record_contents(file[name][:], label_column and file[label_column][:].tolist())


def create_arrow_lists(generator, rows):
    values, offsets = pa.array(rows.ravel()), np.arange(0, rows.size + 1, generator.dimension)
    kind = generator.choose_option("list", ["list", "large", "fixed"])
    if kind == "fixed":
        return pa.FixedSizeListArray.from_arrays(values, generator.dimension)
    return (pa.ListArray if kind == "list" else pa.LargeListArray).from_arrays(offsets, values)


def create_arrow_labels(generator):
    kind = generator.choose_option("labels", ["string", "large", "binary", "dictionary", "integer", "uuid"])
    if kind == "integer":
        return pa.array(generator.draw_numbers(generator.random.choice(INTEGER_TYPES), generator.row_count))
    if kind == "uuid":
        return pa.array([generator.random.randbytes(16) for _ in range(generator.row_count)], pa.uuid())
    strings = pa.array(generator.draw_strings(), {"large": pa.large_string(), "binary": pa.binary()}.get(kind))
    return strings.dictionary_encode() if kind == "dictionary" else strings


def choose_parquet_options(generator, table):
    options = {
        "compression": generator.choose_option("codec", ["none", "snappy", "zstd", "gzip", "lz4", "brotli"]),
        "data_page_version": generator.choose_option("pages", ["1.0", "2.0"]),
        "data_page_size": generator.choose_option("page-size", [100, 5000, None]),
        "write_batch_size": generator.choose_option("batch-size", [7, None]),
        "use_dictionary": generator.choose_flag("dictionary"),
        "dictionary_pagesize_limit": generator.choose_option("dictionary-size", [300, None]),
        "use_compliant_nested_type": not generator.choose_flag("legacy-lists", 0.2),
        "write_page_index": generator.choose_flag("page-index"),
        "write_page_checksum": generator.choose_flag("checksums"),
        "write_statistics": generator.choose_flag("statistics"),
    }
    if not options["use_dictionary"] and generator.choose_flag("special-encodings"):
        encodings = [(pa.types.is_floating, "BYTE_STREAM_SPLIT"), (pa.types.is_integer, "DELTA_BINARY_PACKED")]
        encodings.append((pa.types.is_string, generator.random.choice(["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])))
        options["column_encoding"] = {
            column.name: encoding for column in table.schema for matches, encoding in encodings if matches(column.type)
        }
    return options


def write_parquet(generator):
    path, row_count = generator.create_path(".parquet"), generator.row_count
    if generator.choose_flag("column-per-axis", 0.4):
        prefix = generator.choose_option("prefix", ["x", "Ridge."])
        names = [f"{prefix}{axis}" for axis in range(generator.dimension)]
        dtypes = FLOAT_TYPES * 2 + INTEGER_TYPES
        columns = [
            (name, pa.array(generator.draw_numbers(generator.random.choice(dtypes), row_count))) for name in names
        ]
    else:
        names = [generator.choose_option("name", ["embedding", "data.embedding", "element"])]
        columns = [(names[0], create_arrow_lists(generator, generator.draw_rows(FLOAT_TYPES * 2 + INTEGER_TYPES)))]
    extra_columns = []
    if generator.choose_flag("labelled", 0.7):
        generator.case.label_column = "id"
        extra_columns.append(("id", create_arrow_labels(generator)))
    if generator.choose_flag("nested-fields-of-the-same-names"):
        extra_columns.append(("examiner", pa.array([{"id": "other", "x0": 0.5, "embedding": 1.5}] * row_count)))
        extra_columns.append(("marks", pa.array([[{"id": "first"}, {"id": "second"}]] * row_count)))
        extra_columns.append(("scores", pa.array([[("blur", 0.5)]] * row_count, pa.map_(pa.string(), pa.float64()))))
        is_list = len(names) == 1 and pa.types.is_nested(columns[0][1].type)
        if not is_list or generator.choose_flag("selected") or names[0] not in ("vector", "embedding"):
            generator.case.vector_columns = names
    for column in extra_columns:
        columns.insert(generator.random.randint(0, len(columns)), column)
    fields = [pa.field(name, values.type, generator.random.random() < 0.7) for name, values in columns]
    table = pa.Table.from_arrays([values for _, values in columns], schema=pa.schema(fields))

    group_row_count = max(1, row_count // generator.choose_option("row-groups", [1, 1, 3, 10]))
    with pq.ParquetWriter(path, table.schema, **choose_parquet_options(generator, table)) as writer:
        for start in range(0, row_count, group_row_count):
            if generator.random.random() < 0.1:
                writer.write_table(table[:0])
            writer.write_table(table[start : start + group_row_count])
    table = pq.ParquetFile(path).read()
    rows = np.column_stack([np.array(table[name].to_pylist(), float) for name in names])
    generator.record_contents(rows, generator.case.label_column and table["id"].to_pylist())


def create_frame(generator):
    """Returns a DataFrame, and the names of the columns that form the vector."""
    rows = generator.draw_rows(["f4", "f8", "f8", "i2"])
    is_list = generator.choose_flag("list-column", 0.4)
    names = ["embedding"] if is_list else [f"x{axis}" for axis in range(generator.dimension)]
    frame = pd.DataFrame({"embedding": rows.tolist()}) if is_list else pd.DataFrame(rows, columns=names)
    if generator.choose_flag("labelled", 0.7):
        generator.case.label_column = "sample"
        is_integer = generator.choose_flag("integer-labels", 0.3)
        labels = generator.draw_numbers("i8", generator.row_count) if is_integer else generator.draw_strings()
        frame.insert(generator.random.randint(0, len(names)), "sample", labels)
    return frame, names


def record_frame(generator, frame, names):
    rows = np.column_stack([np.array(frame[name].tolist(), float) for name in names])
    generator.record_contents(rows, generator.case.label_column and frame["sample"].tolist())


def write_pandas_parquet(generator):
    frame, names = create_frame(generator)
    path = generator.create_path(".pq")
    (frame.sample(frac=1, random_state=0) if generator.choose_flag("shuffled") else frame).to_parquet(path)
    record_frame(generator, pd.read_parquet(path), names)


def write_csv(generator):
    frame, names = create_frame(generator)
    path = generator.create_path(generator.random.choice([".csv", ".csv.gz"]))
    options = {
        "sep": generator.choose_option("separator", [",", ",", ";", "\t", "|"]),
        "encoding": generator.choose_option("encoding", ["utf-8", "utf-8", "utf-8-sig", "utf-16"]),
    }
    frame.to_csv(
        path,
        index=generator.choose_flag("index"),
        lineterminator=generator.choose_option("newline", ["\n", "\r\n"]),
        quoting=generator.choose_option("quoting", [0, 0, 1, 2]),
        **options,
    )
    converters = {"sample": str, "embedding": json.loads}
    record_frame(generator, pd.read_csv(path, converters=converters, float_precision="round_trip", **options), names)


def write_json_lines(generator):
    frame, names = create_frame(generator)
    path = generator.create_path(generator.random.choice([".jsonl", ".ndjson.gz"]))
    frame.to_json(path, orient="records", lines=True, force_ascii=generator.choose_flag("ascii"))
    record_frame(generator, pd.read_json(path, lines=True, dtype=False, precise_float=True), names)


def write_numpy(generator):
    rows = generator.draw_rows(FLOAT_TYPES * 2 + INTEGER_TYPES, "<<>")
    rows = np.asfortranarray(rows) if generator.choose_flag("fortran-order", 0.3) else rows
    if generator.choose_flag("npy", 0.3):
        np.save(path := generator.create_path(".npy"), rows)
        generator.record_contents(np.load(path), None)
        return
    generator.case.label_column = "sample"
    save = np.savez_compressed if generator.choose_flag("compressed") else np.savez
    save(path := generator.create_path(".npz"), sample=generator.draw_label_array(["integer", "bytes", "str"]), x=rows)
    with np.load(path) as archive:
        generator.record_contents(archive["x"], archive["sample"].tolist())


WRITERS = [write_hdf5, write_parquet] * 2 + [write_hdf5, write_pandas_parquet, write_csv, write_json_lines, write_numpy]


def write_files(directory: Path, seed: int, count: int) -> None:
    cases = []
    for index in range(count):
        generator = Generator(directory, seed, index)
        WRITERS[index % len(WRITERS)](generator)
        cases.append(asdict(generator.case))
    (directory / "cases.json").write_text(json.dumps(cases))


if __name__ == "__main__":
    write_files(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
