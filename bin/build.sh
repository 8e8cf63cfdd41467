# shellcheck shell=bash
# Sourced by the scripts in this directory, with $root set. Builds the checkout if a source file is
# newer than the build, and sets $classpath.
: "${root:?}"

classpath_file="$root/cli/target/classpath.txt"
build_lock="$root/target/build.lock"
build_log="$root/target/build.log"

is_build_current() {
  # The class path has absolute paths, so it is stale after the checkout has moved.
  [[ -f "$classpath_file" ]] && grep -qF "$root/common/target/" "$classpath_file" &&
    [[ -z $(find "$root/pom.xml" "$root"/*/pom.xml "$root"/*/src/main \
      -newer "$classpath_file" -print -quit) ]]
}

# The lock is a symbolic link to the holder's process id: creating one is atomic everywhere.
acquire_build_lock() {
  local holder_pid
  until ln -s "$$" "$build_lock" 2>/dev/null; do
    holder_pid=$(readlink "$build_lock") || continue
    if ! kill -0 "$holder_pid" 2>/dev/null && [[ $(readlink "$build_lock") == "$holder_pid" ]]; then
      rm -f "$build_lock"
    fi
    sleep 0.5
  done
  trap 'rm -f "$build_lock"' EXIT
}

run_build() {
  if ! command -v mvn >/dev/null; then
    echo "Building Cedarline needs Maven 3.8 or newer: [mvn] is not on PATH." >&2
    exit 1
  fi
  echo "Building Cedarline; the log is $build_log" >&2
  # Maven overwrites a jar in place, which would break the processes that have it open.
  rm -f "$classpath_file" "$root"/*/target/cedarline-*.jar
  if ! (cd "$root" && mvn --batch-mode --no-transfer-progress --threads 0.5C --projects cli \
    --also-make -Dquick -Dmaven.test.skip package </dev/null >"$build_log" 2>&1); then
    tail -n 30 "$build_log" >&2
    exit 1
  fi
  touch "$classpath_file"
}

if [[ -L "$build_lock" ]] || ! is_build_current; then
  mkdir -p "$root/target"
  touch "$build_log"
  acquire_build_lock
  is_build_current || run_build
  rm -f "$build_lock"
  trap - EXIT
fi

# shellcheck disable=SC2034
classpath="$root/cli/target/cedarline-cli.jar:$(<"$classpath_file")"
