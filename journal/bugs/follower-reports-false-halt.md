# One cut link made a healthy run seem halted

**Found by** an independent model-run check of clients' records.

**Symptom.** The first node of the cluster file had no route to the leader. `status RUN` said `halted` in 7 of 12 calls, and `cancel RUN --state running` did nothing.

**Cause.** The client asks a further node after 250 ms, and takes the first answer. A follower whose connection failed at once answered from etcd before that.

**Fix.** A follower reports the leader as silent only after the status timeout, however its call failed. That is what already happened if the packets were dropped.

**Cost.** Between the leader's exit and the next election, `status RUN` takes 1 s.

**Tests.** `test_cluster_cut_follower.py`.
