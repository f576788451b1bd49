# A long order with holds left others too few qubits

**How it showed.** An order for 100,000 lone pairs within a day, each held for 700 ms, left a modest application 26 of its 60 orders.

**Cause.** Such an order was rationed to the 15 of 20 qubits outside the reserve, although its deadline needed only one. Five qubits make eight pairs in 160 ms on average,
which is too slow for a deadline of 200 ms.

**Fix.** Each round takes only the qubits that the modest flows with brief holds can spare, unless the order's own deadline needs more. A new order of this kind is refused
if it needs both more than they can spare and over half of its ration. An order that came first keeps what it was promised.

**Cost.** Beside sets of eight on 20 qubits, the patient order gets only a few qubits until that flow is no longer expected back.

**Test.** tests/virtual/test_room_for_others.py.
