# One lost message left a restarted link_state router without routes

**Found by** an independent model-run test of the network model.

**Symptom.** After a failure shorter than `detection_s`, 13 of 60 gateways on lossy links dropped all packets until the next epoch.

**Cause.** The neighbors had seen no change, and the router asked for their advertisements only once.

**Fix.** A restarted router repeats its request to each neighbor until an answer arrives. The neighbor then repeats the rest itself. An answer differs from
a flood in its last byte, and the pending request is a timer. So message sizes and the stored state are as before, and runs without a restart keep their results.

**Cost.** A repeated request causes another copy of the database. Results can change for `link_state` with a router failure that ends.

**Tests.** `test_link_state_restart.py`.
