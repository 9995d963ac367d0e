# The reason of a drop after a handover

**Problem.** A set-up of 50 ms holds more packets than a queue of 12 ms takes. A downlink at 50% therefore reported `queue_full`, which reads as congestion.

| option | result |
|---|---|
| only a held packet that finds the queue full | misses the packets just behind the burst, and a burst that overflows a later link, as when many terminals upload to one gateway |
| a mark in the packet | the 64-byte event has no free bit |
| every drop shortly after a boundary | blames handovers on links that had none |
| a second queue without the held packets, as a counterfactual | exact, but every hop would have to update it |
| a backlog for each transmitter, opened by held packets and used up by drops | chosen. Only holding and dropping touch it |

A later link recognizes a held packet from its creation time and the plan. The backlog bounds the attribution by the bytes that the set-up displaced, and its
window stands for the queue becoming idle, which only the hot loop could see. A window without that bound would have called all of TCP's few losses in it a handover's.

**Result.** Random scenarios at half load, with the set-up and the bottleneck at either end, have no `queue_full`. At twice the rate, `queue_full` stays within 6% of the excess load.

**Relaying gateways.** The first version looked only at a packet's source. With a terrestrial link between the gateway in set-up and the far end, a flow at half load lost 1% of its packets
as `queue_full`, in either direction. Now the source's terrestrial neighbors count too, and so does a gateway that drops a packet after its own set-up.
A mark in the packet would be exact, but the event's one free bit is meant for ECN.

A gateway in the middle of a path was still missed. A drop in the time of a set-up now also follows the packet's planned route from its source, which costs the other hops nothing.

**Limits.** A distant gateway is missed if a scheme has diverted the packet to it from the planned route. Every packet that a gateway creates while one of its links is in set-up counts as held.

**Storage.** The stored counts by reason had an unused element, that of `delivered`. The new reason takes it, so the statistics keep their layout.
