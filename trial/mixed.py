#!/usr/bin/env python3
"""mixed.py KIND:RATE:SWITCHES/... ...: each call runs the next argument's trials side by side."""
import sys,os,subprocess
out=os.environ.setdefault('OUT','/tmp/trials'); os.makedirs(out,exist_ok=True)
with open(out+'/count','a') as f: n=f.tell(); f.write('.')
first=0; running=[]
for t in sys.argv[1+n].split('/'):
    cores=14 if t.startswith('two') else 6
    running.append(subprocess.Popen([sys.executable,'trial/run.py',*t.split(':'),str(first),str(cores)],env=dict(os.environ,SEED=str(n+1)),stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)); first+=cores
for p in running: print(p.communicate()[0][-400:],end='')
