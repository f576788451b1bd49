"""What every part asks of the operating system: the time, timers, and whether a process lives."""
