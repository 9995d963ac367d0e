# Applications, and the metrics of subscribers

An operator compares schemes by stalls, page load times and call quality. That needs connections that outlive a transfer, and counters that need no packet records.
*ns* means `events_s` over `executed_events` of `run.json`.

## Decisions

| question | choice | rejected |
|---|---|---|
| Where does a connection live? | `ApplicationHost` is a third role of the 64-byte `TcpEndpoint`. Its `TcpConnection`, on the heap, holds the existing `TcpTransfer` and `TcpReceiver`, so the rules for segments and ACKs exist once. A plain flow pays one branch per call | Making every endpoint two-way, which adds a pointer's depth to each plain segment |
| What do the two ends share? | Only messages with a size and a 64-bit tag. Both ends can draw the same random numbers | One object per flow, which ties both ends to one worker |
| How many connections has a flow? | One. `web` has up to six unanswered requests on it | Several, which need endpoint ids beyond `2 * flow + direction` |
| How does a call's datagram travel? | As a TCP event whose header holds the tag, so the hop loop has no new kind of event | |
| How are metrics summed? | As integers in millionths, by flow and by interval, so that no layout changes them | Floating-point sums, and packet records |
| How fine is `--from-s`? | One epoch, or several if a run has over 512 pairs of an epoch and a table. Their histograms have a quarter of the buckets | Histograms for every epoch, which outgrow the other statistics in a long run |
| How is the longest delivery gap found? | Each recorder keeps spans of deliveries, which merge in any order. It is off by default (`delivery_gaps`), since it sends every TCP delivery down the path of sampled packets. That cost was not measured | A field in the endpoint, whose three cache lines are full |
| What is `any_gateway`? | The nearest gateway, fixed for the run | A choice per epoch, which moves a TCP endpoint between sites |

## Cost

**Scaled down, `subscribers-applications` costs 1.29 to 1.41 times as much per event as `subscribers`, and misses the limit of 1.15.** [At full size](#at-full-size) it is near the limit. Both have about the same number of events. Each row ran in one process per
scenario, side by side on a busy machine, and the processes exchanged their cores every 150 ms. The terminals and flows were scaled, with `highest_elevation`.

| share of the traffic | simulated time | `subscribers`, ns | with applications, ns | ratio |
|---|---|---|---|---|
| 1/200, about one worker's share on 32 machines | all 1,200 s, twice | 57.3, 57.3 | 73.1, 74.5 | 1.29 |
| 1/25 | the first 120 s, once | 52.5 | 74.1 | 1.41 |

No single function explains it. These are shares of the variant's profile at 1/200 after two minutes, with the plain scenario's scaled to the same time in the hop kernels:

| part | plain | applications | cause |
|---|---|---|---|
| packets at endpoints | 24% | 31% | the connection is one more object per call, and wraps the sender and the receiver |
| `look_up_routes` | 0% | 2.8% | a TCP event has room for 16 route codes, and many calls have more hops |
| `prefetch_heap_state` | 1.6% | 3.8% | the connection |
| timers, applications and their metrics | 0.8% | 3.2% | a call has a timer per packet |
| `Cubic::handle_ack` | 1.2% | 2.4% | probably congestion avoidance, which few plain transfers reach |

The first row is the one to attack: a layout of `TcpConnection` that shares its first line with the sender's hot state, or a path for a segment in the middle of a message that skips the wrapper.

| attempt | result |
|---|---|
| `think_s = 24` instead of 4 for the videos | All players filled their buffers in the first seconds. At 1/8 and 3 s, that gave 773 million events at 143 ns, and now 206 million at 116 ns, against 292 million at 75 ns in the plain scenario. The first minute stays expensive, since each connection overshoots once in slow start |
| prefetching the client's reassembly buffer | Kept, since `receive_out_of_order` was 3.6% of that first phase. Not timed by itself |
| an AVX2 clone of `call_application` | 3% slower in six pairs of runs. Dropped |

### The wrapper is the smaller part

That guess was wrong. Callgrind counts 732 instructions per call against 623, which is 7% of an event. The rest comes from traffic that differs: the persistent connections lose 2.2% of their video packets,
and the plain transfers 0.008%, and a call has endpoints where a plain stream has none. These ratios are from 60 to 75 s at 1/200, side by side, in two or three rounds:

| both scenarios | ratio |
|---|---|
| as they are | 1.31 to 1.38 |
| without calls | 1.27, 1.35 |
| also with a receive window of 300 kB, which prevents the loss | 1.21, 1.23 |

Of a gap of 20 ns per event, profiles gave 5 to the TCP packets at endpoints, 3 to the calls' route lookups, 3 to timers, datagrams and metrics, 2 to loss recovery, and 1 each to CUBIC's congestion avoidance and the prefetching.
The limit needs about 11 ns less, so no one part suffices.

| attempt | change in time |
|---|---|
| no prefetch of a null transfer, which had 1.8% of the samples | −0.6, +0.3% |
| `call_application` as an entry point of its own, with code for each direction | +0.9, +1.0, +0.8% |
| paths that skip the wrapper for a segment inside a message and for a server's ACK | +0.9, +0.5, +0.8% |
| those two together (commit 0a8df6ec) | 0 to −2.4% in six rounds |
| no integer division in congestion avoidance until the credit suffices | +0.3, +1.1, +0.2% |
| prefetching the scoreboard's and the reassembly buffer's entries at the gap, at 1/8 for 9 s | −2.5, 0%. Their functions and the prefetcher had 10.9% of the samples before, and 11.0% after |

None was kept. The largest single part that remains is the 16 route codes of a datagram, whose header needs only one of its three words. It would take an event kind of its own in the vector kernels.

### At full size

One run of each, on an otherwise idle virtual machine with 32 EPYC cores and 32 processes. A time limit stopped the plain run in its second epoch, and the other in its sixth. The host withheld 4% of the plain run's CPU time.

| ns per event in epoch | 0 | 1 | 2 | 3 | 4 | peak memory |
|---|---|---|---|---|---|---|
| `subscribers` | 107.6 | | | | | 11 GB |
| with applications | 122.2 | 114.4 | 108.9 | 105.4 | 101.9 | 20 GB |

The first epochs differ by 1.14, or by about 1.18 without that 4%. Plain events take twice as long here as at 1/200, so the same extra nanoseconds weigh less. One pair of runs does not show that the limit holds, and
later epochs of the plain scenario were not measured.

**A scenario without applications keeps its digest.** Five pairs of runs of the commit that added them and of its parent gave +1.6% for 6 s of 1/25 of `subscribers` (single pairs −1.6 to +3.7%),
and +0.5% for 30 s of `reference`.

## What the checks found

[Validation](../docs/validation.md#persistent-connections-against-linux) has the final figures. The first two rows were found on the shell with 900 satellites, and Kuiper's shell was run only afterwards.

| symptom | cause | change |
|---|---|---|
| BBR's responses took up to 155% longer than Linux's | Every ACK without unsent data marked the samples as limited by the application. Linux marks them when the application writes | `handle_application_limit` |
| CUBIC's took up to 14% longer | HyStart took samples below a window of 16 segments | Only persistent connections skip those, so that stored runs keep their digests |
| Sabre reported more stalls at equal stalled time | It counts rounding errors of zero length | The script counts those of its log |
| At 1/25 of the variant, simulated time stood still until a worker had 16 GB | An ACK that reached an idle BBR sender just after a loss probe started a pacing timer that nothing expired. 150 random connections and 80 random scenarios had missed it | An idle connection has no send timer, and a timer that stays due is an error |
