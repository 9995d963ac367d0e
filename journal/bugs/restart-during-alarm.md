# A cluster did not restart while etcd had a NOSPACE alarm

**Cause.** Every start of a whole cluster replays the newest member's data in a private etcd, and edits it there. An alarm is part of that data and refuses all
writes. The private server also had etcd's default quota of 2 GiB, where the members have 8 GiB, so it would have raised an alarm of its own.

**Fix.** The private server has no quota (a negative `--quota-backend-bytes`, checked in etcd's `quota.go`), and disarms the alarms before the edit.
The members' quota was rejected for it: data that has exceeded that quota would raise the alarm again at the first write.

Two smaller faults of the same area:

- The TLS proxy in front of etcd enabled keep-alive with Linux's period of two hours. It now sets the 30 s that etcd sets on its own listeners.
- A new node created its 256 spare files before etcd's files, and so could take the last inodes. The pool now leaves 256 inodes free.

**Tests.** `ClusterRestartsDuringAnAlarm`, `AcceptedConnectionsProbeSilentPeersEvery30Seconds`, `test_new_nodes_work_with_fewer_inodes_than_spare_files`.
No test fills 2 GiB.
