# An argument in brackets was parsed as a list

- **Found by** an independent model-run test of the installed program.
- **Symptom:** `delete '[]' --user ada` deleted all of that user's runs, and `compare '[old]'` read the directory `old`.
- **Cause:** CLI11 expands `[a,b]` for options with several values, so `[]` became no run id at all. Its source shows a
  second such argument: `++` ends a subcommand and is dropped.
- **Fix:** `parse_command_line` escapes both forms before CLI11 sees them, and restores them for every option.
- **Cost:** `[a,b]`, which was never documented, no longer stands for two arguments.
- **Tests:** `test_invalid_run_id_does_not_select_all_runs`, `test_directory_name_in_brackets_is_not_a_list`.
