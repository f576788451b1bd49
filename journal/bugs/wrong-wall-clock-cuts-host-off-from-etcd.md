# A wrong clock cut a host off from etcd

**Found by.** an independent test of etcd's faults

**How it showed.** A standby whose clock was a day behind took nothing over.

**Cause.** It refused etcd's certificate as not yet valid.

**Fix.** Under `--etcd-ca`, the certificate is verified without its dates.

**Cost.** Hosts also accept an expired certificate from that authority. etcd still checks the client's by its own clock.

**Test.** `test_a_given_authority_is_trusted_whatever_the_date` in tests/takeover/test_etcd_faults.py.
