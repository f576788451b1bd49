"""`reload` fails after a sound `driver use simulator`, as it starts the new station too early.

Promises: H2 (`driver use` is applied at a reload) and O3 (exit 2 is for a failure).
Steps: ten links share a station. Nine get their own in turn, by `driver use simulator` and a reload.
By a race, some exit 2 with "not every part has taken the files on ... is the link's station running?", and the
new station dies and is started again. The link then serves, with nothing else done.
Control: each link has a station to itself from the start, so the old one is stopped first.
Cause: `reload_here` (cli/reload.py) asks the supervisor, which starts new parts, before it asks the
running station to give the link up. `_await_starts` then takes the first failure for the last word.
"""

from itertools import combinations

from common import CONTROL, main, need, verdict


def scenario(net):
    links = [":".join(ends) for ends in combinations("abcde", 2)]
    net.init(*links, options=["--links-per-station", 1 if CONTROL else 10])
    net.up()
    failures = []
    for link in links[1:]:
        net.run("driver", "use", "simulator", link)
        done = net.run("reload", check=False)
        need(net.fulfils(*link.split(":")), "the link does not serve")
        failures += [done.text] if done.returncode else []
    return verdict(failures, f"{len(failures)} of 9 reloads failed {failures[:1]}", "none")


main(scenario)
