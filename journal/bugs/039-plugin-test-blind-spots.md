# `plugin test` passed agents that were not deterministic or lost state

**Found by** an independent model-run test of the connectors. The lost state was a known issue.

**Symptom.** It passed an agent whose hello timer used `rand()`, although the number of control packets differed between layouts. It also passed an
agent with an undeclared member, which lost 80% of the packets.

**Cause.** It compared only links, saved rows and the digest of data packets. Every layout recreates each agent at each boundary, so all lost the
same state.

**Fix.** It also compares the control digest of each epoch, the counters and attributes of links, and the files of `stats/`. For a scheme with
agents, a fourth run on one process keeps the agents' objects across boundaries.

**Cost.** That run's time. An agent that relies on the reset of an undeclared member still runs as before, but passes the test only if it resets the
member in `begin_epoch`, as `link_state` now does.

**Tests.** `test_plugin_test_agents.py`.
