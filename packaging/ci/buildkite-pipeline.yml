# A .buildkite/pipeline.yml for agents that have `ramvol` and RAMVOL_CONFIG. See docs/pipelines.md.
#
# A step is one script, so `ramvol run` wraps it: that publishes after exit code 0, and unmounts in
# every case. The upload replaces each doubled dollar sign by a single one.
#
# The mounts are beside the checkout, because `git clean` fails on a mount point in it.
steps:
  - key: build
    command: |
      mounts=$$BUILDKITE_BUILD_CHECKOUT_PATH.ramvol
      branch=$$(printf %.64s "$$BUILDKITE_BRANCH" | tr -c 'A-Za-z0-9./' -)
      keys=$$BUILDKITE_PIPELINE_SLUG/ccache/$$branch,$$BUILDKITE_PIPELINE_SLUG/ccache/main
      export CCACHE_DIR=$$mounts/ccache CCACHE_TEMPDIR=$$mounts/ccache-tmp
      export CCACHE_BASEDIR=$$PWD CCACHE_MAXSIZE=200M OUTPUT=$$mounts/output
      run_build() {
        make CC="ccache cc"
        tar -czf "$$OUTPUT/app.tar.gz" app
      }
      export -f run_build
      ramvol run --cache "$$keys:$$CCACHE_DIR:merge,size=512MiB" \
        --output "build-$$BUILDKITE_BUILD_ID:$$OUTPUT:replace,size=256MiB,ttl=24h" -- bash -ec run_build

  - key: test
    depends_on: build
    command: |
      input=$$BUILDKITE_BUILD_CHECKOUT_PATH.ramvol/input
      ramvol run --volume "build-$$BUILDKITE_BUILD_ID:$$input:ro" -- tar -xzf "$$input/app.tar.gz"
      ./app

  - key: rust
    command: |
      mounts=$$BUILDKITE_BUILD_CHECKOUT_PATH.ramvol
      branch=$$(printf %.64s "$$BUILDKITE_BRANCH" | tr -c 'A-Za-z0-9./' -)
      prefix=$$BUILDKITE_PIPELINE_SLUG
      export SCCACHE_DIR=$$mounts/sccache SCCACHE_CACHE_SIZE=200M SCCACHE_IDLE_TIMEOUT=0
      # On the default port, all jobs of a machine would use the server and cache of the first.
      export SCCACHE_SERVER_UDS=$$mounts/sccache.sock
      export CARGO_TARGET_DIR=$$mounts/target RUSTC_WRAPPER=sccache CARGO_INCREMENTAL=0
      run_build() {
        sccache --start-server
        # cargo compares times, so it would take another commit's later build for this one's.
        packages=$$(cargo metadata --format-version 1)
        cargo clean $$(jq -r '.packages[] | select(.source == null) | "-p", .name' <<<"$$packages")
        cargo run
        sccache --stop-server
      }
      export -f run_build
      ramvol run --cache "$$prefix/sccache/$$branch,$$prefix/sccache/main:$$SCCACHE_DIR:merge,size=512MiB" \
        --cache "$$prefix/target/$$branch,$$prefix/target/main:$$CARGO_TARGET_DIR:size=1GiB" -- bash -ec run_build
