# A dead receiver took its successor's outcome with it

**Symptom.** Seed 83000248 of `forgetful`. A receiver saved every pair of a measured order, and was killed before it heard the outcome.
Its successor resumed after the retention time, and was told `unconfirmed`, although the holder had given its verdict.

**Cause.** A node keeps outcomes for clients that may not have heard them. It dropped those of a client that was surely dead, unless pairs were unacknowledged.

**Fix.** It also keeps the outcome of every order that a later client can resume, within the same limit of 1,024.

Seed 18015847 of `closing` looks alike, but its receiver had been told the outcome and had not saved it. Nothing is owed to that application after the retention time, so the audit allows `forgotten` there.
