# Reading tables into Python

`read_table("packets")` on 30 s of the reference scenario (9.6 million rows) took 9 to 12 CPU seconds, of which `export`
needs about 1.4. The rest was pandas parsing 96 million fields that the program had just formatted, and concatenating
chunks, which doubled the memory. The result itself is 767 MB, so the floor is decoding, one pipe copy and one transposition.

| option | result |
|---|---|
| pandas with the Arrow CSV engine, or Arrow output | not tried: pyarrow would be a large new dependency |
| decode the trace format in NumPy | not tried: a second decoder to keep equal to the first |
| narrower types, and a categorical `outcome` | not tried: would save more memory, but users' arithmetic could overflow |
| rows of 64-bit integers through the pipe, transposed in blocks of 4,096 rows | chosen |

`bench/read_table.py`, alternated three times on a busy machine, with equal checksums of the DataFrames. The old program was
built by GCC with -O2, and the new one by Clang with little optimization.

| | CPU seconds, with `export` | peak memory |
|---|---|---|
| CSV (1867633) | 11.43, 8.99, 11.74 | 1,793 to 1,841 MB |
| binary | 2.61, 3.35, 3.26 | 841 MB |

The two changes were measured only together. Each column grows in a `bytearray` and becomes its own block of the
DataFrame, so nothing is concatenated. Tables with text, floats or empty fields, and `links`, stay CSV.
