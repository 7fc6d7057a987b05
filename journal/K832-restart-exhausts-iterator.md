# K832: a restarted Python range search lost the values of its filter

**Found by** an independent model tester (clients).

**Symptom.** If a version was retired between two pages, and the filter's values were an iterator, 0.5.0 returned no rows for `in` and all rows for `not_in`.
After [K702](K702-frame-as-filter-operand.md) the search raised an error instead.

**Cause.** Each restart encoded the caller's arguments again. `search` also read `attributes` twice.

**Fix.** All searches read their arguments once, into the query and a `QuerySender`, and restart from those.

**Same kind.** With `include_unindexed`, a dataset can get its first labels between two pages. `merge_pages` then joined only the pages with labels,
so a label stood beside the wrong id. The rows of the earlier pages now get the empty label, as in an unpaged answer.

**Tests.** `test_restarted_range_search_keeps_the_values_of_iterators`, `test_search_reads_an_iterator_of_attribute_names_once`, and
`test_labels_stay_aligned_if_the_first_labels_arrive_between_pages`. All fail without the fix.
