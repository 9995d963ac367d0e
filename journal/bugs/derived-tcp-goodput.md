# The derived TCP goodput of an earlier release's run differed from that of a new run

**Found by** an independent model-run test, as a lead: 141 kbit/s for a stored run of 0.3.0, and 445 for a new one.

**Symptom.** Of 45 random scenarios with loss and a complete trace, 21 gave a stored run of 0.3.0 another goodput than a new run with the same packets: from half to 2.5 times its value. A table of the stored sample got 35%.

**Cause.** The derivation counted every delivered segment at its arrival, so a late duplicate extended the interval. It also counted the segments that waited behind a gap at the end of the warm-up.

**Fix.** `trace_reassembly.cpp` reassembles each flow from the saved sequence numbers. `measured.goodput_bytes` keeps its stored value.

**Limits.** A sampled trace does not show which segments were duplicates or filled a gap, and no stored counter does. Such a run keeps the rule of its last known delivery, and `compare` refuses to mix it with new runs.

**Open.** An independent model-run test showed that reordered segments, which PAWS had discarded, counted as received: 16 of 30 seeds differed, one by 59%. A copy now counts as discarded if a later ACK
still requested it. Two of those seeds still differ, by 0.7 and 1.5%. The trace has neither timestamps nor SACK blocks, so it cannot show a discard behind a gap.
`test_any_discarded_segment_gives_the_goodput_of_a_new_run` is expected to fail.

**Cost.** Deriving reads all packets of a TCP table with `stop_s` or a warm-up, twice.

**Test.** `test_complete_trace_of_lossy_tcp_gives_the_goodput_of_a_new_run`.
