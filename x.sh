x() { rm -f /dev/shm/knob-* /dev/shm/tr-*; echo "== $*"; for k in $1; do echo ${k#*=} > /dev/shm/knob-${k%=*}; done; shift
timeout ${T:-100} ./run bench --brief "$@" 2>&1 | tail -1 | cut -c1-330; python3 an.py ${W:-3}; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
S="stored --cards 2097152 --seconds 5"
pc() { rm -rf build/bench; T=75 x "$1" power-cut --seconds 3
grep -hv DBG build/bench/*/lab-1/[ab].log | grep -v 'held up\|status page\|is down\|^---' | sort | tail -7 | cut -c15-70
for f in build/bench/*/lab-1/[ab].log; do sed -n '/lab restarts/,$p' $f | grep DBG | awk 'NR%4==3' | head -5 | cut -c5-190; done; }
