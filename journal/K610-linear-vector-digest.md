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
