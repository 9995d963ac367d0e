# Goodput over one interval

**Problem.** The [previous definition](bugs/022-goodput.md) tried to equal both the offered rate of a short flow and the rate of a bottleneck with a backlog. It had five special
cases, could not be computed by hand, counted each table's bytes at every hop, and was still wrong if a table filled a link with packets that were lost later. Its interval
depended on the delays, so two variants were measured over different times.

**Decision.** Goodput is the payload that first arrives between the first `start_s` and the last `stop_s`, less the warm-up, over that time.

| interval | outcome |
|---|---|
| the whole measured time | needs no counter, but a table that is active for 1 s of 30 gets a thirtieth of its rate |
| one for all tables, from the first start to the last stop of any | the tables add up to the total, with the same dilution |
| until the end of the run for transfers with a size | a special case, and finished transfers give the same value under every scheme |
| **from the first start to the last stop of the table** | chosen. A flow of 1 s with a delay of 240 ms gets 76% of its rate, which is what arrived in that second |

Nothing arrives before a table's start, and the warm-up's bytes were already counted. So a table needs two new counters: the bytes after its own stop, and after that of all tables.
A delivery before the stop costs one comparison.

**Gain.** 45 s of `reference.toml` with a warm-up of 15 s, on one process, took 5.2, 4.4 and 6.6 s of event time in 0.4.0, and 3.2, 2.8 and 3.1 s with this change, in three pairs
side by side on a busy machine. The digests are equal. The link search, the counters by table and link, and the reassembly of TCP from the trace are gone.

**Stored runs.** The old value cannot be derived without the old code, so a finished run's `stats/` is no longer rewritten, and `compare` shows it among runs of its own format.
A cluster stores no `stats/`, so `fetch` gives the new definition.

| for the bytes after `stop_s` of an earlier run | outcome |
|---|---|
| use the new counters of the epochs that this release executed | a recomputation would change a saved result |
| let the interval always last to the end of the run | implemented first. A resumed UDP run then differed from a new one, which the stored samples had promised against |
| keep the reassembly of TCP from the trace | 125 lines, and it never saw the segments that a receiver discarded |
| **count UDP and ping from a complete trace, and otherwise extend the interval and say so** | chosen |

**Tests.** `test_goodput_properties.py` computes the value from the packet records of 30 random scenarios. `test_stored_goodput.py` uses samples of all four releases.
