#!/bin/bash
# x.sh NODES CLIENTS "hog unpin watchers period slice back"...
D=$(dirname $(realpath $0)); export TRIAL=$D/mode; N=$1; C=$2; shift 2
export TIDEPOOL_PASSWORD=pw12345678pw PGPASSWORD=pw12345678pw PGUSER=tidepool PGDATABASE=tidepool
echo 0 0 1000 0 0 > $D/mode; rm -rf $D/c
trap "$B down --dir $D/c >/dev/null 2>&1; grep -h 'evicting\|demoted' $D/c/*.log $D/c/*/*.log 2>/dev/null; rm -rf $D/c" EXIT
LD_PRELOAD=${SHIM-$D/shim.so} $B up --dir $D/c --nodes $N --threads ${T:-1} --port 7000 >/dev/null 2>&1
E=$(seq -s, -f '127.0.0.1:%g' 7000 $((6999+N)))
$B workload load --endpoints=$E --accounts=$((N*80000)) >/dev/null 2>&1
psql -q -h 127.0.0.1 -p 7000 -f benchmarks/payday/cached-ids.sql
rm -f $D/err; setsid $B workload run --endpoints=$E --clients=$C --seconds=$((3*$#+1)) --warmup-seconds=2 --brief-audit 2>$D/err >$D/out &
until grep -qs '^ *0 ' $D/err || ! kill -0 $!; do sleep .02; done
python3 $D/phase.py $! "$@" >$D/ph; wait
python3 - "$@" <<P
import json,sys
t=json.load(open("$D/out"))["timeline"]
for i,m in enumerate(sys.argv[1:]): print(m,"=",(t[3*i+1]["transfers"]+t[3*i+2]["transfers"])//2000,round(t[3*i+1]["p99_ms"]),open("$D/ph").read().splitlines()[i])
P
