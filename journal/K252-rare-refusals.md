# K252: two checks of columns refuse rare valid files

**Found by** an independent model tester (imports). **Open.** Release 0.3.0 stores both files correctly.

| Symptom | Cause |
|---|---|
| Base64 of raw light grey pixels counts as a second list | Each byte from 185 to 199 is the moderate exponent of a negative float32 ([K170](K170-other-lists.md)) |
| After a first file `raw,x,y` with equal values in all columns, `x,y` is refused | Two column ranges have the stored checksum, and the first names the axes ([K124](K124-unrecorded-names.md)) |

**Untried.** Requiring both signs, and comparing every matching range. The checks stay, since wrong rows were stored without them.

**Tests.** Both tests of `RareRefusalIT` are expected to fail.
