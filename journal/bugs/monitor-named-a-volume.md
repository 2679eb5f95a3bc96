# A public monitor named a volume in a reason

**Found by** an independent, model-run tester.

**Symptom.** During a blocked drain, a monitor on an address other than loopback served a tenant's volume name in `rebuild.blocked_reason` and in `problems`.

**Cause.** It removed the lists of names, but not the two reasons, which are free text. That of an upgrade can name a volume too.

**Fix.** It replaces both with a pointer to `ramvol status`. The other reasons name only nodes.

**Test.** `test_monitor_on_another_address_names_no_volume_of_a_blocked_drain`.
