# A start time for each seed

**Problem.** All seeds of a sweep had the same orbits. With one terminal and one gateway from files, ten seeds gave `hysteresis` a mean RTT of −1.105 ± 0.001 ms against
`highest_elevation`, and another rotation of the Earth gave +0.003 ± 0.001. The mean over a day is −0.61 ms.

**Decision.** `start_time_s` advances the orbits and the Earth, and a sweep sets it to `"random"`: a time within one day, drawn from the seed.

| where to apply it | outcome |
|---|---|
| an offset in `Ephemeris` | needs a new field in the scenario and the stored catalog, and every other user of the elements must know it |
| **advance the elements and the rotation angle at load** | chosen. Two-body motion and J2 drift are linear in three angles. The planner, steady start, `verify`, `explain`, the map and the reference simulator are unchanged, and 0 skips the step |

A number per run would make each seed a variant of its own, and could not be shared with `Environment`. The value `"random"` solves both. A stored sweep needs no new format: its runs
list their overrides, and it draws times only if they do. The first version also drew times for a sweep of a policy's recorded actions, which then named invisible satellites.

An imported catalog is fitted over at least 100 minutes, so its satellites are about 7 km from SGP4 after a day. A fit over 300 s would have been 570 km off.

**Coverage.** The scenario above, 300 s long, ran with 1,200 seeds. The table has the share of 95% intervals of the paired difference that contain the mean. The first column compares disjoint groups of
the last 1,000 seeds with the mean of the first 200, which is itself uncertain by 0.05 ms. The others compare 20,000 resamples with the mean of all.

| seeds | mean RTT, disjoint groups | mean RTT | median RTT | p99 RTT |
|---|---|---|---|---|
| 3 | 75% of 333 | 78% | 96% | 74% |
| 5 | 91% of 200 | 94% | 95% | 94% |
| 10 | 90% of 100 | 93% | 95% | 95% |
| 20 | 94% of 50 | 94% | 95% | 93% |

The difference of this single flow is near either −1.1 or 0 ms, each about half of the time. Three seeds fall on one side in a quarter of the sweeps, and no interval from them alone can show that.

**The tutorial's study**, with five seeds, before (0.4.0, one geometry) and after (model version 5, five start times):

| finding | before | after | survives |
|---|---|---|---|
| `least_loaded`, loss in points | −1.07 ± 0.16 | −1.17 ± 0.16 | yes |
| `least_loaded`, p99 delay in ms | −33.3 ± 1.0 | −34.0 ± 0.6 | yes |
| `hysteresis`, handovers | −41,909 ± 119 | −42,841 ± 1,134 | yes, with an interval ten times as wide |
| `hysteresis`, loss in points | −0.152 ± 0.029 | −0.089 ± 0.25 | no: "14% less loss" is withdrawn |
| `hysteresis`, median delay in ms | −0.235 ± 0.12 | +0.057 ± 0.33 | no |
| `queue_aware`, loss in points | −0.045 ± 0.025 | −0.023 ± 0.020 | yes |
| spot beams, `least_loaded`, loss of `city` in points | −8.5 ± 6.1 | −12.6 ± 6.8 | yes |

**Other scenarios.** 324 satellites ran for 60 s with 1 to 30 terminals, each with one ping, and 120 seeds. The table has the coverage in 20,000 resamples with 3, 5 and 10 seeds.

| terminals | start times without a difference in the mean | mean RTT | median RTT | p99 RTT |
|---|---|---|---|---|
| 1 | 62% | 66, 69, 80% | 58, 53, 65% | 55, 57, 71% |
| 3 | 30% | 93, 96, 94% | 60, 71, 84% | 64, 71, 81% |
| 10 | 1% | 95, 95, 95% | 83, 81, 91% | 85, 89, 95% |
| 30 | 0% | 93, 94, 95% | 81, 80, 90% | 63, 68, 84% |

A mean over a few flows is covered from 3 seeds on. A percentile, or a single flow, changes at few start times and then by much, which a small sample does not show.

| option, on these runs and 100 seeds of the first scenario | result |
|---|---|
| one start time from each n-th of the day | at most 2 points more coverage: the difference changes within minutes. A sweep could no longer be extended |
| add the variance of the metric itself over n² to that of the mean difference | 98 to 100% with several flows, where it undoes much of the pairing, and still 67 to 79% with one flow and 5 seeds |
| no interval below 5 seeds | 5 seeds cover little more than 3 in the table. Verdicts of the wrong sign were at most 2.3% with any count from 2 to 10, which is within the nominal 2.5% |
| 10 seeds by default | the default of 1 gives no interval and no verdict, so it misleads nobody. Every script that relies on it would take ten times as long |
| the paired t interval, and 5 seeds in every example | chosen at first |

## Ties

Counting all metrics showed that the t interval alone was much worse than that table: it missed in 21% of the sweeps with 10 seeds. Each set below has four to six scenarios with 200 seeds (300 for one), and each sweep was resampled
3,000 times. Rules were chosen on the first two sets. The third was run after the thousandth had been chosen. A sweep without an interval is no miss.

| rule, on the first set (63 combinations, or 57 where marked) | misses with 5 seeds | with 10 | intervals given with 10 |
|---|---|---|---|
| the t interval | 18.6% | 14.2% | all |
| no interval unless a difference is not 0 (57) | 6.8% | 5.7% | 92% |
| no interval unless five are not 0 (57) | 2.5% | 3.9% | 75% |
| add `σ² / n²` if a difference is 0, and give no interval of width 0 | 2.9% | 2.8% | 93% |

Widening keeps more intervals than withholding, and leaves the pairing alone where every seed differs. **A wrong guess** was that ties are exact. In the second set (147 combinations), a mean over 100 flows differed by about a microsecond under most seeds and
by up to 0.3 ms under a few, and half of its intervals missed. So a tie is a difference below a thousandth of `σ`. That alone also widened a small effect that every seed showed alike, which a unit test found. A tie must therefore be within the
differences' own standard deviation too. That changed no figure here.

| misses, and combinations with over 10% | 3 seeds | 5 | 10 | 20 |
|---|---|---|---|---|
| first two sets (210), t interval | 29.4%, 109 | 25.1%, 87 | 20.6%, 64 | 17.4%, 54 |
| **with ties** | 2.5%, 4 | 1.9%, 1 | 2.1%, 5 | 2.7%, 5 |
| third set (131), t interval | 24.5%, 53 | 21.2%, 45 | 17.4%, 34 | 13.9%, 25 |
| **with ties** | 3.0%, 0 | 2.5%, 0 | 2.4%, 0 | 2.5%, 0 |

The first scenario of this page has no ties in its mean RTT, and stays at 79% with 3 seeds and 93 to 94% from 5 on.
