# Verdicts that being slower or dropping cannot earn

**Problem.** With 20 ms more delay in each direction, a variant was `better` in finished transfers and goodput: more of its transfers ended after the warm-up.
On 24 random scenarios in which a variant only had a longer or a lossier last link, 0.4.0 gave it some `better` in 17.

**Transfers** are now selected by their start. That alone leaves three ways to improve a metric:

| way | metrics | evidence that `compare` checks |
|---|---|---|
| postpone work from the warm-up into the measured time | goodput, finished transfers; the denominator of loss; the mix of flows in a delay | the same count from time 0, which a slower scheme cannot raise; the share of packets left over from the warm-up |
| slow TCP down | its loss, delay and RTT | less goodput, or for loss a longer RTT |
| drop, or hold until the end | delay, RTT, loss, transfer times | loss, packets in flight and unfinished transfers, as before |

Packets in flight, loss by reason, reordering, peak utilization and control traffic fall whenever a scheme drops earlier, so no evidence can clear them. They are only `higher` or `lower`.
Time without service follows from the plan and the failures, and needs no check. The report's star obeys the same rules.

The earlier checks had two gaps. Evidence had to be significant, which a few more drops in one of three seeds are not, so evidence that no seed contradicts now counts too. And a
baseline that dropped more needed 5 points to qualify a `worse`, so the finding depended on the choice of the baseline. Both directions now have the same limits.

| rejected option | why |
|---|---|
| no verdict on goodput after a warm-up | every study of a load-aware scheme has a warm-up |
| require a lower loss from time 0 too | such a scheme has no measurements in the warm-up, which is why it is left out |
| select packets by their creation | the cleanest rule, but a receiver sums its delays per epoch, so it needs a second set of sums per endpoint, and stored runs cannot be converted |
| replace `better_but_...` by no verdict | those names state the cause, and scripts read them |

**A wrong guess.** The check for postponed packets first skipped TCP, whose packet counts differ between variants anyway. One of 300 further random scenarios showed the gap: the slower variant's short-path
transfers ended after the warm-up, which halved its median RTT. TCP's postponed bytes are now the evidence, and 500 of 500 scenarios pass.

With no lower limit on the loss, a difference below 0.00001 points qualified a delay that was 7 ms longer in the tutorial's study without beams. So loss, too, must be able to explain the gain.

**Limits.** The factors by which a share of the packets can move a delay (100) and a loss ratio (2) are assumptions: a quantile can jump by any amount. One table can really gain
when another is slowed. A chance difference still gets a verdict about one time in twenty.
