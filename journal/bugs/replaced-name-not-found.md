# A name gave `not_found` while an output replaced it

**Found by** an independent, model-run tester.

**Symptom.** `volume export` failed with `not_found` in 115 of 2,808 runs while jobs replaced the output, although the name always had a volume.

**Cause.** A client looks the name up, and then sends its request to that volume. If the replacement falls between the two, the old volume refuses. Only `run` repeated the lookup, and only twice.
The library, `read`, `nbd`, the nbdkit plugin, `volume seal`, `volume update`, `volume verify` and `token create` had the same gap. `volume clone` did not, because the root resolves its parent.

**Fix.** After `not_found`, `ClientStack::find_replacement` looks the name up again, and the request is repeated if the name has another volume. No count limits that, since each repetition takes another replacement.
An export whose stream has begun cannot change its volume. If an unsealed volume is replaced under it, it gives `busy`, as it does after a write. `volume verify` also took the names of the nodes from the new volume, and now asks by id.

**Cost.** A request to a volume that was really deleted takes one more lookup.

**Test.** `test_replaced_names.py`.

A later tester's `volume update` still failed in 4 to 16% of its calls, because the root answered `invalid_argument` for a replaced volume, and only `not_found` starts the second lookup. It now answers `not_found`.
`volume verify` of an unsealed volume that is replaced meanwhile still reports its deleted replicas as silent.
