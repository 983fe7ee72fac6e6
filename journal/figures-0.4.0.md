# The runs behind 0.4.0's figures

These are plain release builds of `cb4aa0a4`, without profile guidance, on a quiet 32-core AMD EPYC virtual machine. The host kept the cores
waiting for 0.1% as long as they ran. Each row is one run of the real app with `--seed 4417`, sent as the npm package does.

The first two rows are `tidewater bench --rate 2000 --seconds 30 --against postgres --peer-connections 64`, whose count of wrong answers
was lost with the start of its output. The others are `--rate 1000,3000,4000 --seconds 12`, where no answer was wrong. A p99 in bold broke the limit.

| System | Writes a second | For each core-second | Write p50, p99, longest, ms | Read p50, p99, ms | Worst second's p99, ms | Cores | From disk, MB/s | Releases, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidewater | 2,004 | 346 | 5.5, **14.2**, 48 | 4.3, **12.1** | 31 | 5.79 | 119 | 760, 657 |
| PostgreSQL 18.6 | 1,995 | 356 | 4.0, **14.5**, 65 | 0.6, 3.3 | 26 | 5.61 | 249 | 120, 112 |
| Tidewater | 998 | 206 | 2.8, 7.2, 13 | 2.1, 5.7 | 8.9 | 4.85 | 84 | 584, 470 |
| Tidewater | 2,992 | 417 | 7.5, **20.4**, 75 | 6.0, **17.8** | 56 | 7.18 | 181 | 1,050, 753 |
| Tidewater | 4,012 | 480 | 11.0, **52.2**, 126 | 9.8, **50.2** | 77 | 8.35 | 241 | 1,192, 1,476 |

Lag stayed within 2.3 s, and the lake node used 0.09 to 0.20 cores. Reads of the past had medians of 140 to 162 ms, and the longest took 217.

That is 0.97 times PostgreSQL's figure, against a target of 3. We had expected the 1.1 of [`d4717607`](real-app-benchmark.md#after-the-second), which did 419 to 433
where PostgreSQL did 379 to 393. This run had another host and seed, and its two releases fell in 30 s and not 90. So it can't tell whether
the code became slower. Alternating the two commits would.

## What was not measured

Building three commits at once took 17 minutes, where we had allowed 11, and the runs above took five. A run of `--traffic plain --databases 30000
--rate 8000 --seconds 15` loaded in 13.8 s, and was stopped after 42 s for lack of time, before it had printed a figure.

So this commit was **not** timed against `c12332ff` or `59c8f85`, nor with `--stock-clients` or `--paths`, and no run was repeated.
[The last comparison with `c12332ff`](real-app-benchmark.md#after-the-first-speed-work) is of an earlier commit.
