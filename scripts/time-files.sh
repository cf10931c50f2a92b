#!/usr/bin/env bash
# Times `send --file` and `download` of the program $1 on three new local nodes, with fresh bytes each
# time. The photo is the JPEG $2 with a random tail. It prints milliseconds and peak MiB for each run.
set -euo pipefail
program=$(realpath "$1") jpeg=$(realpath "$2") folder=$(mktemp -d)
cd "$folder"
LANTERNPOST_KEY=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
export LANTERNPOST_KEY
"$program" --json dev --dir dev >dev.log 2>&1 &
dev=$!
trap 'kill $dev; wait; rm -r "$folder"' EXIT
until grep -qs ready dev.log; do kill -0 $dev && sleep 0.1; done
for name in ada bob; do "$program" --home $name signup $name --cluster dev/cluster.json >/dev/null; done
"$program" --home ada send @bob hello >/dev/null
"$program" --home bob send @ada hello >/dev/null

timed() {
  local began=${EPOCHREALTIME/./}
  command time -o memory -f %M "$program" "${@:2}" >printed
  printf ' %s/%s' $(((${EPOCHREALTIME/./} - began) / 1000)) $(($(<memory) / 1024)) >>"$1.times"
}
for _ in 1 2 3 4 5 6 7; do
  cat "$jpeg" <(head -c 16 /dev/urandom) >photo
  head -c 100M /dev/urandom >large
  sync large
  timed text-up --home ada send @bob text
  for file in photo large; do
    timed $file-up --home ada send @bob --file $file
    timed $file-down --home bob download @ada "$(cut -c1-8 printed)" --to copy
    cmp $file copy
    rm copy
  done
done
grep '' ./*.times
