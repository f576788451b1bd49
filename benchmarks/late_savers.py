from concurrent.futures import ProcessPoolExecutor as P
from benchmarks.policy.lines import play
from tests.virtual.test_true_chances import likelihood
def f(l):
    v,_,o=play(9100177,True,l); a=[x for x in o['app3'] if x.chance]
    return len(o['app3']),len(a),sum(not x.outcome.fulfilled for x in a),round(sum(1-x.chance for x in a),1),float('%.1g'%likelihood(a)),[x[:110] for x in v]
R=list(P(4).map(f,range(8))); print(*R,sep='\n'); print([sum(x[i] for x in R) for i in range(4)])
