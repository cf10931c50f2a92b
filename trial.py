"""Plays four clusters side by side, on eight cores each: trial.py LAB:SWITCHES..."""
import collections, glob, json, os, re, shutil, subprocess, sys, threading, time, urllib.request
head = open("workloads/mix.toml").read().split("[[phase]]")[0]
turn = len(glob.glob("turn*")); open(f"turn{turn}", "w")
def put(w, **kv):
    for k, v in kv.items(): w = re.sub(rf"(?m)^{k} = .*", f"{k} = {v}", w)
    return w
def play(i, variant):
    lab, k = variant.split(":"); d = f"/dev/shm/t{i}"; c = 8 * ((i + turn) % 4)
    shutil.rmtree(d, ignore_errors=True)
    w = put(head, users=4000, groups=2400, churn_per_s=2.5, online_share=0.27)
    phases, nodes = [(14, 2600, 775), (16, 2600, 775), (6, 2600, 0), (8, 1, 775)], "--nodes 6"
    if "dense" in k: phases, nodes = [(6, 1, 775), (10, 1, 1500), (10, 1, 2500), (10, 1, 3500)], "--nodes 3 --cores-each 1"
    open(f"w{i}.toml", "w").write(w + "".join(f"[[phase]]\nsecs={s}\nrate={r}\nreconnects_per_s={n}\n" for s, r, n in phases))
    p = subprocess.Popen(f"taskset -c {c}-{c+7} {lab} run w{i}.toml --json --real-share 0.01 {nodes} --dir {d}".split(), env=dict(os.environ, K=k), stdout=open(f"o{i}", "w"), stderr=subprocess.PIPE, text=True)
    limit = threading.Timer(170, p.terminate); limit.daemon = True; limit.start()
    said = []
    for line in p.stderr:
        said.append(line)
        if m := re.search(r"Unix time ([\d.]*\d)", line): break
    else: return print(variant, "".join(said)[-300:])
    at = float(m[1]); threading.Thread(target=p.stderr.read, daemon=True).start()
    pids = subprocess.check_output(["pgrep", "-P", str(p.pid)], text=True).split()
    web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    def snap():
        n = collections.Counter(t=time.time())
        for t in (t for q in pids for t in glob.glob(f"/proc/{q}/task/*")):
            try: name, (ns, _, runs) = open(t + "/comm").read().strip(), open(t + "/schedstat").read().split()
            except OSError: continue
            n[name] += int(ns) / 1e9; n["all"] += int(ns) / 1e9; n[name + "/"] += int(runs)
        for f in glob.glob(d + "/n*/node.toml"):
            try:
                text = web.open("http://%s/metrics" % re.search(r'http = "(.*)"', open(f).read())[1], timeout=1).read().decode()
                n["asked"] += float(re.search(r"(?m)^lanternpost_shards_asked_total (\S+)", text)[1])
            except Exception: pass
        return n
    rows = []
    for s, _, _ in phases:
        time.sleep(max(0, at + 1.5 - time.time())); a = snap()
        time.sleep(max(0, at + s - 0.2 - time.time())); b = snap(); at += s
        rows.append(collections.Counter({x: (b[x] - a[x]) / (b["t"] - a["t"]) for x in b}))
    out = f"{variant[-22:]} " + " | ".join(f"{r['all']:.2f} f{r['front']:.3f}/{r['front/']:.0f} r{r['read'] + r['load']:.2f} q{r['asked']:.0f}" for r in rows[1:])
    p.wait()
    try:
        r = json.loads(open(f"o{i}").readlines()[-1]); ph = r["phases"]
        out += f" p99 {ph[1]['p99_ms']:.0f} catch {[(round(x['catch_up']['p50_ms']), round(x['catch_up']['p99_ms'])) for x in ph[1:]]} conn {ph[3]['connects_per_s']:.0f} viol {r['violations']} lag {r['generator_lag']['p99_ms']:.1f} MB {r['server_peak_memory_bytes'] >> 20}"
        out += ' new %(count)d:%(p50_ms).0f' % r['catch_up']['new_device']
    except Exception as e: out += repr(e)
    print(out, flush=True); shutil.rmtree(d, ignore_errors=True)
T = [threading.Thread(target=play, args=x) for x in enumerate(sys.argv[1:])]
for t in T: t.start()
for t in T: t.join()
