# A .gitlab-ci.yml for shell executors that have `ramvol` and RAMVOL_CONFIG. See docs/pipelines.md.
#
# The last commands of `script` publish, because they run only after a success, and because GitLab
# ignores a failure of `after_script`.
variables:
  # Beside the checkout, because `git clean` fails on a mount point in it. One job uses it at a time.
  MOUNTS: ${CI_PROJECT_DIR}.ramvol
  # On the default port, all jobs of a machine would use the server and cache of the first.
  SCCACHE_SERVER_UDS: ${CI_PROJECT_DIR}.ramvol/sccache.sock

default:
  # A job that times out skips `after_script`, so the next job discards its mounts.
  before_script: &discard_mounts
    - mkdir -p "$MOUNTS"
    - sccache --stop-server >/dev/null 2>&1 || true
    - for path in "$MOUNTS"/*; do ramvol unmount "$path" 2>/dev/null || true; done
  after_script: *discard_mounts

build:
  script:
    - export CCACHE_DIR=$MOUNTS/ccache CCACHE_TEMPDIR=$MOUNTS/ccache-tmp
    - export CCACHE_BASEDIR=$PWD CCACHE_MAXSIZE=200M
    - keys=$CI_PROJECT_ID/ccache/$CI_COMMIT_REF_SLUG,$CI_PROJECT_ID/ccache/main
    - ramvol mount --cache "$keys" "$CCACHE_DIR" --merge --size 512MiB --detach
    - output=build-$CI_PIPELINE_ID
    - ramvol mount --output "$output" "$MOUNTS/output" --replace --size 256MiB --ttl 24h --detach
    - make CC="ccache cc"
    - tar -czf "$MOUNTS/output/app.tar.gz" app
    - ramvol unmount "$MOUNTS/output" --publish
    - ramvol unmount "$CCACHE_DIR" --publish || true  # A cache need not fail the job.

test:
  needs: [build]
  script:
    - mkdir -p "$MOUNTS/input"
    - ramvol mount "build-$CI_PIPELINE_ID" "$MOUNTS/input" --read-only --detach
    - tar -xzf "$MOUNTS/input/app.tar.gz"
    - ./app

rust:
  script:
    - export SCCACHE_DIR=$MOUNTS/sccache SCCACHE_CACHE_SIZE=200M SCCACHE_IDLE_TIMEOUT=0
    - export CARGO_TARGET_DIR=$MOUNTS/target RUSTC_WRAPPER=sccache CARGO_INCREMENTAL=0
    - keys=$CI_PROJECT_ID/sccache/$CI_COMMIT_REF_SLUG,$CI_PROJECT_ID/sccache/main
    - ramvol mount --cache "$keys" "$SCCACHE_DIR" --merge --size 512MiB --detach
    - keys=$CI_PROJECT_ID/target/$CI_COMMIT_REF_SLUG,$CI_PROJECT_ID/target/main
    - ramvol mount --cache "$keys" "$CARGO_TARGET_DIR" --size 1GiB --detach
    - sccache --start-server
    # cargo compares times, so it would take another commit's later build for this one's.
    - packages=$(cargo metadata --format-version 1)
    - cargo clean $(jq -r '.packages[] | select(.source == null) | "-p", .name' <<<"$packages")
    - cargo run
    - sccache --stop-server
    - ramvol unmount "$CARGO_TARGET_DIR" --publish || true
    - ramvol unmount "$SCCACHE_DIR" --publish || true
