# One unusual TLE refused the whole catalog

**Found by** an independent model-run test of the connectors.

**Symptom.** A BSTAR such as `42000-10`, a blank BSTAR, such forms of the second derivative, or a mean motion of 0 made
`import-catalog` exit with 2.

**Cause.** The pattern for BSTAR and the TLE parser of `sgp4` accept only a one-digit exponent, and SGP4 divides by the mean
motion.

**Fix.** The reader parses the columns that SGP4 needs, and initializes the model as for an OMM. An entry with a mean motion of 0
is excluded as `too_high`, in both formats.

**Cost.** None.

**Tests.** `test_tle_exponent_forms_are_parsed`, `test_zero_mean_motion_excludes_only_its_entry`.
