"""X9, D9, C30: quotes within the stated rate grow a node's memory without limit.

Steps: eve has 8 connections, which each send up to 6,000 quotes a second with a deadline of 6 ms, and read
the answers. It ends after 30 s, or when the node has grown by 150 MB. Control: `look_up` in their place.

Cause: a quote that is given up on leaves `Placing.asked`, which has the limit (node/service/placing.py:118-123),
but stays in `Turns.new` and `Admissions._in_line`, which have none. A turn reads hundreds, and takes out
one (link/turns.py:60, :76; link/lead/admissions.py:51).
"""

from common import *


def body():
    net = Net()
    before = net.rss_mb("a")
    credential, streams = net.credential("a", "eve"), []

    def flood(number):
        stream = socket.create_connection((credential["host"], credential["port"]))
        streams.append(stream)
        hello = dict(
            type="hello",
            now=now(),
            version=1,
            app="eve",
            token=credential["token"],
            client=f"c{number}",
        )
        stream.sendall(json.dumps(hello).encode() + b"\n")
        threading.Thread(
            target=lambda: all(iter(lambda: stream.recv(1 << 20), b"")), daemon=True
        ).start()
        request = (
            dict(type="look_up", order="a/eve/1")
            if CONTROL
            else dict(type="get_quote", peer="b", terms=keep(1, 6))
        )
        line = json.dumps(request)[:-1].encode() + b',"now":%d,"ref":%d}\n'
        for first in itertools.count(0, 60):
            stream.sendall(b"".join(line % (now(), ref) for ref in range(first, first + 60)))
            time.sleep(0.01)

    threading.excepthook = lambda _: None
    for number in range(8):
        threading.Thread(target=flood, args=(number,), daemon=True).start()
    start = time.monotonic()
    until(lambda: net.rss_mb("a") - before > 150, 30)
    grown = net.rss_mb("a") - before
    return verdict(
        grown > 100,
        f"grew by {grown:.0f} MB in {time.monotonic() - start:.0f} s",
        "at most 4,096 quotes wait, in a few MB",
    )


main(body)
