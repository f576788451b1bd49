"""M2, M3, M5: a reload with no change marks sound links `noisy`, and the network `degraded`.

Steps: start a network, and run `entlink reload`. The control does not reload.
Cause: node/api/reports.py:22 takes `end.calibration is not end.config.calibration` for noise. A reload puts
an equal but new calibration into `end.config` (node/links.py:120), and `end.calibration` follows only at the
next epoch (link/end.py:381). link/lead/lead.py:186 has the same test, but a second one makes it harmless.
"""

from common import *


def check(net):
    net.up()
    net.dashboard()
    if not CONTROL:
        net.must("reload")
    time.sleep(5)
    link, status, healthz = net.link(), net.run("status").returncode, net.get("/healthz")
    if (link["state"], status, healthz[0]) != ("idle", 0, 200):
        loss = link["measured"].get("fidelity_loss", 0)
        yield (
            f"{link['state']} with a loss of {loss}; status exits {status}; {healthz}",
            "idle, 0 and 200",
        )


main(check)
