"""Switches knobs every 3 s within one run: knob_trial.py FROM_S CYCLES VARIANT... -- COMMAND..."""
import collections, glob, json, os, re, statistics, subprocess, sys, tempfile, threading, time
at = sys.argv.index("--")
begin, cycles, variants = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:at]
NAMES = "round gap coremul cold shake terms hands push spells double".split()
knobs, out = tempfile.mktemp(dir="/dev/shm"), tempfile.TemporaryFile("w+")
lab = subprocess.Popen(sys.argv[at + 1 :], stdout=out, stderr=subprocess.PIPE, text=True, env=dict(os.environ, KNOBS=knobs))
start = next(float(m[1]) for line in lab.stderr if (m := re.search(r"Unix time ([\d.]*\d)", line)))
threading.Thread(target=lab.stderr.read).start()
nodes = subprocess.check_output(["pgrep", "-P", str(lab.pid)], text=True).split()
tasks = [(n, t, open(t + "/comm").read().strip()) for n, p in enumerate(nodes) for t in glob.glob(f"/proc/{p}/task/*")]
cpus = sorted(os.sched_getaffinity(int(nodes[0])))
def snap():
    c = collections.Counter()
    for _, t, name in tasks:
        if os.path.exists(t):
            ns, _, wakes = open(t + "/schedstat").read().split()
            c[name] += int(ns) / 1e9
            c[name + "/"] += int(wakes)
    return c
rows = collections.defaultdict(list)
for i, v in enumerate(variants * cycles):
    s = begin + 3 * i
    time.sleep(max(0, start + s - time.time()))
    d = dict(x.split("=") for x in v.split(",") if "=" in x)
    open(knobs + "~", "w").write(" ".join(d.get(n, "0") for n in NAMES))
    os.rename(knobs + "~", knobs)
    for n, t, name in tasks:
        if os.path.exists(t):
            os.sched_setaffinity(int(t.split("/")[-1]), [cpus[2 * n]] if name in d.get("pin", "").split("+") else cpus)
    time.sleep(max(0, start + s + 1 - time.time()))
    a, t0 = snap(), time.time()
    time.sleep(max(0, start + s + 2.95 - time.time()))
    b = snap()
    rows[v].append((s, {k: (b[k] - a[k]) / (time.time() - t0) for k in b}))
lab.wait()
out.seek(0)
r = json.loads(out.readlines()[-1])
r = r.get("report", r)
HOT = "hub core shards log front read".split()
for v, ws in rows.items():
    med = lambda k: statistics.median(w.get(k, 0) for _, w in ws)
    p99 = statistics.median(r["timeline"]["p99_ms"][s + j] or 1e9 for s, _ in ws for j in (1, 2))
    rate = lambda s: r["timeline"]["saved"][s + 1] + r["timeline"]["saved"][s + 2]
    print(v, *(f"{rate(s) / 2e3:.1f}k {2e6 * sum(w.get(k, 0) for k in HOT) / max(1, rate(s)):.0f}us" for s, w in ws), *(f"{sum(w.get(k, 0) for k in HOT):.2f}" for _, w in ws), f"{statistics.median(r['timeline']['p50_ms'][s + j] or 1e9 for s, _ in ws for j in (1, 2)):.1f};{p99:.1f}|", *(f"{k[:2]} {med(k):.2f}/{med(k + '/'):.0f}" for k in HOT if med(k) > 0.005))
print(r["violations"], r["void"], r["setup_s"], [r["answers"].get(k) for k in ("facts", "page", "moved", "saved")], re.search("model name.*", open("/proc/cpuinfo").read())[0][13:], "avx512" in open("/proc/cpuinfo").read())
