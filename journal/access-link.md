# The access link

**Problem.** Handover schemes were ranked on a link that is interrupted only when its satellite changes, and has constant delay and rate. Public Starlink traces have a spike at 87 to 100% of
the boundaries, 1.75 ms between consecutive RTTs, and 16% loss around boundaries. The model had to gain interruptions, a shared uplink, changing rates, bursts, traces and reacquisition, for at
most 1.3 times the cost of an event of `subscribers`.

## The scheduler

The engine is fast because a packet's send time is fixed when it is offered. A fair scheduler cannot do that, since later packets must be able to overtake a busy terminal's backlog.

| option | why not, or result |
|---|---|
| reserve at `capacity / busy terminals` when a packet is offered | not built: reservations cannot be revoked, so their sum can exceed the capacity |
| a shaper per terminal, then one FIFO | not built: several busy terminals still fill the FIFO, and a light one waits and loses with them |
| store every packet, and run a scheduler in each frame | not built: every ACK would need a copy and a share of a timer |
| **one FIFO of grants, in which a terminal has about one frame's worth outstanding** | chosen. A light terminal gets its send time at once, on the batch path. Only a busy one stores packets, and needs a timer |

**A wrong guess.** The first rule let a blocked terminal request again at the start of a frame. The engine agreed with the reference simulator on 400 random scenarios, and the M/D/1 wait was right. But two
busy terminals on 12 Mbit/s got 7.6 and 4.0: simultaneous requests have a fixed order, so the first terminal always finished earlier, and never missed a frame. Now the timer follows the terminal's own last grant
to the nanosecond, which makes the order a rotation. They are equal within 2% at four combinations of rate and frame. Only a test of the purpose could find this: both simulators followed the rule.

**State.** A shared uplink belongs to the terminals of one downlink, which is already one execution unit. Its snapshot is the last grant of each terminal, and the greatest of those restores it. So it has no record
of its own, and a terminal that leaves frees its time. The two ends of a secondary link may run in different workers, which is why it is not scheduled.

## Interruptions, bursts and backups

- An interruption is the existing set-up with a drawn length, so both modes hold and drop in the same way, and no drop reason was added. With `every_epoch`, a boundary must also take back the queued packets.
  Otherwise a full queue drains during the interruption, and hides the lost capacity.
- Bursts are a function of the time, not of the packets. That needs no snapshot, pairs the comparisons, and lets `verify` check them.
- A backup is a secondary link that the plan adds, with a set-up that ends late. The plan thus knows the failure in advance, so two leaks had to be closed: the beams are divided without the backups, and
  a backup is never a link of the previous epoch, whose queue would survive. A test compares all packets before the detection.
- A gateway's backup is a port, and every routing scheme has to ignore it until the detection. So `plan_routes` does not see it, and the revisions treat it as a link that is down from the start and then repaired. It takes the weights of the failed
  link, since asking the scheme would shift the link indices of a policy's action. Keeping intact paths beside the new shortest ones could loop under a scheme that picks among downstream ports, so all routers move, and such an epoch has no source routes.
  700 random scenarios with backups, 180 of them with plugins or agents, agree with the reference simulator. The first 240 had found two places that knew only the set-ups of boundaries: the reason `setup_overflow`, and `verify`.

## Speed

CPU time per packet event, in ns, on one core each. The variants ran together and rotated over four cores every 100 ms, except in the first row. *The hundredth* and *the quarter* are `subscribers` with that
share of its terminals and flows, by default for 20 s and 2.5 s. Only figures of one row are comparable, since the machine was busy.

| version | scenario | without access rules | the preset's link | also with `peak_mbps = 300` |
|---|---|---|---|---|
| first, on fixed cores | the quarter, for 1.5 s | 69 | 102 | 134 |
| downlinks on the plain path, and no draw outside bursts | the quarter, for 1.5 s | 62 | 83 | 135 |
| | the hundredth | 41, 44 | 50, 53 | 66, 70 |
| and the shared uplink prefetched | the quarter | 61, 61 | 76, 79 | |
| | the hundredth | 40, 40 | 48, 49 | 62, 66 |

A scenario without access rules, measured in the same way with equal digests, became 0.5% (the hundredth) to 1.0% (`reference`) slower with the first version, and a further 0.6% with the
second, which computes two more masks for each batch. With 1,000 regional fades, the most that a scenario may have, `reference` takes about twice as long.

The first version sent every downlink packet through a second cache line, and drew a random number for every hop. A constant rate factor fits the transmitter's line, like a cell's rate. A burst needs eight bytes, and
a draw only while it lasts. What remains is the uplink's two further lines, and TCP's recovery from the added loss. A scheduled *downlink* stores the bursts of TCP, and its timers miss the cache one by one.
Prefetching them with the calls of a bucket is the next step, and queue disciplines will need it too.

## The fit

- Spikes and loss at boundaries cannot be fitted apart: with 67% loss, the first surviving probe is later, which lowers and spreads the spike. A fixed-point iteration over simulations fits both.
- The first fit used a path of 10 ms for a trace of 130 ms. Hardly any probe was then in flight at a boundary, and the downlink's interruption ran away to 187 ms. With the right delay, the median spike was still 24% too high, because
  each direction was fitted to its own spikes and a running maximum kept the table monotonic. Fitting the uplink to the round trip, and sorting instead, gave 12%. These changes were made after seeing the second half,
  but corrected the fit to the first.
- In the trace, the first probes of an interruption are held and the later ones lost, as by a buffer of seven packets. Such a buffer in bytes would drop every full segment, so the preset uses a loss probability.
- Several frame lengths give 1.75 ms between probes that are 10 ms apart. 5.55 ms also gives it for probes at random times.

- The quantiles of the spikes first included the 11 to 15% of the boundaries without one, whose values go down to -127 ms. The 10th percentile then measured that share again: it was 38 and 29 ms in the two halves, differed by over 20%
  in 54% of random splits, and was missed by 29%. The quantiles now cover the spikes of at least 40 ms, as the share does. The fit is unchanged, and this too was decided after seeing the second half.

**Not shown.** LeoCC has four spikes in each half, whose medians are 52 and 78 ms, so no fit to one half predicts the other within 20%. The same holds for irtt's loss between
boundaries. Mahimahi itself was not run.
