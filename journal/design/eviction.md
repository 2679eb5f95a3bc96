# Evicting caches

[docs/design/eviction.md](../../docs/design/eviction.md) describes the result.

## Evict until it fits, or plan first

The simple loop evicts the oldest key and tries again. It has two faults. A request that can never fit, such as a volume larger than a node, empties every
cache before it fails. And a key whose version is a layer frees nothing, so the loop deletes `main` for no gain whenever a branch's cache refers to it.
A dry run over the references avoids both. Sums of cache bytes by tenant and node refuse the hopeless requests without visiting a key.

The plan keeps strict order of use: it also evicts the older keys whose nodes the request does not end up using. Evicting only on the chosen nodes would visit the same
old keys again for every request, and the order would depend on placement. The exception is the growth of a volume, whose three nodes are fixed. In a fleet of
1,000 nodes, strict order would evict about 300 times what it needs.

## What a share is

| Option | Why not |
|---|---|
| In proportion to the quotas | A tenant with an unlimited quota at 90% of the fleet is less "above its share" than a small tenant at 95% of its small quota, so the small one would lose its keys first. |
| The fleet divided by all tenants | With 10,000 mostly idle tenants, every share is tiny, and nobody is protected. |
| Equal among the tenants with volumes (chosen) | |

With equal shares, "furthest above its share" is "largest", which one ordered index answers. Fragmentation can fill a fleet while every tenant is below its share, so a
tenant may also evict from one that will still have more.

## What went wrong first

- **Concurrent requests evicted beyond their quota.** The quota is taken only at placement, so each of 20 waiting creations fitted it, and each evicted for itself. Claims now
  count against the quota. This was found by reading the traces of random runs, not by a test.
- **After `recover-root`, a replaced version stayed for good,** because only an operator deletes a sealed volume of an earlier epoch. It counted against the quota and had no key to evict. Such volumes
  are now evicted first, once the inventory is complete. That is as safe as the operator's deletion, which waits for the same condition: the rule exists for clones on nodes that have not reported. That was wrong for the deleted parent of a named clone, which [is no longer evicted](../bugs/replaced-tests-of-0.4.0.md#eviction-after-a-recovery).
- **A root failover right after a publication evicted three keys instead of one,** once in a system test on a loaded machine. Only the old leader's memory knew that the version was about to shrink, so the new
  leader counted its full size. The wait now follows from the stored record.
- **`status` ranked a nearly empty key first,** once under load. Its version had just been published, and still reserved the size of its clone. Until it shrinks, a version is now ranked by its reported pages.
- **Random runs failed 8 of 2,000 seeds** with a missing key. Their 32 MiB nodes were really full, which the traces of three seeds confirmed, and the model did not know evictions. It now learns of each one, and a quarter of the
  seeds change a quota to force them.
- **`status` and an alert called a fleet full of caches a problem.** Both now subtract the caches.

## Open

A fleet that caches keep full places a volume wherever evictions free space, so more volumes span cells than in a fleet with room. That is not measured.
