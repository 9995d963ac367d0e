# `cell_capacity` left satellites that it should have kept

**Found by** an independent model-run test of the model.

**Symptom.** With the first terminal of each cell in an outage, it made 973 handovers instead of 140. Aircraft that entered a cell, and split
cells, also caused needless handovers.

**Cause.** A group's previous satellite was that of its first terminal. A group that needed a new satellite could also take that of a later group.

**Fix.** A cell's satellites are those that most of its terminals had, apart from terminals that have just entered it, which the new
`get_previous_cell` identifies. The groups of a split cell form around those satellites. All groups that can keep theirs are assigned first.

**Cost.** Every scenario with `cell_capacity` has other results. The scheme has version 2.

**Tests.** `CellCapacityTest`.

With the steady start, the source of `test_cell_capacity_gives_each_group_a_whole_beam` keeps a satellite that another cell needs. Release 0.3.0 reaches such a state too, in 49 of
200 epochs of that scenario. The test covers the default start with a distant source, and `test_cell_capacity_shares_a_beam_only_if_all_candidates_are_taken` the near one.
