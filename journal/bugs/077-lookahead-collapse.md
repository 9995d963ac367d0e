# A link of 1 µs between two machines stalled a run

**Found by** an independent model-run test of the engine.

**Symptom.** 30 pings on two machines advanced by less than 0.3 simulated seconds in a minute.

**Cause.** Null messages advance by one lookahead per round. Both ways to skip idle time, windows and idle detection, were off once a machine depended on another.
A short link between two workers of one of those machines had the same effect.

**Fix.** `ReductionSchedule` adds reductions to the null-message protocol, in the epochs whose least lookahead is below 0.5 ms: see
[Short links](../../docs/synchronization.md#short-links). The case now takes 1.1 s.

**Safety.**

1. All workers of all machines have the same horizons. The step comes from the plan, whose hash the machines compare, and from the owners and worker maps, which
   they exchange. Each later horizon, and whether a reduction is repeated, depends only on results of reductions. So the n-th reduction is the same one everywhere.
2. A worker enters the reduction at horizon `H` after it has executed its events before `H` and sent their successors. It executes nothing until all have entered.
3. Take an event that is pending at that moment. If it was sent since the sender's last reduction, the sender reports it. Otherwise it was in the receiver's inbox when
   that reduction ended, because the relay sends its minimum after the frames, on the same connection. The receiver emptied its inbox then, and reports it.
   So the minimum `T` is at most the time of any pending event. Agents that have not yet resumed report the epoch's start.
4. Every later event descends from a pending one, and none is pending before `H`. So nothing executes or is sent before `max(T, H)`, which is thus a valid clock and promise of every worker.
5. Between horizons the bounds are those of null messages, limited further by the horizon. A bound never changes the order of events, so results are identical.

**Progress.** A worker publishes `H` before it waits. The relay withholds less than a quarter of a lookahead, so the neighbors can reach `H` too.

**Rejected.** Choosing windows from the estimated event rate, or never cutting a short link, was not tried. The first leaves the idle phases of a busy run, and
`--sync null-message`. The second leaves `--partition static` and `by-id`.

**Cost.** A busy epoch with a short lookahead has up to two reductions per 256 steps. Other epochs exchange the same frames as before. Events that really are a
microsecond apart still cost a round each.

**Tests.** `ReductionScheduleTest` compares 30 seeded networks with a sequential execution, and bounds their rounds. `test_cluster_short_links.py` does both on a cluster.

**A threshold that failed.** At first the step, which counts 32 local lookaheads, was compared with 0.5 ms. An independent model-run test showed that a link of 22 µs within each machine
then took 30,500 local rounds for one idle second. With the lookahead itself as the criterion, it takes 183. The reference keeps [1.2 ms](../partitioning.md) on 1,000 workers, so it has no reductions.
