# shellcheck shell=bash
# Sourced by ./gngtree and ./run-tests, which set root_directory.

# shellcheck source=cli/src/main/bin/find-jdk.sh
source "${root_directory:?}/cli/src/main/bin/find-jdk.sh"

# Runs Maven in the repository root with a suitable JDK.
run_maven() {
  select_jdk javac || return
  if ! command -v mvn >/dev/null; then
    echo "gngtree: building needs Maven 3.8 or later; install it with 'sudo apt install maven' or 'brew install maven'" >&2
    return 1
  fi
  (cd "$root_directory" && mvn --batch-mode --no-transfer-progress "$@")
}
