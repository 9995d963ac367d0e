# A visible secondary satellite moved a terminal forward in the order of choice

**Found by** an independent model-run test of the model.

**Symptom.** With two antennas and a terminal limit, a terminal whose primary satellite stayed visible lost a satellite to one whose primary
satellite had set: 228 times in 80 epochs.

**Cause.** `order_sites` searched the candidates for any previous satellite.

**Fix.** It tests only the primary one, as the manual says.

**Cost.** Results change for two antennas with a terminal limit.

**Tests.** `TerminalsWhosePrimarySatelliteStaysVisibleChooseFirst`.
