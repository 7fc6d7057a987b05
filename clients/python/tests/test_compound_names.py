"""Names that only a combination of words identifies."""

import pytest

from gngtree._columns import ColumnNames, find_axis_order


def test_refuses_compound_names_in_another_order() -> None:
    names = ColumnNames(("h_mean", "h_std", "w_mean", "w_std"))

    assert find_axis_order("vectors", names, ["h.mean", "h.std", "w.mean", "w.std"]) is None
    with pytest.raises(ValueError, match="in another order"):
        find_axis_order("vectors", names, ["w.mean", "w.std", "h.mean", "h.std"])
