# K170: another list was still stored in place of the vector

**Found by** an independent model tester (connectors).

**Symptom.** Beside a column `bbox`, the boxes were stored with exit status 0 if the embeddings were null in the first CSV row, an object array in `.npz`, or text such as `(0.1, 0.2)`.

**Cause.** The fix of K50 covered only the typed lists of Parquet and JSON Lines, and HDF5. CSV examined row 0, and `.npz` only the shapes.

**Fix.** These now count as a second candidate:

| Format | Candidate |
|---|---|
| CSV | A bracketed list of several numbers in any row, unless the column has free text in row 0 |
| CSV, JSON Lines, Parquet | A list as text in any notation, if it is longer than the vector, or at least half as long while only it has fractions |
| `.npz` | An object array whose first value is an array, or a list or tuple of numbers |
| `.npz`, HDF5 | Records with a field that is an array |

**Rejected.** Counting every object array would refuse `ids=frame["name"].to_numpy()`, so the first 4 KiB of the pickle are matched as bytes; nothing is unpickled.
Counting every list as text would refuse a location such as `(52.5, 13.4)`. Records of scalars beside a matrix stay metadata, like the scalar columns beside a list.
jHDF cannot parse the records of `libver="latest"`. Counting all of those refused valid files of `RandomFilesIT`, so `Hdf5Types` reads the datatype itself.

**Cost.** The inspection of a Parquet file with a default list column decodes the first 100 rows of each string column. Pages above 1/32 of the heap are decoded one column at a time, and those above 1/4 are skipped.

**Gaps of the first fix,** found by an independent model tester (connectors):

| Symptom | Cause | Fix |
|---|---|---|
| The boxes replaced 6,000 embeddings as text in Parquet | Their page exceeded 1/32 of the heap | The second attempt with 1/4 |
| They replaced joined text such as `0.1,0.2,0.3`, and Parquet's type JSON | Only brackets and the type STRING counted | Both count |
| A location refused 64 integers, or a first row of zeros | Two fractions outweighed any number of integers | The text must be half as long |
| A citation such as `[12][13]` in one cell refused a CSV file | Any bracketed list counted | Not a shorter one in a column that starts with free text |
| The boxes replaced an object array whose first value is `[]` | Only None and NaN were skipped | So is `[]` |
| They replaced bytes or a dict of arrays without any message | No check recognizes every encoding | `OmittedColumns` names the default vector and the other columns |
| They replaced embeddings in Base64 | It was not decoded | It counts with at least 16 float32 values of moderate exponents, 14 distinct and one negative. None of 700,000 digests, DNA sequences and periodic texts did |

**Open.** Bytes, other Base64 and most pickled objects cannot be told from metadata such as thumbnails, and refusing every further column would refuse ordinary tables.
They get only the message, which query files lack, and which names only the JSON fields of the inspected rows.

**Test.** `VectorCandidatesTest`, in which `encodedVectorIsAmbiguous` is expected to fail, and `DefaultVectorIT`.
