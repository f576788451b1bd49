import os, time, json, multiprocessing as mp
def work(cpu):
    os.sched_setaffinity(0, [cpu]); d = {str(i): [i, str(i)] for i in range(200)}; n = 0; end = time.monotonic() + 0.7
    while time.monotonic() < end: sorted((k, v[0]) for k, v in d.items()); n += 1
    return n
for n in 1, 4, 8, 16, 24, 28, 32, 8, 16, 24, 32:
    with mp.Pool(n) as p: print(f"{n}:{sum(p.map(work, range(n), 1)) // n}", end=" ")
print()
