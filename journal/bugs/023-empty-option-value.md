# An empty option value consumed the next argument

- **Found by** independent model-run tests of the Python package and the installed program.
- **Symptom:** `sweep --label= --seeds=3` ran one seed. In Python, `label=""` dropped the first setting.
- **Cause:** CLI11 reads `--name=` as `--name`, and takes the next argument as the value even if it is an option.
- **Fix:** for all commands, `parse_command_line` refuses an empty value, and a separate value that starts with `--`.
- **Cost:** `--key ""` and `--cluster ""` no longer stand for an absent option. A value that starts with `--` needs the
  form `--name=VALUE`.
- **Test:** `test_empty_or_missing_value_is_refused`.
