# K125: Python read displaced column names by position

**Found by** an independent model tester (connectors). **Fixed.**

**Symptom.** A data frame with `height_mm,width_mm` was imported into, and searched on, the axes `width,height` by position. The command line refuses such a file.

**Cause.** The rule for resembling names ([K7](K7-ambiguous-text.md)) was added only to the readers of files.

**Fix.** `find_axis_order` refuses a word that identifies one column in both lists, at different indexes. It lacked the check of distant integers too ([K8](K8-distant-collisions.md)).

**Same kind.** The command line lacked a rule of Python: it stored `frame[[2, 0, 1]]` by position beside rows without names, and recorded that order. Such imports and query files are now refused.

**Cost.** Such a frame must be renamed, or passed as an array, and such a file needs `--vector-column`.

**Tests.** `test_names_that_resemble_other_axes_are_refused` and `RepeatedImportIT.permutedDefaultNamesAreRefusedBesideRowsWithoutNames`.
