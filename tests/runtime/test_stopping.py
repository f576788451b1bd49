"""A command that has stopped a node leaves its ports free."""

import socket
import subprocess
import sys

from entlink.cli import steering
from entlink.runtime.config.layout import Layout

SLOW_TO_DIE = """
import fcntl, signal, socket, sys, time

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
lock, port = open(sys.argv[1], "w"), socket.create_server(("127.0.0.1", 0))
fcntl.lockf(lock, fcntl.LOCK_EX)
print(port.getsockname()[1], flush=True)
signal.sigwait([signal.SIGTERM])
lock.close()
time.sleep(0.3)
"""


def test_a_stop_outlasts_a_process_whose_lock_goes_before_its_port(tmp_path):
    layout = Layout(tmp_path)
    layout.run.mkdir()
    command = [sys.executable, "-c", SLOW_TO_DIE, layout.lock("a")]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as node:
        port = int(node.stdout.readline())
        steering.end(layout, "a", timeout_s=20)
        assert node.poll() == 0
        socket.create_server(("127.0.0.1", port)).close()
