# A corrupt `node.json` or `members.json` stopped a node without a remedy

**Found by** a model's reading of the code, and reproduced by the test below.

**Symptom.** The node exited. For `members.json` the error did not name the file, and for neither did it say what to do.

**Cause.** The parser's error was passed on as it was.

**Fix.** The error names the file and says to delete it. The node then takes its identity from its options, and the members from the other nodes.
It does not do so by itself, since the corrupt file may be what shows that the directory is another node's.

**Cost.** None.

**Tests.** `test_corrupt_file_is_named_with_a_remedy_that_works`.
