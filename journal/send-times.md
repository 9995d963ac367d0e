# Send times

## Problem

The reference creates 380 million packets, each after an exponential gap that must have the same bits on every
processor. SLEEF's scalar logarithm alone takes 24 ns, or 9 core-seconds in all. The goal was 5 ns per packet.

## Design

A gap is a function of `(seed, flow, packet index)`, so a batch of flows vectorizes. `advance_arrivals` gathers 128
states, runs Philox and a logarithm over them, and scatters the results. The logarithm is seven terms of the series of
`2 atanh(s)`, within 1e-12, with only correctly rounded operations. The 48-byte state holds the mean gap and the next
limit, so the common path reads neither the flow nor its table.

- A gap is truncated after adding a uniform dither. Rounding to the nearest nanosecond would shorten a 1 ns mean by 4%
  (computed).
- A periodic gap is `round(n * period) - round((n - 1) * period)`, which cannot drift.
- `on_off` stops a Poisson clock during off periods, and so shares the fast path.

## Measurements

`bench_arrivals scenarios/reference.toml PROCESSES 10` (at commit 22db2dd), in ns per packet: the median interval of single runs on a shared
AMD EPYC, which was more loaded for the later rows. Every row gave the same checksum.

| version | all flows (8.7 MB of state) | an eighth of the flows |
|---|---|---|
| Random123's Philox, vectorized by GCC 12 with `target_clones` | 20.2 | 14.7 |
| **Philox with `vpmuludq` intrinsics, AVX-512** | **7.7** | **9.2** |
| the same without prefetching the next block | 52.4 | 9.5 |
| AVX2 | 10.7 | 15.4 |
| SSE2 | 16.6 | 13.1 |
| blocks of 32 | 9.8 | 10.6 |
| blocks of 64 | 7.5 | 9.4 |

The wrong guess was that the compiler would do. It vectorized the loop, but widened each 32-bit product to a full 64-bit
one: 120 multiplications per 16 packets instead of 40, plus shuffles to repack the words after each round. Keeping each
word in a 64-bit lane, with its upper half ignored, removes both.

The goal is missed. In a profile the vector kernel takes 57% of the time, and gathering and scattering 43%. Not tried:
two gaps from each Philox call, which needs a larger state, and Philox with seven rounds.
