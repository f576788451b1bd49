import asyncio,os,random,signal,sys,time
from entlink.client.timer import timers_of
from entlink.system.clock import now_ns as now
MS=10**6; stop=float(sys.argv[1])
async def main():
    T=timers_of(asyncio.get_running_loop()); rung=[]; spans=[]; t0=last=now()
    for i in range(1000):
        at=t0+(50+12*i)*MS+random.randrange(MS); T.set(lambda at=at: rung.append((at,now())),at)
    while len(rung)<1000:
        await asyncio.sleep(.002); since,last=last,now(); spans.append((since,last))
    st=[s for s in spans if s[1]-s[0]>4*MS]
    for m in 4,6,8:
        L=[(a,b) for a,b in rung if b>a+m*MS]
        U=[round((b-a)/MS-m,2) for a,b in L if sum(min(b,y)-max(a,x) for x,y in st if y>a and x<b)<b-a-m*MS]
        print(stop,'margin',m,'late',len(L),'unexcused',U[:10],len(U),flush=True)
if (pid:=os.fork())==0: asyncio.run(main()); os._exit(0)
while not os.waitpid(pid,os.WNOHANG)[0]:
    if stop: os.kill(pid,signal.SIGSTOP); time.sleep(random.uniform(0,stop)/1e3); os.kill(pid,signal.SIGCONT)
    time.sleep(random.expovariate(1e4))
