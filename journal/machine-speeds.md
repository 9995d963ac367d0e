# The machines' shares over a long run

**Problem.** `subscribers.toml` had never run past 90 s on several machines, or through its live event. On ten real machines, an event took 50 to 65 ns by machine, and the slower ones computed for 38 to 43% of the time against a mean of 33%.

## Speeds

A machine's speed was its hops per second of computing, in the last stage alone. Reading that code showed three faults:

- The last stage of an epoch can be a few milliseconds long, and then placed a whole later epoch.
- The ends of flows and the crossings are half of the work, and their share differs by machine. In a reduced run on two machines, the work per hop was 1.86 and 2.07.
- After a take-over, the calibration loop ran on six threads beside the six workers, and its result placed the next epoch.

Differences under 10% had to be ignored for these reasons.

| measure of the speed | verdict |
|---|---|
| the machine's last share over its time | not built: it runs away while a partition is kept, or cannot follow its target |
| its predicted load over its time | not built: an error in the flows' rates would be corrected twice, [as before](hot-nodes.md#a-failure-measured-speeds-of-workers) |
| **its executed hops, times its predicted work per hop, over its time** | chosen. Wrong rates hardly change that ratio |

The stages now weigh by their times, and the calibration runs only before a process has workers beside it.
