import heapq, random, sys
class T: pass
def run(wound=6.0, exact=None, heir=0, follow_open=False, any_age=False, clients=300, dur=6000, ordered=False, xmax=9, fresh_first=False, seed=1):
    rnd=random.Random(seed); q=[]; n=[0]; now=[0.0]; done=[0]; reruns=[0]
    X=[None]*5; I=[set() for _ in range(5)]; W=[[] for _ in range(5)]
    def at(d,f,t):
        n[0]+=1; heapq.heappush(q,(now[0]+d*rnd.uniform(.9,1.1),n[0],f,t,t.gen))
    def new():
        t=T(); t.age=now[0]+rnd.random(); t.gen=0; t.src,t.dst=rnd.sample(range(5),2); r=rnd.random()
        t.kind='B' if r<.175 else 'S' if r<.46 else 'J' if r<.77 else 'I'; t.k=rnd.choice([1,2]); at(3,start,t); t.st='new'; t.held={}; t.want={}
    def rank(t,m):
        a=t.age//128*128+(t.age%128)/128 if m=='I' else t.age
        return a-(4000 if t.shown else 0)
    def start(t):
        t.st='run'; t.held={}; t.want={}; t.shown=False; t.since=None; t.step=0
        if t.kind=='B' and ordered: ask(t,{min(t.src,t.dst):'X'})
        else: ask(t,{'B':{t.src:'X',t.dst:'X'},'S':{t.src:'X'},'J':{t.src:'I',t.dst:'I'},'I':{t.src:'I'}}[t.kind])
    def ask(t,w):
        t.want=dict(w); t.since=now[0]
        for d,m in w.items(): W[d].append((rank(t,m),id(t),t,m)); W[d].sort(key=lambda e:e[:2])
        g=t.step
        for d in w: pump(d)
        if t.step==g: at(1.5,lambda t,g=g:review(t,g),t)
    def pump(d):
        while W[d]:
            _,_,t,m=W[d][0]
            if m=='X':
                if X[d] or I[d]: return
                if not t.held and sum(1 for x in set(X) if x and x.st=='run')>=xmax: return
                X[d]=t
            else:
                if X[d] and X[d].st=='run' and not (follow_open and t.shown): return
                I[d].add(t)
            W[d].pop(0); t.held[d]=m; del t.want[d]
            if not t.want: granted(t)
    def granted(t):
        t.since=None; t.step+=1
        if len(t.held)==1:
            if t.kind=='B': at(1,lambda t:ask(t,{max(t.src,t.dst):'X'}),t); return
            t.shown=t.kind=='S'; at(1,lambda t:ask(t,{t.dst:'I'}),t)
        else:
            t.shown=t.kind in'SB'; at(t.k+1,prepare,t)
    def blockers(t):
        out=[]
        for d,m in t.want.items():
            out+=[(d,h) for h in ([X[d]] if X[d] else [])+(list(I[d]) if m=='X' else []) if h is not t and h.st=='run']
        if follow_open and t.st=='run' and t.step>=9:
            out+=[(d,X[d]) for d,m in t.held.items() if m=='I' and X[d] and X[d].st=='run']
        return out
    def review(t,g):
        if t.step!=g or t.st!='run': return
        for d,h in blockers(t):
            if h.since is None or h.st!='run': continue
            if h.kind=='B' and not h.shown and now[0]-h.since>1 and rank(t,t.want.get(d,'I'))<rank(h,'X') and d in h.held:
                X[d]=None; del h.held[d]; h.want[d]='X'; W[d].append((rank(h,'X'),id(h),h,'X')); W[d].sort(key=lambda e:e[:2]); pump(d); continue
            if exact is not None and t.held:
                seen={t}; st=[h]; cyc=False
                while st:
                    u=st.pop()
                    if u is t: cyc=True; break
                    if u in seen or u.since is None or now[0]-u.since<exact: continue
                    seen.add(u); st+=[b for _,b in blockers(u)]
                if cyc and t.age<h.age: abort(h); continue
            older=(t.age<h.age) if X[d] is h else rank(t,'X')<rank(h,'I')
            if now[0]-h.since>=100 or now[0]-h.since>=wound and (older or any_age and t.shown): abort(h)
        if t.step==g and t.st=='run': at(.5 if t.held or any(e[2] is t for d in t.want for e in W[d][:3]) else 20,lambda t:review(t,g),t)
    def release(t):
        ds=list(t.held)+list(t.want)
        for d in t.want: W[d][:]=[e for e in W[d] if e[2] is not t]
        for d in t.held:
            if X[d] is t: X[d]=None
            I[d].discard(t)
        t.held={}; t.want={}
        for d in range(5): pump(d)
    def abort(t):
        t.gen+=1; t.st='new'; reruns[0]+=1; release(t); at(5,start,t)
    def prepare(t):
        if follow_open and any(m=='I' and X[d] and X[d].st=='run' for d,m in t.held.items()):
            if t.since is None: t.since=now[0]; t.step=9; at(1.5,lambda t:review(t,9),t)
            return at(.1,prepare,t)
        t.since=None; t.st='prep'
        for d in range(5): pump(d)
        vote(t)
    def vote(t):
        if any(m=='I' and X[d] and X[d].st!='pre' for d,m in t.held.items()): at(.1,vote,t)
        else: at(2.2,pre,t)
    def pre(t): t.st='pre'; at(2.2-heir,fin,t)
    def fin(t): t.st='done'; release(t); done[0]+=now[0]>dur/3; new()
    for _ in range(clients): new()
    while q and now[0]<dur:
        now[0],_,f,t,g=heapq.heappop(q)
        if g==t.gen: f(t)
    return round(done[0]/(dur*2/3)*1000), round(reruns[0]/1.5/max(done[0],1),2)
for kw in [{},{'wound':3},{'wound':1.5},{'wound':12},{'exact':1.5,'wound':99},{'exact':1.5},{'any_age':True,'wound':1.5},{'any_age':True,'wound':3},{'heir':1},{'follow_open':True},{'follow_open':True,'exact':1.5},{'ordered':True},{'xmax':2},{'xmax':3},{'xmax':2,'exact':1.5}]:
    print(kw,run(**kw),flush=True)
