# Steps, the GitHub Action and the recipes

This feature was removed before its release. The Git history has its code and documentation.

## The problem

ramvol worked only where one command wrapped the whole job. A first try with real tools met three traps: a cached cargo `target` ran an older commit's binary, two jobs shared one
sccache server, and `git clean` failed on a mount point. `mount` and `unmount` also reported neither the restored key nor the publication.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How does `unmount` get the report? | Extend the one result message; send a second | A second message. The `unmount` of 0.3.0 reads only the first, and a mount of 0.3.0 closes the socket after it |
| How does the post step learn the job's status? | `post-if: success()`; two actions; an input whose default is `job.status` | The input. `post-if: success()` would leave the mount after a failure. The runner's source (`ActionRunner.cs`, `StepsRunner.cs`) evaluates defaults for each stage, and updates the status at a failure or cancellation. Any value other than those expected publishes nothing |
| When does the main step store its state? | Before the mount; after it | After it. Otherwise the post step of a job that got `busy` would unmount another runner's directory. The step ignores SIGINT and SIGTERM instead, so a cancellation cannot come between the two |
| Mounts that a runner's shutdown leaves | Always unmount first; never | Only inside `RUNNER_TEMP` and the workspace, and not if this job made the mount. A shared path such as `~/.npm` can be in use by another runner |
| Restore keys | Every one a prefix, as in `actions/cache`; only with `*` | Only with `*`. The fallback `ccache/main` would otherwise select the cache of a branch `main-experiment` |
| GitLab's publication | `after_script` with `CI_JOB_STATUS`; the end of `script` | The end of `script`, since the exit code of `after_script` is ignored |
| Buildkite | A plugin with hooks; `ramvol run` | `ramvol run`. A step is one script there, and `run` also knows about killed writers |
| cargo's stale `target` | `touch` the sources; backdate `target`; `cargo clean -p` for each package without a source | The last. `touch` fails if the publisher's clock was ahead, and backdating changes every file of the cache and relies on cargo's internals. The first two were not built |
| sccache's server | A port from the job's id; a Unix socket | The socket. Ports collide, and any local user can connect to one. An explicit `--start-server` makes an old sccache, which ignores the variable, fail instead of sharing |

## Evidence

Each trap's test was run against a recipe without its precaution:

| Removed | Result |
|---|---|
| `cargo clean -p` | The job printed a version of the other commit, with three of the four agents. It passed under `act`, which copies the checkout for each job |
| The socket and `--start-server` | One key got the entries of both jobs. In GitLab's recipe the second job stopped the first one's server, which the test noticed only after it also checked each server's counts |
| Mounts outside the checkout | `git clean` exited with 1, with all four agents |
| The action's check of `job-status` | Failed and cancelled jobs published, also under `act` |
| Its signal handlers, its second `unmount` after `busy`, its discarding of abandoned mounts | A mount stayed, or the next job failed |

`act` 0.2.87 ran the workflow on the host, in a network namespace with only loopback. Neither Debian 12 nor conda-forge had `gitlab-runner` or `buildkite-agent`, so the tests
interpret those two files themselves, and would not notice a key that the real system rejects.

A wrong guess: a staged output has two entries in the mount table, so the first tests miscounted the mounts.
