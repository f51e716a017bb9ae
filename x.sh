x() { rm -f /dev/shm/knob-* /dev/shm/tr-*; echo "== $*"; for k in $1; do echo ${k#*=} > /dev/shm/knob-${k%=*}; done; shift
timeout ${T:-100} ./run bench --brief "$@" 2>&1 | tail -1 | cut -c1-330; python3 an.py ${W:-3}; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
