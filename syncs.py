import os,sys,time,mmap
def run(name,kb,direct,pre,extra=False,n=1200):
    p=sys.argv[1]+"/probe"; b=mmap.mmap(-1,kb<<10); b.write(os.urandom(kb<<10))
    f=os.open(p,os.O_RDWR|os.O_CREAT)
    if pre:
        for i in range(n*kb//1024+1): os.write(f,bytes(1<<20))
        os.fsync(f); os.posix_fadvise(f,0,0,4)
    os.close(f); f=os.open(p,os.O_RDWR|(os.O_DIRECT if direct else 0)); v=[]
    for i in range(n):
        t=time.perf_counter(); os.pwrite(f,b,i*kb<<10); os.fdatasync(f)
        if extra: os.posix_fadvise(f,0,0,4)
        v.append((time.perf_counter()-t)*1e3); time.sleep(.0003)
    v.sort(); print(f"{name}{kb}={v[n//2]:.2f}/{v[n*99//100]:.2f}",end=" "); os.rename(p,p+name+str(kb))
for kb in (16,64):
    run("app",kb,0,0,1); run("appD",kb,1,0); run("over",kb,0,1,1); run("overD",kb,1,1)
print()
