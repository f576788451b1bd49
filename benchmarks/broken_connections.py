from collections import Counter
from tests.virtual.test_unforeseen import *
for a,t in ("disconnect","b/app"),:
    c=Cluster([link(success_prob=2e-3)]); n=Counter()
    for i in range(150):
        o=c.app("a").order("b",keep(60,900,hold_ms=0)); c.run(0.004+i%10*.0005); c.inject(a,t,for_s=0.01)
        run_to_end(c,o); n[str(o.outcome or o.declined.reason)]+=1; c.run(.5)
    c.finish(); print(a,t,dict(n),[str(v)[:150] for v in c.audit().violations][:3],flush=True)
