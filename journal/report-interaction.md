# A report whose parts agree

**Problem.** A trial by a new user found faults of a few kinds: controls that disagreed with the numbers, sections that ignored
the traffic table, two different p99 values, a flow without a path, and downloads too small for a paper.

**State.** Each control held its own value, and `main.js` listed by hand which sections to redraw. The browser restores a
`select` after Back without an event, and the list lacked the time series. Now the URL's fragment is the only state. A
section's draw function records the parameters that it reads and runs again when one changes, so no list can be incomplete.
The controls are drawn in the same way.

**Percentiles.** The table averaged each seed's p99, while the curve pooled all packets. Labelling both would leave two
winners. The table cannot pool, since its intervals need one value per seed. So the curve now averages each quantile over the
seeds, with the function that the summary uses. A test compares its p99 with the table's, and 99 quantiles with the exported packets.

**Series by traffic table.** The statistics have no row per table and epoch. Adding one would not help stored runs, and the packet
table has 19 million rows per minute of the reference. The series rows of the first `output.series_flows` flows are exact for
small tables and cheap for large ones. With `rate_skew` they are the busiest flows and no fair sample, so the title states the coverage.

**Paths.** In 60 s of the reference, the five default flows had a sampled path in 9 of 20 flow-epochs.

| option | result |
|---|---|
| take each table's busiest flow instead of its first | still 9 of 20: in three tables, no flow is fast enough for a sample of 1 in 100. Kept, since it avoids idle flows |
| trace one flow per table by default | not built: it changes `export hops` of every scenario, and one fast TCP flow can be most of a run |
| plan the routes again in `compare` | not built: it runs plugins, and needs every earlier epoch for `load_aware` |
| search the saved links for the least-delay path (chosen) | 20 of 20, also for stored runs. It is dashed and labelled, since other schemes route differently |

A test checks that the computed path equals that of a traced flow under `shortest_delay`, in every epoch.

**SVG.** Chart.js and the map draw on a canvas. Replacing the chart library would have meant rewriting every chart. svgcanvas
is a canvas context that writes SVG, so the page, the PNG and the SVG share their drawing code. It has no `Path2D`, which
Chart.js avoids when a dataset has a `segment` option.

**Color scale.** The scale ended at the 98th percentile, so a region with 21% loss had the color of one with 2.5%. It now ends
at the maximum, and a square root keeps the many small values apart.

**An outdated page in the program.** After the scripts changed, the program still wrote the old page: ccache in depend mode does
not see the input of `.incbin`. The generated source now holds the hash of each embedded file.

**The loss beside an RTT.** For all traffic, an RTT was shown with the loss of all tables, and its verdict was qualified by it, although UDP has
no RTT. Correcting only the label would have left the verdict wrong. The loss and the packets in flight of ping and TCP are now two
metrics of their own, with paired intervals, and every row of an RTT takes its evidence from them.

**Table headings.** A sticky heading follows the nearest element that scrolls, and the figure scrolled sideways. Always giving the table its own
scroll area traps the mouse wheel. So it has one only while it is wider than the page.
