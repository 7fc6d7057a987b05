# K610: two constructed files have the same vector digest

**Open.** Known from the design of [identity at the commit](identity-at-commit.md), as a possibility. Writing its test showed that a collision is cheap.

**Cause.** The digest evaluates a polynomial at four fixed, public points modulo 2^61 - 1, and the points can be attacked one at a time. Lattice reduction (LLL, 64 dimensions)
finds a polynomial with coefficients -1, 0 and 1 that vanishes at one point. It gives two sequences of two blocks that agree in that quarter of the digest, and those are the
blocks for the next point. The four reductions took 2 s in Python, and gave two sequences of 11,841,536 rows, made of any two vectors.

**Effect.** The commit would skip the second file as a copy, and report that. The files were not imported; the test compares their digests. The construction needs control of both files,
and so a token that may import. Files that differ by chance are not affected.

**What a fix needs.** A second digest for every stored file; see [one state per imported file](file-state.md#what-remains). That was not attempted.

**Test.** `SequenceDigestTest.constructedSequencesHaveDifferentDigests`, expected to fail.
