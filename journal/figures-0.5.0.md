# The runs behind 0.5.0's figures

All ran on virtual AMD EPYCs with 32 cores that did nothing else, with `--seed 7`. No answer was wrong.

## The real app

These runs of 90 s came in this order, on one machine. `8adad7b1` has the release's code, and both builds were plain.

| Build | Writes a second | For each core-second | The edges' cores | Write median and p99, ms | Read median and p99, ms | The two releases, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `8adad7b1` | 3,200 | 641 | 4.8 | 2.4, 16.6 | 1.1, 14.8 | 1,145 and 894 |
| The same cluster next | 3,800 | 657 | 5.5 | 3.2, 20.6 | 1.7, 17.8 | 1,244 and 1,115 |
| `8adad7b1` | 2,700 | 843 | 3.1 | 1.9, 7.5 | 0.8, 6.0 | 618 and 541 |
| `e0ff12a4`, before [the turn's new order](slow-turns.md) and [the fewer waits](cheaper-requests.md) | 2,700 | 788 | 3.3 | 1.9, 11.1 | 0.8, 7.1 | 583 and 383 |
| PostgreSQL 18.6 | 1,800 | 381 | | 2.5, 11.8 | 0.4, 2.2 | 173 and 62 |
| `8adad7b1` | 2,700 | 692 | 3.7 | 2.3, 20.0 | 1.1, 17.4 | 1,010 and 651 |

**One build's two runs at one rate differ by more than the builds do,** so these show no gain from the last changes. We did not find why the last run was worse. Its releases took longer, and its edges
took further threads for a time. The host may have been busier, or the new rule for threads may come too late during a release. These are not the three alternating runs of each that a comparison needs.

## The real app, before the last changes

These are of `0e8616ea`. Neither build's highest rate within 10 ms was searched for.

| Build | Writes a second | Seconds | For each core-second | Write p99, ms |
| --- | --- | --- | --- | --- |
| Plain | 2,700 | 90 | 745, 772 | 8.6, 8.8 |
| Guided, by `scripts/release` | 4,500 | 90 | 1,126, 1,182 | 12.1, 12.7 |
| Guided, with no release in the run | 8,000 | 10 | 905 | 9.2 |
| PostgreSQL 18 | 1,500 | 90 | 383 | 8.5 |
| | 1,800 | 90 | 396 | 9.9 |

## Stock clients and plain traffic

Plain builds of 0.4.1 and `e0ff12a4` ran alternately, under the new build's generator. The host took much CPU away during the third pair.

| Run | 0.4.1: writes for each core-second | Write p99, ms | `e0ff12a4` | Write p99, ms |
| --- | --- | --- | --- | --- |
| `--stock-clients --rate 2000 --seconds 20` | 404 | 22.7 | 561 | 13.2 |
| `--traffic plain --regions 1 --databases 9000 --rate 12000 --seconds 15` | 1,724, 1,550, 1,347 | 7.6, 10.0, 19.7 | 1,411, 1,431, 991 | 8.5, 8.4, 5.5 |

The target for both was twice 0.4.1's figure. **Plain traffic got dearer,** though its median write fell from 4.3 to 3.3 ms. We take the cause to be that 0.4.1 read its clients only every 2 ms, and that the new
edges take a second thread at this rate. Neither was tested.

We had set time limits for this series without trying its commands first. They ended every run of `--paths` and of PostgreSQL, and two of the three pairs with stock clients.
