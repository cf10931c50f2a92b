n=$(( $(cat /tmp/turn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/turn
L=target/release/lanternpost-lab
mix() { sed -e "s/^secs = 20/secs = 5/; s/^secs = 40/secs = $((6 * $# + 12))/" ../shared/workloads/quarter.toml > /tmp/q.toml
  python3 scripts/knob_trial.py 16 2 "$@" -- $L run /tmp/q.toml --nodes 6 --json; }
versus() { case=$1; shift; python3 scripts/knob_trial.py 5 2 "$@" -- $L versus $case --only lanternpost --secs $((6 * $# + 1)) --json; }
case $n in
1) mix base hands=1 hands=1,round=2000 hands=1,hard=8000,round=500,adopt=1 hands=1,hard=5000,round=500,adopt=1 hands=1,soft=8000,round=500 hands=1,hard=8000,round=1000,adopt=1 hands=1,hard=8000,round=200,adopt=1 hands=1,hard=12000,round=700,adopt=1 hands=1,soft=8000 hands=1,gap=4 hands=1,pin=hub+log+front+read hands=1,shake=10000 hands=1,terms=5 hands=1,cold=2 ;;
2) versus steady base hands=1 coremul=2 hard=2000,round=300 hard=3000,round=400 hard=4000,round=400 hands=1,hard=4000,round=400 ;;
3) versus flat-out base hands=1 hands=2 hard=10000 hard=20000,round=3000 coremul=20 ;;
esac 2>&1 | sed 's/hands=/h/; s/round=/r/; s/,adopt=1//; s/ 0\./ ./g'
