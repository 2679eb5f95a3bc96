# The audit log named the wrong action or tenant

An independent tester saw `node drain --cancel` as `drain_node`, and `tenant create` with `tenant="default"`, so a search for one tenant missed its creation, its changes and its deletion.

**Cause.** The line had the request's type, and the tenant that the caller had selected.

**Fix.** The action is `cancel_drain`, and the tenant is the changed one. A refused request stays under the caller's tenant, whose limit of lines it uses.

**Test.** `test_the_audit_log_names_the_changed_tenant_and_a_cancelled_drain`.
