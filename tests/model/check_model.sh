#!/bin/bash
# Usage: check_model.sh MODEL EXPECTED [-DMACRO[=VALUE]]...
# EXPECTED is "none" if an exhaustive search must find no violation, or else text of the assertion
# that Spin must report as violated.
set -euo pipefail
model=$(realpath "$1")
expected=$2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# A search that stops at the first violation takes less time than an optimized compilation.
optimization=-O0
[[ $expected != none ]] || optimization=-O2
spin "${@:3}" -a "$model"
gcc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=8192 -o pan pan.c
./pan -n -b -m2000000 -w24 | tee output.txt

if [[ $expected == none ]]; then
  grep -q 'errors: 0$' output.txt
  if grep -qE 'Search not completed|max search depth too small|out of memory' output.txt; then
    exit 1
  fi
else
  grep 'assertion violated' output.txt | grep -qF "$expected"
fi
