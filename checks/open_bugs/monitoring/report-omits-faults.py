"""A7: the bench report does not say that loss, delay or dimness was injected.

Steps: replay with 20% loss, 30 ms of delay and a link at a tenth of its rate. The report has no line, row or shading
for them. The control has a pause, which is reported.
Cause: bench/report/recovery.py:41 keeps only outages, and the summary (summary.py:143), the table (page.py:50) and the
shading (plots.py:64, :82) all use that list. docs/scenarios.md does say "each outage" of `faults` in report.json.
"""

import re

from common import *


def check(folder):
    faults = (
        ["1,pause,b,0.5,0"] if CONTROL else ["1,loss,*,1,0.2", "2,delay,*,1,30", "3,dim,a:b,1,0.1"]
    )
    orders = [f"{n / 10},app,a,b,keep,4,0.8,500,true,5,," for n in range(50)]
    text, out = folder.bench([f"a,b,{FAST}"], orders, faults)
    words = text + re.sub(
        r"<style.*?</style>|<[^>]*>", " ", (out / "report.html").read_text(), flags=re.S
    )
    words = words.replace("/delay", "")
    if missing := [
        action
        for action in (f.split(",")[1] for f in faults)
        if not re.search(rf"\b{action}\b", words)
    ]:
        yield (
            f"no word of {missing} in the summary or report.html",
            "every injected fault is listed",
        )


main(check, Folder)
