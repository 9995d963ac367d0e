# The cost of an event in one worker among many

## Problem

On 54 to 96 workers, an event of `subscribers` costs 55 to 118 ns. Earlier tuning measured one large worker, or a small network, and so missed what only a small part of a large network shows.

## Huge pages from the first byte

Arenas, calendars and the pool of TCP transfers began on small pages, so that a thousand idle processes stay small. One worker among 48 has most of its hot state in that part.
A worker with at least 250,000 events per simulated second now starts them on aligned huge pages, which takes 6 to 7% off its CPU time.
