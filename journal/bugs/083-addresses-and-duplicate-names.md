# New addresses ended the quorum, and a second process took a node's name

**Found by** an independent model-run test of recovery.

**Symptom.** After a member had been moved, new addresses in the cluster file left the cluster without a quorum. Separately, a second machine
that started with the leader's name took its term and removed its etcd member again and again.

**Cause.** The addresses in `members.json` overrode the cluster file. A process assumed that whatever had its name was its own predecessor.

**Fix.** A node takes the members' addresses from its cluster file. Before it joins etcd or an election, it calls its own address, and any other
under which the members know its name, and compares a nonce of the process. It registers a new address only if no other process of its name
answers at the old one.

An independent model-run test of the operator's tools showed that a refused process took the name once the real node paused. It now stays refused until it restarts.
Exiting was rejected, since systemd would repeat the check. A process that starts while the real node is silent still counts as that node at a new address.

**Cost.** A node must be able to reach its own address. Its start takes up to 2 s longer while a member is silent. A replacement that starts before its predecessor stops must be restarted.

**Tests.** `test_stored_members_follow_new_addresses_in_the_cluster_file`, `test_second_process_with_the_name_of_the_leader_has_no_effect`,
`test_refused_processes_do_not_take_the_names_of_silent_nodes`.

An independent model-run test once saw the permanent refusal hit the first process, after a duplicate had registered during its pause. It now spares a process that has registered under a leader. That has no test.
