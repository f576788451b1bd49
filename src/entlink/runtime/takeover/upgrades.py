"""A host's part in a joint upgrade: it tries the installed release, and later switches to it."""

import subprocess
import sys
from functools import partial

from entlink.runtime.config.board import Trial, Upgrade
from entlink.runtime.config.layout import Layout
from entlink.runtime.takeover.errands import Errand

_TRIAL_WITHIN_S = 120


class Upgrades:
    def __init__(self, layout: Layout, host: str) -> None:
        self.trial: Trial | None = None
        options = "--check", "--host", host, "--dir", str(layout.directory)
        self._command = sys.executable, "-Pm", "entlink", "up", *options
        self._errand = Errand(0)

    def is_time_to_switch(self, upgrade: Upgrade | None) -> bool:
        """A supervisor that has started since the trials has made none, and so runs on."""
        if upgrade is None:
            return False
        if self.trial and self.trial.id == upgrade.id:
            return upgrade.switches and not self.trial.error
        if not upgrade.switches:
            self._errand.start_if_due(partial(self._try, upgrade.id))
        return False

    def _try(self, id: str) -> None:
        try:
            ran = subprocess.run(
                self._command, capture_output=True, text=True, timeout=_TRIAL_WITHIN_S
            )
        except (OSError, subprocess.TimeoutExpired) as error:
            self.trial = Trial(id, error=str(error))
            return
        last_words = ran.stderr.strip().rpartition("\n")[2] or f"exit status {ran.returncode}"
        self.trial = Trial(id, ran.stdout.strip(), last_words[:500] if ran.returncode else "")
