# Carrying the fraction of a nanosecond

**Problem.** Each serialization time was rounded up to a nanosecond. 64 bytes take 5.12 ns at 100 Gbit/s, so that link carried 85 Gbit/s, and one of
400 Gbit/s carried 256. The limits allow 40 bytes at 10 Tbit/s, which is 0.032 ns. An error below 0.01% then needs 19 bits of fraction.

| option | result |
|---|---|
| the exact remainder, modulo the rate | a shared downlink mixes rates, and a cell's rate changes at each boundary. The remainder also needs 44 bits |
| `busy_until` as one fixed-point word, from the start of the epoch | an epoch has up to 47 bits of nanoseconds, which leaves 16 |
| a second array for the fractions | a second cache line for each hop |
| the rounded-up time as before, and 32 bits for its excess | chosen. Everything that reads a queue is unchanged, and so is every result with whole times |

**Space.** The transmitter's cache line was full. Its byte counter now has 32 bits, and carries into the cold details on overflow.

**Rounding.** The fraction is rounded down, so three thirds end in one nanosecond, and a load at the rate builds no queue. It is never rounded to 0, so a lone packet
takes the time that `verify` computes with integers. The quotient is one division of doubles, which replaces a 128-bit division for each packet to a cell.

**What it broke.** Two control packets can now leave a transmitter in one nanosecond, and `send_ns` was both their order and the counter of their loss.
Five bits of the excess separate them. The first test of this passed without those bits, because its agents never sent a burst.

**Cost.** CPU time per hop of a whole run of `reference`: 120 s on one core, with Poisson probes and no set-up, so all four builds give one digest.
They ran side by side on a busy machine, six times, and changed cores each time.

| build | median, ns | range, ns |
|---|---|---|
| 0.4.0 | 34.2 | 31.8 to 37.4 |
| with all changes of model version 5 | 35.2 | 32.5 to 37.7 |
| merged with the new TCP path | 35.0 | 32.1 to 37.1 |
| that, without the fraction | 35.2 | 32.7 to 39.1 |

The last two rows show no cost of the fraction, within a noise of about 1 ns. So the queue loop has no second version for whole times.

**Checkpoints.** The excess follows a transmitter's record only if it is not 0, so earlier checkpoints read as they are.
