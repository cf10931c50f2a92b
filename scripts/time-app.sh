#!/usr/bin/env bash
# Times one-shot commands on a home with a long chat. Needs hyperfine.
# usage: scripts/time-app.sh [MESSAGES]
set -euo pipefail
messages=${1:-100000}
PATH=$(cd "$(dirname "$0")/../target/release" && pwd):$PATH
LANTERNPOST_KEY=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
export LANTERNPOST_KEY

folder=$(mktemp -d)
cd "$folder"
lanternpost dev --dir dev >dev.log &
trap 'kill $!; wait; rm -rf "$folder"' EXIT
until grep -q '^ready' dev.log; do
  kill -0 $!
  sleep 0.1
done
for name in alice bob; do
  lanternpost --json --home $name signup $name --cluster dev/cluster.json >/dev/null
done
seq -f 'note %.0f: the quick brown fox jumps over the lazy dog' "$messages" |
  lanternpost --home alice send @bob --lines >/dev/null

bob='lanternpost --json --home bob'
hyperfine -N --style basic --runs 1 "$bob sync"
hyperfine -N --style basic --runs 20 "$bob history @alice --last 60" "$bob search absent" \
  "$bob search fox" "$bob chats" "$bob history @alice" "$bob send @alice hello"
test "$($bob search 'note 77:' 'lazy' --limit 1 | grep -c 'lazy dog')" = 1
test "$($bob history @alice | wc -l)" = $((messages + 20))
