# The region on separate machines

The region is `tidewater --scale 2.5 --load 4`, which has 1,000 nodes and 5,000 orders a second. One machine of 32 cores
runs out of CPU at about half of that load, and its "hosts" share one kernel, one clock and one disk. So two questions need separate machines.

1. Does goodput grow with the machines, up to 97% of what the virtual cluster fulfils with the same delay?
2. Does take-over hold under a real power cut, a real partition and a destroyed machine?

The second needs only four hosts, a standby and etcd, so it is asked first, of a smaller network. The first needs the region on 4, 8 and 14 hosts.
