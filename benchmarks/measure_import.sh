#!/usr/bin/env bash
# Imports each file into the cluster at GNGTREE_ENDPOINT with a 256 MiB heap, and prints time and peak memory.
# Usage: measure_import.sh GNGTREE_LAUNCHER FILE... Requires GNU time. IMPORT_OPTIONS are passed to the import.
set -euo pipefail

launcher=$1
shift
read -r -a import_options <<<"${IMPORT_OPTIONS:-}"
for file; do
  GNGTREE_JAVA_OPTIONS=-Xmx256m /usr/bin/time -f "$file: %e s elapsed, %U s user, %S s system, %M KiB resident" \
    "$launcher" dataset import import-rate "$file" "${import_options[@]}" >/dev/null
  "$launcher" dataset delete import-rate >/dev/null
done
