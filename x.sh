if [ -f .start ]; then mkdir -p /var/tmp/p; python3 syncs.py /var/tmp/p; rm -r /var/tmp/p
./run lab up $PWD/build/l --storage none >/dev/null; ./run lab on $PWD/build/l a -- sh -c "python3 $PWD/syncs.py \$STATE_DIRECTORY"; ./run lab down $PWD/build/l; exit; fi
rm -rf build/bench; timeout 80 ./run bench power-cut --brief --seconds 3
grep -hv DBG build/bench/*/lab-1/[ab].log | grep -v 'held up\|status page\|is down\|^---' | sort | tail -9 | cut -c15-75
for f in build/bench/*/lab-1/[ab].log; do sed -n '/lab restarts/,$p' $f | grep DBG | awk 'NR%5==3' | head -6 | cut -c5-190; done; true
