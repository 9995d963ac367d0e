# Goodput that cannot exceed the link

The rule of this entry was replaced, first by that of [a bug fix](bugs/022-goodput.md), and then by [one interval](goodput-interval.md).

**Problem.** Bytes that arrived after `stop_s` counted, and their time did not: 80 and 16 Mbit/s over a link of 10.

| option | outcome |
|---|---|
| count only the bytes before `stop_s` | a transfer that starts just before the stop has almost no goodput |
| divide by the time until the last delivery | a delay of 240 ms lowers a 1 s flow by 19% without any backlog |
| bound that time by the flow's greatest delay, which is already stored | an earlier queue lowers the value too |
| sum the rates of the flows | two flows that end at different times exceed their link |
| **the longest time of any flow until its last delivery, less its least delay** | chosen |

The time must also cover the first packet's serialization, or `n` packets in `n - 1` intervals exceed the link by 0.005%. A long TCP
transfer counts until its last ACK, so that its goodput is its size over its transfer time: 4.6 instead of 4.74 Mbit/s in the case above.

The price is that one slow flow lowers its whole table: by 13% in `test_statistics.py`. A run that ends at `stop_s` avoids that.

Only deliveries after `stop_s` are stored, in a sparse section, so other runs pay one comparison per packet. At first every stored
run with `stop_s` counted as affected by the change. That would have refused checkpoints whose packets are unchanged, so the last
deliveries of such runs now come from their traces.
