# Reading a print's file in the dashboard

An examiner has a print as a file of about 2,900 vectors, and the query form took one typed vector.

| Option | For | Against |
|---|---|---|
| Parse `.npy`, `.fbin` and CSV in JavaScript | No new route | A second set of readers. The form's parser for one vector already misread `0,05` and `1,000` (K255), and it cannot bind columns by name without copying the schema rules |
| Let the candidates route take a file | One request | A third body type on the hottest route, and no place for the reader's messages about omitted columns |
| A route that decodes a file, and returns JSON vectors | The import's readers and their refusals, unchanged | The vectors cross the network three times |

The last was chosen. A print is 742 KB as float32, and about 2 MB as JSON.

The route is open to query tokens, on a node that serves searches. Parquet, HDF5, `.npz` and gzip can expand far beyond the
file's size, and only imports have a memory pool for their decoders, so the route refuses those formats and names the
alternatives. The file stays in memory, and its name only selects the format.

## Large integers

`JSON.parse` rounds 2^60 + 1 to 2^60, and keeps only the last of two equal names, so `{"finger": {"gte": 1}, "finger": {"lte": 3}}`
would lose a condition without a message. The first plan, a reviver with `JSON.rawJSON`, fixes only the integers. The form therefore
parses the filter to check its syntax, discards the result, and puts the typed text into the request. In replies, a reviver
replaces an integer above 2^53 by its source text.
