# Numeric options were read as octal, or as 0 when empty

- **Found by** an independent model-run test of the clients.
- **Symptom:** `compare --flow 010` and `explain --top 010` meant 8, and `export --to-s ""` printed no rows.
- **Cause:** CLI11 converts integers with base 0, and an empty value to 0.
- **Fix:** both options use the decimal parsers of the other integer options. `parse_command_line` refuses empty values.
- **Cost:** hexadecimal values of these two options are refused.
- **Tests:** `test_leading_zero_is_decimal`, `test_empty_time_is_not_zero`.
