"""Names that only a combination of words identifies."""

import pytest

from gngtree._columns import ColumnNames, find_axis_order


def test_refuses_compound_names_in_another_order() -> None:
    names = ColumnNames(("h_mean", "h_std", "w_mean", "w_std"))

    assert find_axis_order("vectors", names, ["h.mean", "h.std", "w.mean", "w.std"]) is None
    with pytest.raises(ValueError, match="in another order"):
        find_axis_order("vectors", names, ["w.mean", "w.std", "h.mean", "h.std"])


@pytest.mark.parametrize("template", ["{} {} (cm)", "{}_{}_cm", "{}{}", "{}{}Cm"])
def test_refuses_displaced_compound_names_in_any_notation(template: str) -> None:
    axis_names = ["sepal_length", "sepal_width", "petal_length", "petal_width"]
    texts = tuple(template.format(part, size) for part in ("Sepal", "Petal") for size in ("Length", "Width"))

    assert find_axis_order("vectors", ColumnNames(texts), axis_names) is None
    with pytest.raises(ValueError, match="in another order"):
        find_axis_order("vectors", ColumnNames(texts[2:] + texts[:2]), axis_names)


def test_reads_joined_levels_into_axes_named_by_the_first_level() -> None:
    assert find_axis_order("vectors", ColumnNames(("w.mean", "w.std", "age")), ["w", "w", "age"]) is None
    with pytest.raises(ValueError, match="only some names"):
        find_axis_order("vectors", ColumnNames(("age", "w.mean", "w.std")), ["w", "w", "age"])


@pytest.mark.parametrize(
    ("texts", "axis_names"),
    [
        (("PC1", "PC2"), ["PC 1", "PC 2"]),
        (("x_1 (mm)", "x_2 (mm)"), ["x_1", "x_2"]),
        (("400nm", "500nm"), ["400 nm", "500 nm"]),
        (("400.0", "500.0"), ["400", "500"]),
        (("X400", "X500"), ["400 nm", "500 nm"]),
        (("-10.0", "0.0", "10.0"), ["-10", "0", "10"]),
        (("400 cm-1", "500 cm-1"), ["400", "500"]),
        (("f01", "f02"), ["f1", "f2"]),
        (("XPos", "YPos"), ["x", "y"]),
    ],
)
def test_numbers_and_initials_identify_an_axis(texts: tuple[str, ...], axis_names: list[str]) -> None:
    assert find_axis_order("vectors", ColumnNames(texts), axis_names) is None
    with pytest.raises(ValueError, match="in another order"):
        find_axis_order("vectors", ColumnNames(texts[::-1]), axis_names)
