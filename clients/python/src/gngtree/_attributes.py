"""The attribute columns of an import: their types, and their values in the form of the HTTP API."""

import re
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple, Protocol

from ._dates import has_date_form
from ._records import AttributeValue, DatasetStatus, JsonObject
from ._values import encode_value, list_values, normalize_value

_SAMPLE_ROW_COUNT = 10_000


class AttributeTable(Protocol):
    """A mapping from names to sequences, a data frame or an Arrow table."""

    def __getitem__(self, name: str, /) -> Any: ...


class AttributeColumn(NamedTuple):
    """`values` is a sequence, an array or a series, and `type_name` is "string", "integer" or "date"."""

    name: str
    type_name: str
    values: Any

    def get_definition(self) -> JsonObject:
        return {"name": self.name, "type": self.type_name}

    def encode_values(self, start: int, end: int) -> list[AttributeValue]:
        """Returns the values of the rows from `start` below `end`. The cluster parses the text of an integer."""
        return [
            encode_value(value, partial(_describe_cell, self.name, row), self.type_name)
            for row, value in enumerate(_list_values(self.values, start, end), start)
        ]


def split_declaration(declaration: str) -> tuple[str, str | None]:
    """Returns the name and the type in `NAME` or `NAME:TYPE`."""
    parts = re.fullmatch(r"(?is)(.+):(string|integer|date)", declaration)
    return (declaration, None) if parts is None else (parts[1].strip(), parts[2].lower())


def split_table(table: AttributeTable) -> dict[str, Any]:
    names: Any = (
        table if isinstance(table, Mapping) else getattr(table, "column_names", getattr(table, "columns", None))
    )
    if names is None:
        raise TypeError(f"attributes must be a data frame or map names to columns, got {type(table).__name__}")
    return {str(name): table[name] for name in names}


def list_attribute_columns(
    named_values: Sequence[tuple[str, Any]], row_count: int, find_status: Callable[[], DatasetStatus | None]
) -> list[AttributeColumn]:
    """Gives each column the type that its name declares, or that the dataset has for it, or else that of its values."""
    status = find_status() if named_values else None
    stored_types = () if status is None else status.attribute_columns
    types_by_key = {name.strip().lower(): type_name for name, type_name in stored_types}
    columns = []
    for declaration, values in named_values:
        name, declared_type = split_declaration(declaration)
        is_scalar = isinstance(values, str | bytes) or not hasattr(values, "__len__")
        if is_scalar or len(getattr(values, "shape", (0,))) != 1 or len(values) != row_count:
            raise ValueError(f"attributes[{name!r}] must hold one value for each of the {row_count} rows")
        type_name = declared_type or types_by_key.get(name.strip().lower()) or _infer_type(name, values)
        columns.append(AttributeColumn(name, type_name, values))
    return columns


def _infer_type(name: str, values: Any) -> str:
    """If all values with a digit have the form of a date, the column has dates, and refuses any other value."""
    for start in range(0, len(values), _SAMPLE_ROW_COUNT):
        scalars = (
            normalize_value(value, partial(_describe_cell, name, row))
            for row, value in enumerate(_list_values(values, start, start + _SAMPLE_ROW_COUNT), start)
        )
        sample = [scalar for scalar in scalars if scalar is not None]
        texts_with_digits = [text for text in map(str, sample) if any(map(str.isdigit, text))]
        if texts_with_digits and all(map(has_date_form, texts_with_digits)):
            return "date"
        if sample:
            return "integer" if all(isinstance(scalar, int) for scalar in sample) else "string"
    raise ValueError(
        f"the new column attributes[{name!r}] has only nulls, so its type is unknown; omit it, or name it 'NAME:TYPE'"
    )


def _list_values(values: Any, start: int, end: int) -> list[object]:
    """Avoids np.asarray, which converts integers to float64 if one of them is null."""
    return list_values(getattr(values, "iloc", values)[start:end])


def _describe_cell(name: str, row: int) -> str:
    return f"attributes[{name!r}][{row}]"
