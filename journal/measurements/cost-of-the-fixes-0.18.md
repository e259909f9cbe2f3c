# What the first fixes of 0.18.0 cost

`a0c91769` (0.17.0) and `a00a3671` took turns on a machine of 32 AMD EPYC cores that ran nothing else, three times each:

    ./evbuf bench workloads/steady.json
    ./evbuf bench workloads/main.json

The later build has the new checksums, the screening of calls, the brakes that let go, and the clients' word of held puts. It lacks the changes for stalling members and slow transfers, and claims still yielded at 700 ms. All twelve runs were `ok`. Each cell has the three runs in their order.

| | 0.17.0 | `a00a3671` | Medians |
|---|---|---|--:|
| `steady`: nodes' CPU, ms an event | 1.85, 1.67, 1.74 | 1.79, 1.85, 1.82 | +5% |
| Clients' CPU | 1.20, 1.10, 1.12 | 1.15, 1.20, 1.17 | +5% |
| Put p99, ms | 11.0, 9.8, 9.9 | 11.0, 11.3, 10.6 | +11% |
| `main`: nodes' CPU, ms an event | 2.76, 2.88, 2.72 | 2.92, 2.99, 2.78 | +6% |
| Clients' CPU | 1.67, 1.73, 1.62 | 1.70, 1.75, 1.61 | +2% |
| Put p99, ms | 17.5, 17.8, 15.9 | 18.1, 18.9, 16.8 | +3% |
| Longest put, ms | 55, 85, 119 | 109, 64, 57 | |

So an event costs the nodes about 5% more. The ranges overlap in every row, but the later build was dearer in five of the six pairs. Its second turn had a busier host.

The changes were not timed apart. Nor were small or large fragments, the gateway, C++ or Python.
