n=$(( $(cat /tmp/turn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/turn
L=target/release/lanternpost-lab
mix() { sed -e "s/^secs = 20/secs = 5/; s/^secs = 40/secs = $((6 * $# + 12))/" ../shared/workloads/quarter.toml > /tmp/q.toml
  python3 scripts/knob_trial.py 16 2 "$@" -- $L run /tmp/q.toml --nodes 6 --json; }
versus() { case=$1; shift; python3 scripts/knob_trial.py 5 2 "$@" -- $L versus $case --only lanternpost --secs $((6 * $# + 1)) --json; }
one() { cores=$1; rate=$2; shift 2
  sed -e "/^zones/d; s/^secs = 20/secs = 5/; s/^secs = 40/secs = $((6 * $# + 8))/; s/^rate = .*/rate = $rate/; s/^reconnects_per_s = .*/reconnects_per_s = $((rate * 3 / 10))/" workloads/mix.toml > /tmp/m.toml
  python3 scripts/knob_trial.py 12 2 "$@" -- $L run /tmp/m.toml --nodes 1 --cores-each $cores --real-share 0.01 --json; }
case $n in
1) versus flat-out base push=40 push=80 round=2000 push=40,round=2000 push=80,round=2000 push=80,round=4000 push=40,round=4000 ;;
2) $L versus flat-out --only nats --nats /tmp/nats/bin/nats-server --secs 10 --json | cut -c1-600 ;;
3) versus steady base hands=1 hands=1,double=1 gap=3 round=800,double=1 ;;
4) one 8 10000 base round=2000 round=2000,push=40 ;;
5) mix base gap=1,cold=64,spells=1 spells=1 gap=7 cold=64 round=1500 ;;
esac 2>&1
