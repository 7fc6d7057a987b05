# K111: two gaps in the Python client's column names

**Found by** an independent model tester (requests), in the fix of [K52](K52-python-arrays.md).

**Symptom.** A frame with the text names `"0"`, `"1"` and so on stored no names, so a later Parquet file with those names in another order was stored with swapped axes. A list
of Series was read by position, although one Series was matched by name.

**Cause.** The fix recognized pandas' default names after converting them to text, and looked for names only on the outermost object.

**Fix.** Only the integers 0, 1, 2 and so on count as unnamed. A list takes the names of its Series, which must agree.

**Cost.** One pass over a list's rows.

**Tests.** `test_digits_as_text_are_names` and `test_list_of_series_is_matched_like_a_data_frame`.
