# Congestion control as a scheme, BBRv3 and ECN

Recent papers on satellite networks each propose a congestion control, and trying one meant editing the engine. The constraint: TCP's hot path is the main job's, so a scenario
without the new features keeps its digest and loses at most 2%.

## Decisions

| question | choice | rejected |
|---|---|---|
| What is the public interface? | The engine's own virtual class, moved to `include/orbitwarp` with `LossBasedControl` and `Cubic`. A plugin's CUBIC is then the same source as the built-in one | A second interface with an adapter, and a second CUBIC that could drift |
| Who pays for validation, pacing and rate samples? | `SchemeControl`, a fourth alternative inside the transfer, which forwards each call. The three algorithms of the engine bypass it | Checks in `LossRecovery`, and a rate sample in every `AckEvent` |
| Where is `bbr3`? | Among the schemes, which can include only the public headers. That proved the interface: it needed `handle_lost_segment` and `mark_application_limited` | A fourth algorithm of the engine |
| How does a sender learn of the next handover? | Copies of the handover schemes restore the current state and run one epoch ahead. The planner's state and the checkpoints do not change | Planning the links one epoch earlier, which is impossible for a scheme that reads the counters of two epochs ago. It would not double the work |
| How does the notice reach the endpoint? | As a timer event with the one free packet id, which is scheduled again after each cut | A time in the endpoint, whose cache line is full |
| Where are ECN's bits? | In `TcpHeader`: two spare kinds of ACK, the two top bits of the timestamp, one of the attached ACK and the last unused one | `Event`, whose reserved bit had gone to responses; the top bits of the segment number, which would lower a limit |
| Is the reduction for ECN a recovery phase? | Only in `AckEvent`. Loss detection stays in `kOpen`, so none of its conditions changed | A fourth value of `phase_` |

## Cost

Callgrind counted the worker's instructions for 2 s of 1/400 of `subscribers` on its first shell. Times are from one process per variant, side by side with rotating cores, in three rounds each of
20 s at 1/200 and of 2 s at 1/25. The machine was busy, and two copies of one build differ by up to 3%.

| variant | against | instructions | time at 1/200 | at 1/25 |
|---|---|---|---|---|
| unchanged scenario, equal digest | the previous build | +0.5% | +3.2, +0.1, −2.1% | +0.3, +2.8, +0.3% |
| CUBIC as a plugin in all tables, equal digest | built-in CUBIC in all tables | +2.8% | +5.2, +3.0, +0.6% | +8.2, +7.9, +1.7% |
| `bbr3` in place of `bbr` | the previous build | | +4.5, +1.3, −1.1% | +1.4, +7.3, +3.1% |
| `ecn = true`, without marks | all CUBIC without it | | +5.4, +4.0, +2.9%, of which `bbr` in one table explains an unknown part | |

The 0.5% are the masks and the tests for ECN's bits, 2.5 instructions per event. A plugin's object is on the ordinary heap. The pool of the transfers would need exported allocation functions, and was not needed for the limit of 15%.

With 300,000 terminals under `cell_capacity`, four epochs took 9.6 s without a plugin, 9.6 s with the CUBIC plugin, and 11.8 s with an unused routing plugin, which switches off planning ahead. Each ran once.

## BBRv3 against the published runs

[Validation](../docs/validation.md#bbrv3-against-published-measurements) has the table. Without random loss the two agree. Between 0.5 and 20% loss they do not: this implementation keeps more up to 1%, and
less from 2% on. One guess was that the published runs lose whole bursts, since `netem` drops the buffers of segmentation offload. A channel that dropped groups of 1 ms of segments, from 2 to 44, gave these Mbit/s:

| loss, % | 0.1 | 0.5 | 1 | 2 | 3 | 5 | 10 | 20 |
|---|---|---|---|---|---|---|---|---|
| independent losses | 802 | 750 | 703 | 42 | 12 | 5.8 | 2.3 | 0.6 |
| groups | 916 | 823 | 588 | 152 | 28 | 9.6 | 3.7 | 1.4 |
| Linux 6.4 | 876 | 570 | 285 | 120 | 57 | 27 | 7.2 | 1.3 |

Groups move all but one value toward Linux, and explain perhaps half of the gap. The rest could have been three years of changes to the draft, or a mistake here. A second reading of `bbr3` and of the rate
samples against the draft's pseudocode found two small ones (see below), whose correction left the gap. No kernel with BBRv3 was at hand. So Linux's source of the algorithm (`tcp_bbr3.c` at `903335d` of `github.com/hrimfaxi/tcp_bbr_modules`, a copy of Google's) was compiled
against stubs of the kernel, as a temporary plugin with one segment per buffer. It ran in the same scenario. The means of three seeds, in Mbit/s:

| loss, % | 0.01 | 0.1 | 0.5 | 1 | 2 | 3 | 5 | 10 | 20 |
|---|---|---|---|---|---|---|---|---|---|
| `bbr3` | 878 | 801 | 753 | 706 | 33 | 13 | 5.6 | 2.3 | 0.67 |
| Linux's source as a plugin | 874 | 802 | 747 | 700 | 27 | 10 | 4.0 | 1.6 | 0.47 |
| `bbr3`, last 60 s, with `epoch_s = 60` | 878 | 801 | 752 | 709 | 18 | 8.3 | 5.1 | 2.3 | 0.47 |
| the published run, last 60 s | 936 | 884 | 559 | 304 | 16 | 11 | 5.9 | 3.0 | 1.2 |

- Linux's own algorithm misses the published values as `bbr3` does, so the cause is outside the algorithm. Both get their samples from this TCP, which the experiment therefore does not check.
- From 2 to 10%, the published means are mostly a transient: the first 20 s of 120 have 67 to 83% of the bytes. With 5% loss, that flow still sent 917 Mbit/s in its first second. That fits losses of whole
  buffers, since Linux leaves Startup only after six loss events in a round.
- At 0.5 and 1% the gap remains. Many published windows are multiples of 45 segments, one buffer of 64 KiB. Losing one exceeds the threshold of 2% in any flight below 2,250 segments, and the path holds 1,650.

**A real kernel** later settled most of this. Debian's source of Linux 6.12, with `6.12/0002-bbr3.patch` of `github.com/CachyOS/kernel-patches`, ran in the virtual machine of [queue-disciplines](queue-disciplines.md#against-linux), with the published `tbf` and `netem`.
`gso_max_segs 1` on the sender's device turned the offload off. Each figure is one run of 120 s, or of 30 s where marked.

| loss, % | 0.5 | 1 | 2 | 3 | 5 | 10 | 20 |
|---|---|---|---|---|---|---|---|
| published | 570 | 285 | 120 | 57 | 27 | 7.2 | 1.3 |
| the kernel with offload | 727 | 563 | 206 | 64 | 42 | 11 | 1.4 |
| the kernel with single packets | 508 (30 s) | 488 (30 s) | 23 | 10 | 5.1 | 2.2 | 1.2 |
| `bbr3` | 753 | 706 | 33 | 13 | 5.6 | 2.3 | 0.7 |

- From 2 to 10%, the offload alone changes the kernel's goodput by factors of 5 to 9, and `bbr3` is within 4 to 42% of the kernel with single packets. A second run at 2%, with larger socket buffers, gave 17.
- With single packets and no loss, the guest's CPU was saturated at 833 Mbit/s. Its figures at 0.5 and 1% therefore show nothing, except that it stays far above those at 2%. With offload, the kernel itself misses the published values there by 28 and 98%.
- At 20%, `bbr3` also loses a fifth of its ACKs, and the kernel none.
- The first series gave 30 Mbit/s at 1%, and seemed to prove `bbr3` wrong. That minimal kernel had fallen back to timers of 4 ms, so it paced one packet per tick. `tsc=reliable` mended that.

One conversion was wrong at first. The draft computes the flight at which losses reached the threshold in bytes. Truncating that to segments lowered the long-term bound by one segment in each failed probe: 24 instead of
42 Mbit/s at 2% loss.

## What the checks found

| symptom | cause | change |
|---|---|---|
| Only 3 of 40 random scenarios depended on a notice | Their transfers were short, and handovers rare | Each has a table of long transfers, and most have the scheme `random`: 13 of 40 |
| `plugin test` passed a template without its declared state | The template's scenario had no loss, so the state never mattered | It has a short queue |
| The verdict on a plugin's response time ignored that a starved client records nothing | Only the built-in metrics had evidence | The sum of the metric's weights is evidence. Goodput as well was too strict: it withheld `worse` from larger responses |
| The total of deliveries lacked the current ACK in `handle_lost_segment` and `begin_reduction`, so a loss round of `bbr3` could end early | Losses are detected before `handle_ack` | The observer of losses gets the ACK's count first |
| `bbr3` ignored a loss that a tail loss probe had repaired | No segment is marked as lost then | It counts as a round with loss |
| A loss and a later mark in one window halve it twice | The ACK that ends the recovery precedes the segment with CWR, and still has ECE | Only the manual, since Linux's `tcp_try_to_open` does the same |

## ECN against Linux

One run of each case missed the tolerance once: NewReno with two-way traffic, by +10.2%. Four further runs of Linux gave 2.61 to 2.66 Mbit/s where that one had 2.55, and four seeds of the model 2.68 to 2.82. So the miss was the noise of single runs on top of
a real 4%. The script now takes three runs of every case, and new ones gave +5.4%. The model is unchanged.
