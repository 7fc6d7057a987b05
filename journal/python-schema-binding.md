# Binding data frames to the stored schema

**Problem.** The Python client read columns with unknown names by position, unless the names resembled the dataset's in another order. Deciding that took
about 130 lines on camel case, units, numbers and aliases, which mirrored Java code, and K172 still stored swapped axes. Meanwhile it refused the safe case:
an import of the right names in another order.

**Options.**

| Option | Result |
|---|---|
| Serialize the frame as Parquet, and let the cluster's reader bind it | Not built. One implementation, but it makes pyarrow a dependency, and queries would still need the rules here |
| Send the names, and let the cluster return the order | Not built. The default vector depends on the values, so half of the rules would stay here |
| Bind in the client, state the schema, and let the catalog refuse a contradiction | Chosen. A race with another first import needs no retry loop, because the commit decides it |

`_tables.py` gives frames, Arrow tables, Series and named rows one interface, so each rule is written once for all of them.

**Decisions.**

- pandas' default names 0, 1, 2 mean a matrix, unless the dataset has exactly these names. `frame[[2, 0, 1]]` has real names.
- "Holds a fraction" is decided by the values, not the dtype. pandas turns a column of ids into floats as soon as one is missing or a row passes through a Series.
  The cost is that whole-numbered features, such as SIFT in a frame with named columns, need `allow_integer_columns` once.
- A query with names is refused on a dataset without names. Reading it by position was the wrong answer of K111.
- Integers are compared with their float32 as Python objects. In float64, 2^60 + 1 equals its rounded value. Only values from 2^24 take that path.
  This replaced a sorted copy of up to 2^24 large integers, which had looked for collisions and missed those across imports (K8).

**Tests.** `test_columns.py` runs the rules on eight kinds of table.
