# `plugin test` named a packet instead of the link that differed

**Found by** an independent model-run test of the clients.

**Symptom.** A handover plugin first differed in epoch 2, but the message named another node in epoch 1.

**Cause.** A packet that is queued across the boundary has a hop in only one run, and that hop was dated at its enqueue time.

**Fix.** A hop is skipped if its link differs between the runs by its send time.

**Cost.** None.

**Tests.** `test_plugin_test_names_the_link_instead_of_a_packet_in_its_queue`.
