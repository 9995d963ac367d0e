# A run with many epochs hung while it computed stats/

**Found by** an independent model-run test of the engine.

**Symptom.** After 50,000 epochs, `stats/` was not written within minutes, and SIGINT seemed to be ignored.

**Cause.** The threads that summarize the links shared a cache of segment indices, which a miss emptied entirely above 262,144 blocks. Each lookup then read a whole index again.

**Fix.** The cache evicts the least recently used index, and keeps at least two for each core. SIGINT still waits for `stats/`, as the manual says, and that wait now ends.

**Cost.** The cache can exceed its block limit by those indices, at about 72 bytes per block.

**Tests.** `AlternatingBetweenLargeSegmentsReadsEachIndexOnce`.
