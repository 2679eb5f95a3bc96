# C6 with version 0.5.0

## Question

Do the failures of [the run of 0.4.0](fleet-0.4.md) remain? Leaders on machines without CPU time cost 46 attachments there, and a capped root leader failed 12 jobs. Such nodes now hand over their leaderships, which has not run beside 250,000 writes per second.
One machine carries a sixth of those writes. Ten machines come first, and only 100 have the root's real load.

## Ten machines

This is one run of `4a1d4e0f`, with 100 nodes, 3,000 attachments and 25,000 writes per second, so it is **scaled down**. It had every fault of the plan, and the cells were 42% full.
No operation, whole job or short job failed, and no election was forbidden. The capped machines handed over 76 and 196 leaderships. The load on those machines queued its own writes for up to 54 s.

The history of 597,865 operations broke no rule about data or errors, and its slowest operation took 9.6 s. Of 198 takeovers, the checker reported six behind a reader and three other late ones. Two of those three were under a cap, and took 10.0 and 10.4 s.
The third took 12.4 s, while a competing successor was killed and two other clients of the volume were paused.
