#!/usr/bin/env bash
# Runs control-plane.py on NODES small processes of this checkout. Three managers get a core each,
# and the others share the rest. A node takes about 600 MB. Usage: control-plane-local.sh NODES SHARDS
set -uo pipefail
last_node=$(($1 - 1))
port=${BASE_PORT:-9200}
directory=$(mktemp -d)
seeds=n0=127.0.0.1:$((port + 500)),n1=127.0.0.1:$((port + 501)),n2=127.0.0.1:$((port + 502))
trap 'cat "$directory"/*.pid | xargs kill -9 2>/dev/null; rm -rf "$directory"' EXIT

# Usage: start_node NUMBER CORES JVM_OPTIONS NODE_OPTION
start_node() {
  MALLOC_ARENA_MAX=2 CEDARLINE_JAVA_OPTS="$3 -XX:-AlwaysPreTouch -XX:ActiveProcessorCount=1" \
    taskset -c "$2" bin/cedarline node start "--name=n$1" "--data=$directory/n$1" "$4" \
    --port=$((port + $1)) --transport-port=$((port + 500 + $1)) "--seeds=$seeds" \
    --native-memory=64mb >"$directory/n$1.log" 2>&1 &
  echo $! >"$directory/n$1.pid"
  disown
}

for node in 0 1 2; do
  start_node $node $node -Xmx1500m --roles=cluster_manager
done
sleep 10
uuid=$(bin/cedarline cluster bootstrap "--url=http://127.0.0.1:$port" | grep -oE 'cluster-uuid=[0-9a-f-]{36}' | head -1)
for node in $(seq 3 $last_node); do
  start_node "$node" "3-$(($(nproc) - 1))" \
    "-Xmx256m -XX:-UseG1GC -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages" "--$uuid"
  sleep 0.15
done
mapfile -t urls < <(seq -f http://127.0.0.1:%g "$port" $((port + last_node)))
curl --silent --output /dev/null --retry 90 --retry-delay 1 --retry-connrefused "${urls[-1]}"
measure="$(dirname "$0")/control-plane.py"
timeout 180 "$measure" create --shards "$2" "${urls[@]}" 2>&1 | tail -4 &&
  timeout 80 "$measure" idle --seconds 10 "${urls[@]}" 2>&1 | tail -9 &&
  timeout 50 "$measure" failover --seconds 10 --kill-command "date -u +killed:%T.%3N; kill -9 \$(cat $directory/{}.pid)" "${urls[@]}" 2>&1 | tail -5
grep -h 'leading the metadata group' "$directory"/n[012].log | sort | tail -2
