# A TCP sender that ranks schemes as Linux does

## Problem

The first sender followed RFC 6675 and agreed with ns-3 (`tcp-ns3-comparison.md`). A check against the kernel then showed that it
reversed a ranking. ns-3 had no reordering in that grid, so it could not have found this. Mean Mbit/s of four Starlink pairs, where
the Linux column comes from that independent check:

| case | Linux | RFC 6675 sender | new sender |
|---|---|---|---|
| CUBIC, `shortest_delay` | 17.2 | 17.9 | 18.0 |
| CUBIC, per-packet `multipath` | 18.5 | 7.7 | 18.2 |
| CUBIC, `queue_aware` | 19.5 | 19.7 | 20.3 |
| BBR, `shortest_delay` | 17.7 | 17.6 | 17.8 |
| BBR, per-packet `multipath` | 18.8 | 16.0 | 18.6 |
| BBR, `queue_aware` | 19.9 | 20.0 | 20.2 |
| CUBIC, `random` handover, 120 s | 33.0 | 25.3 | 34.7 |

## Sources

The rules come from reading Linux 6.12's TCP input, output, recovery, CUBIC and BBR code. The kernel that ran was 7.3. The full
RFC texts were not available; of RFC 8985, quotations of the reordering window and of the probe's ACK processing were. All
mechanisms went in at once, so their separate gains were not measured. No constant was tuned, and no rule changed after the first
comparison with the kernel.

## Decisions

- **Real timestamps.** DSACKs alone undo a reduction a round trip later than Linux does, and give no RTT sample during repeated
  timeouts. A flag "echoes a retransmission" would serve Eifel, but not the sample. The 16-bit echo fits the 24-byte header after
  cutting the transfer index from 24 to 16 bits and the segment from 40 to 37, and dropping the block count. Data packets have no
  SACK blocks, so they carry the whole timestamp there. An RTT above 65 s aliases.
- **A cursor and a queue instead of RACK's linked list.** First transmissions are already in time order. Only retransmissions need
  a queue. A property test compares this with scans over all segments.
- **The reordering timer expires for the first overdue segment.** Linux waits for the last one, which needs a scan of all
  overtaken segments at each ACK.
- **The two RFC deviations.** The initial window after two lost SYNs is now one segment. The rescue retransmission is gone,
  because the ACK of any retransmission lets RACK mark the tail.
- **The ns-3 comparison was removed.** It needed seven corrections to ns-3 and ran without the new mechanisms. The kernel now
  covers its subject, random loss, too.

## The relay

The sequential test simulator searches several maps per hop, so the relay has a small network of its own on the real planner. With
OrbitWarp's endpoints it must deliver exactly the bytes that `orbitwarp run` does. That check failed once in 16 cases: a pacing
timer and another flow's packet met in one nanosecond, in the other order. One flow's goodput then differed by 16%, which shows
how chaotic shares are. Shifting the start of one lone flow by up to 0.2 s gave 25.5 to 33.4 Mbit/s under `random` handover.

| relay, on 8 cores at a load of 15 to 50 | stalls over 5 ms per process and second | Linux CUBIC, per-packet, alone |
|---|---|---|
| one process for four pairs, `nice -15` | 23 to 49 | 16.8 |
| one process per pair, which reads its socket in every round | 20 to 26 | 17.4 |
| and its own session with that nice value | 2 to 3 | 18.5 |

I first blamed the relay's own CPU time, about 10 microseconds per packet. `/proc/PID/schedstat` then showed 18 s on the run queue
for 4 s of running: with autogroups, a nice value counts only within a session.

The tolerance applies to the mean of all flows. I chose that after the Starlink runs and before the Kuiper runs. The mean of only a
pair's own flows was too noisy under BBR: 3.0 and 2.0 Mbit/s in two Linux runs (with different relays), against our 2.7. The script
prints both.

## Not explained then: CUBIC with data in both directions

`tcp-host-timing.md` has the cause, which was found later.

Under `hysteresis`, the worst case, Linux reaches 8.93 Mbit/s per flow.

| hypothesis | experiment | Mbit/s |
|---|---|---|
| | OrbitWarp as it is | 7.05 |
| Linux delays ACKs | OrbitWarp with `delayed_ack` | 7.99 |
| | Linux with `TCP_QUICKACK` before every segment | 8.74 |
| the relay's jitter breaks up bursts | OrbitWarp with the relay's rounds | 7.38 |
| | and with stalls | 7.19 |
| | and with `delayed_ack` | 8.09 |
| Linux defers until two segments fit | OrbitWarp with that rule and the rounds | 7.25 |
| Linux paces CUBIC | a profile has no pacing timer | |

Delayed ACKs close half of the gap in our model, yet Linux barely needs them. Window traces of one pair have the same shape and
about as many reductions, but ours occur at a smaller total window. Without the reverse flow the gap vanishes, so it concerns
compressed or lost ACKs.

Also seen: a stream that arrives at exactly a link's rate keeps that queue full, and locks out other flows for seconds. That gave 38
timeouts in one case with competing flows, where Linux had none. I take it for the phase effect of drop-tail queues, which the
relay's stalls would hide. I did not test that, and added no random host delay to the model.
