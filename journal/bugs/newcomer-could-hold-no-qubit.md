# A newcomer could hold no qubit beside a flow of large sets

**Found by.** The seed search's plots, in one of 45.

**How it showed.** An application's first order, for one qubit that it would hold for 4 s, was refused for `share`. It was enough that another had once asked for a set of all 20.

**Cause.** Any hold of over 0.75 s made its flow a hoarder, however few its qubits, and a hoarder must leave room for others' next orders.

**Fix.** Holds that together fit in the reserve need leave no room for an order that itself needs the reserve. At first they had to leave none at all, and a hoarder of five single qubits then kept out 70 of 73 sensing orders.

**Cost.** A flow whose sets need over three quarters of the memory, or whose orders need over 56% of their time, can now be kept out by such holds. It was promised nothing, and the reserve was.

**Test.** `test_a_newcomer_holds_a_qubit_beside_a_flow_of_large_sets` in tests/virtual/test_calendar_of_windows.py.
