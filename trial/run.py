#!/usr/bin/env python3
"""run.py TAG RATE SECONDS NODE_CORES(a/b/c) LOAD_CORES FLAGS"""
import sys,os,json,subprocess,time,glob,shutil
tag,rate,secs,nc,lc=sys.argv[1:6]; rate=int(rate); secs=int(secs); nc=nc.split('/')
E=os.environ; out=E.get('OUT','.')+'/'+tag; shutil.rmtree(out,ignore_errors=True); os.makedirs(out)
w={"name":"o","seconds":secs,"expect_refusals":True,"cluster":{"nodes":len(nc),"capacity_mb":int(E.get('CAP',2500))},"runs":[{"run":1,"rate_hz":rate,"size":{"mean":2048,"sigma":0.3,"zipf":0.7}}],"workers":{"count":8,"slots":int(E.get('SLOTS',256)),"think_ms":{"mean":0},"keep_fraction":0},"archivers":0}
json.dump(w,open(out+'/w.json','w'))
p=subprocess.Popen(['timeout','130','taskset','-c',E.get('ALL','0-3'),E.get('EV','./evbuf'),'bench',out+'/w.json','--data','/dev/shm/overload/'+tag,'--report',out+'/r.json','--history',out+'/h'],stdout=open(out+'/log','w'),stderr=subprocess.STDOUT,env=dict(E,EVBUF_BENCH_NODE_FLAGS=' '.join(['-Dx.node=%n']+sys.argv[6:])))
def tree(pid):
    r=[pid]
    for c in subprocess.run(['ps','-o','pid=','--ppid',str(pid)],capture_output=True,text=True).stdout.split(): r+=tree(int(c))
    return r
while p.poll() is None:
    time.sleep(1); m={}
    for q in tree(p.pid):
        try: a=[x for x in open(f'/proc/{q}/cmdline').read().split('\0') if x.startswith('-Dx.node=')]
        except OSError: continue
        m[q]=nc[int(a[0][9:])] if a else None
    if sum(v is not None for v in m.values())==len(nc):
        time.sleep(4)
        for q,c in m.items(): subprocess.run(['taskset','-apc',c or lc,str(q)],capture_output=True)
        break
p.wait()
try: r=json.load(open(out+'/r.json'))
except OSError: print(tag,open(out+'/log').read()[-400:]); sys.exit()
t=r['timeline'][:secs]; k=4
print(tag,rate,'fin/s',sum(x['finished'] for x in t)//secs,[sum(x['finished'] for x in t[i:i+k])//k for i in range(0,secs,k)],'backlog',[x['backlog'] for x in t[k-1::k]],'unsaved',r['refused_puts'],r['unknown_puts'],'p99',r['put_ms']['p99'],'lag',r['send_lag_ms']['p99'],'cpu',r['server_cpu_ms_per_event'],r['client_cpu_ms_per_event'],'disk',r['disk_bytes_per_payload_byte'],'ho',r['handovers'],'viol',len(r['violations']))
