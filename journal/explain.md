# Explaining a flow's loss

**Problem.** In the reference, one flow loses 47% of its packets, and finding the cause took custom pandas code. `links` has
no row for a shared downlink and merges the drops of both directions, and the hop sample held 1 of 95 dropped packets.

**Tracing.** `output.trace_flows` keeps all rows of a few flows. The sampler already began with a comparison (is the period
1?). That became "is the flow below the end of the complete flows?", and only then does it search the list, so a run
without traced flows does no search. The list is not in the catalog block: `verify` loads the input anyway, and `explain`
compares the saved rows with the flow's counts. No stored format changed.

**The dropping transmitter is not stored.** A hop record exists only for an arrival, so even a traced packet has just the
node at which it was dropped.

| option | why or why not |
|---|---|
| store the next node in the packet record | exact, but it changes the event loop and the trace format, and does nothing for stored runs |
| plan the routes again | it runs plugins inside a reader, and is wrong for per-packet schemes |
| deduce it from the link counters and the saved hops (chosen) | works on every stored run, and can say when it is not sure |

The candidates are the node's links that counted a drop in the epoch (`queue_full`, `link_loss`), that the last boundary
removed (`link_down`), or that it added (`link_setup`). Links to terminals other than the destination are excluded. One
candidate is a proof; among several, the choice is reported as inferred.

The first rule for several candidates required that all saved hops of the flow left the node on one link. On
`tests/system/all_options.toml`, with every hop saved, it placed 601 of 804 `queue_full` and `link_loss` drops. That scenario has
random loss on all lasers, so a single lost packet makes a laser a second candidate beside a full downlink. Preferring the link
to the destination, and intersecting the used links with the candidates, places 809 of 809, of which 206 are inferred. (The
totals differ because TCP changed between the two measurements.) A test checks that no transmitter is given more drops than it counted.

**Waits** come from hop records: `send_ns - enqueue_ns` less the serialization time is the queue, and the gap since the
previous arrival is the time held. Rows are read with one cursor over all epochs, since a join per epoch loses the packets
that cross a boundary, and those are the ones that a handover delays.

**Result.** On 60 s of the reference as version 0.1.0 stored it, `explain` lists flow 11 first. It loses 46.9%, and the three
largest locations, 79% of its drops, are uplinks of `gateway-0`, each 100% used.

**Failures.** With 2% of the reference's lasers failed from 20 s of 45, `link_down` is 70% of the drops. They are spread over so many
links that none was among the five largest locations. So drops are now also summed by the table that caused them. Requiring that every
candidate link belongs to the failure attributed 266,399 of the 289,991 `link_down` drops: at the other nodes, the boundary at 15 s had also
removed a link. Such a link is now ruled out once its longest queue must have drained, which gives 288,829.
The same run without the failure has 288,804 fewer.
