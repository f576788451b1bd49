"""`python -m entlink` is the `entlink` command."""

import sys

from entlink.cli import main

if __name__ == "__main__":
    sys.exit(main())
