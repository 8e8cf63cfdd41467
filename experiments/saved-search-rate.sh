#!/usr/bin/env bash
# Starts one node on SERVER_CORES, and runs SavedSearchRate.java against it on the caller's cores.
#
#   saved-search-rate.sh ENGINE PORT SERVER_CORES MEMORY_GB SEARCH_COUNT BATCH_SIZE THREAD_COUNT SECONDS SEED
#     ENGINE is `cedarline`, or a conda environment with the opensearch package.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd -P)
# shellcheck source=bin/find-jdk.sh
source "$root/bin/find-jdk.sh"
# shellcheck source=bin/build.sh
source "$root/bin/build.sh"
engine=$1 port=$2 server_cores=$3 memory_gb=$4
shift 4
directory=$(mktemp -d)
# OpenSearch runs as another user.
chmod 755 "$directory"
if [[ $engine == cedarline ]]; then
  taskset -c "$server_cores" "$root/bin/cedarline" cluster up --nodes 1 --data "$directory" \
    --base-port "$port" --memory "${memory_gb}gb" >/dev/null &
  launcher_pid=$!
  trap 'kill "$launcher_pid"; wait; rm -rf "$directory"' EXIT
  until [[ -s $directory/cluster.json ]]; do
    kill -0 "$launcher_pid"
    sleep 0.2
  done
  server_pid=$(grep -oPm 1 '"pid" *: *\K\d+' "$directory/cluster.json" | head -n 1)
else
  trap '"$root/bin/opensearch-peer" stop "$directory/peer"; rm -rf "$directory"' EXIT
  taskset -c "$server_cores" "$root/bin/opensearch-peer" start "$engine" "$directory/peer" 1 "$port" \
    "$((memory_gb / 2))g" >/dev/null
  server_pid=$(<"$directory/peer/pids")
fi
"$JAVA_HOME/bin/java" -XX:+UseParallelGC -Xmx6g -cp "$classpath" "$root/experiments/SavedSearchRate.java" \
  "http://127.0.0.1:$port" "$server_pid" "$@"
