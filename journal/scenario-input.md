# Scenario input

## Regenerate or store

Every machine process, export and verification needs the sites and flows. A run stores only its input files and
overrides, and each reader generates the rest again. That avoids a second stored format, as long as loading is cheap.
`bench_scenario_loading` gives, in processor time on a shared machine: `kuiper-k1` 1.7 ms, `small` 7.8 ms, `reference`
80 ms and `mega` 1.3 s.

The first version met the goals of 0.15 s and 2 s, so no alternative was timed. It caches each city's local frame and
each terminal's nearest gateway, and scans gateways outward in order of z instead of comparing all 10^9 pairs of `mega`.

## Refusing early

Keys and counts were always validated before generation, and a benchmark with one limit exceeded in a small scenario looked
fine. `bench/input_limits.py` exceeds each limit in a scenario that is at all the other limits, which showed what was checked late.
These are CPU times on a loaded machine:

| input past a limit | before | after | change |
|---|---|---|---|
| flows of a traffic file | 28 s, 3.4 GB | 0.34 s, 191 MB | count its lines with the other tables' flows |
| one 160 MB file in 1,000 tables | 41 s, 3.2 GB | 0.37 s, 192 MB | a file's size counts each time that it is named |
| the first flow's rate after `rate_skew` | 14 s, 1.9 GB | 0.03 s, 26 MB | estimate the sum of the weights |
| a key of the last of 1,000 failures | 27 s, 1.8 GB | 0.03 s, 27 MB | read all tables, then draw satellites |
| a value in a traffic file's first row | 29 s, 3.2 GB | 0.03 s, 27 MB | a pass that validates and stores nothing |
| a value in row 10 million of a site file | 26 s, 2.0 GB | 2.5 to 4.0 s, 183 MB | the same |
| a name of 159 MiB | 1.9 s, 705 MB | 0.75 s, 191 MB | a limit on a row |

Counting lines instead of rows overcounts empty rows, but tokenizing 160 MB takes seconds. For the same reason a value at the end
of the largest file still misses the goal of one second. The price of the validating pass is that a valid site or traffic file is parsed twice.

## Growth

Ten times the terminals, or the flows at an equal total rate, cost 1.5 to 2.4 times the time. Ten times the flows at their
full rate cost 11 to 13 times, which is slightly more than linear. That network is overloaded, and a fifth of the profile was the
recorder's hash map of drops by flow. A flat map did not bring it down: with it and the faster event loop, one run took 102 s against 7.0 s, or 15 times. A profiled pair of 15 s runs gave 10 times; in it, only recording the ends (38 times) and creating packets (18 times) grew much faster than the flows.

## Keys without effect

Rejecting `rate_pps` in a TCP table would break a sweep over the protocol, and ignoring it would hide mistakes. It is a
warning.

## Numbers in spreadsheets

`1,200` is 1.2 or 1200, and the delimiter does not decide it, since a comma-separated file can quote a decimal comma.
The reader takes every separator as decimal and then requires evidence from the whole file: a number such as `14,6042`
that cannot be grouped, and no number with the other separator.

Of 172 generated variants of a site, a matrix and an elements file, 103 gave the expected result, 66 an error, and two,
with a header alone, an empty table. One was silently misread: a `Total` row whose sums were valid coordinates became a
site. Summary labels are now rejected as site names.

A second set of 318 variants of six files found no misread number. A matrix with a header alone now gives a warning. Names are
compared as bytes, so two Unicode normal forms of one name are different sites; a mismatch is an error that quotes the name.
