# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. Its figures are those of the
version that it describes. [The architecture](../docs/architecture.md) describes the current design. [Fixed bugs](bugs/README.md) have an index of their own.

## Engine

| entry | decision |
|---|---|
| [vector-engine](vector-engine.md) | The design and the measurements of the current engine, which stores events by value and completes their hops in vector batches |
| [tcp-engine](tcp-engine.md) | All TCP calls run in the hop loop, with their state prefetched per bucket, and header prediction shares the source of the general rules |
| [engine-tuning](engine-tuning.md) | Workers are not pinned, planning overlaps the output, and TCP calls are prepared in batches. The slowest core sets the pace |
| [event-loop](event-loop.md) | The first engine: events stay in a pool, behind a software pipeline of prefetches. The vector engine replaces it |
| [source-routes](source-routes.md) | A packet carries its route as 4-bit ports, and a hop is split into short loops over a batch |
| [fast-path-options](fast-path-options.md) | Failures, loss, update delays and `queue_aware` slow only the hops that they affect |
| [per-packet-forwarding](per-packet-forwarding.md) | A scheme gets cached downstream ports instead of a table of distances |
| [router-agents](router-agents.md) | Bytes beyond an event are attachments, and every agent is saved and recreated at each epoch boundary |
| [send-times](send-times.md) | A gap is a function of the seed, the flow and the packet index, so gaps are drawn in vectors |

## Parallel execution

| entry | decision |
|---|---|
| [partitioning](partitioning.md) | Placement follows the predicted load, contracts short links, and refines the previous partition |
| [compact-regions](compact-regions.md) | Proximity edges and a cost per pair of peers leave 6 peers instead of 19 on 32 machines |
| [machine-exchanges](machine-exchanges.md) | Planners exchange sparse values along a tree, and a TCP header's usual change takes one byte. The relay is not the limit |
| [epoch-pipeline](epoch-pipeline.md) | The machine process plans one epoch ahead on its own threads, and all workers encode output at the same time |
| [checkpoints-within-epochs](checkpoints-within-epochs.md) | Running workers agree on a cut, and hand off their state there as at a boundary |
| [kept-checkpoints](kept-checkpoints.md) | A run keeps checkpoints that it writes anyway, and a replay is a run from one of them with a filter |
| [branches](branches.md) | Only listed keys may change, the state at a boundary depends on nothing later, and a branch links its parent's objects before it is accepted |
| [profiling](profiling.md) | Workers count their time in shared memory, and stalls come from the kernel's CPU clock |
| [event-instructions](event-instructions.md) | On 32 cores, independent workers need 75 to 85 ns per TCP event. A tenth fewer instructions gain 2 to 6% on one core, and nothing measurable on 32 |
| [many-workers](many-workers.md) | A busy worker and the shared plans are on huge pages, and placement counts the work of crossings. The final comparison with 0.4.0 |
| [unsynchronized-stalls](unsynchronized-stalls.md) | All workers record their packet ends at common simulated times, and take their page faults together, since separate stalls add up |
| [udp-events](udp-events.md) | A cut keeps the source routes of its packets. The exact serialization times cost a UDP hop 0.7 ns |
| [large-machine](large-machine.md) | With 32 workers, system time is only polling. The reference is limited by its lookahead, and `subscribers` by computing. Light runs leave a quarter of the cores spare |
| [waiting](waiting.md) | A waiting worker does its later work ahead of time. Deferring the encoding was slower |
| [oversubscription](oversubscription.md) | With many processes per core, replicas feed the owners, so that those rarely need to be scheduled |
| [halo](halo.md) | Replicating the whole network beats every partial halo of whole routers |
| [transmitter-halos](transmitter-halos.md) | Halos of single transmitters in thin layers, with a depth per machine, kept only while they measure faster |
| [hot-nodes](hot-nodes.md) | Splitting routers by port, with short links cut in one direction, lowers the busiest of 224 workers from 13 to 1.1 times the mean |
| [event-streams](event-streams.md) | Events cross between machines as differences from a context per flow and node |
| [many-machines](many-machines.md) | The relay gets free cores, replicas are pinned, and all machines pause for output together |
| [critical-path](critical-path.md) | Without a halo, the tails of round trips and wake-ups set the pace; with one, the busiest worker does |
| [machine-choice](machine-choice.md) | Stalls, measured at work or by a short probe, choose the machines and their number |
| [machine-speeds](machine-speeds.md) | A machine's share follows its averaged speed, corrected for its mix of work; the live event and the time after a take-over |
| [machine-replacement](machine-replacement.md) | A standby generation replaces a machine that stays slow; a budget and a measured trial bound wrong decisions |
| [execution-model](execution-model.md) | The sum of the predicted computing and waiting times chooses the mode and the machine count |
| [subscribers-baseline](subscribers-baseline.md) | Where the time of a million subscribers goes on real machines, and what each step has gained there |
| [time-ranges](time-ranges.md) | Machines run different epochs from an empty network, and their output counts once the states are proved equal |

## Planning

| entry | decision |
|---|---|
| [link-conditions](link-conditions.md) | A curvature bound and bisection decide exactly whether a link holds throughout an epoch |
| [link-planning-speed](link-planning-speed.md) | Sites are clustered once, and satellites are culled per cluster in single precision |
| [million-terminals](million-terminals.md) | Candidates are listed only on request, and a scheme's geometry runs in parallel. A machine is admitted by its share of the memory |
| [delay-curves](delay-curves.md) | A quartic of the squared delay replaces exact positions for each packet |
| [shortest-paths](shortest-paths.md) | Threshold rounds search batches of 32 similar targets in vectors, from nothing in every epoch |
| [search-replay](search-replay.md) | In short epochs, a search repeats the previous order of its scans and corrects the rest. Routes are planned one epoch further ahead |
| [run-estimates](run-estimates.md) | A fluid model on the first epoch's routes estimates events, disk and memory |

## Network model and schemes

| entry | decision |
|---|---|
| [scheme-api](scheme-api.md) | The interface rules out results that depend on the layout or on a restart, and a plugin's files are hashed inputs |
| [mesh-topology](mesh-topology.md) | Without planes, lasers join the satellites that stay close over an orbit, one per direction |
| [ground-segment](ground-segment.md) | Servers are routers, and a terrestrial link has a constant delay curve |
| [spot-beams](spot-beams.md) | How the beams of a satellite are divided among its cells |
| [second-link](second-link.md) | A scheme picks a primary and a secondary satellite, and a rate by elevation is a link class per epoch |
| [steady-start](steady-start.md) | Schemes that keep a satellite first run through the time before 0. The geostationary arc is a term of a link's margin |
| [route-revisions](route-revisions.md) | A detected failure gives a whole new route table with the epoch's weights, and a hold-down bounds their number |
| [traffic-engineering](traffic-engineering.md) | Demand is counted by endpoint and summed at the planned satellites. A packet finds its weighted path by its hop count. `min_max_utilization` plans rejections |
| [serialization-fraction](serialization-fraction.md) | A transmitter keeps its rounded time, and 32 bits for the fraction of a nanosecond |
| [timing-noise](timing-noise.md) | A periodic packet is uniform in a slot that shifts every 16 packets, and held packets keep their order |
| [access-link](access-link.md) | One FIFO of grants with a bounded share for each terminal is fair, and keeps light terminals on the batch path |
| [queue-disciplines](queue-disciplines.md) | A discipline stands before the transmitter, and its timer may be late by less than the link's delay |
| [setup-overflow](setup-overflow.md) | A backlog for each transmitter attributes drops to handovers, at no cost for other hops |
| [model-versions](model-versions.md) | Each model change lists the scenarios that it affects, so that all other stored runs continue |

## TCP

| entry | decision |
|---|---|
| [tcp-endpoint](tcp-endpoint.md) | Segment numbers and counters give a 64-byte idle endpoint and constant time per packet |
| [tcp-ns3-comparison](tcp-ns3-comparison.md) | Each difference between the first sender and ns-3 was traced by changing ns-3, without tuning OrbitWarp |
| [tcp-like-linux](tcp-like-linux.md) | The sender follows Linux instead of RFC 6675, and is validated against the kernel |
| [tcp-host-timing](tcp-host-timing.md) | Linux's ACK policy and a seeded send jitter of 250 µs are the defaults |
| [congestion-control](congestion-control.md) | Plugins implement the engine's own interface behind a validating wrapper, copies of the handover schemes forecast the notices, and ECN's bits are in the TCP header |
| [applications](applications.md) | An application is a third role of the TCP endpoint, whose connection reuses the sender and the receiver; its metrics are integer sums by flow and interval |

## Cluster and durability

| entry | decision |
|---|---|
| [control-plane](control-plane.md) | One fenced leader coordinates all runs, and commit markers keep the committed time from falling |
| [many-nodes](many-nodes.md) | The leader asks only the nodes of a run, and idle traffic grows linearly |
| [metadata-recovery](metadata-recovery.md) | An etcd member never restarts on its own data: it rejoins empty, or all members restore the newest log |
| [fault-isolation](fault-isolation.md) | Challenges, adoption and hedged writes limit a fault to the runs that it touches |
| [mirrors](mirrors.md) | Twins send identical frames and measure no time, so a relay uses the first copy of each frame |
| [mirrors-on-real-machines](mirrors-on-real-machines.md) | Replacement is the default: mirrors win only in noisy minutes, on three times the nodes |
| [mirror-commits](mirror-commits.md) | A commit takes the share of the faster copy and copies it as usual; mirrors use only what the queue leaves free |
| [fair-queue](fair-queue.md) | The queue moves toward a target allocation by suspending runs at commits, and counts passes against starvation |
| [run-history](run-history.md) | Ended runs move from etcd to an SQLite database with page checksums on every node |
| [lost-data](lost-data.md) | Inputs are repaired first, and a run is reported as lost only after every node has answered |
| [replication-cost](replication-cost.md) | The default layout leaves a core to the copies, since attempts to hide their cost failed. Large objects travel over four connections |
| [durability-assumptions](durability-assumptions.md) | The syncs and TLS calls that changed after a comparison with the manuals and sources |

## Inputs and installation

| entry | decision |
|---|---|
| [scenario-input](scenario-input.md) | A run stores its input files and regenerates the rest, and limits are checked before any generation |
| [csv-columns](csv-columns.md) | A title is a known stem and a unit, and any other unit is refused instead of converted |
| [catalog-import](catalog-import.md) | Orbits with J2 drift are fitted to SGP4, and shells are found by density |
| [portable-installation](portable-installation.md) | The tarball is built against glibc 2.28, and mappings grow in place instead of being reserved |

## Outputs and analysis

| entry | decision |
|---|---|
| [trace-format](trace-format.md) | Rows are differences within a flow, coded as a bit width and a mantissa |
| [long-runs](long-runs.md) | The least checkpoint interval grows with the epoch count, which bounds the share of the time that commits take |
| [export-and-verify](export-and-verify.md) | Export is a k-way merge, and verification has one task per range of flows |
| [measured-statistics](measured-statistics.md) | Each count also stores its unmeasured part, and a verdict is qualified by the evidence of a bias |
| [goodput](goodput.md) | Goodput divides by the longest arrival time of any flow, so that it cannot exceed the link rate |
| [goodput-interval](goodput-interval.md) | Goodput is the first arrivals in one interval that the scenario decides, and stored runs keep their value |
| [verdicts](verdicts.md) | A difference is better or worse only if being slower or dropping cannot explain it |
| [start-times](start-times.md) | Each seed of a sweep has its own start time, which is applied to the orbital elements at load |
| [tools-at-scale](tools-at-scale.md) | Tools read the links of several epochs at once, and rank transmitters in two passes to bound their memory |
| [explain](explain.md) | The transmitter that dropped a packet is deduced from link counters and hops, instead of being stored |
| [paired-comparison](paired-comparison.md) | Confidence intervals are paired by seed, and a delay is shown with its loss |
| [sweep-scheduling](sweep-scheduling.md) | A sweep runs one run per core, and has no state but its runs |
| [report-size](report-size.md) | Each part of the offline report has a size limit, and the map's frames follow from a byte budget |
| [report-interaction](report-interaction.md) | The URL's fragment is the report's only state, and the page and its downloads share their drawing code |
| [python-tables](python-tables.md) | Integer tables reach pandas as binary rows instead of CSV |
| [python-environment](python-environment.md) | An episode is a normal local run whose workers report before they hand off |

## Verification and baselines

| entry | decision |
|---|---|
| [reference-simulator](reference-simulator.md) | A sequential simulator, written from the packet rules, checks the engine on random scenarios |
| [fault-checking](fault-checking.md) | Clients' calls are recorded during faults, and the record is checked against the promises afterwards |
| [audit-of-0.5](audit-of-0.5.md) | Tests aimed at the weakest point of each promise found five bugs, and no wrong answer |
| [time-range-checks](time-range-checks.md) | Mutations, random scenarios and ThreadSanitizer check the joins of time ranges |
| [library-assumptions](library-assumptions.md) | The uses of METIS and zstd that changed after a comparison with their sources |
| [first-user](first-user.md) | Three studies from the installed packages of 0.5.0, and what was in their way |
| [test-time](test-time.md) | Builds use the CPU time that the tests leave idle, and tests with wall-clock bounds get their own cores |
| [baseline](baseline.md) | The commit that later speed figures are compared with, and its measurements |
| [ns3-baseline](ns3-baseline.md) | ns-3 is timed with its fastest scheduler, and without IP or output |
| [thousand-cores](thousand-cores.md) | What limits a run on 125 machines |
| [full-run](full-run.md) | All 20 minutes of a million subscribers on 32 machines, with two power losses |
