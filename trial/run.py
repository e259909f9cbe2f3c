#!/usr/bin/env python3
"""run.py KIND RATE SWITCHES FIRST_CORE CORES: one cluster and its load on those cores."""
import sys,os,json,subprocess,time,shutil
kind,rate,x,c,n=sys.argv[1:6]; rate,c,n=int(rate),int(c),int(n); E=os.environ; secs=int(E.get('SECS',35))
out=f"{E['OUT']}/{c}"; shutil.rmtree(out,ignore_errors=True); os.makedirs(out)
pair=lambda i:f'{c+i}-{c+i+1}'; every=f'{c}-{c+n-1}'
# Slow nodes get half a core each, and so save about as much as a two-core machine with TLS.
nc,used,readouts,cap={'slow':([pair(0)]*4,2,160,2000),'burst':([pair(0)]*4,2,160,2000),'two':([pair(0),pair(2),pair(4)],6,40,4000),'quick':([every]*3,0,40,6000)}[kind]
run={"run":1,"rate_hz":rate,"readouts":readouts,"size":{"mean":2048,"sigma":0.3,"zipf":0.7}}
workers={"count":8,"slots":256,"think_ms":{"mean":0},"keep_fraction":0}
if kind=='burst':
    run.update(rate_hz=rate//2,burst={"period_s":20,"on_s":5,"factor":2}); workers.update(count=24,slots=32,think_ms={"mean":250,"sigma":0.6})
json.dump({"name":"o","seed":int(E.get('SEED',1)),"seconds":secs,"expect_refusals":True,"cluster":{"nodes":len(nc),"capacity_mb":cap},"runs":[run],"workers":workers,"archivers":0},open(out+'/w.json','w'))
data=f'/dev/shm/overload/{c}'; t0=time.time()
p=subprocess.Popen(['timeout','-k','5',E.get('LIMIT','130'),'taskset','-c',every,E.get('EV','./evbuf'),'bench',out+'/w.json','--data',data,'--report',out+'/r.json','--history',out+'/h'],stdout=open(out+'/log','w'),stderr=subprocess.STDOUT,env=dict(E,X=x+(',warm=6000' if kind in('two','quick') else ''),EVBUF_JAVA_OPTS='-Xmx%dg -Devbuf.bench.room.mib=999999'%min(18,n*2.5),EVBUF_BENCH_NODE_FLAGS='-Dx.node=%n'+(' -XX:ActiveProcessorCount=2' if used else '')))
def tree(pid):
    return [pid]+[q for k in subprocess.run(['ps','-o','pid=','--ppid',str(pid)],capture_output=True,text=True).stdout.split() for q in tree(int(k))]
while p.poll() is None:
    time.sleep(1); m={}
    for q in tree(p.pid):
        try: a=[w for w in open(f'/proc/{q}/cmdline').read().split('\0') if w.startswith('-Dx.node=')]
        except OSError: continue
        m[q]=nc[int(a[0][9:])] if a else None
    if sum(v is not None for v in m.values())==len(nc):
        time.sleep(int(E.get('PIN',12)))
        for q,k in m.items(): subprocess.run(['taskset','-apc',k or f'{c+used}-{c+n-1}',str(q)],capture_output=True)
        break
p.wait(); shutil.rmtree(data,ignore_errors=True)
try: r=json.load(open(out+'/r.json'))
except OSError: print(kind,rate,x,'FAILED',open(out+'/log').read()[-200:]); sys.exit()
t=r['timeline'][:secs]; k=5; J=lambda v:'/'.join(map(str,v))
print(kind,rate,x,'FIN',sum(s['finished'] for s in t)//secs,J(sum(s['finished'] for s in t[i:i+k])//k for i in range(0,secs,k)),'WHOLE',int(open(out+'/log').read().split('WHOLE ')[-1].split()[0])//secs,'all',r['events_finished']//secs,'backlog',max(s['backlog']//1000 for s in t),'ref',r['refused_puts'],'unk',r['unknown_puts'],'p99',int(r['put_ms']['p99']),int(r['put_ms']['max']),'lag',int(r['send_lag_ms']['p99']),'cpu %.2f %.2f'%(r['server_cpu_ms_per_event'],r['client_cpu_ms_per_event']),'ho',r['handovers'],'viol',len(r['violations']),'t',int(time.time()-t0))
