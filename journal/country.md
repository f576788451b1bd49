# The country on separate machines

The country is `field --scale 25`: 3,000 nodes, 9,000 links, 35,000 applications and 20,000 orders a second. A town takes 6.8 cores with its applications, so the country needs at least 170.
One machine can start all of its nodes, but cannot load them. So these questions need separate machines.

1. **Does the country fulfil 99% of what the virtual cluster does, and keep 99.5%?** If not, where does the time go?
2. **Do etcd, the recorders on PostgreSQL, `status` and the dashboard hold at that load?**
3. **When two machines are destroyed at once, does every link that kept one end serve again in 3 s,** with the other links within 2%, and the bills exact or with a named gap?

[The region](region.md) served 250 orders a second on each host of eight cores, and refused for `cpu` at 290. So the country, at 350 for each of 57 hosts, needs all sixty machines that its target allows.
A trial of three hosts with that many orders each comes first.
