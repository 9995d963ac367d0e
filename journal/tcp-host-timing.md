# Linux's ACK policy, and hosts that do not send on time

## Problem

CUBIC with data in both directions was up to 21% slower than Linux, and one case with competing flows had 38 timeouts where Linux
had none (`tcp-like-linux.md`). An independent check found two causes. With exact timing a window stays one packet train, whose
compressed ACKs overflow the queue while the link idles. And the receiver acknowledged every segment.

## Each change by itself

Mean Mbit/s per flow / timeouts, over the six Kuiper pairs, with `steady_start = false`:

| ACKs | jitter, µs | `hysteresis`, two-way | `shortest_delay`, competing |
|---|---|---|---|
| every segment | 0 | 7.05 / 0 | 5.31 / 38 |
| as Linux | 0 | 8.39 / 0 | 5.26 / 40 |
| every segment | 250 | 8.05 / 0 | 5.28 / 9 |
| as Linux | 25 | 8.43 / 0 | 5.29 / 36 |
| **as Linux** | **250** | 8.85 / 0 | 5.31 / 16 |
| as Linux | 1,000 | 8.35 / 0 | 5.26 / 2 |

So the lock-out is a phase effect: it ends only when the jitter reaches a packet's serialization time, which is 960 µs there.
With the default, 16 timeouts remain, against 5 for Linux with the same jitter (16 and 1 under `min_hop`). The relay's stalls add
noise on Linux's side, and may explain the rest; I did not test that.

The size was fixed before the first run, from Linux 6.12's source: `e1000e` defaults to 4,000 interrupts per second under bulk
traffic, `net_dim` moderates by up to 256 µs, and `intel_idle` gives three Xeon generations 133 to 290 µs to leave C6. I kept it,
although 1 ms would have looked better in the last column. These are driver constants, not measurements of hosts.

## Where the delay lives

| option | outcome |
|---|---|
| a timer in the endpoint | not built: it needs a buffer of packets, and each expiry would schedule the retransmission timer again |
| create the packet at once, and hold it | not built: host time would enter one-way delays, and `enqueue_ns` would differ from `created_ns` |
| **create it at its send time, within the epoch** | one more event per packet, and no change to any record or checkpoint of the network |

Clamping send times to an epoch's last nanosecond would put a burst onto links that are about to vanish. So the bound is half of
the remaining time instead.

## The relay

It used to stamp a kernel packet with the time at which it read it, after a sleep of 250 µs, which was a jitter of its own.
Polling needs a core per pair. The kernel answers within the write to a TUN device, so the relay now reads the answer at once, and
stamps it with the simulated arrival time plus the model's `SendJitter`. It backdates by at most 1 ms, or a stall would give the
kernel a falsely short RTT. The Kuiper pairs had served to find the cause, so the validation moved to a new shell and new pairs.

## Cost of the endpoints

CPU samples in `src/tcp` per sample in the rest of the program's user time, on the first 0.7 s of 60,000 flows that fetch 1 MB each
(partitioned, one process, three alternated runs on a busy machine). The digest stayed the same.

| change, cumulative | ratio |
|---|---|
| none | 0.337 to 0.358 |
| each ACK prefetches the scoreboard two cache lines ahead | 0.300 to 0.323 |
| large scoreboards come from the pool on huge pages | 0.294 to 0.302 |
| one translation unit, with the path of a packet flattened | 0.235 to 0.272 |

An endpoint still has 64 bytes: it reads its constants from the traffic table, which stays in the cache.
