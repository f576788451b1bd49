from collections import Counter
from tests.virtual.test_unforeseen import *
from entlink.lab.virtual.player import Habits
for node,peer in "ab","ba":
  for slow in 0,1:
    c=Cluster([link(success_prob=2e-3,decay_ms=260)]); q=c.app(node); s=q.second_client(id); c.run(.5)
    if slow: s.habits=Habits(dawdle=1,dawdle_ns=40_000_000)
    Q,W=[],[]
    for i in range(100):
        t=Terms("keep",1,0.9,60,hold_ms=0)
        W.append(s.order(peer,t,id=f"s{i}")); c.run(.08); Q.append(q.order(peer,t)); c.run(.08)
    c.run(1)
    for n,L in ("quick",Q),("other",W):
        A=[o for o in L if o.chance]; print(node,slow,n,len(A),sum(not o.outcome.fulfilled for o in A),round(sum(1-o.chance for o in A),1),flush=True)
