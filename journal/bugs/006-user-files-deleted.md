# `fetch` and `--resume` deleted a user's files

**Found by** an independent model-run test of the clients.

**Symptom.** A file that a user had saved in `input/` or `objects/` vanished at the next `fetch`, `run --resume` or `sweep`. A subdirectory
there made the command fail.

**Cause.** The cleanup removed every entry that the manifest did not name.

**Fix.** It removes only regular files with names that the program generates: objects, which have an epoch and a generation's nonce, and
`NAME.THREAD_ID.tmp` for a known `NAME`.

Every other removal, rename and truncation outside the nodes was read against the same rule. Five commands tested a destination with `exists`,
which is false for a dangling symbolic link, and then replaced the link or wrote through it: `run`, `sweep`, `compare`, `plugin new` and
`import-catalog`. They now refuse it, and `import-catalog` creates its files exclusively.

**Cost.** None.

**Tests.** `test_resume_keeps_the_files_of_a_user`, `test_fetch_keeps_the_files_of_a_user`, `test_dangling_symbolic_link_is_not_replaced`.
