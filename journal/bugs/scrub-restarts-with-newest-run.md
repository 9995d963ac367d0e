# Short terms of the leader never scrubbed the oldest runs

**Found by** an independent model-run test of storage, which saw a flipped bit outlast seven terms.

**Cause.** Each leader started its scrub with the newest run.

**Fix.** A leader's first pass starts at a position that follows from a hash of its term.

**Cost.** None.

**Tests.** `ShortTermsReachTheOldestRun`.
