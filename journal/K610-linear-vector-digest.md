# K610: two constructed files have the same vector digest

Known from the design of [identity at the commit](identity-at-commit.md), as a possibility. Writing its test showed that a collision is cheap.

**Cause.** The digest evaluates a polynomial at four fixed, public points modulo 2^61 - 1, and the points can be attacked one at a time. Lattice reduction (LLL, 64 dimensions)
finds a polynomial with coefficients -1, 0 and 1 that vanishes at one point. It gives two sequences of two blocks that agree in that quarter of the digest, and those are the
blocks for the next point. The four reductions took 2 s in Python, and gave two sequences of 11,841,536 rows, made of any two vectors.

**Effect.** The commit would skip the second file as a copy, and report that.  The construction needs control of both files,
and so a token that may import. Files that differ by chance are not affected.

**Fix.** The commit no longer takes an equal digest as proof. If a file with another fingerprint has the digest of a held file, or of an earlier one in the import, the workers hash the rows of both with SHA-256,
their offsets and a salt that is drawn only then. No construction can anticipate that salt. If the sums differ, the commit is refused, and names `--allow-duplicates`.

| Option | Verdict |
|---|---|
| Confirm with the 64-bit chunk checksums | The first idea. Two vectors with the same row hash are easy to find, and the construction works with any two vectors |
| A product of 2 x 2 matrices | At 61 bits a subgroup attack would take about 2^30 steps, and stored files would lack that digest |
| Secret points | An importer can solve for them from the digest of a two-row file |
| **Read both files, with a fresh salt** | Chosen. It covers stored files too |

**Cost.** A converted copy that reaches the commit is read once more, and so is its original. That needs feature level 2, and a reachable replica of each chunk.

**Limit.** A file whose rows are partly erased cannot be read, so its digest still decides. The command omits a file with the 64-bit checksums of a held one before any upload, and a fingerprint is whatever a client states.
An import token is therefore still trusted not to forge another file's identity.

**Test.** `FileComparisonIT.constructedFileWithAHeldDigestIsNotSkipped` imports both constructed files.

## The command's own skip: a failed attempt

The attempt made the command distrust fingerprints: it parsed each file with held bytes, and compared the chunk checksums. Both builds ran against one cluster of real processes.

| Case | Unchanged command | Attempt |
|---|---|---|
| Another file was imported with this one's fingerprint | Skipped | Refused |
| One row with this file's checksum was sent from memory | Skipped | **Skipped** |
| Repeating the import of ten held CSV files, 110 MB, three alternating runs at a load average of about 55 | 2.6, 2.2, 3.2 s | 7.0, 9.3, 9.6 s |

The second case is as cheap as the first. The row hash is two sums of invertible 32-bit values, so adding 2^31 to two of them gives another row with the same hash. The attempt thus stops nobody, and
makes every nightly import parse all earlier nights, with `--on-workers` too. It was not kept.

| Further option | Obstacle |
|---|---|
| Compare the vector digest | Rows from memory and files of 0.4.0 have none, and it is linear |
| Have the workers verify a fingerprint | They never see the bytes of an uploaded file |
| Compare salted sums with the workers, as the commit does | Sound for intact files, but each repetition then parses the whole directory and reads the whole dataset. A file with erased rows must be skipped, and cannot be compared |
| Record which token stated a fingerprint, and compare only the files of other tokens in that way | Not built. It needs a catalog field and a route, and leaves erased files and existing datasets open |

The role `import` may also delete rows, by `--replace` and `--replace-by`, so a forged identity adds concealment but no access. `FileComparisonIT.commandSkipsNoFileForAStatedFingerprint` is expected to fail.
