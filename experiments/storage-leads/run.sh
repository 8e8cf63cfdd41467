#!/usr/bin/env bash
# Runs the experiments of journal/storage-leads.md. Needs gcc, and Debian's packages locales and libc-l10n.
# Argument: a built checkout.
set -euo pipefail
sources=$(dirname "$0")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
command=("$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED
  -cp "$(<"$1/cli/target/classpath.txt")" "$sources/StorageLeads.java")

localedef -i de_DE -f UTF-8 "$directory/de_DE.UTF-8"
for locale in C de_DE.UTF-8; do
  (ulimit -n 400 && env LOCPATH="$directory" LC_ALL=$locale "${command[@]}" descriptors "$directory")
done
gcc -shared -fPIC -o "$directory/no_birth_time.so" "$sources/no_birth_time.c"
for library in "" "$directory/no_birth_time.so"; do
  LD_PRELOAD=$library "${command[@]}" file-id "$directory"
done
for memory_mib in 32 2048; do
  "${command[@]}" rename "$directory" "$memory_mib"
done
