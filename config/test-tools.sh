# shellcheck shell=bash
# Sourced by the test scripts, which set root_directory.

test_tools_directory=${root_directory:?}/target/test-tools

# Installs config/test-environment.yml with micromamba, unless that version of the file is already installed.
install_test_tools() {
  local specification=$root_directory/config/test-environment.yml
  local installed_specification=$test_tools_directory/installed.yml output
  cmp -s "$specification" "$installed_specification" && return
  echo "run-tests: installing the test tools into $test_tools_directory" >&2
  rm -rf "$test_tools_directory"
  if output=$(micromamba create --yes --prefix "$test_tools_directory" --override-channels --channel conda-forge \
    --file "$specification" 2>&1); then
    cp "$specification" "$installed_specification"
  else
    tail -n 30 <<<"$output" >&2
    rm -rf "$test_tools_directory"
    return 1
  fi
}

# Reports that the check $1 is skipped because $2 is missing. ./run-tests repeats these lines in its summary.
report_skip() {
  echo "SKIPPED $1: needs $2" | tee -a "${GNGTREE_SKIP_LOG:-/dev/null}" >&2
}
