# Tenants in the root

## Problem

With one namespace and no quota, one customer's 18 caches took 91% of a test fleet, and every other job failed with `no_space`. Every runner
could list and delete every volume.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The key of a name | `(tenant_id, name)` in one ordered map, so a listing is one range | A prefix in the name. It takes from the 128 characters and the 256 bytes of a label, and would appear in every error message. |
| How an operator selects a tenant | The client resolves the name once, and sends the id | The name in each request. A root of 0.3.0 ignores unknown fields, so `volume delete x --tenant red` would have deleted the default tenant's `x`. It refuses the lookup instead. The id also keeps a retry out of a later tenant with that name. |
| When a request is authorized | In the step that starts it | On arrival. Ids are sequential, so a queued request could name the id that another tenant's volume gets next. |
| A request for a foreign id | `permission_denied`, without the name | The answer for an unknown id. A deletion of an unknown id succeeds, for its retries, so a refused deletion would report success. An id reveals only that some volume exists. |
| The clone of a cache | Belongs to the token that created it; patterns never match `cache.*` or `layer.*` | Patterns for all names. A pull request's token would need `--write 'cache.*'`, and could then write the clone that a trusted job is about to publish. |
| Deleting a tenant with volumes | `busy` | Deleting them too. One mistyped name would lose a customer's outputs. |
| `--tenant` in the code | Sets `RAMVOL_TENANT`, which the configuration's loader reads | A parameter beside `config_path` in nine callers, the library and two external programs |
| The audit log | Lines in the daemons' logs, limited by tenant and action | Records in the root. Attaches must work without the root, and a flood would fill its pages. |

A tenant's record has a revision from the root's sequence, and a deletion keeps a record. So a recovered root can merge copies in any order. A volume's
label has its tenant's id, and a volume whose tenant has no record appears under `tenant.<id>`.

## Checks

`hostile_tenant_test.cc` sends 3,000 random requests for each of six seeds, with guessed ids and forged tenant fields. With the tenant check of ids removed,
all three seeds with a foreign token fail. Its first version passed nothing at all: the root refused every request as coming from release 0.2.0, which only the
assertion on the number of routes showed.
