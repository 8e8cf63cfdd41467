# shellcheck shell=bash
# Sourced by the scripts in this directory. Exports JAVA_HOME for a JDK 25 or newer, or exits.

is_supported_jdk() {
  local major_version
  [[ -x "$1/bin/java" && -f "$1/release" ]] || return 1
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${major_version:-0} >= 25))
}

find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME="$candidate"
      return 0
    fi
  done
  echo "Cedarline needs JDK 25 or newer, and found none in JAVA_HOME, PATH or the usual install" >&2
  echo "directories. Install one (for example Temurin, https://adoptium.net) and set JAVA_HOME." >&2
  exit 1
}

find_jdk
