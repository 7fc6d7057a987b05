# K56: a link such as `latest -> day2` duplicated rows

**Found by** an independent model tester (formats).

**Symptom.** The import of a directory read the files of `day2` twice, with exit status 0 and no message.

**Cause.** The listing follows links, and nothing compared real paths.

**Fix.** Of all paths of a command that lead to one file, `InputLocations` keeps the one with the fewest links, so that the ids do not depend on the link's
name, and reports the others. It compares across arguments, because a shell expands `dir/*` to both paths. The same path twice is still read twice, and so are
hard links, which deduplicating tools create for equal but separate files.

**Cost.** One `realpath` call per file.

**Test.** `InputLocationsTest.fileBehindALinkIsSelectedOnce`.
