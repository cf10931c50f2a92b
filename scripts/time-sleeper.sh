#!/usr/bin/env bash
# Times `sync`, as a whole command, on a device that slept through 40,000 messages over 300 epochs.
# It takes turns among the programs that it is given. The first makes the backlog. Needs jq.
# usage: scripts/time-sleeper.sh [PROGRAM...]
set -euo pipefail
[ $# -gt 0 ] || set -- "$(dirname "$0")/../target/release/lanternpost"
mapfile -t programs < <(realpath "$@")
LANTERNPOST_KEY=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
export LANTERNPOST_KEY
on() { "${programs[0]}" --json --home "$@"; }

folder=$(mktemp -d)
cd "$folder"
"${programs[0]}" dev --dir dev >dev.log &
cluster=$!
trap 'kill $cluster; wait; rm -rf "$folder"' EXIT
until grep -q '^ready' dev.log; do
  kill -0 $cluster
  sleep 0.1
done
for name in alice bob; do
  on $name signup $name --cluster dev/cluster.json >/dev/null
done
on alice device approve "$(on tablet link alice --cluster dev/cluster.json --no-wait | jq -r .code)" >/dev/null
on tablet sync >/dev/null
seq -f 'note %.0f: the quick brown fox jumps over the lazy dog' 40000 >notes
split -n l/300 notes part-
for part in part-*; do
  on alice rotate >/dev/null
  on bob send @alice --lines <"$part" >/dev/null
done

for _ in 1 2 3 4 5; do
  for program in "${programs[@]}"; do
    rm -rf woken
    cp -a tablet woken
    sync -f woken
    TIMEFORMAT="%R s, with %U s of user and %S s of system CPU: $program"
    time "$program" --json --home woken sync >shown
    jq -r '.text // empty' shown | cmp - notes
  done
done
