# K705: one file without attributes dropped those of all later files

**Found by** an independent model tester (clients).

**Symptom.** `dataset import NAME day2.npz day3.npz`, of which the first has only a matrix, stored the second without its label and attributes. Repeating the command skipped both.

**Cause.** An import has one schema: the part of the dataset's that its first file supplies. All other files were bound to that part only.

**Fix.** If that part lacks a column that no option ignores, `OmittedColumnCheck` binds every other file to the dataset's schema too, and refuses one that supplies more.
A load on the workers does the same with the existing call that proposes a schema, so it works at feature level 1.

An `.npz` or HDF5 file with other arrays beside its matrix is now a table: a missing column is refused, as in CSV. One with `person_id` instead of `person` had been stored with null.

**Rejected.** Giving every import the whole schema, with nulls for a matrix. That changes the column digest of such a file, so a copy of a held one would be refused as
having other attributes, and its rows would count as labelled.

**Cost.** Such a mixture takes two commands. An import that starts with a bare matrix into a dataset with columns opens each file once more, except plain matrices outside partition directories.

**Tests.** `ArrayColumnsTest`, and `EqualValuesIT.loadDoesNotDropTheAttributesOfALaterFile` for the route.
