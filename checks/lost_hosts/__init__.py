"""An outside check of orders, groups and programs while hosts are lost, with a real etcd."""
