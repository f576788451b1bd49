"""A network with take-over and a real etcd, whose hosts are lost."""
