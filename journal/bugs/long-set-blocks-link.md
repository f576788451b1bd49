# A slow set blocked the link

**Found by.** Model-run testing of the guards.

**How it showed.** A light application was refused for seconds on end.

**Cause.** The reserve was checked once, by the mean. Once the set had been unlucky, nobody could pass it.

**Fix.** A long order's chance is worked out without the reserve, and light flows may use that time however the order
is faring.

**Cost.** Long orders are told lower chances, and some need a later deadline.

**Test.** tests/virtual/test_lines.py.
