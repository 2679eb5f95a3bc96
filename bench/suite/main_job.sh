#!/bin/bash
# One half of the main job: main_job.sh write|read NAME DIRECTORY [PREFIX...]
# PREFIX mounts DIRECTORY and runs the tools. A line on stdin starts the job, and a second one the
# writer's tools. Each event is one line on stdout. The environment has the other parameters.
set -euo pipefail
step=$1 name=$2 directory=$3
shift 3

report_event() {
  echo "$name $1 $EPOCHREALTIME ${2:-}"
}

report_exit() {
  times >"$directory.total_times"
  report_event "$step-exit" "$1"
}

write_artifact() {
  cd "$directory"
  tar -xf "$TREE_ARCHIVE"
  if [[ -d $directory.cache/tree ]]; then
    diff -rq tree "$directory.cache/tree" >&2
  elif [[ -d $directory.cache ]]; then
    cp -r tree "$directory.cache/tree"
  fi
  echo "$name" >name
  tar -czf artifact.partial --sort=name name tree
  mv artifact.partial artifact
}

verify_artifact() {
  local digest
  digest=$(tar -xzOf "$directory/artifact" | sha256sum)
  if [[ $digest != "$EXPECTED_DIGEST  -" ]]; then
    echo "wrong artifact: digest=$digest, expected=$EXPECTED_DIGEST" >&2
    exit 1
  fi
}

case $step in
  write | read)
    trap 'report_exit $?' EXIT
    read -r
    report_event "$step-launch"
    "$@" bash "$0" "$step-tools" "$name" "$directory"
    report_event "$step-unmount"
    if [[ $step == read && $# -gt 0 ]]; then
      "$1" volume delete "$name" >/dev/null
    fi
    ;;
  write-tools | read-tools)
    report_event "${step%-tools}-mount"
    if [[ $step == write-tools ]]; then
      read -r
      write_artifact
    else
      verify_artifact
    fi
    report_event "$step"
    times >"$directory.tool_times"
    ;;
esac
