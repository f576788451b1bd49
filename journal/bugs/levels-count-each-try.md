# Service levels counted each try of a waiting call

**Found by.** A test on real processes.

**How it showed.** Six calls were all fulfilled, and `entlink levels` showed most orders as refused. A call with its own ID that waited in vain was not counted at all.

**Cause.** Nothing told the node that a request was a try.

**Fix.** Each try says when its call began. The node counts no try, and the client reports a call that ends with no order. The node believes only a fault that it has itself named to that application. It counts a silent client's call after its deadline. A row's wait runs from the call.

**Cost.** A call shows in the counts only once it has ended.

**Test.** tests/virtual/test_waiting_calls.py.
