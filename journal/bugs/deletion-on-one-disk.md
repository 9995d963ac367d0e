# A confirmed deletion was on one disk only

**Found by** an independent model-run test of client histories, in the fix of the old records.

**Symptom.** The second of two nodes fell silent just before a `delete`. After the first returned with an old disk, so did the run.

**Cause.** The leader tested only whether it believed two nodes to be up, and ignored the failure of the markers.

**Fix.** A deletion is confirmed, shown or counted for a key only once two nodes have its marker.

**Cost.** Until then, listings that include the run fail.

**Tests.** `DeletionIsNeitherConfirmedNorShownWithoutItsMarkers`.
