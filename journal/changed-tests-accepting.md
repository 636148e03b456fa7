# A test of accepting that went by one seed

`AcceptingTest.soItDoesWhenAQuietUnitsFewRecordsTakeMoreThanOneBatch` bounded the longest wait of one simulated run by 5,000 ms. On 892769c6 that wait was 5,029.
Any change of timing draws the run anew, so we played ten seeds on that build and on an earlier one.

| Build | The longest wait for seeds 1 to 10, ms | Geometric mean | Over 5,000 |
|---|---|---|---|
| 69fe53b3 | 2,375; 2,261; 2,393; 4,200; 6,728; 4,084; 3,679; 2,654; 2,753; 3,275 | 3,250 | 1 |
| 892769c6 | 5,029; 1,887; 2,133; 3,712; 5,252; 5,571; 2,467; 2,945; 3,869; 2,744 | 3,340 | 3 |

Ten seeds cannot tell these apart, and would not show a slowdown of a fifth either. The test now takes the median of five seeds, and its bound is 4,000.
These chances of failing are by arithmetic, for waits that are log-normal with the spread above.

| A build that is slower by | One seed, under 5,000 | The median of five, under 4,000 |
|---|---|---|
| Nothing | 12% | 15% |
| A fifth | 25% | 48% |
| A half | 49% | 88% |

So it is stricter about a shift of the whole distribution. It is less so about a fault that strikes few seeds, which a median hides. The bound was chosen after we had seen these runs.
Every seed must still save all records, with no violation.
