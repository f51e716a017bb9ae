"""Runs its share of the variants that are its arguments, and prints a short line for each."""
import glob, os, re, subprocess, sys
turn = len(glob.glob("../turn-*")); open(f"../turn-{turn}", "w")
parts = int(sys.argv[1])
SHORT = {"P": "--set checkpoint.patch_stores=true", "N": "--storage none", "solo": "--mode solo", "per": "--mode periodic", "kernel": "--mode kernel"}
for variant in sys.argv[2:][turn % parts :: parts]:
    words = " ".join(SHORT.get(w, w) for w in variant.split())
    words = re.sub(r"\bT(\d+)", lambda m: f"--set machine.spin_us={200 + int(m[1])}", words)
    words = re.sub(r"\bS([\d.]+)", r"--set checkpoint.spacing_ms=\1", words)
    out = subprocess.run(f"timeout 60 ./run bench --cards 2097152 --seconds 4 --load warm_up=2 {words}", shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    get = lambda name: (re.findall(rf"\b{name}=(\S+)", out) or ["-"])[-1]
    lab = re.search(r"Starting a lab in (\S+)", out)
    spans = subprocess.getoutput(f"grep -rhoI --include='*.log' 'SPANS.*' {lab[1]} | cut -c7- | head -n7 | tr '\\n' ';'") if lab else out[-100:]
    print(variant, "|", *map(get, "p50_ms p99_ms".split()), *(f"{n[:3]}={get(n)}" for n in "checkpoints miscompares wrong protected_share stolen_s a_cores b_cores send_lag_p99_ms".split()), spans, re.findall(r"progress.*max_ms=(\d+)", out)[:16], re.findall(r"(?m)^problem .{,80}", out)[:1])
