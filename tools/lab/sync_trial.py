import os,sys,time
for mode in ("append","overwrite"):
    f=os.open(sys.argv[1]+"/f",os.O_WRONLY|os.O_CREAT); t=[]
    for i in range(2000):
        a=time.perf_counter(); os.pwrite(f,b"x"*16384,i*16384); os.fdatasync(f); t.append(time.perf_counter()-a)
    t.sort(); print(mode,"p50 %.2f p99 %.2f ms"%(t[1000]*1e3,t[1980]*1e3))
b=os.urandom(1<<20); a=time.perf_counter()
for i in range(512):
    os.write(f,b)
    if i%4==3: os.fdatasync(f)
print("bulk MiB/s",512/(time.perf_counter()-a)); os.remove(sys.argv[1]+"/f")
