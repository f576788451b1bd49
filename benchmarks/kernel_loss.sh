#!/bin/sh
# Replay a scenario while the kernel drops 1% of all datagrams, in a network namespace of its own.
# Unlike a scenario's own loss, this also hits a node's link to its device. Needs nftables.
#
#   benchmarks/kernel_loss.sh SCENARIO --out DIR     (give the scenario no loss of its own)
exec unshare --map-root-user --net sh -ec '
    ip link set lo up
    nft -f - <<RULES
table inet loss {
    chain input {
        type filter hook input priority 0;
        meta l4proto udp counter numgen random mod 100 == 0 counter drop
    }
}
RULES
    status=0
    entlink bench "$@" || status=$?
    nft list chain inet loss input | grep counter
    exit $status
' sh "$@"
