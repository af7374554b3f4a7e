D=${D:-/var/tmp}; S=${S:-24x1}
brief() { grep -v '^|' | grep -E 'clients:|µs \(|FAILED|ERROR|benchmarks/run|flood|logins' | sed -E 's/ +µs \(user\+kernel\)://; s/ clients:/:/; s/, p99.9 [0-9.]+//; s/, remote.*sleeps/ sl/; s/socket writes/w/; s/log appends/la/; s/frames/f/; s/nodes/n/; s/stores/s/; s/client /c /; s/ms: //; s/,//g; s/\.[0-9] / /g; s/ +/ /g' | tr -d '\n' | sed -E 's/ ([0-9]+: )/\n \1/g'; echo; }
r() { local e=$1; shift; echo -n "[$e] ${1%% *}"; env $e timeout 200 benchmarks/run "$@" --shape $S --dir $D --no-system-calls 2>&1 | brief; }
line() { grep 'by second' $1 | tr ' ' '\n' | awk -F/ '$1+0>0||$1=="0"{printf "%d/%d ", $1/1000, $2}'; echo; }
busiest() { top -H -b -n2 -d$1 -w200 | awk '/^top/{n++} n==2 && $9+0>15 && $1+0>0 {printf "%s:%d ", substr($12,1,4), $9}' | sed 's/shar://g' | cut -c1-260; }
steps() { cat $1/*/node* | grep LONGSTEP | awk '{k=substr($NF,length($NF)-14); n[k]++; t[k]+=$(NF-1); if($(NF-1)>m[k])m[k]=$(NF-1)} END{for(k in n) if (n[k]>20) printf "%s n%d avg%d max%d; ", k,n[k],t[k]/n[k]/1000,m[k]/1000}'; echo; }
export KNOBS=$D/knobs; : > $KNOBS
ab() { echo "${2%% *}"; AB=$1 timeout 250 explore/ab "$2 warmup=1" --shape $S --dir $D --no-system-calls 2>&1 | grep -E '^@|FAILED|Error|run:' | cut -c2-100; }
steps() { cat $1/*/node* | grep LONGSTEP | awk '{k=$NF; n[k]++; t[k]+=$(NF-1); c[k]+=$(NF-2); if($(NF-1)>m[k])m[k]=$(NF-1)} END{for(k in n) if (n[k]>20) printf "%s n%d avg%.1f cpu%.1f max%d; ", k,n[k],t[k]/n[k]/1000,c[k]/n[k]/1000,m[k]/1000}'; echo; }
