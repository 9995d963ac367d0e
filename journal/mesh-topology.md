# A topology without planes

Declared as 10,175 planes of one satellite, a Starlink catalog got 2,799 `grid` links. Linking the nearest satellites is no remedy:
about half of them are on crossing orbits and soon out of range.

## Design

On a circular orbit the position is `A cos nt + B sin nt`. The squared distance between two points `(A, B)` in six dimensions is twice
the satellites' mean squared distance over an orbit, so a k-d tree in that space finds the pairs that stay close. One link per
direction (ahead, behind, east, west) keeps a dense plane from spending all four lasers on itself. A last step joins components, and
may remove links outside a spanning forest to free a laser. The only state is the previous epoch's links, which the planner saves anyway.

Not tried: nearest pairs without directions, and a maximum-weight matching.

## Measurements

500 flows between 300 terminals drawn by population. Stretch is the median of the least delay over the great-circle light time.

| network | laser links | delivered | stretch | mean and most hops |
|---|---|---|---|---|
| Starlink 2027-01-02 (9,416), across shells, no gateways | 18,534 | 100% | 1.62 | 25, 53 |
| the same after 6 hours, in epochs of 120 s and with a 10 degree mask | 18,466 | 100% | 1.68 | 23, 48 |
| within shells, no gateways | 18,291 | 30% | 1.56 | |
| within shells, 100 gateways | 18,291 | 100% | 1.51 | 18, 46 |
| across shells, 100 gateways | 18,534 | 100% | 1.51 | 19, 44 |
| Walker 72 x 22, phasing 39, `grid` | 3,168 | 100% | 5.11 | 25, 46 |
| the same, `mesh` | 3,168 | 100% | 1.46 | 19, 44 |

- Without links across shells, delivery depends on the gateways. The importer therefore sets `across_shells`.
- The worry that links kept until they break would degrade the mesh was mostly wrong: 1,590 links were added in 6 hours, and the stretch rose by 4%.
  In the first 20 minutes no link breaks.
- The last two rows were meant as a sanity check. With a phasing of 39 the same slot of the next plane is far ahead, and `grid` has no
  short link across the track.
