# Column titles of CSV files

## Problem

An optional column under another title took its default without a message. `alt_m, course_deg, ground_speed_kmh` turned an
aircraft into a fixed site at 0 m. The only guard was the edit distance to a missing column, which catches typing errors
but not synonyms, and which refused the ordinary `lat` and `Latitude`.

## Design

A title is a stem and a unit from one table. A title with a known stem and any other unit is refused, and the rest are
listed in one warning.

| choice | rejected | reason |
|---|---|---|
| refuse feet, knots and milliseconds | convert them | `speed` and `altitude` without a unit still need the refusal, and one rule is easier to predict |
| accept `lat` and `heading` without a unit, but not `inclination` | one rule for all angles | orbital elements are often in radians, and would be in range |
| the documented name wins over a synonym; two synonyms are an error | always an error | files with `altitude_m` and `elevation_m` worked before |
| `size_bytes` is refused in a TCP matrix | read it as `packet_bytes` | a transfer of up to 9,000 bytes would silently become the packet size |
| a repeated name stays, and a flow says `Valencia#2` | rename the second site | `Valencia` would silently mean the first |
| only a quotation mark in an unquoted field is text | libcsv's lenient mode | there a field that is not closed absorbs the rows up to the next quoted one |
| a skipped `#` row that has enough fields gives a warning | silence | a site named `#1` would vanish |

Reading the old normalization showed one more misread: it dropped non-ASCII characters, so `Start (µs)` was `start_s`.

## Stored runs

`verify` and `compare` reload a run's files, and under the new rules an old run would lose its `#` sites and shift its node
ids. A new version for all bundles would change every run's input hash, so no old run or sweep could continue. Instead the
loader works out the layout by both rules, and adds a version file to the bundle only if they differ. A stored file
without one is read by the old rules, which are the new ones with two features off.

## Variants

235 generated variants of a site file, a headerless site file, a matrix and an elements file: 114 gave the expected
result, 120 an error, and a matrix with a header alone the intended empty table. None was misread. Three errors came from
a name in two Unicode normal forms in two files. Normalizing would need another library, so the message names that cause.

## Version 4: transfer sizes, repeated rows and spaces

- **Transfer sizes.** A TCP matrix with `transfer_bytes` was advised to rename the column to `packet_bytes`, which made its transfers unlimited. The sizes are now a vector
  of the traffic table, since a member of `Flow` would add a quarter to a million flows that do not need it. A table is sized or unlimited as a whole, so that its statistics
  of transfers keep one meaning. Reading `size_bytes` as the transfer was rejected: the same title is the packet size under UDP, and a sweep can vary the protocol.
- **Spaces.** Adding the space to the list of delimiters was rejected, since a title such as "City latitude and longitude" would become the header of a comma-separated file.
  Spaces are tried only if no other delimiter gives the needed columns. The first attempt still took a trailing comment, `# latitude, longitude, name`, for the header of a
  file without one, so a comment now needs a row that fits it.
- **Repeated rows** were refused as copies. Real lists of subscribers have them, and a list without names was always accepted with them.
