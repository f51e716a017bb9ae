import glob,array,os
q=lambda v:"%.2f/%.2f"%(sorted(v)[len(v)//2],sorted(v)[len(v)*99//100]) if v else "-"
for f in glob.glob("/dev/shm/tr-*"):
    h=open(f,"rb"); n=min(array.array("Q",h.read(16))[0],(1<<24)-1); a=array.array("Q",h.read(16*n)); os.remove(f)
    last={}; d={"R":[],"Y":[]}
    for i in range(n):
        t,c,v=a[2*i]/1e6,chr(a[2*i+1]&255),a[2*i+1]>>8
        last[c]=t,v
        if c in d: b,v=last[c.lower()]; d[c].append((t,t-b,v))
    big=[t for t,_,v in d["R"] if v>8192]
    if not big: continue
    lo,hi=big[len(big)//2]-1500,big[len(big)//2]+1500
    R,Y=([x for x in d[c] if lo<x[0]<hi] for c in "RY")
    print(" ring/s",len(R)//3,q([x[1] for x in R]),"KB",q([x[2]/1024 for x in R]),"store/s",len(Y)//3,q([x[1] for x in Y]))
