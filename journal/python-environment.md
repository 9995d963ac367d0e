# Stepping a run from Python

## Problem

A policy chooses epoch `k + 1` from the results of epoch `k`. The engine plans one epoch ahead, and a worker reported an epoch
only after it had handed its nodes off under the next plan. So the two would wait for each other.

| option | outcome |
|---|---|
| Resume from a checkpoint in every step | Not built. A run of one microsecond of `small.toml` already takes 55 to 60 ms of CPU, and an epoch 25 ms |
| Give the policy the load of `k - 1`, like a C++ scheme | A reward would arrive one step after its action |
| A single-process simulator inside Python | A second execution path, and one core for the reference |
| **A normal local run whose workers report first and buffer their snapshots** | Chosen: one function in the worker, and one call in the pipeline |

## Storing the actions

The inputs of a run are hashed before it starts, but the actions are known only at its end. Rewriting them at each commit would
leave a directory whose manifest and inputs disagree after a crash. Replaying the episode to produce the output would double its
cost. So an episode runs in a temporary directory, gets the inputs of the scheme `replay` at its end, and is then renamed. That
also spares `reset` 15 calls of `fsync`, which took 0.1 to 7 ms each on a busy disk.

`compare` groups runs by their settings, and the hash of the actions differs for every seed. The policy's name replaces it.

## Masks and `check_env`

An invalid action must raise an error. But Gymnasium 1.2's `check_step_determinism` samples an action, *then* resets with another
seed, and steps. No sample that depends on the mask survives that. Treating a masked column as "no link" would pass, and silently
disconnect terminals. So the default sample is an explicit action, `RANDOM_CANDIDATE`, which is valid in every state.

Columns are sorted by the exact elevation. In single precision two satellites can tie, and `argmax` then still returns the one
that `highest_elevation` takes.

## Speed

The reference has 3.6 million candidates, in 60,000 rows of 112 columns: 168 MB per observation. Figures are CPU time on a busy
machine, with the observation code compiled at `-O0`.

- Predicting the end of visibility was the largest part of the first observation. Each pass is predicted once, not in every epoch.
- Through the socket, Python spent about 0.25 s per step, on one core, in copying and in clearing new pages. A built-in epoch takes
  about 0.55 s on 8 cores. Now the simulator's threads write into shared memory, whose slots are reused once the policy has dropped
  their arrays. Python's time for `reset` and five steps fell from 2.0 to 0.47 s.
- One memory file per observation would be simpler, but Python's `mmap` keeps a descriptor open, and a replay buffer would exhaust them.

With the optimized build, `reset` of `small.toml` takes 52 to 63 ms. It starts the program twice, and each start loads the scenario. In the profile, the kernel and the dynamic loader
have over half of those processes' samples, and the largest function of the simulator is the parser of the city list. Medians of 30 resets, twice each on a fully loaded machine:

| link | ms |
|---|---|
| as shipped | 75, 74 |
| static SQLite | 79, 70 |
| static SQLite and OpenSSL | 73, 71 |
| not position-independent | 77, 69 |

None stands out from the noise, so none was kept. A process that outlives its episode would avoid the starts; it was not built.

## The learning example

After four episodes, the greedy policy lost 0.57% of the packets: better than `random` (2.58%), but worse than
the untrained one, which takes the highest satellite (0.26%). So "beats `random`" alone cannot fail, and the test also requires beating
`highest_elevation`. Thirty episodes reach 0.0007%. The whole example took 19 s of CPU.

## Warm-ups and vector environments

**Delays in the warm-up.** The statistics keep no delay by flow in a warm-up, so `info["flows"]` had delays of 0 there, which a
reward reads as perfect. A further sum per flow would change the stored statistics of every run. NaN would be true, but would still
break a reward. A warm-up changes no packet, so the policy now steps through a run without one. An episode that is saved and has a
warm-up is replayed for its output. Only that case costs a second simulation, and training saves nothing.

**Seeds.** An unseeded `reset` took the scenario's seed, so eight copies gave one episode eight times. A counter of instances would
keep unseeded programs reproducible, but forked copies all see the same count. The seed is now random, as Gymnasium specifies.

**A shared `output`.** Each copy chose the first free name at `reset`, and all but one failed at the end. Reserving the name with
an empty directory would leave it behind after a kill. The final `rename` cannot replace a run, so it now also chooses the name.

**Sampling.** Gymnasium batches a `MultiDiscrete` as a `Box`, which lost the rule that a sample is valid in every state. The space
now registers its own batch. The new test also showed that a masked sample could give both antennas one satellite.

**`memfd_create`.** conda-forge's Python lacks the wrapper. A file in `/dev/shm` would work there, but Docker limits that to 64 MB
by default, and one observation of the reference has 168 MB. The package calls libc through `ctypes`.

stable-baselines3's PPO was tried on conda-forge's Python 3.12, with two antennas and with routing. It is too large for CI, whose test
checks only that the wrapped action space has one dimension.
