# Another program took the space that `delete` freed

**Found by** an independent model-run test of full disks.

**Symptom.** A program retried a write to the full disk of one of two nodes every 0.1 ms. The third and the seventh `delete` failed, and then `status` did.

**Cause.** The ballast, the spare file and a deleted run all freed space that the marker then allocated again.

**Fix.** A marker that finds the disk full overwrites one of 256 preallocated files, which is then exchanged with the old marker. So no block is freed, and
the markers of other nodes' commits do not exhaust the files. A marker above 4 KiB frees further spare files until it fits.

**Limit.** A run in the history has no marker to give back, and neither has any run on a file system without `RENAME_EXCHANGE`, such as NFS. After 256 of those, a node
again competes for the space. No fix is unbounded: the record of a deleted run stays, and etcd needs space too. A copy-on-write file system can refuse the overwrite.

**Cost.** 1 MiB and 256 inodes per node, instead of 256 KiB.

**Tests.** `test_delete_works_while_another_program_takes_all_freed_space`, `SpareFilePoolTest`.

**A regression**, found by an independent model-run test of this fix: the overwrite changed a backup made of hard links. Such a spare file is now discarded: `HardLinkToAReplacedFileKeepsItsContent`.
