#!/usr/bin/env python3
"""round.py CORES KIND:RATE,RATE:SWITCHES/SWITCHES ...: each call runs the next trials side by side."""
import sys,os,subprocess
out=os.environ.setdefault('OUT','/tmp/trials'); os.makedirs(out,exist_ok=True)
with open(out+'/count','a') as f: n=f.tell(); f.write('.')
cores=int(sys.argv[1]); slots=32//cores
trials=[(k,r,x) for a in sys.argv[2:] for k,rs,xs in [a.split(':')] for r in rs.split(',') for x in xs.split('/')]
for p in [subprocess.Popen([sys.executable,'trial/run.py',*t,str((i+n)%slots*cores),str(cores)],env=dict(os.environ,SEED=str(n+1)),stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True) for i,t in enumerate(trials[n*slots:][:slots])]: print(p.communicate()[0][-320:],end='')
