# Words and colours misled operators

**Found by.** an independent test of the dashboard on a real network, and a review

**How it showed.** Three reasons shared a colour, and restarts had that of `overloaded`. A link's drain was explained as a node's. A bench report was plain green with 105 of 120 orders unanswered. `init` took two spellings of an IPv6 address for two machines. A station with old files was only called unreachable. A link could fail all its groups and fire no alert.

**Cause.** Each was a case that its text or rule left out.

**Fix.** Each shown reason has its own colour. Unanswered orders qualify a report, and have their own count in the progress line. `addresses.machine` compares IPv6 addresses by value. `OrdersFailing` excuses missed rounds only on a link that fulfils some. If only a moved node cannot reach a station, `status` suggests an export.

**Test.** tests/monitor/test_short_outages.py, test_page.py and test_alerts.py beside it, and tests/bench/test_one_story.py.

**What stays.** The station does not answer a node that its files do not know, so `status` can only suggest that cause.
