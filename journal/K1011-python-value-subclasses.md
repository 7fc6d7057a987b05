# K1011: Python stored the name of a string enum, and cut nanoseconds

**Found by** an independent model tester (clients). No release had the bug.

| Value | Stored | Sent by a filter, or stored by the command |
|---|---|---|
| A member of `class Finger(str, Enum)` | `Finger.THUMB` | `thumb` |
| A polars column or NumPy array of nanosecond timestamps, as a string attribute | `...00.123456Z` | `...00.123456789Z` |

A deletion with `eq` or `in` missed those rows, and one with `not_in` matched all.

**Cause.** `encode_value` called `str`, which a subclass can override. `normalize_value` cast to microseconds, and iterating a polars column yields `datetime`.

**Fix.** A string is reduced to its base value first. A timestamp keeps its nanoseconds, also when it decides whether it is a date. Imports and filters list a column with one function.

**Tests.** `test_string_enum_is_stored_and_selected_by_its_value` and `test_nanoseconds_are_kept_by_every_kind_of_column`.
