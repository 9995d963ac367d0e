# One flipped bit made the last copy of the history delete itself

**Found by** an independent model-run test of storage.

**Symptom.** A bit flipped in an index page of `history.db`, and the cluster reported health. When the other node returned with an empty
disk, the catch-up read that page, the node removed its file, and the archived runs were gone.

**Cause.** Nothing read that index in normal use, and a node removed a corrupt file without knowing of another copy.

**Fix.** Each node scrubs all pages of its file, a mebibyte per second. A corrupt file is renamed. The leader reads its intact records,
commits those that the history lacks, and only then releases the file. If no intact copy was left, queries of the history fail until that is
done, etcd remembers this for the next leader, and the file stays on disk.

The records are found by their zstd frames, including those that continue in overflow pages. Reading the file through SQLite without the
page checksums was rejected: one bit in the schema or in an interior page would hide all rows. Offering the records as commit markers was
rejected too: all of them would pass through etcd, and `status` would deny the runs meanwhile.

**Cost.** The scrub's reads. The record that contains the flipped bit needed [a further fix](corrupt-last-record.md). Nodes have three new requests.

**Tests.** `test_history_survives_corruption_of_one_and_then_of_all_copies`, `ScrubFindsEachCorruptPageAndOnlyTouchedRecordsAreLost`,
`ScrubAndSalvageReachTheEndOfALargeFile`.
