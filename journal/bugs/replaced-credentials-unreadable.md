# `replace-credentials` could leave no key, or one that the nodes cannot read

**Found by** a model's reading of the code, and reproduced by the tests below.

**Symptom.** A failed write left the directory without a key. Run as root, the command left files that the service's user could not read.

**Cause.** It deleted the key first, and created the new files with the caller as their owner and a fixed mode.

**Fix.** It writes both files to a subdirectory, gives them the owner, group and mode of the old ones, and then renames them. If it is killed
between the two renames, repeating it completes the replacement. A rewritten cluster file keeps its owner and mode too.

**Cost.** None.

**Tests.** `test_replaced_files_keep_their_owner_and_mode`, `test_failed_replacement_keeps_the_old_credentials`.
