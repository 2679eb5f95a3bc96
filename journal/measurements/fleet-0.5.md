# C6 with version 0.5.0

## Question

Do the failures of [the run of 0.4.0](fleet-0.4.md) remain? Leaders on machines without CPU time cost 46 attachments there, and a capped root leader failed 12 jobs. Such nodes now hand over their leaderships, which has not run beside 250,000 writes per second.
One machine carries a sixth of those writes. Ten machines come first, and only 100 have the root's real load.
