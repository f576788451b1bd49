"""Replace every link secret, token and certificate while the network runs.

prepare   nodes accept the new secrets too, and credentials trust the new certificates too
switch    links, credentials and nodes use the new ones
retire    the old ones stop working

Before the next phase, every machine must have the new files and have run `entlink reload`, and
every application must have its rewritten credential.
"""

import argparse
import time
from functools import partial

from entlink.cli import revocation
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.monitor.hosts import survey_hosts
from entlink.runtime.config.board import COMMAND_TIMEOUT_S
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.config.vault import load_rotation, readable_keyrings

_NOTICED_WITHIN_S = 2.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("phase", choices=[phase.value for phase in Phase])
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    retired = {}
    if args.phase == Phase.RETIRE:
        _check_exports(layout)
        for part, keyring in readable_keyrings(layout, layout.parts_with_secrets()).items():
            retired[part] = [old for _, *rest in keyring.token_digests.values() for old in rest]
    revocation.revoke(
        layout, partial(rotate, layout, Phase(args.phase)), retired, only_tokens=False
    )
    return 0


def _check_exports(layout: Layout) -> None:
    """With etcd, the old secrets stop working at once, also on a host that has no others."""
    rotation, deadline_s = load_rotation(layout), time.monotonic() + _NOTICED_WITHIN_S
    while rotation and rotation.phase == Phase.SWITCH:
        hosts = found.hosts if (found := survey_hosts(layout, COMMAND_TIMEOUT_S)) else []
        if not (
            needy := [host.name for host in hosts if host.state == "up" and host.needs_secrets]
        ):
            return
        if time.monotonic() > deadline_s:
            raise CommandError(f"nothing was retired. First export to {', '.join(needy)}")
        time.sleep(_NOTICED_WITHIN_S / 20)
