"""Runs its share of the variants that are its arguments, and prints a short line for each."""
import glob, os, re, subprocess, sys
turn = len(glob.glob("../turn-*")); open(f"../turn-{turn}", "w")
parts = int(sys.argv[1])
SHORT = {"P": "--set checkpoint.patch_stores=true", "N": "--storage none", "solo": "--mode solo", "per": "--mode periodic", "kernel": "--mode kernel"}
for variant in sys.argv[2:][turn % parts :: parts]:
    words = " ".join(SHORT.get(w, w) for w in variant.split())
    words = re.sub(r"\bT(\d+)", lambda m: f"--set machine.spin_us={200 + int(m[1])}", words)
    words = re.sub(r"\bS([\d.]+)", r"--set checkpoint.spacing_ms=\1", words)
    out = subprocess.run(f"timeout 60 ./run bench --cards 2097152 --seconds 6 --load connect_rate=30000 --load warm_up=3 {words}", shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    get = lambda name: (re.findall(rf"\b{name}=(\S+)", out) or ["-"])[-1]
    lab = re.search(r"Starting a lab in (\S+)", out)
    print(variant, "|", *map(get, "p50_ms p99_ms".split()), *(f"{n[:3]}={get(n)}" for n in "checkpoints miscompares wrong protected_share stolen_s a_write_faults_s busy".split()), *re.findall(r"progress.*max_ms=(\d+)", out)[:8])
    if not lab or get("unix_ms") == "-":
        print(out[-200:])
        continue
    end = int(re.search(r"measuring unix_ms=(\d+)", out)[1]) / 1000 + 5
    for name in "ab":
        log = open(f"{lab[1]}/{name}.log").read()
        for kind in ("SPANS", "TALLY"):
            print(*[text for at, text in re.findall(kind + r" (\d+)(.*)", log) if int(at) < end][-1:], end=";")
        print(*[each[:70] for each in re.findall(r"(?:Alone|Taking over|disk is|Clients are).*", log)[:2]])
