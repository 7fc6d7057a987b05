# One conversion of values per language

## Problem

In release 0.5.0 each reader converted its own values, and the clients had further rules. One data frame gave `1001`, `true` and a date from Parquet, but
`1001.0`, `True` and a string from CSV. A deletion then missed rows, or `--replace-by` deleted unrelated ones (K703, K710, K711).

## Decision

Readers return what the file holds: a float, a Boolean, a timestamp with its zone. `AttributeScalars` converts that for all formats and the Java client,
and `_values.py` for Python. `date-cases.txt` and one table, which the tests of both languages import, keep the two equal.

| Value | Stored |
|---|---|
| NaN | Null |
| An integral number | An integer, without `.0` |
| A float of 2^53 or more, or a [float32 of 2^24 or more](K1133-float32-identifiers.md) | Refused in every column, since two identifiers can have become equal |
| A Boolean | `true` or `false` |
| A timestamp at midnight in its own zone | That date, unless it has a zone and the column holds strings ([K890](K890-midnight-in-string-column.md)) |
| Another timestamp | Refused, except in a string column: there UTC with `Z`, as in 0.5.0 ([K895](K895-local-timestamp-spelling.md)) |

Text has no types. These spellings in a label or a string attribute are refused until `--parse-values` decides:

| Source | Spellings |
|---|---|
| Unquoted cells, partition directories | `NA`, `NaN`, `nan`, `NULL`, `null`, `#N/A`, [`\N`](K1135-null-of-database-dumps.md), `True`, `TRUE`, `False`, `FALSE`, `123.0`, `123,0`, [`123.00`](K1132-fixed-decimals.md) and [integers with an exponent](K1100-exponent-float-text.md) |
| String arrays of `.npz` and HDF5, which cannot hold a null | `nan`, `None`, `<NA>` and `NaT`, and the Booleans and integers above, which `astype(str)` writes |

## Options

| Option | Result |
|---|---|
| Always read `NA` as null, as pandas does | Namibia's country code becomes null without a message |
| Read it as null only if the column's other cells are quoted, as R writes them | One more detection, whose result depends on the other rows |
| Refuse all markers of missing coordinates, in any letter case | Refuses the surname `Null`, the element `Na` and the category `None` |
| A list of null values as the option | Decides neither `True` nor `123.0` |
| **One option for a closed list** | Chosen |

A reader cannot refuse such text itself: while the type is being proposed, `1.0` and `NA` are valid in a column that turns out to hold integers. It returns an
`AmbiguousText`, which only a string column refuses.

## What still depends on the format

- CSV cannot tell an empty string from null, and stores null. Typed formats keep the empty string.
- A column that is declared `:string` keeps text as it is written, so a timestamp or a fraction has the spelling of its writer. Python refuses fractions.
- A quoted `"True"` is that text, also from a writer that quotes every cell.
- HDF5's Boolean enumeration is refused.

## Feature levels

Workers of 0.5.0 cannot decode the option, so `--on-workers --parse-values` is refused at level 1. While such workers remain, they convert by their own rules.
