#!/usr/bin/env bash
# Replays a copy of an index with QueryPhase. If PROFILER names async-profiler's library, it writes
# the measured searches' stacks to OUTPUT.stacks, and each method's inclusive share to OUTPUT.methods.
# Usage: profile-query-phase.sh OUTPUT HEAP DIRECTORY WORKLOAD SEED LISTINGS WARM_UP_ROUNDS ROUNDS THREADS
set -euo pipefail
output=$1
cp -al "$3" "$output.index"
trap 'rm -rf "$output.index"' EXIT
find "$output.index" -name write.lock -delete
: >"$output.log"
"$(dirname "$0")/run.sh" "$2" QueryPhase replay "$output.index" "${@:4}" 2>"$output.log" &
pid=$!

profile_after() {
  until grep -q "$1" "$output.log"; do
    kill -0 "$pid"
    sleep 0.1
  done
  jcmd "$pid" JVMTI.agent_load "$PROFILER" "\"$2\"" >/dev/null
}

if [[ -n ${PROFILER:-} ]]; then
  profile_after measuring "start,event=itimer,interval=1ms,collapsed,include=*timeSearch*,file=$output.stacks"
fi
wait "$pid" || tail -n 5 "$output.log"
if [[ -n ${PROFILER:-} ]]; then
  grep SearchExecutor "$output.stacks" | awk '{
      count = $NF; total += count; sub(/ [0-9]+$/, ""); delete seen
      for (i = split($0, frames, ";"); i > 0; i--)
        if (frames[i] ~ /^io.cedarline/ && frames[i] !~ /[lL]ambda/ && !seen[frames[i]]++) {
          sub(/.*\//, "", frames[i]); samples[frames[i]] += count
        }
    } END { for (name in samples) printf "%.1f %s\n", 100 * samples[name] / total, name }' |
    sort -rn >"$output.methods"
fi
