# K174: a locale that is not installed made UTF-8 names unreadable

**Found by** an independent model tester (connectors).

**Symptom.** With `LANG=en_US.UTF-8` but without that locale, `münchen.csv` was refused as "Malformed input", and `--label-column Größe` matched no column.
A file name in Latin-1 gave "no such file or directory". No wrong data was stored.

**Cause.** The launcher replaced only `C` and `POSIX`. The JVM also uses ASCII if any category of the locale is missing.

**Fix.** The launcher asks `locale charmap`, and sets `LC_ALL=C.UTF-8` if that prints ASCII or a warning. A directory with a data file whose path cannot be decoded is refused with that cause.

**Gap of the first fix.** An independent model tester (connectors) found that a `.txt` file of rows with such a name was omitted, because its contents cannot be examined.
Now only hidden files and known auxiliary extensions, such as `.md`, may have such a name.

**Cost.** One more process at the start of a command. A description with an undecodable `.txt` name must be renamed.

**Test.** `LocaleIT`.
