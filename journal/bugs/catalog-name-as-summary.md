# An imported satellite's name was taken for a summary row

**Found by** an independent model-run test of the clients.

**Symptom.** `check` refused an imported catalog with a satellite named `MEAN`.

**Cause.** The importer wrote any name.

**Fix.** It puts the catalog number before such a name.

**Cost.** None.

**Tests.** `test_import_catalog.py`.
