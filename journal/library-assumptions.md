# What the code assumes about METIS and zstd

## Problem and method

Both libraries were called on the strength of their headers and of trials. Each assumption was then read against Debian 12's
source packages, `metis` 5.1.0.dfsg-7 and `libzstd` 1.5.4+dfsg2-5. METIS was also built with UndefinedBehaviorSanitizer and loaded
into the product. No fault below could change a result, because results do not depend on the partition.

## METIS

| assumption | source | outcome |
|---|---|---|
| Weights are safe if their sums fit the 32-bit `idx_t` | `metis.h`; `libmetis/kwayfm.c`, lines 235 to 267 | **Wrong, fixed.** Refinement multiplies two part weights. With a total of 2^22, that overflows below about 90 parts |
| Edge weights cannot overflow | `metis.h` | Holds: each direction sums to at most 1.25 * 2^22 plus the edge count, which is at most 62 million |
| It prints nothing | `libmetis/pmetis.c`, `MlevelRecursiveBisection` | **Wrong, fixed.** An empty subgraph gives two lines on standard output |
| Vertex weights may be 0 | `libmetis/graph.c` guards its division by the total; trials | Holds. Edge weights are at least 1 |
| One part is not allowed | `libmetis/kmetis.c` divides by `gk_log2(nparts)` | Holds: `Partitioner` returns before the call |
| The graph may be disconnected, or have no edges | `kmetis.c` tests connectivity only for `contig`; `initpart.c` bisects at random without edges | Holds |
| No self-loops or parallel edges | our `build_metis_graph` | It drops the former and merges the latter |
| Target weights may carry rounding errors | `libmetis/options.c` accepts positive weights with a sum from 0.99 to 1.01 | Holds |
| No other code shares its random numbers | `GKlib/random.c` and `libmetis/util.c` use `srand` and `rand` | Holds: only the planner thread calls METIS, and nothing else calls `rand`. A plugin that did would lose its sequence |
| It leaves signals alone | `GKlib/error.c`, `gk_defs.h` | Wrong, but left. During a call it handles SIGTERM and SIGABRT with a thread-local `longjmp`, so either signal on another thread should end the machine process with SIGSEGV instead. That process has no handler of its own, and every death by a signal counts as a crash |

**The overflow** made comparisons of balance arbitrary. A part now weighs at most 2^14. At that scale a least weight of 1 would
distort the load, so weights may be 0 and the rounding error carries over. I expected better partitions, but on 20 weighted tori
of 6,400 vertices in 8 parts the imbalance stayed at 1.027 and the cut within 0.5%.

**The output** had a guard: no vertex got more than half a part's share of the load. But capping shrinks the total, so with a few
busy routers each still filled several parts. Through a pipe, the text stayed in a buffer that the machine process never
flushes, so no test saw it; a terminal would show it. With line buffering, 7 of 12 runs of `small.toml` with 1 to 20 busy flows on 8 to 60 processes
printed it. The cap now applies to the total after capping. None of the 12 runs prints, and none overflows.

Together, the changes leave the balance as it was. This is the mean load of the busiest worker over the least possible, in three
epochs of 5 s on each of two seeds, with the first surge of `hotspot.toml` moved to time 0:

| run on one machine | before | after |
|---|---|---|
| `reference.toml`, 2 processes | 1.06 | 1.03 |
| `reference.toml`, 8 processes | 1.05 | 1.05 |
| `hotspot.toml`, 8 processes | 1.04 | 1.04 |
| `hotspot.toml`, 64 processes | 1.40 | 1.40 |

## zstd

| assumption | source | outcome |
|---|---|---|
| The checksum is verified, and the output has the declared size | `zstd_decompress.c`, `ZSTD_decompressFrame` | Holds. A test flips every bit of a frame, and truncates it at every byte |
| A frame declares its content size, and the two error values are huge | `zstd.h`, `ZSTD_getFrameContentSize` | Holds for single-pass compression |
| What was compressed can be decompressed | our `compression.cpp` | **Wrong, fixed.** Only the reader had a limit of 4 GiB, and a corrupt header of 9 bytes made it allocate that much. The limit is now what a frame of the given size can hold |
| A context can be reused after an error | `zstd_compress.c`, `ZSTD_compress2` and `ZSTD_CCtx_setParameter` | Holds for trace columns, where a full buffer is routine: `ZSTD_compress2` resets the session. **Wrong, fixed** for `compress_bytes`, which sets the checksum flag first. Only a failed allocation leads there, so it has no test |
| An error code cannot pass for a size | `zstd.h`, `ZSTD_decompress` | Holds: results go through `ZSTD_isError`, or must equal a count of at most 2^28 |
| Trace columns need no zstd checksum | our `trace_block.cpp` | Holds: the XXH3 of a page is checked before it is decoded |
