#!/bin/bash
# Usage: run_fuzzers.sh BUILD_DIRECTORY SECONDS JOB_COUNT
# Runs every fuzzer, and fails if one does. Each keeps its corpus, its log and any failing input in
# BUILD_DIRECTORY/fuzz/<name>, so the next run continues from there.
set -euo pipefail

run_fuzzer() {
  local name directory
  name=$(basename "$1")
  directory=$build_directory/fuzz/$name
  mkdir -p "$directory/corpus"
  if "$1" -max_total_time="$seconds" -timeout=60 -len_control=10 -artifact_prefix="$directory/" \
    "$directory/corpus" >"$directory/log" 2>&1; then
    echo "$name: $(grep -w DONE "$directory/log")"
  else
    tail -n 60 "$directory/log"
    echo "$name failed; see $directory/log"
    return 1
  fi
}

export build_directory=$1 seconds=$2
export -f run_fuzzer
# shellcheck disable=SC2016
printf '%s\0' "$build_directory"/tests/*_fuzzer | xargs -0 -P "$3" -n 1 bash -c 'run_fuzzer "$0"'
