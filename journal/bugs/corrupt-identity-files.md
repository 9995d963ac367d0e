# A corrupt `node.json` stopped a node without a remedy

**Found by** a model's reading of the code, and reproduced by the test below.

**Symptom.** The node exited with an error that named the file, but not what to do.

**Cause.** The reader's error was passed on as it was.

**Fix.** The error says to check the options and delete the file, as that of `members.json` already did. The node then takes its identity from its
options. It does not do so by itself, since the corrupt file may be what shows that the directory is another node's.

**Cost.** None.

**Tests.** `test_corrupt_file_is_named_with_a_remedy_that_works`.
