# Few writers

## The problem

PUTs cost logs ÷ gap, whatever the rate. So a fleet can be both cheaper and quicker only if fewer logs write, each more often.

## The design

- **The clients' option `writers`.** Writes get a list of replicas of their own: the writers in a random order, and then the client's others. Failover, keys and sessions work as before.
- **A log's gap follows its rate,** down to 25 ms, so that a segment has about 70 writes near the bucket and 30 far from it. At the peak's 100 writes a second nothing changes. The rate is averaged over a second, and the gap moves only by 15% or more, since the gatherer times its probes several gaps ahead.
- **Idle logs are probed rarely.** A log without a write for 8 s gets 40 ms between probes for each 32 such logs, up to 330 ms. With 270 idle logs, that is 820 GETs a second in place of about 2,700, by arithmetic. A small fleet is as before, since it would save little and delay its rare writes.

## A read after a write

The first design sent a session's reads to its writer for a second. But the row may be cold there, and the writer's answer names its newest segment, so the next local read waits all the same. Reads therefore stay where they are.

These are the times in ms from `experiments/read_after_write`, in one run on a machine that was busy with other work:

| The write goes to | The read goes to | Read p50 / p99 in us-east | London | Sydney |
|---|---|---|---|---|
| The client's replica | The same | 1 / 22 | 1 / 7 | 1 / 7 |
| **A writer** | **The client's replica** | 149 / 403 | 146 / 484 | 180 / 313 |
| A writer | The same | 1 / 13 | 1 / 7 | 1 / 5 |

## What it gains

On virtual time, with 30 replicas that take 1,000 writes a second each, the shorter gaps cut the p99 of saving by about 85 ms. The p99 of showing hardly moved, from 611 to 607.
In one short run of 300 real replicas, 30 writers cost $0.64 for a million writes, where all writing cost $0.91 to $1.00. But that machine was short of CPU, and the writers refused 2,053 writes.
