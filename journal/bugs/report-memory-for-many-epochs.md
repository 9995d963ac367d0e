# A report took 3 GB for a run of a million epochs

**Found by** an independent model-run test.

**Symptom.** `compare --output report.html` took 341 MB for 100,000 epochs, and 3.2 GB for a million.

**Cause.** It read `run.json`, which has an object per epoch, into one tree.

**Fix.** Each epoch is added to the time series as it is parsed, and is then discarded. The same report now takes 105 MB, and the run itself took 99.
The report still loads the run's statistics and its index of blocks, which grow with the epochs. Without a report, `compare` takes 17 MB.

**Cost.** None.

**Test.** `test_epoch_profiles_need_not_fit_in_memory_together`.
