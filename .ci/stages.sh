#!/bin/bash
# Functions that run the stages of .ci/run concurrently, and report their output and their times.

log_directory=build/ci
stage_names=()
declare -A stage_pids
rm -rf "$log_directory"
mkdir -p "$log_directory"

# Usage: run_stage NAME COMMAND...
# Writes the row of the stage in the table of times, and prints its output in one piece.
run_stage() {
  local name=$1 start_s=$SECONDS exit_status=0 TIMEFORMAT='%0R %0U %0S' wall_s user_s system_s
  local path=$log_directory/$name
  flock "$log_directory" echo "=== $name started at $start_s s: ${*:2}"
  { time "${@:2}" >"$path.log" 2>&1 </dev/null || exit_status=$?; } 2>"$path.time"
  read -r wall_s user_s system_s < <(tail -n 1 "$path.time")
  print_row "$name" "$start_s" "$wall_s" $((user_s + system_s)) "$exit_status" >"$path.row"
  {
    flock 3
    echo "=== $name ended at $SECONDS s with exit status $exit_status"
    # Ninja prints a line for each file that it builds.
    sed -E '/^\[[0-9]+\/[0-9]+\] /d' "$path.log"
  } 3<"$log_directory"
  return "$exit_status"
}

print_row() {
  printf '%-16s %8s %8s %8s %12s\n' "$@"
}

# Usage: start_stage NAME PREREQUISITES COMMAND...
# Runs COMMAND in the background once the stages in the list PREREQUISITES have ended. It also runs
# if one of them has failed, so that one log shows all failures.
start_stage() {
  local prerequisite
  {
    # A background job would ignore Ctrl-C, and start its command later.
    trap 'exit 130' INT QUIT
    for prerequisite in $2; do
      tail --follow --sleep-interval=0.2 --pid="${stage_pids[$prerequisite]}" /dev/null
    done
    run_stage "$1" "${@:3}"
  } &
  stage_pids[$1]=$!
  stage_names+=("$1")
}

# Prints the table of times once all stages have ended. Fails if a stage has failed.
wait_for_stages() {
  local name failed_names=()
  for name in "${stage_names[@]}"; do
    wait "${stage_pids[$name]}" || failed_names+=("$name")
  done
  echo "=== All stages ended at $SECONDS s. cpu_s omits the daemons that tests start."
  print_row stage start_s wall_s cpu_s exit_status
  for name in "${stage_names[@]}"; do cat "$log_directory/$name.row"; done
  ((${#failed_names[@]} == 0)) && return
  echo "Failed stages: ${failed_names[*]}. Their output is above and in $log_directory." >&2
  return 1
}
