# `cluster add` chose ports of runs or of a removed node

**Found by** a model's reading of the code, and reproduced by the tests below.

**Symptom.** The fourth node of a host got ports 7409 to 7411, although runs listen from 7410. A new node also got the ports of a removed one, whose `undrain` was then refused.

**Cause.** The choice considered only the current nodes of the cluster file.

**Fix.** The file keeps the removed nodes with their addresses, as `removed_nodes`. The choice skips their ports and those of runs.

**Cost.** The fourth node of a host starts at port 7474, which a firewall must also admit.

**Tests.** `test_added_node_avoids_the_ports_of_runs`, `test_node_is_added_beside_a_removed_one_and_can_be_removed_before_its_start`.
