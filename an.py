import glob,array,bisect,os,sys,collections
def q(v):
    v=sorted(v); return "%.2f/%.2f"%(v[len(v)//2],v[len(v)*99//100]) if v else "-"
P=[]
for f in glob.glob("/dev/shm/tr-*"):
    h=open(f,"rb"); n=min(array.array("Q",h.read(16))[0],(1<<24)-1); a=array.array("Q",h.read(16*n)); os.remove(f)
    d=collections.defaultdict(list)
    for i in range(n): d[chr(a[2*i+1]&255)].append((a[2*i]/1e6,a[2*i+1]>>8))
    P.append(d)
def nxt(d,a,b,lo=0,hi=1e99):
    T=[t for t,_ in d[b]]; r=[]
    for t,_ in d[a]:
        i=bisect.bisect(T,t)
        if lo<t<hi and i<len(T): r.append(T[i]-t)
    return r
def states(d,lo,hi):
    z=collections.Counter()
    for (t,s),(u,_) in zip(d["z"],d["z"][1:]+[(d["Y"][-1][0],0)]):
        if lo<t<hi: z[s]+=u-t
    return {s:round(v) for s,v in sorted(z.items())}
for d in P:
    if d["L"]:
        t0=d["L"][0][0]
        print("load",[round(t-t0) for t,_ in d["L"]],"read,dec,apply",[round(sum(nxt(d,a,b))) for a,b in("12","23","31")],"states",states(d,0,1e99),"sync",q(nxt(d,"y","Y")),"saves",len(d["j"]),"n",q([v for _,v in d["n"]]),"firstcut",[round(t-t0) for t,_ in d["C"][:1]])
        sys.exit()
p=max(P,key=lambda d:len(d["C"])); b=max(P,key=lambda d:len(d["G"]))
C=p["C"]; k=len(C)-1
while C[k][0]-C[k-20][0]>400: k-=1
hi=b["i"][len(b["i"])*9//10][0] if len(b["i"])>50 else C[k][0]-1500; print(len(b["i"]),end=" "); lo=hi-float(sys.argv[1])*1000
C=[c for c in C if lo<c[0]<hi]
def since(d,tag):
    B=[v for _,v in d[tag]]
    return q([d[tag][i][0]-t for t,v in C if (i:=bisect.bisect_left(B,v))<len(B)])
val=lambda d,t,s=1:q([v/s for u,v in d[t] if lo<u<hi])
print("cuts",len(C),"gap",q([y[0]-x[0] for x,y in zip(C,C[1:])]),"prep",q(nxt(p,"P","C",lo,hi)),"P:",*[t+"="+since(p,t) for t in "KDcs"],"B:",*[t+"="+since(b,t) for t in "ptcsG"],"inst",len(x:=nxt(b,"i","I",lo,hi)),q(x),"tj",q(nxt(b,"t","j",lo,hi)),"sync",q(nxt(b,"y","Y",lo,hi)),"KB",val(b,"y",1024),"n",val(p,"n"),states(p,lo,hi))
