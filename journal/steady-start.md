# Starting handover schemes in steady state

**Problem.** All sites acquired a satellite at time 0, so `longest_visibility` made no handover for over two minutes, and then half
of the terminals changed in one epoch. The target: a rate in the first two minutes within 25% of that of the next hour.

| option | outcome |
|---|---|
| a longer warm-up | holding times are nearly equal, so sites stay in phase for many passes |
| draw each site's first satellite from the stationary distribution | not built: that distribution differs by scheme, antenna count and limit |
| run every epoch before 0 | not built: 80,000 epochs of 10 ms |
| **run the scheme before 0 in coarse steps, and let each site join at a seeded time** | about 50 steps for one low shell, whatever the epoch |

The history runs only before epoch 0, so checkpoints and time ranges needed no change.

Handovers per epoch in the first two minutes, over those of the next hour, with 2,000 or 3,000 terminals:

| network | `longest_visibility` before | after | `hysteresis` before | after |
|---|---|---|---|---|
| `small.toml` | 0 | 0.94 | 0.70 | 1.08 |
| `reference.toml` | 0 | 1.01 | 0.94 | 0.99 |
| Starlink's catalog | 0 | 1.04 | | 1.00 |

For the reference's 60,000 terminals, the history of `longest_visibility` costs 3.7 CPU seconds, once.

**A mistake.** The first version gave 1.67 on the reference. `longest_visibility` scored a pruned satellite as 0, which is the best
end of visibility when times are negative. The unit test's tolerance of 10% caught it; the target's 25% would not have on that network.

## Avoiding the geostationary arc

The condition is a third term of the link's margin, so the exact test over an epoch and the prediction of visibility cover it.
The nearest point of the arc comes from a fixed-point iteration, which a bound on the declination skips for most satellites. The
single-precision classifier does not know the arc, so every candidate takes the scalar test: four epochs of the reference without
traffic take 3.6 instead of 0.6 CPU seconds.
