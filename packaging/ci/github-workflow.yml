# A workflow for self-hosted runners that have `ramvol` and RAMVOL_CONFIG. See docs/pipelines.md.
# Copy the directory github-action to .github/actions/ramvol in your repository.
#
# Every mount is in runner.temp, because `git clean` fails on a mount point in the checkout.
on: [push, pull_request]
jobs:
  build:
    runs-on: self-hosted
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/ramvol
        with:
          path: ${{ runner.temp }}/ccache
          key: ${{ github.repository }}/ccache/${{ github.ref }}
          restore-keys: ${{ github.repository }}/ccache/refs/heads/main
          merge: true
          size: 512MiB
      - uses: ./.github/actions/ramvol
        with:
          path: ${{ runner.temp }}/output
          output: build-${{ github.run_id }}
          replace: true
          size: 256MiB
          ttl: 24h
      - run: |
          export CCACHE_DIR=$RUNNER_TEMP/ccache CCACHE_TEMPDIR=$RUNNER_TEMP/ccache-tmp
          export CCACHE_BASEDIR=$PWD CCACHE_MAXSIZE=200M
          make CC="ccache cc"
          tar -czf "$RUNNER_TEMP/output/app.tar.gz" app

  test:
    needs: build
    runs-on: self-hosted
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/ramvol
        with:
          path: ${{ runner.temp }}/input
          volume: build-${{ github.run_id }}
      - run: |
          tar -xzf "$RUNNER_TEMP/input/app.tar.gz"
          ./app

  rust:
    runs-on: self-hosted
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/ramvol
        with:
          path: ${{ runner.temp }}/sccache
          key: ${{ github.repository }}/sccache/${{ github.ref }}
          restore-keys: ${{ github.repository }}/sccache/refs/heads/main
          merge: true
          size: 512MiB
      - uses: ./.github/actions/ramvol
        with:
          path: ${{ runner.temp }}/target
          key: ${{ github.repository }}/target/${{ github.ref }}
          restore-keys: ${{ github.repository }}/target/refs/heads/main
          size: 1GiB
      - run: |
          export SCCACHE_DIR=$RUNNER_TEMP/sccache SCCACHE_CACHE_SIZE=200M SCCACHE_IDLE_TIMEOUT=0
          # On the default port, all jobs of a machine would use the server and cache of the first.
          export SCCACHE_SERVER_UDS=$RUNNER_TEMP/sccache.sock
          sccache --start-server
          trap 'sccache --stop-server' EXIT
          export CARGO_TARGET_DIR=$RUNNER_TEMP/target RUSTC_WRAPPER=sccache CARGO_INCREMENTAL=0
          # cargo compares times, so it would take another commit's later build for this one's.
          packages=$(cargo metadata --format-version 1)
          cargo clean $(jq -r '.packages[] | select(.source == null) | "-p", .name' <<<"$packages")
          cargo run
