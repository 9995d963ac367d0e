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

- A process ignores the commit of a segment that it has not written. A copy that lags by eight would then wait forever once the other had died. So each copy now learns of a commit only after it has reported that segment.
- After a change of the leader, the faster copy's digests were gone. Nodes now keep the last 32 committed reports, and a copy that lags further is dropped. The first limit was 8, which a stall of under 2 s reaches if segments are short.

## Dropping a copy

The first design had the leader tell every process which copy to ignore. It is not needed. Whatever a dropped copy still sends is correct, and its peers close the connection when their buffers are full. So a drop is only a stop
of that process, no record changes, and the next leader finds the same state by asking the nodes. A cut between two copies of neighbors drops nobody, since both still have their input.

## The queue

| option | result |
|---|---|
| a layout with twice the nodes | rejected. The allocator would have to shrink it by a suspension, and takes the layout's size as the machine count in many places |
| **mirrors from what the allocator leaves free** | chosen. The allocator does not see them, so no run can wait for one, and giving one up is a drop without a restart |

A new copy joins through the [switch](../docs/replacement.md#the-switch) of the whole generation, not by copying the state of its twin. The first version rejoined at once. A node on which every copy fails would then cause a
switch after each drop, so such a node is avoided for 30 s, and twice as long after each further drop.

## What a power loss costs

`tcp-100k.toml` for 10 simulated seconds with `packet_sample = 1000`, on two machines with one process each, in a local cluster of four nodes with one core each. At 4 s, all processes of one node get SIGSTOP and never continue.
The host was busy with other work. Three alternated rounds, all with one digest.

| | wall s from the fault to the end | longest time without progress in `status` | restarts |
|---|---|---|---|
| mirrors, no fault | 25.3, 28.5, 28.2 | 1.3, 1.1, 1.1 | 0 |
| mirrors, one copy lost | 21.7, 20.5, 20.9 | 0.8, 1.2, 0.8 | 0 |
| mirrors, the leader's node lost | 23.4, 43.8, 23.0 | 3.3, 3.6, 4.0 | 0 |
| no mirrors, no fault | 29.7, 36.4, 25.2 | 1.0, 1.0, 0.8 | 0 |
| no mirrors, one machine lost | 50.2, 65.3, 43.4 | 23.6, 30.2, 22.1 | 1 |

The loss of a copy costs nothing measurable. The run even ended sooner, probably because the others then send and receive less. Without a leader, `status` has no answer for over 3 s, but the workers continue.
Tests shared the cores during the run of 43.8 s.

## Checks

2,000 seeded schedules with short mirrored runs, and 400 with a long one whose copies rejoin, broke no promise. Of four mutations, the simulation found three: no substitution of a lost share, no kept reports, and no avoidance of a node.
It missed the early acknowledgement, since its fake processes do not block like real ones, so a unit test covers that.
