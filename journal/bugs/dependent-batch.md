# A dependent batch was applied after the refusal of its predecessor

**Found by.** An independent, model-run test of the connectors.

**Symptom.** A batch with `depends_on_previous` was submitted before the callback of its predecessor reported `no_space`, and was
applied.

**Cause.** The library runs callbacks without its lock, and can defer them. The session had already dropped the predecessor, so it
sent the batch without the flag.

**Fix.** The thread-safe attachment counts a write as in flight until its callback has returned, except for what that callback
submits. Another thread cannot know that a callback has started, so the doubt is resolved towards a refusal.

**Test.** `DependentBatch.*` in `tests/library`.
