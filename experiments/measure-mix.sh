#!/usr/bin/env bash
# Measures a mix of mix_harness.py on single nodes of Cedarline and OpenSearch, without result
# caches and beside 1,875 edits a second. Each server has 8 cores, and the drivers share the last 8.
#
#   measure-mix.sh load DIR LISTINGS SEED       Loads the same listings into every server.
#   measure-mix.sh compare DIR MIX [OPTION...]  Compares the first two servers' answers. Run it
#                                               before `measure`, which edits the listings.
#   measure-mix.sh measure DIR MIX [OPTION...]  Prints the net CPU microseconds per search.
#
# MIX is a name such as resale. SERVERS selects among cedarline, opensearch and opensearch-sorted.
# OPENSEARCH is the conda prefix for bin/opensearch-peer, and CEDARLINE another build's launcher.
# FIRST_CORE, CORES_PER_SERVER and BASE_PORT let several measurements run at once.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
command=$1
mkdir -p "$2"
directory=$(readlink -f "$2")
shift 2
read -r -a servers <<<"${SERVERS:-cedarline opensearch opensearch-sorted}"
core_count=${CORES_PER_SERVER:-8}
driver_cores=$(($(nproc) - 8))-$(($(nproc) - 1))
export OPENSEARCH_JAVA_OPTS=-XX:-UseDynamicNumberOfCompilerThreads

get_port() { echo $((${BASE_PORT:-9200} + 10 * $1)); }
get_url() { echo "http://127.0.0.1:$(get_port "$1")"; }
send_request() { curl --silent --show-error --fail -H 'Content-Type: application/json' "$@"; }

# Runs FUNCTION INDEX [ARGUMENT...] for all servers concurrently.
run_for_each_server() {
  local function=$1 index job_pids=()
  shift
  for index in "${!servers[@]}"; do
    "$function" "$index" "$@" &
    job_pids+=($!)
  done
  for index in "${!job_pids[@]}"; do
    wait "${job_pids[index]}"
  done
}

start_server() {
  local data=$directory/${servers[$1]} first_core=$((${FIRST_CORE:-0} + core_count * $1))
  local launcher=(taskset -c "$first_core-$((first_core + core_count - 1))")
  if [[ ${servers[$1]} == cedarline ]]; then
    CEDARLINE_JAVA_OPTS="-Xmx${HEAP:-8g} $OPENSEARCH_JAVA_OPTS" \
      "${launcher[@]}" "${CEDARLINE:-$root/bin/cedarline}" node start \
      --data "$data" --port "$(get_port "$1")" >"$data.log" 2>&1 &
    echo $! >"$data.pid"
    if [[ $command == load ]]; then
      send_request --retry 30 --retry-delay 1 --retry-connrefused -X POST \
        "$(get_url "$1")/_cluster/bootstrap" >/dev/null 2>&1
    fi
  else
    PEER_DATA=$data "${launcher[@]}" "$root/bin/opensearch-peer" start "$OPENSEARCH" "$data.peer" 1 \
      "$(get_port "$1")" "${HEAP:-8g}" >/dev/null
    cp "$data.peer/pids" "$data.pid"
  fi
  send_request --retry 60 --retry-delay 1 --retry-all-errors \
    "$(get_url "$1")/_cluster/health?wait_for_status=green&timeout=1s" >/dev/null 2>&1
}

stop_server() {
  local data=$directory/${servers[$1]}
  kill "$(<"$data.pid")"
  timeout 30 tail --pid "$(<"$data.pid")" --sleep-interval 0.2 --follow /dev/null || true
  [[ ! -d $data.peer ]] || "$root/bin/opensearch-peer" stop "$data.peer"
  rm "$data.pid"
}

load_listings() {
  local data=$directory/${servers[$1]} url options=()
  url=$(get_url "$1")
  case ${servers[$1]} in
    cedarline)
      "$root/bin/cedarline" queue --data "$data.queue" --port $(($(get_port "$1") + 1)) >/dev/null 2>&1 &
      queue_pid=$!
      trap 'kill "$queue_pid"' EXIT
      options=(--queue-url "http://127.0.0.1:$(($(get_port "$1") + 1))")
      send_request --retry 30 --retry-delay 1 --retry-connrefused "${options[1]}/topics/any" >/dev/null 2>&1
      ;;
    opensearch-sorted) options=(--index-setting sort.field=created_at --index-setting sort.order=desc) ;;
  esac
  "$root/bin/cedarline" bench storefront --url "$url" --pid "$(<"$data.pid")" --state "$data.state" \
    --listings "$2" --seed "$3" --rounds 0 --checked-searches 20 "${options[@]}" >"$data.load" 2>&1
  send_request -X PUT "$url/bench-*/_alias/listings" >/dev/null
  if [[ ${servers[$1]} == cedarline ]]; then
    send_request -X PUT "$url/listings/_settings" -d '{"index.expiry.field": null, "index.expiry.after": null}' >/dev/null
  fi
  # Only Cedarline expires listings, so the 200 that expire first are deleted from every server.
  send_request "$url/listings/_search" -d '{"size": 200, "sort": "created_at", "_source": false}' |
    grep -o '"_id":"[^"]*"' | sed 's/.*/{"delete":{&}}/' >"$data.deletes"
}

delete_expiring_listings() {
  cat "$directory"/*.deletes | send_request "$(get_url "$1")/listings/_bulk?refresh=true" --data-binary @- >/dev/null
}

measure_server() {
  local data=$directory/${servers[$1]}
  taskset -c "$driver_cores" python3 "$root/experiments/$2_mix.py" measure --url "$(get_url "$1")" \
    --pid "$(<"$data.pid")" --index listings --no-request-cache --edit-rate 1875 --concurrency 8 \
    --seed "$seed" "${@:3}" >"$data.result"
  awk -v server="${servers[$1]}" 'BEGIN { print "phase", server }
    NF == 8 && $2 ~ /^[0-9]+$/ { printf "%s %.0f\n", $1, $8 }
    /^Idle/ { print "idle_cores", $3 "/" $6 }
    /^Edits/ { print "edits/s", $4 }' "$data.result" >"$data.column"
}

seed=$RANDOM
trap 'run_for_each_server stop_server' EXIT
run_for_each_server start_server
case $command in
  load)
    run_for_each_server load_listings "$@"
    run_for_each_server delete_expiring_listings
    ;;
  compare)
    python3 "$root/experiments/$1_mix.py" compare --url "$(get_url 0)" --other-url "$(get_url 1)" \
      --index listings --no-request-cache --seed "$seed" "${@:2}"
    ;;
  measure)
    run_for_each_server measure_server "$@"
    (cd "$directory" && paste "${servers[@]/%/.column}") |
      awk '{ printf "%s", $1; for (field = 2; field <= NF; field += 2) printf " %s", $field; print "" }'
    ;;
esac
