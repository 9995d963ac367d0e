# Hundreds of nodes

**Question for a large machine.** With 250 nodes as processes, 250 committing runs and 1,000 queued ones, what does the leader spend its CPU time on, and how long do
`status` and `submit` take? Three cores cannot run that many nodes, and a shared machine hides the latency.
