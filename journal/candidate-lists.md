# Candidate lists

## Problem

Identifying a print took 12 batch requests of JSON numbers, and ranking code of the user's own. Twelve requests can also see twelve
revisions, and leave twelve unrelated audit entries.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where are votes counted? | On each worker; where the hits are merged | Where they are merged. A worker does not know which of its hits are among a vector's k nearest, so its votes would not be exact. |
| How is a large request searched? | One batch; batches of 256 on one snapshot | Batches, four or more at a time, [on other nodes](routing-at-scale.md#roofline-and-spreading). The memory of a step stays that of a batch, and a batch's hits are released once they are votes. |
| Group values | From the column files of the final hits; from the frames of the index, with each reply | The column files, which every version has. Frames would save a round of calls, but the search does not report where a hit lies in its shard. |
| Admission | Per batch; per request | Per request. A refusal of the eleventh batch would waste the other ten. |
| Timeout | 30 s, like a query; 100 s | 100 s, because 10,000 vectors on one core can need over 30 s. Each call to a worker still has 30 s. |
| Binary form | Raw floats with URL parameters; base64 in JSON; a JSON line before a `.fbin` file | The JSON line. URL parameters are limited to 8 KiB and are written to the audit log, so a filter on persons fits neither. Base64 puts 10,000 vectors of dimension 768 above 32 MiB. |
| Rows without a value | A candidate `null`; no vote | No vote. The rows of an import that lacked the column are not one person, and would outvote everybody. With several columns, one value suffices. |
| `max_distance` | Dropping hits afterwards; the first bound of the search | The bound, which also prunes. |
| Digests | Of a canonical form; of the bodies | Of the bodies, which `sha256sum` checks. The entry precedes the reply, so the answer is encoded twice. |

The general estimate of a JSON body's parsed size counts 20 bytes per comma. That is 330 MB for a valid 32 MiB body of short numbers, above what any
request may hold, so `vectors` is parsed separately at 4 bytes per coordinate.

Reading votes from the index's frames stays unbuilt. Every worker would decode values for all its hits, of which one in about 90 reaches the answer at 2 billion rows, and corrections and
unindexed rows need the column files anyway.

A node whose catalog lagged replied 400 for a `group_by` or `attributes` column that an acknowledged import had added. Both are now checked within the catalog lookup, like a filter's.

## A wrong answer that the simulation found

Two of the fixed seeds returned a vote beyond `max_distance`. A worker without a row file defers its candidates, and the receiving node measured
them without applying the shard query's bound. That had been harmless while every bound came from k known hits, which displace such a row.
The tests on a healthy cluster all passed.
