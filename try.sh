for v in "$@"; do
  rm -f /dev/shm/knob-*
  for k in ${v//,/ }; do echo ${k#*=} > /dev/shm/knob-${k%=*}; done
  echo "$v"; timeout 45 ./run bench stored --brief --cards 2097152 --seconds 4 --storage log 2>&1 | tail -1; python3 an.py
done
