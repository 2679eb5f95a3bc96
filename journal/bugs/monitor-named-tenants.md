# The monitor named tenants to any machine

With `--listen` on a public address, as the manual advised for a remote Prometheus, every job could read the names of the largest tenants and keys, and of unhealthy volumes. A review of the documented limits listed it.

**Fix.** On an address other than loopback, the monitor removes those lists from each sample. Totals, nodes and all alerts remain. A bearer token would have kept the series, but is a new credential to issue and rotate, and a proxy does the same.

**Test.** `test_monitor_names_no_tenant_to_other_machines`.

**Cost.** A remote Prometheus needs a proxy for the series of each tenant. A process on the monitor's own machine can still read the names.
