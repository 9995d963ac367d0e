# TCP endpoints: small when idle, constant time per packet

The first sections concern the RFC 6675 sender. `tcp-like-linux.md` has what changed in its header and scoreboard.

## Problem

`feedback.toml` has 220,000 endpoints, nearly all idle, and each is saved and restored at every epoch boundary. A header must fit
24 bytes. RFC 6675 defines `pipe` and `IsLost` as scans of the window, which can hold 100,000 segments.

## Decisions

- **Segment numbers, not byte numbers.** A 40-bit segment, a 24-bit transfer index and three SACK blocks of 20-bit offsets fit the
  header, without sequence wrap-around. The price is a largest window of 2^20 - 1 segments. Byte numbers are derived for captures.
- **A transfer is a heap object that exists only while it runs.** The idle endpoint is 64 bytes, and 39 when saved.
- **Boundaries and counters instead of scans.** Lost segments are the holes below the third-highest SACKed one, and retransmitted
  segments are the holes below HighRxt. SACKed runs carry skip lengths, and the receiver stores a run's length at both of its ends.
  A property test compares the counters with the literal scans.
- **A checksum instead of validating each restored field.** The counters have invariants across the whole window. Checking them
  would have repeated the scoreboard's logic, and a missed one would index out of range.
- **An RTT sample from every ACK,** with the timer restarted when the first unacknowledged segment is retransmitted. Restarting at
  every retransmission was rejected without a measurement: under steady loss, the timer that repairs a lost retransmission would
  never expire.

## Speed

`bench_tcp_endpoint` on a shared 8-core machine at a load of 6 to 13, so the figures are rough. The time per received packet is the
mean of 15 cases and includes the benchmark's own queues, a sixth of the first version's profile. Six alternating runs:

| version | ns per packet | best |
|---|---|---|
| first | 100, 66, 115, 80, 60, 67 | 60 |
| a sentinel instead of `std::optional` from NextSeg | 94, 64, 93, 57, 51, 79 | 51 |
| and packets built in place | 58, 65, 71, 48, 47, 75 | 47 |

The profile had 23% in two trivial functions that reload values right after narrower stores. I read that as store-forwarding stalls,
without confirming it by counters. A flight of 150,000 segments with 18% loss costs 1.2 to 2 times as much per packet as one of 300.

Saving and restoring an idle endpoint took 82 ns with one append per field, and 40, 45 and 78 ns in three runs with one per field list.

## Faults found

- **BBR without SACK slowed to a timeout per minute,** in case 547 of a longer property run. An ACK that fills a hole counted all that
  it covered as just delivered, so the window reached 345 segments on a path of 22. Retransmissions were then lost, and the timer
  doubled without RTT samples. Such an ACK now counts at most two segments. 35,000 more cases pass.
- **BBR counted round trips on invalid rate samples.** I found it in ns-3 (see `tcp-ns3-comparison.md`), and then in our code.

The texts of RFC 5681, 6298, 6582 and 6675 were not at hand, so their rules were written from memory and checked through ns-3. CUBIC
follows a late draft of RFC 9438, and BBR its draft. HyStart++ was checked against quotations of RFC 9406.

## 100,000 active flows

In `tcp-100k.toml` on one core, the endpoints' functions had about 30% of the profile, and the transmitter of their responses 6% more.
Only one event in eleven ends a packet. So a delivery cost over 800 ns, against 60 ns with a warm cache. It was a chain of misses:
ordinal, slot, transfer, then ring and congestion control, and also the flow for the recorded header. Without any of that, the
run would be 1.5 times as fast. The rest is forwarding.

The figures are nanoseconds per event of the affected functions, from one `perf` profile each of the first simulated second. GCC
-O2, on a machine at a load of 20 to 40.

| change | before | after |
|---|---|---|
| a transfer is one object, with its algorithm and first 16 ring entries of 8 bytes (40 before). One table per worker gives its address and slot, so both pipeline stages prefetch, for timers too. So is the response's transmitter | 384 in all | 320 in all |
| the table also has the address of the next ring entry, for rings that have outgrown the object | 10.6 | 2.5 |
| recorded headers take the segment size from the traffic table, not from the flow | 13.7 | under 8 |
| transfers in a pool on huge pages | 18.1 | 17.3, with one more line prefetched |
| calendar buckets of 33 microseconds, not 8 | 42.5 | 29.4 |
| of 131 microseconds | 42.5 | 16.7 |

The last two rows were the surprise. Full queues spread arrivals over 60 ms, or 7,000 narrow buckets, so appending to a bucket
missed the cache. Sorting cost the same at every width. Scenarios with TCP now get buckets up to 32 times as wide. I expected
more of the pool, because putting the whole heap on huge pages had taken that function from 18.1 to 10.5.

Alternating whole runs on one process, as sampled CPU time, with the buckets forced to 131 microseconds in the first row. The load
was 35 to 130, so these are rough:

| scenario | commit 1867633, ns per event | with these changes |
|---|---|---|
| `tcp-100k`, 2 s | 352, 305, 253 | 301, 157, 168 |
| `feedback`, 16 s | 134, 158, 139 | 130, 155, 153 |

`feedback` gains nothing measurable. Few of its transfers are active at once, and the endpoints have about a tenth of its profile. Its
largest item is the route lookup at each hop, which TCP packets need because their header occupies the space of a source route.
