# A crowd's slow ping had orders refused after the crowd had passed

**Found by.** Runs on separate machines, in which two of ten audits reported `share_denied`.

**How it showed.** A link's first orders were refused for `delay` for a second or two after thousands of clients had connected.

**Cause.** The overstay that a slow ping suggested was kept as if it had been measured, and quicker pings at most halved it. A refusal also replaced the connection's series of pings by one last ping, which could fall in the crowd too.

**Fix.** Before an application's first hand-over, each ping replaces the whole estimate, and a refusal starts the series again. Orders can still be refused while the pings really are slow. The runs on separate machines were not repeated.

**Test.** The two tests about pings in tests/virtual/test_retiming.py.
