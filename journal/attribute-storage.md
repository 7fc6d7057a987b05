# Storing attributes

## Problem

A row had one string, its label. Filters, candidate lists and deletions need typed values such as a person, a finger and a date.
They are as irreplaceable as the vectors, and an integer must stay exact through JSON.

## One column file per chunk

| Option | Verdict |
|---|---|
| Inside the chunk file | A correction would rewrite 257 bytes of vector per row, and row files could no longer restore a lost chunk |
| A file per column | Adding a column to stored rows would be cheap, but the catalog would grow with each column, on every node |
| An attribute file beside the label file | Two copies of the code that uploads, repairs, fetches and streams, and two reads per hit |
| **The label file with named columns** | Chosen. Replication, repair, scrubbing, verification and collection needed no change |

A file lists its own columns, and a column that it lacks is null. Adding a column therefore changes only the schema, and an
orphaned file can be exported without a catalog.

Labels alone are still written in version 1. The file's name hashes the labels, so an import that is resumed after an upgrade
would otherwise store other bytes under a recorded name. The presence of the file no longer implies labels, so the catalog marks
the chunks whose file has none; without that, their answers would gain a list of empty labels.

## Uploads and answers

Attributes travel in the JSON body of the labels. The server keeps each number as text until it knows the column's type, so no
value passes through float64, and a client without 64-bit numbers can send strings. A parsed column takes 1 KB even with one
value, so the parser counts columns as it goes: 32 MiB of tiny ones would take gigabytes.

The Python client avoids `np.asarray`, which turns integers into float64 as soon as one is missing, and refuses a float of 2^53
or more. The Java client reads every untyped integer as `Long`, so that a column's values have one class.

## Files

The command sends the parsed columns through the same JSON request as the clients, and a worker encodes them directly. Both yield the same column
file, so either route can resume the other. To recognize a held file in another format, the command computes that file's checksum over the label
and all attributes. Comparing the labels alone would refuse every copy of a file with attributes, or skip one whose attributes were corrected.

## Cost

The Java client imported 500,000 rows of dimension 64 from memory into three workers on loopback. All processes shared eight
cores. Runs alternated after one warm-up each. The attributes were a person of 12 bytes, a site of up to 4, an integer and a date.

| | Seconds | Rows per second, median | Stored bytes per row and replica |
|---|---|--:|--:|
| No attributes | 0.70, 0.59, 0.55, 0.48 | 880,000 | 257 |
| Four attributes | 1.09, 1.20, 0.95, 1.04 | 470,000 | 297 |

Four attributes add 15% to the bytes but nearly halve the rate. [filters](filters.md#uploading) has a profile. Each chunk now takes a second request,
replication and catalog command, and every value is written and parsed as JSON. Sending the columns in binary with the rows would
remove both.
