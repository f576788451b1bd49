"""Replace every link secret, token and certificate while the network runs.

prepare   nodes accept the new secrets too, and credentials trust the new certificates too
switch    links, credentials and nodes use the new ones
retire    the old ones stop working

Before the next phase, every machine must have the new files and have run `entlink reload`, and
every application must have its rewritten credential.
"""

import argparse
import time

from entlink.cli import revocation
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.monitor.hosts import running_hosts, views
from entlink.runtime.config import files, publishing
from entlink.runtime.config.board import Board
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.config.rotation import NoRotation, Phase, rotate
from entlink.runtime.config.vault import load_rotation

_NOTICED_WITHIN_S = 2.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("phase", choices=[phase.value for phase in Phase])
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    layout, phase = layout_of(args), Phase(args.phase)
    if phase != Phase.RETIRE or not publishing.is_draft(layout, peek_network(layout)):
        announce(layout, rotate(layout, phase))
        return 0
    _check_exports(layout)
    try:
        changed = rotate(layout, phase)
    except NoRotation as error:  # An interrupted run may have left its tokens unconfirmed.
        with files.locked(layout.directory):
            publishing.publish(layout)
        revocation.confirm(layout, [], revocation.Scope())
        raise CommandError(f"{error}. Every node refuses the tokens that were retired") from None
    revocation.confirm(layout, changed, revocation.Scope(), only_tokens=False)
    return 0


def _check_exports(layout: Layout) -> None:
    """With etcd, the old secrets stop working at once, also on a host that has no others."""
    rotation, deadline_s = load_rotation(layout), time.monotonic() + _NOTICED_WITHIN_S
    while rotation and rotation.phase == Phase.SWITCH:
        with files.locked(layout.directory):
            latest = publishing.fetch(layout)
        network = latest.network if latest else peek_network(layout)
        notices = Board(layout, network).notices()
        running = running_hosts(network, notices)
        hosts = views(network, notices)
        if not (needy := [at.name for at in hosts if at.name in running and at.needs_secrets]):
            return
        if time.monotonic() > deadline_s:
            raise CommandError(f"nothing was retired. First export to {', '.join(needy)}")
        time.sleep(_NOTICED_WITHIN_S / 20)
