# Commits and scheduling with mirrors

**Problem.** One machine was 31 to 60% of the [critical path](critical-path.md) in every trace, and not the same one. With a mirror, two nodes execute each partition. That leaves four
questions to the leader: which output to save, how long to wait for the slower copy, who decides that a copy is gone, and how the queue counts twice the machines.

## Which output

| option | result |
|---|---|
| count the two copies as the segment's two machines | rejected. The workers append their blocks in the order of arrival, and the statistics hold measured times, so the bytes differ. Every check of a stored object is by name, size and checksum |
| make the bytes equal | not built. It needs a sort of all blocks before the checksum, and measured times outside the statistics. A commit would then wait for the *slower* copy, which is the wait that mirrors remove |
| **take the first copy's share, and copy it to its partner** | chosen. Durability, repair and fetching are unchanged, and a machine with one copy left is no special case |

The copies name their objects differently, so that no repair can take one for the other. If the first copy dies during a commit, the next attempt substitutes the other's share.

## Waiting and comparing

A commit waits 0.5 s for the second digest, so that a difference is normally found before it is saved. Later digests are still compared, which needed two changes:

- A node discarded a report once its segment was committed. A lagging copy's report could thus vanish before the leader had read it. Each copy now learns of a commit only after it has reported that segment.
- After a change of the leader, the faster copy's digests were gone. Nodes now keep the last 32 committed reports, and a copy that lags further is dropped. The first limit was 8, which a stall of under 2 s reaches if segments are short.

## Dropping a copy

The first design had the leader tell every process which copy to ignore. It is not needed. Whatever a dropped copy still sends is correct, and its peers close the connection when their buffers are full. So a drop is only a stop
of that process, no record changes, and the next leader finds the same state by asking the nodes. A cut between two copies of neighbors drops nobody, since both still have their input.

## The queue

| option | result |
|---|---|
| a layout with twice the nodes | rejected. The allocator would have to shrink it by a suspension, and takes the layout's size as the machine count in many places |
| **mirrors from what the allocator leaves free** | chosen. The allocator does not see them, so no run can wait for one, and giving one up is a drop without a restart |
