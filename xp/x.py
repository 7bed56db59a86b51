#!/usr/bin/env python3
"""x.py ROUNDS 'label|binary|ENV|up opts|bench opts' ...   (ENV: PIN=..., PERF=1, K_*)"""
import sys, os, json, shlex, subprocess, time, tempfile, collections, threading, random
from pathlib import Path
OLD=os.environ.get('OLD','/work/base/build/moehub'); NEW=os.environ.get('NEW','/work/tmp/lead/new')
def threads(nodes):
    for n in nodes:
        for t in Path(f"/proc/{n['pid']}/task").iterdir():
            try: yield n,int(t.name),(t/'comm').read_text().strip()
            except OSError: pass
def snap(nodes):
    c=collections.Counter(); w=collections.Counter(); s=collections.Counter()
    for n,t,name in threads(nodes):
        try: a=Path(f"/proc/{n['pid']}/task/{t}/schedstat").read_text().split()
        except OSError: continue
        k=n['role'][0]+'.'+name.rstrip('0123456789')[:5]
        c[k]+=int(a[0]); w[k]+=int(a[1]); s[k]+=int(a[2])
    return time.time(),c,w,s
def pin(mode,nodes):
    ws=[n for n in nodes if n['role']=='worker']; N=32; per=30//len(ws); seen=collections.Counter()
    for n,t,name in threads(nodes):
        if n in ws:
            i=ws.index(n); own=list(range(i*per,(i+1)*per))
            if name=='compute': k=seen[i]; seen[i]+=1
            if mode=='own': os.sched_setaffinity(t,own)
            if mode=='comp' and name=='compute': os.sched_setaffinity(t,own)
            if mode=='each' and name=='compute': os.sched_setaffinity(t,[own[k%per]])
            if mode=='eachown': os.sched_setaffinity(t,[own[k%per]] if name=='compute' else own)
            if mode=='first': os.sched_setaffinity(t,[i] if name=='compute' and k==0 else range(len(ws),N))
            if mode=='pair' : os.sched_setaffinity(t,[2*i] if name=='control' else [2*i+1] if name=='compute' and k==0 else [c for c in range(N) if c%2 or c>=30])
            if mode=='all': os.sched_setaffinity(t,[i*7] if name=='control' else [i*7+1+k] if name=='compute' and k<6 else [c for c in range(N) if c%7 or c>=28])
            if mode=='lane': os.sched_setaffinity(t,[i] if name=='control' else range(len(ws),N))
        elif mode=='pair': os.sched_setaffinity(t,[c for c in range(N) if c%2 or c>=30])
        elif mode=='all': os.sched_setaffinity(t,[c for c in range(N) if c%7 or c>=28])
        elif mode in('first','lane'): os.sched_setaffinity(t,range(len(ws),N))
def run(spec):
    label,b,env,up,bench=(spec.split('|')+['']*5)[:5]
    e=dict(x.split('=',1) for x in env.split()); b={'old':OLD,'new':NEW,'':NEW}.get(b,b)
    with tempfile.TemporaryDirectory(dir=e.get('DIR','/var/tmp')) as d:
        d=Path(d)/'c'
        p=subprocess.Popen([b,'up','--dir',d,'--port','0','--rtt-ms','0.3',*shlex.split(up)],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL,env=os.environ|e)
        try:
            while not (d/'nodes.json').exists():
                if p.poll() is not None: print(label,'no start'); return
                time.sleep(.05)
            nodes=json.loads((d/'nodes.json').read_text())['nodes']
            if 'PIN' in e: pin(e['PIN'],nodes)
            o=shlex.split(bench)
            for k,v in {'--seconds':'3','--warmup':'1.5','--check':'1','--ramp':'2'}.items():
                if k not in o: o+=[k,v]
            c=subprocess.Popen([OLD,'bench','--dir',d,'--quiet','--json',*o],stdout=subprocess.PIPE)
            out=[]; th=threading.Thread(target=lambda:out.append(c.communicate()[0])); th.start()
            S=[]; t0=time.time(); perf=None
            while th.is_alive():
                S.append(snap(nodes)); th.join(.5)
                if 'PERF' in e and not perf and time.time()-t0>float(e['PERF']):
                    perf=subprocess.Popen(f'perf record -q -e cpu-clock -F 2000 -a -o /work/tmp/lead/{label}.perf sleep 2',shell=True)
            if perf: perf.wait()
            r=json.loads(out[0]); json.dump(r,open('/tmp/lead-last.json','w')); f=r['raw']['figures']
            S=[s for s in S if f['begin']/1e6<=s[0]<=f['end']/1e6]; a,z=S[0],S[-1]; n=r['tokens_per_second']*(z[0]-a[0])
            cpu=' '.join(f"{k}={(z[1][k]-a[1][k])/1e3/n:.0f}/{(z[2][k]-a[2][k])/1e3/n:.0f}/{(z[3][k]-a[3][k])/n:.2f}" for k in sorted(z[1]) if (z[1][k]-a[1][k])/1e3/n>1.5)
            cores=sum(z[1].values())-sum(a[1].values()); g=r['gap_ms']; ft=r['first_token_ms']
            tt=(r.get('cluster') or {}); tt={k:v/1e3 for k,v in (tt.get('time_budget_us') or {}).items() if k!='spans'}
            print(f"{label:8}{'' if c.returncode==0 else ' FAIL'} {r['tokens_per_second']/1e3:.1f}k gap {g['p50']:.1f}/{g['p99']:.1f}/{r['longest_pause_ms']:.0f} ft {ft['p50']:.0f}/{ft['p99']:.0f} held {r['streams_at_25']:.0f}/{r['streams']:.0f} cores {cores/1e9/(z[0]-a[0]):.1f} | {cpu} | {' '.join(f'{k[:4]}={v:.1f}' for k,v in tt.items())}",flush=True)
        finally: p.send_signal(2); p.wait()
if os.environ.get('Q'):
    while time.time()%600>=200 or time.time()%600<1: time.sleep(.2)
for _ in range(int(sys.argv[1])):
    for s in sys.argv[2:]:
        if os.environ.get('Q') and time.time()%600>222: print('window over'); sys.exit()
        run(s)
