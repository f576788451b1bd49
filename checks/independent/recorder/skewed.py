"""Runs a Python script with a wrong wall clock: SECONDS SCRIPT ARGUMENTS..."""

import runpy
import sys
import time

if __name__ == "__main__":
    skew_ns, sys.argv = int(sys.argv[1]) * 10**9, sys.argv[2:]
    true_ns = time.clock_gettime_ns
    time.clock_gettime_ns = lambda clock: true_ns(clock) + skew_ns * (clock == time.CLOCK_REALTIME)
    time.time_ns = lambda: time.clock_gettime_ns(time.CLOCK_REALTIME)
    time.time = lambda: time.time_ns() / 1e9
    runpy.run_path(sys.argv[0], run_name="__main__")
