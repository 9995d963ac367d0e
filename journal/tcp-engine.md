# The cost of a TCP event

A packet event of `subscribers` cost 90 to 185 ns in 0.4.0, against 20 to 30 for UDP. The aim was 50. *ns* means `events_s` over `executed_events` of `run.json`.

## Result

**`subscribers` is 1.4 to 2.0 times as fast per event, depending on the machine, and misses 50 ns by a factor of two.** Only a worker with a hundredth of its traffic gets there.

[A later entry](many-workers.md#result-against-040) has the final table and further attempts. Each cell here has the medians of 0.4.0 and of this version in ns, and their ratio. The last column is the target.

| scenario | Zen 3, AVX2, 8 processes | Zen 5, AVX-512, 3 processes | Zen 5, AVX2, 3 processes | required |
|---|---|---|---|---|
| `subscribers` | 165, 115: 1.43 | 192, 94: 2.0 | 198, 99: 2.0 | 2 |
| `backbone` | 191, 129: 1.48 | 215, 116: 1.9 | 184, 98: 1.9 | 2 |
| `subscribers` with 2% of the lasers failing and 0.1% loss | 292, 152: 1.92 | 328, 134: 2.4 | 279, 122: 2.3 | 1.7 |
| `video` | 130, 95: 1.37 | 90, 62: 1.5 | 86, 61: 1.4 | 1.8 |
| `heavy-tcp` | 98, 88: 1.11 | 66, 58: 1.1 | 63, 56: 1.1 | 1.8 |
| `feedback` | 105, 98: 1.07 | 72, 65: 1.1 | 72, 68: 1.1 | 1.3 |
| `tcp-100k` | 164, 123: 1.33 | 110, 97: 1.1 | 102, 91: 1.1 | 1.3 |
| `reference` | 55, 50: 1.10 | 24, 26: 0.94 | 28, 29: 0.96 | 1 |
| `heavy` | 58, 41: 1.42 | 29, 30: 1.0 | 30, 31: 1.0 | 1 |
| `terabit` | 59, 42: 1.41 | 36, 36: 1.0 | 40, 40: 1.0 | 1 |

On Zen 3, the versions alternated three times on a machine with 32 cores, which ran four scenarios at once. `subscribers` took 156 to 186 ns before, and 107 to 125 after. The
three UDP rows ran last, so beside 0.4.0 the other runs were still going, and beside this version they had mostly ended. That flatters those three ratios. On Zen 5, a busy shared
machine, both versions ran at once and exchanged their cores every 200 ms, three times, or twice for the last eight rows with AVX2.

The first three rows ran for 1.1 to 1.4 s with `epoch_s = 1` on Zen 3, and for 0.55 to 0.6 s with `epoch_s = 0.5` and `highest_elevation` on Zen 5. So they cross a boundary, but
include the ramp-up from idle. Over three whole epochs on one machine with 32 cores, one run of each version took 139 and 100 ns. All rows keep the scenario's own sampling, and include the changes of model version 5, which cost a UDP hop about 1 ns.

Whole runs were also timed on 8 cores of an idle machine, in three alternated rounds of wall seconds. No median is more than 2% slower.

| scenario | 0.4.0 | 26b5758 |
|---|---|---|
| `reference`, 300 s | 8.09, 7.68, 6.92 | 7.80, 7.43, 7.78 |
| `heavy`, 4 s | 7.06, 6.33, 6.07 | 6.07, 5.85, 6.70 |
| `terabit`, 0.3 s | 4.74, 4.72, 4.34 | 4.59, 4.28, 5.13 |
| `mega`, 45 s | 13.28, 11.72, 11.93 | 11.63, 11.73, 12.84 |
| `video`, 6 s | 5.35, 4.99, 6.66 | 3.48, 3.11, 4.26 |
| `heavy-tcp`, 2 s | 4.12, 4.13, 5.74 | 3.97, 3.41, 4.34 |

## Method

Two identical runs on the shared virtual machine, a Zen 5, differ by up to a third, even at the same moment. So all variants of a comparison start together, on one core each,
and rotate through the cores every 100 ms. The mean of six to eight such rounds resolves about 1.5 ns. The level still drifts with the host, so only figures of one row or one
sentence are comparable. There are no hardware counters. Every variant had to give the digest and the `stats/` of its predecessor.

*The quarter* is `subscribers` with a quarter of its terminals and flows and with `highest_elevation`, for 0.45 to 0.6 s in one process. *The hundredth* is the same with a
hundredth, for 6 s. That is about the traffic of one worker among 128.

## Where the time went

Counted in one second of 0.4.0, for each delivered data segment:

| | count |
|---|---|
| packet events | 5.3, of which 1.1 are UDP |
| calendar entries | 6.9, because a delivery is an entry but no event |
| *calls*: deliveries and timers at a TCP endpoint | 1.6, or 0.3 per event |
| cache lines, counted from the code | about 34, of which 12 belong to the calendar |

Only 1.2% of the ACKs had SACK blocks. Hardly any endpoint is called twice in a bucket, so each call starts outside the cache. An event took 791 instructions and 2.85
simulated mispredictions. With 25 times fewer flows, two thirds of the cost remained, so a better layout alone could not be enough.

The floor, estimated with every miss hidden, is 36 to 40 ns: 22 for the hop pipeline, 8 to 10 for the calls, and 6 to 8 for the mispredictions that come from alternating
hops and calls in time order. A diagnostic that left that order measured the last term. The order is a promise, so it stays.

## The prototype

Each step is against the one before, on the quarter, as the median of three runs. Together they went from 155 to 73 ns.

| step | gain | kept |
|---|---|---|
| a cell's rate and queue limit in the line of its downlink, instead of a cache miss and a 128-bit division | 10.6% | yes |
| prefetching all endpoints of a bucket in short loops | none by itself | yes, later steps need it |
| counting deliveries in the endpoint, so that only sampled ones are listed and sorted | 10.6% | yes |
| listing the calls apart from the hops, with their endpoints found before the sort | 6.4% | yes |
| a second implementation for segments in order, ACKs without loss and pacing timers | 18.9% | replaced |
| one loop for hops and calls | 3.9% | yes |
| the hot fields of a transfer in 7 aligned lines, a pool that reuses the last block, prefetching BBR and both ends of the rings | 12.1% | yes |
| moving the endpoints that have a transfer into a dense array | 3.2% | yes |
| digests and histograms of deliveries in a vector pass per bucket | none | no |
| prefetching the next sender into the first cache level, and the calendar's chunk links | 4.9% | yes |
| prefetching all state of an endpoint in recovery | none; 7% on `tcp-100k` | yes |
| finding calls and ties in vector lanes | 2.3% | yes |
| fewer instructions in the loop; cell queues packed into 8 bytes; endpoint indices carried in the event | none each | no |

These lost, or changed nothing: buckets 2, 4 and 8 times as long (74, 77 and 82 ns against 71.5), ordinary instead of non-temporal stores (79), a small ring for the send
jitter, huge pages for all of `malloc`, and other prefetch hints. Profile-guided optimization gave 2 to 4%, too little for a second build.

## One source for both paths

The prototype repeated the scoreboard, the send loop and the receiver, and was off with hop sampling, failures, per-packet schemes, series and unlimited transfers.

The first plan was a template parameter through all TCP classes. Reading the 18.9% again showed that little of it was TCP. Most was the way there: leaving the hop loop
for `EventLoop`, a division by the epoch length, and headers written as bit fields and read as words. So *every* call now takes the short way, through `EndpointDriver`,
and the receiver and the send loop have no second form at all.

Prediction remains in one place. `LossRecovery::process_ack` has a flag that is constant in each of its two callers, and that skips the steps without effect. The scoreboard
then samples only the first and the last acknowledged segment. Without it, the quarter takes 83.6 ns instead of 75.2. A sampled packet, a series or a failing site
costs a flag in its endpoint, and no other flow notices.

Three things check that the paths agree:

- A property test compares the sender's saved bytes after every call, under loss, reordering and blackouts. It found three of five conditions or updates that were removed
  on purpose. It misses the two that concern an empty retransmission queue and a pending undo by DSACK, which the other conditions may imply.
- The reference simulator never predicts.
- Before the model changed, 144 random scenarios gave the digests, the `stats/` and seven exports of 0.4.0, with random sampling, process counts and instruction sets.

The first version of this was 10 ns slower than the prototype, for two reasons that only a list of the hottest instructions showed. GCC spilled a 32-bit counter and reloaded
it as 64 bits. Such a load waits until the store has left the store queue, behind the calendar's misses, and took 17% of all time in calls. GCC had also guessed that the predicted
ACK was cold, after many early returns, and compiled it for size, with `idiv` and `rep stos`. With both fixed, the quarter took 74 ns against 151 for 0.4.0.

The limits of the prototype are gone. An endpoint's 64-bit sums move to the statistics before they overflow. The check of the delay sums is independent again. A cell has any
rate, the pool has a mutex, and no code needs `-fno-strict-aliasing`.

## Later steps

| step | scenario | before | after | kept |
|---|---|---|---|---|
| source routes outlast route revisions, unless their path has a failed link. The same step took the reassembly counters out of a hash map | the quarter with 2% of the lasers failing and 0.1% loss | 161 | 93 | yes |
| those counters alone: a buffer's content is read at the boundaries | `tcp-100k` | 123 | 115 | yes |
| a source route continues after a port above 13, which every server has | a quarter of `backbone` | 103 | 94 | yes |
| prefetching the endpoints behind a link that is shorter than the bucket | the same | 94 | 85 | yes |
| sorting blocks of four vectors in registers | the quarter, AVX2 | 76.5 | 75.2 | yes. The sort itself fell from 3.6 to 3.0 on the hundredth |
| a cell's serialization time in scalar code for its hops, instead of in all lanes | the same | 87.5 | 87.2 | yes, since the formula then exists once |
| the calendar's stores inside the digest's loop | the same | 85.5 | 87.5 | no |
| histogram buckets updated 256 at a time | the same | 87.2 | 88.1 | no |
| prefetching the next batch's packets | the same | 88.1 | 88.7 | no |
| buckets half as long | the same | 75.2 | 78.9 | no |
| at least 70 events per bucket instead of 200, for fewer late events | an eighth of `feedback`, AVX2 | 77.3 | 78.2 | no |
| diagnostic: an endpoint of two lines, by not counting deliveries at all | the quarter, AVX2 | 75.2 | 74.0 | so not built |

The first two rows are single runs. The stores, the histograms and the packets were the three largest stalls of the profile, and moving them gained nothing on the quarter or on
the hundredth. The wrong guess was that a stall can hide behind arithmetic. The core already has as many misses in flight as it can, so only *fewer* misses help, and the steps that gained all
removed a slow path or a miss that nothing had prefetched. By the diagnostic, a line less per call is worth about 1 ns, which also bounds a sender of four lines at about 1 ns.

Smaller calendar entries were not tried. A TCP packet fills all 64 bytes, so its header would have to stay behind at the sender and be fetched at the receiver, in another process.

## What stands in the way

- **With many flows per worker, cache misses.** With AVX2, the hundredth takes 35 to 46 ns, which is the estimated floor, and the quarter 75 to 87 with the same code. In a profile
  of `subscribers` on 6 processes, at 83 ns, completing the hops took 16, a third of it at the calendar's non-temporal store. The calls took 16, the queue rule 7, indexing 7 and the sort 6.
  Indexing and sorting spend 60% and 40% of that at prefetches. The next thing to try is a compact table of a worker's terminals and active endpoints: the two arrays by node
  and by endpoint have 12 MB.
- **With few flows per worker, the gain is smaller,** because 0.4.0 missed the cache less too. The hundredth went from 63 to 46 ns, 1.36 times. Expect that ratio on many machines, not 2.
- **One source costs about 8 ns on `video`,** which has few hops per call: 61 against the prototype's 53, and 98 for 0.4.0. About 1 ns of that is the new model. The profile of a call is
  flat. Reading the settings once and skipping the hash of an empty sample gave 63.9 against 64.1, and counting the delivery after the call with a branch-free RTT estimator 63.8.
- **`heavy-tcp`, `feedback` and `tcp-100k` save every packet.** Listing, sorting and encoding two rows per TCP packet take about 13 of the 69 ns of `heavy-tcp`, and none of that
  changed, apart from branch-free wire fields. Its paths exceed the 16 route codes of a TCP packet, which costs 3 more. In an eighth of `feedback`, the calls take only 4 of 47 ns. Tracing
  each short transfer's route, lookups beyond the 16th hop and sends within the open bucket take 3 to 4 each.

## Seams

| for | where |
|---|---|
| a congestion-control plugin | `CongestionControl` is called virtually on both paths, with a complete `AckEvent`. `TcpTransfer::Separate` holds any algorithm in its own allocation, and `CallPrefetcher` loads it in two stages, the second through `prefetch_entries`. The first loads `sizeof(Bbr)` |
| an application above a connection | `TcpSender` is the application: it decides when a `TcpTransfer` starts and how much it has to send. An endpoint reports one earliest timer, so application timers need no event kind. What a call produced leaves through `TcpOutput`, and `EndpointDriver::consume_rare_output` takes all that is not per packet. A two-way connection would be a third role of `TcpEndpoint`, with its state on the heap, since the endpoint's line is full |
| ECN | `Event::unused_bit` is for the mark. It crosses workers and machines already, and `StoredEvent` has unused bits for checkpoints. `TcpPacketKind` has two free values for ACKs with ECE, and `is_cumulative_ack` keeps those off the predicted path. Data segments have unused blocks for CWR |
| a traffic class | It needs no bit. It is a property of the traffic table, which `NetworkModel::find_traffic_table` gives from the flow, and only a queue that stores packets reads it. The same holds for ECT |
| a transmitter with a dequeue event | `LinkEnd` has two free flags. One that is among the `stop_flags` of `PacketQueues::begin_bucket` sends the transmitter's packets to `offer_packet`, and costs the others nothing. `NodeTimer` has room for the event, and `LinkPropagator::send_packet` takes a packet with any send time |

The room came from three places. All timers of a node share one kind, which frees another. The length of a source route follows from the packet's kind, which frees a bit. A
process may have 2^26 transmitters instead of 2^28, which is checked. More bits would have to come from the 16 route codes of a TCP packet, and long paths already exceed those.
