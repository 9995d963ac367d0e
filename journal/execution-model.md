# The model that chooses a layout

It decides between the partitioned and the replicated mode, and how many machines an idle cluster gives a run. Its present constants, with a term for stalls, are in [machine-choice](machine-choice.md). Wall seconds per simulated second, on 8-core machines about 2 ms apart,
start-up included:

| scenario | machines | measured | model |
|---|---|---|---|
| `reference` | 1 | 0.035 to 0.043 | 0.038 |
| `heavy` | 1 | 2.7 to 3.5 | 3.8 |
| `terabit` | 1 | 44 | 37 |
| `reference` | 8 | 2.0 to 2.8 | 1.6 |
| `heavy` | 8 | 2.5 to 3.1 | 2.3 |
| `terabit` | 8 | 9.1 to 9.7 | 8.4 |
| `reference` | 32 | 5.2 to 7.0 | 3.1 |
| `terabit` | 32 | 7.7 to 11.5 | 4.8 |

The earlier model added computing and waiting in quadrature and had a term for bytes. A plain sum fits as well now that bytes are few. The model is optimistic for 32 machines, where the
network's limit was twice its earlier value on the day of these runs; the least round trip, which is all that it measures, did not show that. For `heavy` it chose five machines, which took 5.6 s for 2 s
against 5.1 to 6.2 s on eight and about 6 to 7 s on one.

## With the vector engine

| scenario | machines | measured | model |
|---|---|---|---|
| `reference` | 1 | 0.020 to 0.028 | 0.022 |
| `heavy` | 1 | 1.3 to 1.6 | 2.1 |
| `terabit` | 1 | 22 | 20 |
| `reference`, 256 processes | 8 | 2.0 | 2.0 |
| `heavy` | 8 | 3.3, 3.8 | 2.7 |
| `terabit` | 8 | 9.1, 9.7 | 9.1 |

The first guess scaled the partitioned cost per event with the local one, from 170 to 110 ns. That was wrong: between machines, the new engine gains nothing.
Alternated with 0.2.0 on the same machines, 3 s of `terabit` took 29.0 s against 28.7, 6 s of `heavy` 19.7 against 17.4, 6 s of `video` 14.1 against 15.9, and 10 s of the
reference with 1,000 processes 32.7 against 32.8. Fitted to this table, the constants were 180 ns and 0.7 round trips.

After the [relay was tuned](many-machines.md), they became 120 ns and 0.6. On new seeds, the model then gave `video` one machine (5.5 to 7.6 s for 6 s, against 8.6 to 12.3 s on eight), and
`heavy-tcp` six (10.5 s for 4 s, against 13.8 s on one and 12.6 s on eight).

## More processes than cores

`--processes 256` alone took one machine and 126 s. These are wall seconds for the first 150 s of the reference, one run each, in the mode that the machines chose. Seven processes took 7.7 s.

| processes | 1 machine | 2 | 4 | 8 |
|---|---|---|---|---|
| 16 | 10.9 | 7.5 | | 6.3 |
| 32 | 8.5 | | 7.5 | 6.8 |
| 64 | 15.9 | 12.0 | 7.9 | 6.6 |
| 128 | 40.3 | | | 7.5 |
| 256 | 19.0 | | | |

The model now multiplies the requested processes' time by the square root of their number per core, up to the 4.5 that [feeders](oversubscription.md) cost. That is crude, and misses the peak just below
the feeders' threshold, but it only has to order the machine counts. With it, the whole reference took 45 s with `--processes 256` and 50 s with 1,000, replicated on all 8 machines.

Such a run holds every core, so a second user would have waited until its end. It therefore shrinks to its fewest machines whenever that lets another run start, and spreads again once it is alone.
