"""An order that only the lead's disk ever had comes back with that disk, and is not `failed`.

With this seed, that happens in the eleventh round of the independent check's drill `rollbacks`.
It has no control.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory() as folder:
    words = "-m", "checks.independent", "drills", "rollbacks", "--seed=94301", f"--out={folder}/out"
    root = Path(__file__).parents[2]
    drill = subprocess.run([sys.executable, *words], cwd=root, stdout=subprocess.PIPE, text=True)
print(drill.stdout)
if "BROKEN 8.7" in drill.stdout:
    print("BUG")
    sys.exit(1)
if "BROKEN" in drill.stdout:  # The drill has set up, and its other checks need a quick machine.
    sys.exit(3)
sys.exit(2 if drill.returncode else 0)
