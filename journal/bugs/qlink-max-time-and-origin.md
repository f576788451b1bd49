# The qlink adapter raised for some times, and named the wrong origin

**Found by.** Model-run reading of the adapter.

**How it showed.** A `max_time` under 6 ms or over 7 days raised `InvalidRequest`. A receiver's errors gave its own node
as `origin_node_id`, so it could not tell their link.

**Cause.** The time went unchecked into the order's terms, and the origin was a constant.

**Fix.** Too short a time is `NOTIME`, and a longer one than 7 days is cut to that. The origin is the request's creator.
That is our reading of the package's comment, "used if the node is directly connected to multiple nodes"; the draft's
text was not checked.

**Cost.** None.

**Test.** The last two in tests/client/test_qlink.py.
