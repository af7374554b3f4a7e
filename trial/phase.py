import sys,os,glob,json,time,subprocess,collections,re,urllib.request
D=os.path.dirname(__file__); ps=json.load(open(D+"/c/cluster.json"))["processes"]
pids=[(p["role"],p["pid"]) for p in ps]+[("client",int(sys.argv[1]))]
for r,p in pids*("NI" in os.environ): open(f"/proc/{p}/autogroup","w").write(os.environ.get("NI","0"))
ours={f"cpu{c}" for c in os.sched_getaffinity(0)}
def snap():
    c=collections.Counter()
    for r,p in pids:
        for t in glob.glob(f"/proc/{p}/task/*"):
            try: n=open(t+"/comm").read().split()[0] if r!="client" else r; a=open(t+"/schedstat").read().split()
            except OSError: continue
            c[n,0]+=int(a[0])/1e9;c[n,1]+=int(a[1])/1e9
    for l in open("/proc/stat"):
        f=l.split()
        if f[0] in ours: c["nice"]+=int(f[2])/100;c["idle"]+=(int(f[4])+int(f[5]))/100;c["steal"]+=int(f[8])/100
    for l in urllib.request.urlopen("http://"+ps[1]["http"]+"/metrics").read().decode().splitlines():
        if l[0]!="#": k,v=l.rsplit(" ",1); c[k]+=float(v)
    c["t"]=time.time(); return c
t0=time.time()
for i,m in enumerate(sys.argv[2:]):
    open(D+"/mode","w").write(m[2:]+"\n"); subprocess.Popen([D+"/hog",m[0],"3"]); time.sleep(.4); a=snap(); time.sleep(max(0,t0+3*i+2.6-time.time())); b=snap(); b.subtract(a); T=b["t"]
    g=lambda w: sum(v for k,v in b.items() if isinstance(k,str) and w in k)/max(1,b["tidepool_commits_total"])
    print(" ".join(f"{n[0]}{b[n,0]/T:.1f}/{b[n,1]/T:.1f}" for n in "shard relay logs client watchdog".split()),*(f"{k[:2]}{b[k]/T:.0f}" for k in ("idle","steal")),*(f"{w[:2]}{g(w+'_wait_mic')/1e3:.0f}" for w in ("admission","log","stamp")),"co%.0f"%(g('sum{cause="commit')*1e3),flush=True)
    time.sleep(max(0,t0+3*i+3-time.time()))
