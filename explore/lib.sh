D=${D:-/var/tmp}; S=${S:-24x1}
brief() { grep -v '^|' | grep -E 'clients:|µs \(|FAILED|ERROR|benchmarks/run|flood|logins' | sed -E 's/ +µs \(user\+kernel\)://; s/ clients:/:/; s/, p99.9 [0-9.]+//; s/, remote.*sleeps/ sl/; s/socket writes/w/; s/log appends/la/; s/frames/f/; s/nodes/n/; s/stores/s/; s/client /c /; s/ms: //; s/,//g; s/\.[0-9] / /g; s/ +/ /g' | tr -d '\n' | sed -E 's/ ([0-9]+: )/\n \1/g'; echo; }
r() { local e=$1; shift; echo -n "[$e] ${1%% *}"; env $e timeout 200 benchmarks/run "$@" --shape $S --dir $D --no-system-calls 2>&1 | brief; }
line() { grep 'by second' $1 | tr ' ' '\n' | awk -F/ '$1+0>0||$1=="0"{printf "%d/%d ", $1/1000, $2}'; echo; }
busiest() { top -H -b -n2 -d$1 -w200 | awk '/^top/{n++} n==2 && $9+0>15 && $1+0>0 {printf "%s:%d ", substr($12,1,4), $9}' | sed 's/shar://g' | cut -c1-260; }
steps() { cat $1/*/node* | grep LONGSTEP | awk '{k=substr($NF,length($NF)-14); n[k]++; t[k]+=$(NF-1); if($(NF-1)>m[k])m[k]=$(NF-1)} END{for(k in n) if (n[k]>20) printf "%s n%d avg%d max%d; ", k,n[k],t[k]/n[k]/1000,m[k]/1000}'; echo; }
export KNOBS=$D/knobs; : > $KNOBS
ab() { echo "${2%% *}"; AB=$1 timeout 250 explore/ab "$2 warmup=1" --shape $S --dir $D --no-system-calls 2>&1 | grep -E '^@|FAILED|Error|run:' | cut -c2-100; }
steps() { cat $1/*/node* | grep LONGSTEP | awk '{k=$NF; n[k]++; t[k]+=$(NF-1); c[k]+=$(NF-2); if($(NF-1)>m[k])m[k]=$(NF-1)} END{for(k in n) if (n[k]>20) printf "%s n%d avg%.1f cpu%.1f max%d; ", k,n[k],t[k]/n[k]/1000,c[k]/n[k]/1000,m[k]/1000}'; echo; }
diag() { local e=$1; rm -f $D/o; echo "[$e]"
 env $e timeout 280 benchmarks/run "workload accounts=$2 clients=${C:-5000} rate=$3 seconds=$4 warmup=5 brief_audit=yes" --shape $S --dir $D --verbose > $D/o 2>&1 &
 until grep -q 'loaded\|FAIL\|run:' $D/o 2>/dev/null; do sleep .2; done; sleep 9
 snap() { cat $D/tidepool-benchmark-*/data/logs/node* | grep ^DIAG | sort > $D/d$1; curl -s --noproxy '*' 127.0.0.1:6635/metrics | grep 'wait_seconds_bucket' > $D/m$1; for p in $(jq '.processes[].pid' $D/tidepool-benchmark-*/data/cluster.json); do for t in /proc/$p/task/*; do read c < $t/comm; read a b _ < $t/schedstat; echo "${c%% *} $a $b"; done; done 2>/dev/null > $D/t$1; }
 snap 0; sleep $(($4 - 7)); snap 1; du -sm $D/tidepool-benchmark-*/data/store0/{logs,pages} | cut -f1 | xargs; wait
 grep -m1 -A1 'clients:' $D/o | cut -c1-100; line $D/o | if [ $4 -gt 60 ]; then tr ' ' '\n' | awk -F/ 'NF{s+=$1; if(!l||$1<l)l=$1; if($2>m)m=$2; if(NR%10==0){printf "%d(%d)/%d ",s/10,l,m; s=l=m=0}}'; echo; else sed -E 's/[0-9]+\///g'; fi
 comm -13 $D/d0 $D/d1 | awk '{n[$2]++; t[$2]+=$3; if($3>m[$2])m[$2]=$3} END{for(k in n) printf "%s n%d avg%d max%d; ",k,n[k],t[k]/n[k],m[k]; print ""}'
 awk '{s=(FILENAME~/t0$/)?-1:1; r[$1]+=s*$2; w[$1]+=s*$3} END{for(k in r) if(r[k]>1e9) printf "%s %.1f+%.1f; ",k,r[k]/1e9,w[k]/1e9; print ""}' $D/t0 $D/t1
 grep -E 'admission|_wait_micro|slow_sync|peak_mib' $D/o | sed 's/_microseconds//;s/store_//' | tr -s ' ' | tr -d '\n'; echo; grep 'audit\|FAIL' $D/o | head -1; }
