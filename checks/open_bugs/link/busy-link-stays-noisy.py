"""P9 (K11): a link with a key order on it stays `noisy` for minutes after its hardware is mended.

Steps: a link of 200 pairs a second falls by 0.17, and is found noisy. A key order with a low minimum
keeps it busy. After 40 s the hardware is mended. No process is killed. The link must return to its
calibration within seconds: the audit allows 30.

Cause: station/sampler.py, `_begin`. While a busy link is noisy it spends its savings at 5%, which
lasts 33 s. From then on it tests one pair a second, and a recovery needs about 150.

The control cancels the key order as the hardware is mended.
"""

import time

from common import (
    CONTROL,
    Network,
    background,
    entlink,
    link,
    need,
    release,
    run,
    verdict,
    wait_for,
)


def main():
    with Network(link()) as net:
        net.receiver("b", release)
        alice = net.client("a", "alice")
        mend = net.fault("noisy", "a:b", 0.17)
        need(wait_for(net.loss, 150), "the noise was not noticed")
        key = alice.create_measure("b", "bob", pairs=50_000, min_fidelity=0.25, deadline_ms=900_000)
        background(list, key)
        time.sleep(40)

        mend()
        if CONTROL:
            key.cancel()
        wait_for(lambda: not net.loss(), 30)
        quote = alice.quote("b", entlink.Terms("keep", 1, 0.9, 1000))
        return verdict(
            net.loss(),
            f"{net.report().state}, {net.report().measured}; an order for 0.9: {quote.reason}",
            "no loss within 30 s",
        )


run(main)
