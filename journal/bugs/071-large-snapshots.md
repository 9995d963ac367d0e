# A run failed at a checkpoint once a site had 48 MiB of state

**Found by** an independent model-run test of the engine.

**Symptom.** Large TCP windows failed the run with "the inbox holds 50536448", but only at a boundary that had a checkpoint or moved the site.

**Cause.** All endpoints of a site were one snapshot record, and a record travels in one frame.

**Fix.** `SnapshotWriter` splits any payload above 4 MiB into parts, which travel and are stored like other records, and which the receiving worker joins.
That covers inboxes, the relay between machines, checkpoints, and the state of packet sources and forwarding schemes. The relay's broadcasts, such as the link
counters, had the same limit, and now travel in parts as a worker's reports do.

**Cost.** Two more copies of a large payload. Checkpoints of model version 4 can have the new record kind.

**Tests.** `test_large_tcp_state.py` and `LargePayloadsAreJoinedFromPartsInAnyOrder`. The `RelayPayload` tests send a broadcast and a snapshot of 26 MiB between two relays.
