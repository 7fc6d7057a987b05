# shellcheck shell=bash
# Sourced by the launcher scripts. Starts no JVM: a JDK's version is read from its release file.

REQUIRED_JDK_VERSION=25

# Succeeds if $1 is the home of a Java installation of the required version that contains the program $2.
is_suitable_jdk() {
  [[ -x $1/bin/$2 && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"${REQUIRED_JDK_VERSION}[.\"-] ]]
}

# Exports JAVA_HOME for an installation that contains the program $1 (java or javac), or explains how to install one.
select_jdk() {
  local candidate program
  local -a candidates=("${JAVA_HOME:-}")
  if ! is_suitable_jdk "${JAVA_HOME:-}" "$1"; then
    while IFS= read -r program; do
      program=$(readlink -f "$program")
      candidates+=("${program%/bin/*}")
    done < <(type -aP "$1")
    candidates+=(
      /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk*
      "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*
      {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home
      {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home
    )
  fi
  for candidate in "${candidates[@]}"; do
    if [[ -n $candidate ]] && is_suitable_jdk "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  cat >&2 <<EOF
gngtree: found no JDK $REQUIRED_JDK_VERSION in JAVA_HOME, on PATH or in the usual directories. Install one:
  Debian 13, Ubuntu:  sudo apt install openjdk-$REQUIRED_JDK_VERSION-jdk-headless
  Fedora, RHEL:       sudo dnf install java-$REQUIRED_JDK_VERSION-openjdk-devel
  macOS:              brew install --cask temurin@$REQUIRED_JDK_VERSION
  any system:         unpack a build from https://adoptium.net and set JAVA_HOME to its directory
EOF
  return 1
}
