# A preemptor took an idle node without room for its second copy

**Found by** a reading of the code.

**Symptom.** While its victims were being suspended, a run started on another node although the remaining ones could not take its copies.

**Cause.** `relocate_layout` lacked that check of `choose_nodes`.

**Fix.** Both call `describe_copy_shortage`.

**Cost.** None.

**Tests.** `PreemptorTakesNoIdleNodeWithoutRoomForTheSecondCopy`.
