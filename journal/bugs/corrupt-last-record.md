# The last copy of the history lost the record with a flipped bit

**Found by** a model's review of [the salvage](008-history-discarded.md).

**Symptom.** After the salvage, the run was unknown, and its files could be neither fetched nor deleted.

**Cause.** The salvage skipped a record whose checksum was wrong, and nothing noticed the gap.

**Fix.** The salvage inverts each bit of a corrupt page in turn until the page's checksum is right. For greater damage, it reads the ids from the intact pages of their index, and
the leader stores a *placeholder* for each id without a record. That run is listed as lost, its key stays taken, and `delete` works. A placeholder has generation 0
and names no real object, so nothing is collected or quarantined. Any real record replaces it.

**Limit.** A loss is not reported if the page of the index is destroyed too, or if the file is of format version 1, which has no page checksums.

**Cost.** Up to 32,768 checksums per corrupt page, and a request stops trying after eight failures. A deleted run whose record is destroyed is listed as lost until it is deleted again.

**Tests.** `test_corrupt_record_in_the_last_copy_is_repaired_or_reported`, `SalvageRepairsOneFlippedBitInEachPage`.
