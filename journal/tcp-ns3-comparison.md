# Tracing the differences from ns-3's TCP

This concerns the first sender. `tcp-like-linux.md` describes its replacement, and commit 1867633 has the programs.

## Problem

Without random loss, 17 of 18 settings agreed with ns-3 3.37 at once. With it, our NewReno was up to 19% slower, CUBIC between a third
slower and three times faster, and BBR up to 13 times faster. Either side could have been wrong.

## Method

Reading ns-3's source gave hypotheses. Each was tested by removing that one behavior from ns-3 in a subclass. Adding ns-3's behavior
to OrbitWarp behind switches would have put test code into the product. No OrbitWarp constant was tuned. The corrections were chosen
after seeing this grid, and no second grid was run.

## Each correction by itself

Goodput of ns-3 in Mbit/s at 0.5% loss per hop and the small buffer. Each row adds to those above it.

| NewReno | 20 ms | 60 ms | 150 ms |
|---|---|---|---|
| as released | 6.06 | 2.22 | 0.82 |
| no growth on the ACK that ends recovery | 5.24 | 1.91 | 0.74 |
| ACK count restarts at a loss; 375 ms timer at 150 ms | 5.08 | 1.85 | 0.77 |
| *OrbitWarp* | 4.94 | 1.83 | 0.77 |

ns-3's other class, `TcpNewReno`, gave 1.67 at 60 ms over 12 seeds, so its two versions of Reno lie on both sides of ours.

| CUBIC | 20 ms | 60 ms | 150 ms |
|---|---|---|---|
| as released | 1.70 | 0.97 | 1.27 |
| Reno-friendly region; no growth on the ACK that ends recovery | 5.46 | 2.07 | 1.28 |
| ACK count restarts at a loss; 375 ms timer at 150 ms | 5.34 | 1.99 | 0.91 |
| one segment per ACK in slow start; no rounding up | 5.30 | 1.94 | 0.86 |
| *OrbitWarp* | 5.23 | 1.94 | 0.85 |

At 150 ms over 100 seeds, the last row's two parts alone take 0.927 to 0.910 and to 0.891. The surprise was that timeouts made ns-3
*faster*: with a 200 ms timer it had 11 to 15 per run and 1.13 to 1.35 Mbit/s, and with 375 ms it had 0 or 1 and 0.85 to 0.91. The ACK
after a spurious timeout covers a whole window, and its slow start adds all of it.

For BBR, a trace without random loss showed the round count going from 10 to 19 within 60 ms of a timeout. The ten-round filter
expired, and the estimate fell from 9.66 to 0.46 Mbit/s for the rest of the trace. With corrected samples, the three settings go from
0.85, 1.46 and 0.68 to 9.26, 9.30 and 8.90. An unmodified ns-3 3.49 gives 9.36, 9.28 and 8.82, and OrbitWarp 9.44, 9.35 and 9.07.

## Wrong guesses

- I blamed CUBIC's 8% at 60 ms on rounding, and then on slow start. Neither moved it. A window trace showed one segment added right
  after most recoveries, which was the ACK count.
- The first BBR correction still collapsed. ns-3 marks a sample as invalid by zeroing its start time, which my recomputation turned
  into a valid, tiny rate.
- A quick test channel gave NewReno 9.25 against ns-3's 8.79 in one lossless setting: ns-3 halved twice after slow start, and that
  channel once. The real engine gives 8.79. Lossless runs can hinge on one drop.

## Reading the code against the RFCs

TCP was first written without the texts at hand. It was later read against RFC 5681 (section 3 up to step 4 of fast recovery),
6298, 6582 (section 3) and 6675 (sections 4 and 5), and against section 4 of the working group's draft of 31 January 2023 for
RFC 9438, whose published text was not available. The sentence of RFC 6928 on lost SYNs was read in a quotation. HyStart++ and
BBR were not read against their sources.

| rule | outcome |
|---|---|
| 5681: slow start, byte counting, `ssthresh` after a loss and a repeated timeout, limited transmit, inflation | agrees. Reducing from the window where that is below the flight size is within "no more than" |
| 5681: a window of one segment after a lost SYN | **differs**: the model fixes the initial window at 10 |
| 6298: estimator and its order of updates, Karn's rule, back-off, 3 s after a lost SYN | agrees, with the model's minimum of 200 ms |
| 6582: `recover`, partial and full ACKs, one restart of the timer | agrees. The window is never deflated below `ssthresh`, and no limit applies to the burst after a full ACK |
| 6675: `IsLost`, `SetPipe`, rules 1 to 3 of `NextSeg`, entry and exit | agrees |
| 6675: rule 4, the rescue retransmission (a SHOULD) | **differs**: it can come one ACK earlier, and never repeats a retransmission |
| 9438: the cubic function, its target, the Reno-friendly region, decrease, fast convergence, timeout | agrees, except for the two boundary cases in `docs/tcp.md` |

Both marked rules were then implemented literally, and compared on `small.toml` with 500 CUBIC flows of 120 kB transfers,
`think_s = 3` and 1% loss on the terminals' links. Without loss, these figures were equal in all three variants.

| variant | transfers | mean time | 99th percentile | retransmissions per transfer |
|---|---|---|---|---|
| as it is | 18,681 | 214 ms | 1,152 ms | 1.13 |
| one segment after two lost SYNs | 18,681 | 214 ms | 1,152 ms | 1.13 |
| and the literal rescue rule | 18,684 | 214 ms | 1,137 ms | 1.21 |

Either change needs a new model version, under which no stored checkpoint resumes. That is more than the difference is
worth, so both are documented and tested as they are. They should go into the next model version.
