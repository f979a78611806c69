import sys, glob, collections, statistics as st
ev=[]
for f in glob.glob(sys.argv[1]+'/*'):
    for l in open(f):
        p=l.split()
        if len(p)>=4 and l.endswith('\n'): ev.append((int(p[0]),p[1],p[2],p[3:]))
ev.sort(key=lambda e:e[0])
cnt=collections.Counter((e[1],e[3][1]) for e in ev if e[3][0]=='lock')
hot={k:'ABCDE'[i] for i,(k,_) in enumerate(cnt.most_common(5))}
print(hot)
lo,hi=float(sys.argv[2]),float(sys.argv[3])
hl=[e[0] for e in ev if e[3][0]=='lock' and (e[1],e[3][1]) in hot]
t0,t1=hl[int(len(hl)*lo)],hl[int(len(hl)*hi)]
tx=collections.defaultdict(list)
for e in ev: tx[e[2]].append(e)
hottx={e[2] for e in ev if e[3][0]=='lock' and (e[1],e[3][1]) in hot and t0<=e[0]<=t1}
def show(e,base):
    s=' '.join(e[3])
    for (g,k),n in hot.items():
        if g==e[1]: s=s.replace(k,'<'+n+'>')
    return f"{(e[0]-base)/1000:8.2f} {e[1]} {e[2]} {s[:110]}"
def kind(t):
    r=[e[3][0].split(':')[0] for e in tx[t]]
    x={hot[(e[1],e[3][1])] for e in tx[t] if e[3][0]=='lock' and e[3][2]=='Exclusive' and (e[1],e[3][1]) in hot}
    i={hot[(e[1],e[3][1])] for e in tx[t] if e[3][0]=='lock' and e[3][2]=='Increment' and (e[1],e[3][1]) in hot}
    return f"X{len(x)}I{len(i)}"
done=[t for t in hottx if any(e[3][0]=='decide' for e in tx[t])]
print(f"{(t1-t0)/1e6:.2f}s commits/s {len(done)/(t1-t0)*1e6:.0f}", collections.Counter(kind(t) for t in done))
print('aborted',collections.Counter((kind(t),next((e[3][1] for e in tx[t] if e[3][0]=='abort'),'?')) for t in hottx if t not in set(done)).most_common(12))
print('fails',collections.Counter((e[3][0],e[3][1][:90]) for e in ev if t0<=e[0]<=t1 and len(e[3])>1 and e[3][1].startswith(('fail','refused'))).most_common(6))
ph=collections.defaultdict(list)
for t in done:
    es=tx[t]; L=[e[0] for e in es if e[3][0]=='lock' and (e[1],e[3][1]) in hot]
    P=[e[0] for e in es if e[3][0].startswith('prepare')]; C=[e[0] for e in es if e[3][0]=='precommit']; D=[e[0] for e in es if e[3][0]=='decide']
    if P and C and D:
        ph[kind(t)].append((L[-1]-L[0],P[0]-L[-1],P[-1]-P[0],C[0]-P[-1],D[0]-C[0],D[-1]-D[0]))
print('kind n | first->last lock, ->prepare, vote waits, ->precommit, ->decide, turn')
for k,v in sorted(ph.items()): print(k,len(v),[round(st.mean(c)/1000,2) for c in zip(*v)])
# document states
hold={n:{} for n in hot.values()}; state={}; acc=collections.Counter(); last=None
for e in ev:
    if last and t0<=e[0]<=t1:
        for n,h in hold.items():
            x=[t for t,m in h.items() if m=='Exclusive']
            if x: s='X '+state.get(x[0],'run')
            elif h:
                ss={state.get(t,'run') for t in h}
                s='I '+('wait' if 'wait' in ss else 'run' if 'run' in ss else 'prep')
            else: s='free'
            acc[s]+=e[0]-last
    last=e[0]; w=e[3]
    if w[0]=='lock' and (e[1],w[1]) in hot: hold[hot[(e[1],w[1])]][e[2]]=w[2]
    elif w[0]=='unlock' and (e[1],w[1]) in hot: hold[hot[(e[1],w[1])]].pop(e[2],None)
    elif w[0].startswith(('prepare','precommit','decide')): state[e[2]]='prep'
    elif len(w)>1 and w[0] not in('lock','unlock','claim','abort'): state[e[2]]='wait' if w[1].startswith('wait') or w[1]=='ok:N' else 'run'
tot=sum(acc.values()); print({k:round(100*v/tot) for k,v in sorted(acc.items())})
if len(sys.argv)>4:
    mid=(t0+t1)//2; n=0
    for e in ev:
        if e[0]>mid and (e[2] in hottx or e[2]=='-') and e[3][0]!='claim':
            s=show(e,mid)
            if e[3][0] in('lock','unlock') and '<' not in s: continue
            if e[3][0] in('prepare','prepare!','precommit','decide') and e[3][1]=='ok' and any(x[0]<=e[0] and x is not e and x[3]==e[3] and (x[0],x[1])<(e[0],e[1]) for x in tx[e[2]]): continue
            print(s); n+=1
            if n>int(sys.argv[4]): break
