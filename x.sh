#!/bin/bash
# x.sh OFF PROFILE args: one bench
off=$1; prof=$2; shift 2
rm -f /var/tmp/off-*; for k in $(echo $off | fold -w1); do touch /var/tmp/off-$k; done
timeout 70 ./run bench "$@" --seconds 5 > /tmp/o 2>&1 & b=$!
until pgrep -x abreast-load >/dev/null || ! kill -0 $b 2>/dev/null; do sleep .2; done; sleep 5.5
t() { cat /proc/[0-9]*/task/*/stat 2>/dev/null | awk '$2~/^\(image/{s+=$14+$15}END{print s+0}'; }
a=$(t); if [ $prof = 1 ]; then perf record -q -a -F 499 -o /tmp/p sleep 2 >/dev/null 2>&1; else sleep 2; fi; c=$(t); wait $b
echo "off=$off $1 img=$(( (c-a)/2 ))% $(grep -oE '\b(p50[_ms]*|p99[9_ms]*|checkpoints|mean_pause_ms|mean_wait_ms|protected_share|stolen_s|a_cores)=[^ ]*' /tmp/o | awk '!s[$0]++' | sed 's/_ms//;s/mean_//;s/ected_share//' | tr '\n' ' ') $(grep -m1 ^problem /tmp/o | cut -c1-120)"
[ $prof = 1 ] && perf report -i /tmp/p -n --comms image,image-helper --sort sym --stdio 2>/dev/null | grep -v '^#' | head -12 | sed 's/abreast:://g;s/checkpoint:://g;s/(anonymous namespace):://;s/std::_Function_handler<void (Share), //' | awk '{printf "%s %s; ",$2,substr($4,1,40)}'; echo
