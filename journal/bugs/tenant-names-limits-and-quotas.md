# Four faults of tenants: a leaked name, a shared limit, and two ways to fill a quota

Found by an independent, model-run test before the release of 0.4.0. Each test below failed without its fix.

## A tenant learned the names of another's volumes

A salvage names its layers by id, and ids are consecutive. The root compared the tenant only of an active layer, and only after it had waited for
the layer's seal. So two errors had a foreign name: that for a deleted volume, and the timeout for a volume whose leader does not report.
Both steps now compare the tenant first. A check in `authorize_request` alone would pass an id that is allocated while the request waits.

The `HostileTenant` scenario sends such ids, but its protected tenant deletes nothing and has no fault. Tests: `Tenants.LearnNoNameFromTheId*`.

## One tenant could use up the revocations of all

A revocation is kept for an hour after its token's expiry, but it counted for its tenant only while the token's record existed, which ended at the expiry.
With short-lived tokens, a tenant passed its limit of 1,024, and nothing stopped it before the 16,384 of all tenants. The record of a revoked token now
stays as long as the revocation. Test: `Tokens.CountTowardTheRevocationLimitOfTheirTenantUntilTheRevocationIsErased`.

## A refused publication kept its clone

The clone was sealed, so only its ttl of 15 s deleted it, and no eviction could. With a quota of 48 MiB, four consecutive jobs of a read-only token that wrote
10 MiB each failed the next job with `no_space`, also a trusted one. The job now deletes the clone after a refusal. After a timeout it leaves that to the ttl,
since the root does not answer. Test: `test_a_refused_publication_leaves_no_clone_in_the_quota`.

## A key's own layers failed all its later jobs

With a quota of 36 MiB and clones of 16 MiB, jobs that each replaced a file of 5 MiB left four layers with 20.3 MiB after the tenth job. The next ones failed with
`no_space`, because a plan never evicts the layers of the clone that it makes room for. Only a job that runs can flatten them.

Such a job now evicts the key and starts empty. The cost is a cold start where a job failed before, also if the quota was full only for a moment. A key that a
running job uses still stays. Test: `Quota.StartsAJobEmptyIfItsCloneFitsOnlyWithoutItsVersion`, which replaces a test that expected `no_space`.
