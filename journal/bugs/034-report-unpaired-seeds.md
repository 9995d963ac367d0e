# The report compared different seeds

**Found by** an independent model-run test of the clients.

**Symptom.** After one failed run, the series and the map showed differences between variants whose common runs were
identical.

**Cause.** Each variant used its own first run, and the regions, the star and the relative change used all of its runs.

**Fix.** The series and regions use the common seeds, and the subtitles name them. A variant without a common seed has
no difference layer. The star uses the seeds of all variants, and the relative change the baseline's mean over the
paired seeds.

**Cost.** The regions omit a seed that one variant lacks.

**Tests.** `test_details_and_best_means_use_the_common_seeds`, `test_unpaired_runs_have_a_warning_and_no_verdict`.
