"""A machine's processes, behind the `Supervisor`."""
