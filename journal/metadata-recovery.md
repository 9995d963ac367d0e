# Restarting etcd without losing an acknowledged write

## Problem

Raft assumes that a member remembers its log and its vote. Suppose that members A and C acknowledge
a write while B lags, all three crash, and C returns with an old or empty disk. B and C then elect
a leader without the write, and reuse its revision. Nothing on C's disk shows that it is old.

So no member is ever restarted on its own data. While the other two have a quorum it is removed,
emptied and added as a learner. Otherwise all three stop, compare their disks and restore the
newest. The open question was how to get the complete state out of one stopped member.

## Options

Experiment: three members acknowledge 100 sequential writes and receive SIGKILL. Each method is
applied to all three disks and the best result counts. Ten trials each, etcd 3.4.23.

| method | acknowledged writes lost | trials with a loss |
|---|---|---|
| `etcdctl snapshot restore` of the member's database file | 2 to 19 | 10 |
| `--force-new-cluster` | 1 | 10 |
| mark the whole log as committed, then `--force-new-cluster` on a private copy | 0 | 0 |

The first was the plan, and fails because the database commits in batches of 100 ms. The second
looked safe because it replays the log, but `restartAsStandaloneNode` in `etcdserver/raft.go` drops
the entries after the stored commit index, and `raft.MustSync` does not sync a change of that index
alone. The last write before a quiet period is therefore lost on all three members, every time.

Two more options were considered and not built:

- Follow each write with a second one, which makes the first one's commit index durable. That
  doubles the write latency, and a reader can still see a write that is lost later.
- Restart all three normally once all are present. Nothing makes the newest win the election.

## Decision

`etcd_wal.cpp` reads the log format, which it needs anyway to compare the last term and index of
stopped members, and appends one commit record to a copy. That is what the newest member would
achieve by winning an election. A private etcd replays the copy and exports a snapshot, and all
members restore it under a random token. The price is a dependency on the log format, so the
packages bundle the tested etcd.

Details that a review of the protocol showed to be necessary:

- A restore plan names a random session of each member. Otherwise a member could execute a plan,
  vote, lose its disk and execute the same plan again.
- Disks are ordered by the number of restores first. After a forced recovery the absent member has
  the longer log, but an obsolete one.
- During a change of members, a restore also waits for a majority of the previous members.
- A member that cannot export its data is not treated as empty. Three full disks would otherwise
  bootstrap an empty store.
- The first start is a restore of three empty disks, so there is no bootstrap flag to get wrong.

## Result

One machine shared with other work, loopback. 50 seeded rounds of 100 or more writes, each followed
by SIGKILL of one, two or three members, in 23 rounds with one disk emptied: no write lost.

| event | time until a write commits |
|---|---|
| first start | 0.7 s |
| one member restarts | 0.01 to 1.5 s; it serves clients again after 0.3 to 8.6 s |
| two members restart | 1.7 to 2.9 s |
| three members restart | 0.9 to 1.9 s |

A read takes 2.5 ms and a compare-and-swap 3.9 ms (medians of 500). With one member paused, the first
read took at most 1.5 s in nine trials, where etcd's own request timeout is 7 s. The client gives a
member 400 ms at first, and sends the `hasleader` header so that a member without a leader refuses
at once.

## A member that did not answer for 5.9 s after it rejoined

Killing one member's etcd six times gave rejoins of 1.9, 2.3 and 2.3 s, and of 8.7, 8.9 and 9.0 s. Each slow one, and no other, logged
"failed to publish local member to cluster through raft" with a timeout of 7 s. etcd opens its client port only after it has applied a
proposal with its own name (`publish` in `etcdserver/server.go`). The first guess was that this proposal is dropped. But in three further
slow rejoins the other members already listed the new one as started, so it had been committed. The member must therefore have received it
within its first snapshot, where it completes no waiting request, and it repeats the proposal after 7 s: 5.9 s after its promotion.

The member votes meanwhile, and clients use the other two, so only the message was changed: "starting as a voter" instead of "voter
without a quorum". The timeout is 5 s plus two election timeouts, and has no flag of its own.

## The quorum that was lost for a minute under load

The original logs are gone, so three kinds of starvation were tried on the program of version 0.1.0.

| all three etcd processes | result |
|---|---|
| `SCHED_IDLE` on one core beside a busy loop | no effect |
| run for 10 ms, then stopped for 0.2 to 0.8 s | `status` took up to 14 s but never failed. The supervisors logged "voter without a quorum" 7 to 15 times, since their probe has 1 s |
| run for 10 ms, then stopped for 0.6 to 1.6 s | 20 probes in a row failed, and after 32 s **the supervisors stopped three live members** and restored them |

So a supervisor turned a slow quorum into none, and on a loaded machine the restore is slow too. Timeouts feed this: each one closes its
connection, and the next attempt needs a TLS handshake within the same limit. A probe after a failed one now has 4 s, voters are stopped
only after 60 failures, and the client's first timeout follows the recent answer times. In 70 s of the third experiment,
no member was then stopped, but two of four `status` commands still failed. With a load average of 75 to 100 on 8 cores,
before that last change, leaders still lost their lease about every 20 s, and their successors adopted the runs.
