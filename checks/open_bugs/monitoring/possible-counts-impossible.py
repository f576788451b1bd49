"""A7: "of possible orders fulfilled" counts orders that no state of the link could serve.

Steps: replay 20 easy orders, and 20 for 50 pairs together on 20 qubits. The control calls the second application
`hopeless`.
Cause: bench/report/figures.py:149 goes by the application's name alone. docs/scenarios.md says so of report.json, but
the summary (summary.py:62) prints "possible" with no such word.
"""

import re

from common import *


def check(folder):
    app = "hopeless" if CONTROL else "large"
    orders = [f"{n / 10},app,a,b,keep,1,0.8,2000,false,5,," for n in range(20)]
    orders += [f"{n / 10},{app},a,b,keep,50,0.8,2000,true,5,," for n in range(20)]
    text, _ = folder.bench([f"a,b,{FAST}"], orders)
    share = re.search(r"([\d.]+)% of possible orders", text)
    if share and float(share[1]) < 75:
        yield (
            f"{share[0]} fulfilled; the 20 others were refused as too_few_qubits",
            "about 100%, or another word",
        )


main(check, Folder)
