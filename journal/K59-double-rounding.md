# K59: a row's own JSON vector could miss that row

**Found by** independent model testers (search, clients).

**Symptom.** The float32 with the bits `0x15ae43fd`, read as a row and sent back with radius 0, had no hit. Python's `get_row` returned the adjacent value.

**Cause.** Rows were written in the shortest float32 text, `7.038531E-26`. Parsing that as float64 and rounding it to float32 rounds twice.

**Fix.** Rows are written as float64 numbers, which every reader converts exactly. Parsing queries directly as float32 would have mended only the server, and not users' JSON readers.

**Cost.** A row's JSON is up to twice as long.

**Test.** `test_row_is_read_back_without_double_rounding` in Python.
