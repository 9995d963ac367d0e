# The trace format and the recorder

## Problem

The reference ends 380 million packets and makes 3 billion hops. Its output should fit in 3 GB, which leaves about 6.5 bytes
per packet. The time budgets were 25 ns per packet, 2 ns per hop for the digest, and 30 ns per saved hop.

All times here are CPU times on a shared 8-core AMD EPYC virtual machine with a load average between 50 and 270. Repeats
differ by up to 1.8 times, so they are upper bounds. Sizes are exact.

## Roofline (computed)

- **Size.** A Poisson gap at the reference's packet-weighted rate of 4.3 per second has 29.2 bits of entropy at nanosecond
  resolution. With an estimated 19 bits for the change in delay, a packet needs about 6 bytes.
- **Time.** A 40-byte row is written to memory once and read once, about 8 ns at 10 GB/s. One counting sort in the cache and
  three coded values add about 12 ns. The digest is four 64-bit multiplications.

## Options

Only the chosen design was built. The others were rejected on estimates.

| option | bytes per packet | verdict |
|---|---|---|
| rows through zstd | 23 (earlier prototype, synthetic rows) | too large |
| deltas within a flow, bit-packed in groups of 32 | 7.1 (estimate) | each value pays for its group's largest; the total passes 3 GB |
| time order, without a sort | about the same entropy | moves an external sort into every export, and one flow needs a full scan |
| regenerate `created_ns` from the seed | about 3 (estimate) | every later release would have to keep this arrival process |
| **deltas within a flow, as an entropy-coded bit width and a raw mantissa** | **6.35 measured** (8 workers) | chosen |

zstd sees only the widths, with its match search at the minimum. A flag marks a packet that differs from its predecessor
only in its times, so the usual row is three values. Rows go into up to 256 partitions by flow as they arrive, so the sort runs
in the cache and no table has an entry per flow.

The first 60 s of the reference, on 8 workers:

| content | MB |
|---|---|
| 19.2 M packets | 121.9 |
| 1.59 M hops, 5.7 bytes each | 9.1 |
| links and their counters | 2.7 |
| series and round-trip times | 1.2 |
| catalog and statistics, once per run | 6.8 |

Scaled to 1,200 s, that is 2.70 GB. One worker flushes several times per epoch, which shortens each flow's runs: 2.80 GB,
scaled. With `hop_sample = 1`, 15 s take 192 MB on 2 workers, or about 15 GB scaled.

## Speed

In the first version, `record_packet_end` took 3.8% of a one-process run. Nearly half of its samples followed wide loads of a
record that the engine had just written field by field, which suggests failed store forwarding. Another fifth followed the
histogram increment.

| change | measure | before | after |
|---|---|---|---|
| stage 64 records inline, then process them in a loop | that function's share of the run | 3.8% | 2.8% |
| an x86-64-v3 clone of the bit packer | its share of the run | 1.37% | 1.15% |

These are single profiles. The staging stores moved into the event loop, so the net gain is less than the difference. The batches of
[source-routes.md](source-routes.md) later replaced this staging.

| `bench_recorder`, ns per row, five alternating runs | before | after | budget |
|---|---|---|---|
| packet | 63 to 101 | 58 to 84 | 25 |
| hop that is not saved | 3.7 to 5.4 | 3.7 to 6.8 | 2 |
| saved hop | 58 to 90 | 58 to 109 | 30 |

The benchmark streams its input from memory, so it includes that read and cannot show the stall. It shows no gain beyond its
noise, and **no time budget is met** in these conditions. Not tried: huge pages for the partitions, 24-byte buffered rows, and
encoding without the intermediate 64-bit columns.
