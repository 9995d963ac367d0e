# A title was taken for the CSV header, and an imported name for a summary row

**Found by** an independent model-run test of the clients.

**Symptom.** `Sites with name, latitude, longitude` above `lat,lon` was refused at line 2. So was an imported catalog with a satellite named `MEAN`.

**Cause.** The search stopped at the first line with the required columns. The importer wrote any name.

**Fix.** A later line is the header if no data precedes it, numbers follow it, and it has every column of the earlier one. Without the last condition,
a second header row with units would drop the names. The importer puts the catalog number before such a name.

**Cost.** None.

**Tests.** `test_csv_labels.py`, `test_import_catalog.py`.
