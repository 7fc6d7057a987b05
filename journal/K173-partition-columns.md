# K173: partition columns were omitted without a message

**Found by** an independent model tester (connectors).

**Symptom.** A directory from `to_parquet(partition_cols=["z"])` was stored with `x` and `y` only, so rows that differ in `z` became equal.

**Cause.** The values exist only in directory names such as `z=0.5`, which nothing examined.

**Fix.** A message names the partition columns in the paths of all inputs. `PartitionCheck` refuses the files of any table format if the vector is all scalar
columns and a partition column has several values, one of them fractional. `--ignore-column` accepts the name of a partition column.

**Rejected.** Refusing every partition column, or every numeric one, would refuse `date=2027-01-01`, `year=2027` and `shard=3`, which are keys and were read rightly.
An integer coordinate such as `dose=10` cannot be told from those, so it gets only the message. Reading the values would be a new feature.

**Cost.** Directories such as `lr=0.1` and `lr=0.01` with scalar columns need `--ignore-column lr`.

**Gap of the first fix.** An independent model tester (connectors) got no message after a shell had expanded `data/*`, because only the paths below an argument were parsed.

**Test.** `PartitionCheckTest`, in which `refusesIntegerCoordinateInPartitions` is expected to fail.
