# Bugs

The README lists those that are still open.

- [Concurrent submissions with one key destroyed the accepted run](001-concurrent-key.md)
- [A filtered deletion removed runs that no longer matched](002-delete-by-state.md)
- [One empty disk gave a grown cluster two leaders](003-two-leaders-after-empty-disk.md)
- [An old record in etcd overrode the history](004-old-record-overrides-history.md)
- [Committed time fell after a short cut of the leader](005-committed-time-falls.md)
- [`fetch` and `--resume` deleted a user's files](006-user-files-deleted.md)
- [A flipped bit in one etcd member destroyed a run's inputs](007-flipped-bit-in-etcd.md)
- [One flipped bit made the last copy of the history delete itself](008-history-discarded.md)
- [A node accepted the data directory of another cluster](009-foreign-data-directory.md)
- [Members that returned after a forced recovery led a second cluster](010-removed-members-return.md)
- [A node asked only the etcd members that it knew](011-node-never-finds-etcd.md)
- [Commit markers were lost together with etcd](012-markers-lost-with-etcd.md)
- [A majority of empty members restored an outdated etcd](012-stale-member-restored.md)
- [A failed recomputation replaced the end state](013-recomputation-replaces-end-state.md)
- [A corrupt copy on a read-only disk counted as intact](014-corrupt-copy-counted.md)
- [A drain returned while output had one other copy](014-drain-with-one-copy.md)
- [An argument in brackets was parsed as a list](015-bracketed-argument.md)
- [`fetch` replaced another run with the same inputs](016-fetch-replaces-other-run.md)
- [Ended runs of an earlier model version were never recomputed](017-earlier-runs-not-recomputed.md)
- [Two writers without a shared `flock` deleted each other's objects](018-two-writers.md)
- [An episode whose `output` was a mount point was deleted](019-episode-at-mount-point.md)
- [A plugin ran with the constants of another plugin, or with the functions of the program](020-plugin-symbols.md)
- [Only two handover schemes started in steady state](021-steady-start-by-name.md)
- [Goodput exceeded the link rate, and one delayed flow decided it](022-goodput.md)
- [An empty option value consumed the next argument](023-empty-option-value.md)
- [CSV input lost or misread sites](024-csv-misread.md)
- [A run directory ignored or refused a file that `--set` named](025-run-directory-overrides.md)
- [Sums of delays overflowed, depending on the process count](026-delay-sums.md)
- [Saving a nested optional changed it](027-nested-optional.md)
- [`cell_capacity` left satellites that it should have kept](028-cell-capacity-handovers.md)
- [`make_before_break` left terminals unserved under satellites that were not full](029-make-before-break-capacity.md)
- [Load-aware routing divided one epoch's bytes by another's rate](030-load-of-another-epoch.md)
- [One lost message left a restarted link_state router without routes](031-lost-database-request.md)
- [The simulator's cap on route revisions decided the ranking of schemes](032-deferred-revisions.md)
- [`compare` merged different scenarios, and split equal ones](033-variant-identity.md)
- [The report compared different seeds](034-report-unpaired-seeds.md)
- [`compare` mixed two simulated times](035-stale-statistics.md)
- [`compare`, `explain` and `run DIR` used corrupt inputs](036-corrupt-inputs.md)
- [A sweep adopted a foreign run, and `compare` omitted runs](037-foreign-and-omitted-runs.md)
- [`explain` attributed drops to the wrong failure, to none, or to the wrong transmitter](038-explain-attribution.md)
- [`plugin test` passed agents that were not deterministic or lost state](039-plugin-test-blind-spots.md)
- [The report drew a route that no packet takes](040-dashed-path.md)
- [mesh left a satellite isolated that it could join](041-mesh-isolated-satellite.md)
- [A terrestrial link's bytes counted for only one of its gateways](042-terrestrial-bytes.md)
- [TCP misread long round trips, and rtt_ns omitted samples](043-tcp-timestamps.md)
- [A visible secondary satellite moved a terminal forward in the order of choice](044-terminal-order.md)
- [Numeric options were read as octal, or as 0 when empty](045-octal-and-empty-numbers.md)
- [The sticky column covered leading digits](046-sticky-column.md)
- [TCP missed the tolerance of its validation in two cases (one is open)](047-tcp-against-linux.md)
- [`verify` rejected intact runs and accepted a changed format version](048-verify-false-verdicts.md)
- [Reading `np_random` discarded the configured seed](049-np-random-seed.md)
- [One node with a bad disk attracted every run, and failed or halted it](060-local-faults.md)
- [Copies and uploads filled disks until `delete` no longer worked](061-full-disks.md)
- [Connections without credentials ended a node, locked clients out or restarted a run](062-connections-without-credentials.md)
- [A long exception message blocked the scheduler](063-long-failure-reason.md)
- [A plugin's `printf` filled every disk](063-unbounded-run-log.md)
- [A leader whose disk hung, or that nobody could connect to, kept its term](064-leader-keeps-term.md)
- [A partial or one-way partition failed a run, or restarted it without end](065-partial-partitions.md)
- [A disk error on the first node failed every command](066-disk-error-on-first-node.md)
- [A new leader retried an outdated marker without end](067-marker-adoption-hangs.md)
- [The removal of lost nodes never ended](068-removal-of-lost-nodes-hangs.md)
- [A cluster did not restart after `remove` and `undrain`](069-undrain-omits-cluster-file.md)
- [`fetch` of a running run never succeeded on a slow link](070-fetch-of-running-run.md)
- [A run failed at a checkpoint once a site had 48 MiB of state](071-large-snapshots.md)
- [A run with many epochs hung while it computed stats/](072-index-cache.md)
- [A run failed if one machine loaded the scenario later than another](073-slow-start.md)
- [Time ranges started copies until healthy nodes seemed down](074-unbounded-range-copies.md)
- [A frozen worker, or one that exited with status 0, left its run `running`](075-frozen-worker.md)
- [A waiting run stayed bound to one node](076-stale-next-layout.md)
- [A link of 1 µs between two machines stalled a run](077-lookahead-collapse.md)
- [Python hung if its standard error was not writable](078-python-broken-stderr.md)
- [A plugin that always crashed restarted once per epoch](079-crash-restart-count.md)
- [`throw "text"` in a plugin aborted the program](079-plugin-exception-types.md)
- [Disk and memory estimates were far too low](080-estimates.md)
- [`run` failed in a directory whose name is not UTF-8](081-path-not-utf8.md)
- [Starved etcd members made `status` fail and changed the leader](082-starved-etcd.md)
- [New addresses ended the quorum, and a second process took a node's name](083-addresses-and-duplicate-names.md)
- [Copying over a plugin crashed the command that used it](084-plugin-overwritten.md)
- [A sweep could not be continued, or repeated a finished run](100-sweep-continuation.md)
- [Concurrent commands lost changes of the cluster file](101-concurrent-cluster-file-changes.md)
- [Concurrent drains left one active node](101-concurrent-drains.md)
- [A delayed submission recreated a deleted run](102-delayed-submission.md)
- [A recomputation ignored priorities and `cancel`](103-recomputation-priority.md)
- [An emptied or removed `history.db` was not rebuilt](104-emptied-history.md)
- [`fetch` did not repair a corrupt manifest](104-fetched-manifest.md)
- [A plugin's standard output corrupted the results of commands](105-plugin-standard-output.md)
- [One unusual TLE refused the whole catalog](106-unusual-tle.md)
- [Settings without an effect gave no warning, and two forms of `--set` were refused](107-settings-without-effect.md)
- [Two exit statuses were swapped](108-exit-statuses.md)
- [The Python package raised undocumented exception types](108-python-error-types.md)
- [A temporary file stayed in `stats/`](109-temporary-file-in-stats.md)
- [A report had 39 MB, and three faults in its charts](110-report-size-and-charts.md)
- [pandas 3 and setuptools 84 changed results or warned](111-newer-python-packages.md)
- [Documents contradicted the program](112-contradicting-documents.md)
- [Two of three nodes do not restart a cluster by themselves](113-restart-needs-three-members.md)
- [Three checks could pass without checking](114-weak-tests.md)
- [The timestamps of a ping flow's capture decreased](115-pcap-order.md)
- [An abandoned time range made the front write every checkpoint](abandoned-range-keeps-boundaries.md)
- [`cluster add` chose ports of runs or of a removed node](added-node-reuses-ports.md)
- [`import-catalog` kept an object that it listed as decayed](catalog-keeps-excluded-object.md)
- [An imported satellite's name was taken for a summary row](catalog-name-as-summary.md)
- [`check` counted routes over secondary links](check-routes-over-secondary-link.md)
- [`sweep --cluster` outlived SIGTERM](cluster-sweep-outlives-sigterm.md)
- [`delete`, `cancel` and `fetch` mishandled a recomputation](commands-during-recomputation.md)
- [Commits stalled without a fault on a saturated network](commit-stalls.md)
- [`compare` failed on an earlier run without `objects/`](compare-without-objects.md)
- [A link that control packets saturated looked idle](control-bytes-missing.md)
- [A corrupt `node.json` stopped a node without a remedy](corrupt-identity-files.md)
- [The last copy of the history lost the record with a flipped bit](corrupt-last-record.md)
- [A preempted run that crashed shared the cores of its preemptor](crashed-victim-shares-cores.md)
- [The names `=x` and `'=x` had the same CSV field](csv-apostrophe.md)
- [A category `Average`, or a title that names columns, makes a CSV file be refused](csv-false-summary-row.md)
- [A delayed attempt deleted a run that was reported as unchanged](delayed-filtered-deletion.md)
- [A confirmed deletion was on one disk only](deletion-on-one-disk.md)
- [The derived TCP goodput of an earlier release's run differed from that of a new run](derived-tcp-goodput.md)
- [A replay held too little disk space, and full copy targets blamed another node](disk-accounting-after-replay.md)
- [A deleted run returned from a copy of the history that had diverged](diverged-history.md)
- [A drain did not copy the files of a run without a record or a manifest](drain-skips-lost-runs.md)
- [`cluster drain` waited for a gap in a sweep](drain-starves-under-sweep.md)
- [Different runs of 0.2.0 were one variant](duplicate-table-labels.md)
- [Runs were resized without end on nodes with unequal memory](endless-resizing-with-unequal-memory.md)
- [Episodes failed after `socket.setdefaulttimeout`](episode-default-socket-timeout.md)
- [An episode replaced the working directory](episode-replaces-working-directory.md)
- [Different records of one version never merged](equal-record-versions.md)
- [New terms of the memory estimate refused runs that fit](estimate-refuses-fitting-runs.md)
- [etcd exited on a disk without a free block](etcd-database-growth.md)
- [`explain` gave an ended failure the drops of an overlapping one](explain-overlapping-failures.md)
- [A restore lease was renewed although the node with a run's external marker was gone](external-marker-outlives-node.md)
- [A failure cost no service time, and at a boundary no packet](failure-service-time.md)
- [A fenced writer still wrote `stats/`, and a fenced sweep continued](fenced-writer-continues.md)
- [One cut link made a healthy run seem halted](follower-reports-false-halt.md)
- [The follower of two nodes reported an old disk's marker](follower-reports-old-marker.md)
- [A follower reported an earlier time from a restored etcd](follower-trusts-restored-etcd.md)
- [A foreign directory of an earlier release was accepted if its node ran no etcd](foreign-directory-without-etcd.md)
- [etcd could not be restored from the disk of a former member](former-member-cannot-restore.md)
- [A handover sweep of 0.1.0 could be continued only once](handover-sweep-continues-once.md)
- [A worker without inputs prevented all cuts](idle-worker-prevents-cuts.md)
- [A halo could not reach a horizon](halo-misses-horizon.md)
- [A leader that reached etcd but no other node kept its term](isolated-leader-keeps-term.md)
- [A merge of histories deleted a run whose key had been used before a recovery](key-reused-after-recovery.md)
- [Large submissions failed on a slow network](large-submission-times-out.md)
- [A transfer lacked its last `tcp` row](last-tcp-row.md)
- [A copy that was lost between its verification and its use](late-object-loss.md)
- [A leader that lost only large packets kept its term](leader-behind-mtu-black-hole.md)
- [A run that became lost during its recomputation stayed lost](lost-during-recomputation.md)
- [A run whose commit could not get its markers showed `running`](marker-stall-shows-running.md)
- [`cluster recover`, `remove` and `add` succeeded without their effect](membership-commands-without-effect.md)
- [`status` reported a replicated run as partitioned at its start](mode-lags-simulated-time.md)
- [A new node of another release stopped the cluster](node-of-another-release.md)
- [A list of only commas took the next argument, and `--json=false` printed JSON](option-values.md)
- [A failed submission left inputs that no command removed](orphaned-inputs.md)
- [A run's own output kept it from continuing](own-output-blocks-replay.md)
- [`plugin test` named a packet instead of the link that differed](plugin-test-queued-hop.md)
- [`plugin test` refused a scenario with a long warm-up](plugin-test-refuses-warmup.md)
- [A Python policy saw newer load than a C++ scheme](policy-load-age.md)
- [Python returned the statistics of an earlier stop](python-stale-statistics.md)
- [`status` failed once a disk quota refused a commit marker](quota-blocks-status.md)
- [A recomputation changed the goodput of an earlier release's run](recomputation-changes-goodput.md)
- [One node's error in a recomputation made a finished run lost for good](recomputation-error-is-permanent.md)
- [Interrupted recomputations filled the disks](recomputation-leaks-output.md)
- [`cluster recover` dropped running nodes that the survivor did not know](recover-forgets-nodes.md)
- [A refused removal was not repeated](refused-removal.md)
- [A preemptor took an idle node without room for its second copy](relocation-ignores-second-copy.md)
- [A removal dropped healthy etcd members, or waited for a dead successor](removal-chooses-wrong-members.md)
- [`cluster remove` and the history waited for each other](remove-waits-for-history.md)
- [An old disk of the only etcd member brought a removed node back](removed-node-returns-with-old-disk.md)
- [Removing a node that had failed to join etcd ended the quorum](replaced-change-ends-quorum.md)
- [`replace-credentials` could leave no key, or one that the nodes cannot read](replaced-credentials-unreadable.md)
- [A replay ignored the action of a terminal without candidates](replay-ignores-unfit-action.md)
- [A report took 3 GB for a run of a million epochs](report-memory-for-many-epochs.md)
- [The report's dashed path used secondary links](report-path-on-secondary-link.md)
- [A region of the report counted a flow twice](report-region-counts-twice.md)
- [An overdue run waited a minute for a run without a predicted end](reservation-waits-for-unpredicted-run.md)
- [A cluster did not restart while etcd had a NOSPACE alarm](restart-during-alarm.md)
- [The automatic restore after two lost disks could lose confirmed writes](restore-loses-confirmed-writes.md)
- [`min_hop` and `load_aware` failed on scenarios within the limits](routing-weight-overflow.md)
- [`delete --state queued` deleted running runs during a failover](running-run-shown-as-queued.md)
- [Short terms of the leader never scrubbed the oldest runs](scrub-restarts-with-newest-run.md)
- [Admission counted a run's second copy on the wrong node](second-copies-in-admission.md)
- [The Slurm script left directories and processes after SIGTERM](slurm-script-cleanup.md)
- [One empty disk lost a run if three nodes had one etcd member](sole-member-confirmation.md)
- [Nodes with little CPU time had no leader for over a minute](starved-start.md)
- [`StateArchive` lost members of a struct with `begin()` and `end()`](state-archive-iterable-struct.md)
- [`cluster remove` waited for a successor that could not run etcd](successor-fails-to-join.md)
- [The tarball did not build](tarball-does-not-build.md)
- [Third copies stay after a node returns](third-copies-stay.md)
- [Two old disks of one lineage counted as intact](two-old-disks.md)
- [Stored runs with TCP or `mesh` could not be resumed or recomputed](unaffected-runs-refused.md)
- [A file that a node could not remove stopped its history](undeletable-file-stops-history.md)
- [A run was unknown after `cluster recover` until its nodes registered again](unknown-run-after-recovery.md)
- [A `history.db` that could not be opened ended its node](unopenable-history.md)
- [One unreadable file kept a cluster from restarting](unreadable-files-stop-restart.md)
- [`cluster remove` of a lost etcd member never ended if its host no longer resolved](unresolvable-member-blocks-removal.md)
- [A run without its inputs made `compare` fail](unsaved-inputs.md)
- [The update delay also delayed predictable routes](update-delay-at-boundaries.md)
- [`--vary` kept TOML escapes, and accepted two keys for one value](varied-values.md)
- [`vary` took a string as a list of characters](vary-string.md)
- [Another program took the space that `delete` freed](writer-takes-freed-space.md)
- [A copy waited an hour for a node that had restarted](silent-restart-blocks-copy.md)
