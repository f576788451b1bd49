# A restarted device did a rotation twice

**Found by.** Model-run testing of the link.

**How it showed.** On the example driver, a device was killed during a loop of flips. One was done twice and reported
once.

**Cause.** A node repeats unanswered operations in a new session. The qubits outlived the driver's process, but its
memory of operations did not, and nothing asked that of a driver.

**Fix.** A driver must keep its last 32 results for as long as its halves, and reset a half if it cannot know. The
example saves them with its qubits, and `driver check` restarts each device between an operation and its repeat. The
node could instead have given up such qubits, but a change of secrets or calibration would then cost delivered halves
with no fault.

**Cost.** A driver has to save its results.

**Test.** tests/drivers/test_conformance.py: the check "through a restart", on `tabletop` and on
`forgetful_when_restarted`.
