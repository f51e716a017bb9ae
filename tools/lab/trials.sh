L="python3 tools/lab"; D=/tmp/disk-trial
echo host $(python3 tools/lab/sync_trial.py /tmp)
for v in X=1 X_PLAIN=1 X_SPIN=1 X_NODIO=1 X_WB=1 "X_SPIN=1 X_NODIO=1"; do
env $v $L up $D --mode kernel --cards 1000; echo $v $($L on $D a -- sh -c 'python3 tools/lab/sync_trial.py $STATE_DIRECTORY'); $L down $D
done
