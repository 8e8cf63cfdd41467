#!/usr/bin/env bash
# Runs this checkout's `cedarline bench` against a three-node cluster of another build, which may
# lack the scenario. Usage: bench-other-build.sh OTHER/bin/cedarline SCENARIO [BENCH OPTION...]
set -euo pipefail
server=$1
shift
root=$(cd "$(dirname "$0")/.." && pwd)
port=${BASE_PORT:-9200}
data=$(mktemp -d)

"$server" cluster up --data "$data/cluster" --base-port "$port" --memory "${MEMORY:-9gb}" >&2 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait "$cluster_pid" || true; rm -rf "$data"' EXIT
for path in "$port/_cluster/health?wait_for_nodes=3&wait_for_status=green" "$((port + 3))/topics/any"; do
  curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null \
    "http://127.0.0.1:$path"
done
"$root/bin/cedarline" bench "$@" --queue-url "http://127.0.0.1:$((port + 3))" \
  --url "http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))"
