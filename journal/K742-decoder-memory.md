# K742: a query token ended a node with `decode-vectors`, and one JSON object did so in `load`

**Found by** two independent model testers (access, stress).

**Symptom.** Two requests with a JSON Lines file of one object with 2.9 million fields ended a 1 GiB worker. So did 60 valid files of 2 MB at dimension 2.

**Cause.** Only the request body was reserved. The JSON reader kept every field of a row, and Jackson's duplicate detection kept the names of nested objects too. The result takes 28 bytes per row besides its values.

**Fix.**

- The JSON reader keeps only the values of bound columns, and skips the others without decoding them. It refuses a row with over 10,000 fields, a name of over 1,024 bytes and a used string of over 16 Ki characters.
  It detects repeated names itself, at the top level, since nested objects are never stored.
- The same kind: a text file with no number in its first lines grew the dialect sample to 16 MiB, with one string per field and separator. A sample now ends at 256 Ki fields, which the first sample cannot reach.
- `VectorFileDecoder` reserves the reader's memory, and then the result, in the request's memory. The reader's share is calculated from those limits: 32 bytes per byte of the file up to 16 MiB for the fields, and 4 up to 64 MiB for the text.

A limit on a row's bytes was rejected: a row with an ignored image in base 64 is an ordinary file, and now costs nothing.

**Measured** once, on a busy machine: a 1 GiB worker got 32 requests, 16 at a time, for each of 14 files of up to 31 MB. They had millions of fields, nested names, long names, long arrays, one long string, one long line, a list
of 4 million values, or all five separators, and two were valid. Every request got 200, 400 or 503, and the worker kept running. The file with 31,000 names of 1,000 bytes took 42 s, and the others at most 5.

**Cost.** Large files are refused sooner under concurrency: 1 of 32 requests for a valid CSV file of 28 MB was admitted, and 18 of 32 for a million rows of 2 MB.

**Tests.** `VectorFileDecoderTest.reservesTheResultInTheMemoryOfItsRequest` and `refusesAJsonObjectWithTooManyFields` fail without the fix. `skipsTheLargeValuesOfUnusedJsonFields` guards the ordinary file. The limit of the sample has only the measurement above.
