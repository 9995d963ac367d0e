#!/bin/bash
# Usage: sbatch sweep.sbatch SCENARIO --output DIRECTORY [other options of `orbitwarp sweep`]
# Starts an OrbitWarp cluster on the allocated machines, runs a sweep on it, and fetches each run
# into DIRECTORY. The working directory and `orbitwarp` must be on a shared file system.
#SBATCH --job-name=orbitwarp
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=8
#SBATCH --mem=16G
#SBATCH --time=1:00:00
# The cluster survives the failure of a machine, so the job must too.
#SBATCH --no-kill
set -euo pipefail

# Ends the newest background process, if any. From here on, SIGTERM cannot interrupt the cleanup.
stop_last_process() {
  trap '' TERM
  while kill "${!:-}" 2>/dev/null; do sleep 0.1; done
}

# Each node keeps its data on its own disk, since etcd needs fast syncs.
run_node() {
  trap 'trap "" TERM; exit 0' TERM
  data_directory=$(mktemp -d)
  trap 'stop_last_process; rm -rf "$data_directory"' EXIT
  orbitwarp node --name "$SLURMD_NODENAME" --data "$data_directory" --cores "$SLURM_CPUS_PER_TASK" &
  wait $!
}

stop_cluster() {
  stop_last_process
  # Repeated, since scancel has no effect before srun has started its tasks.
  while kill -0 "${srun_pid:-}" 2>/dev/null; do
    scancel --signal=TERM "$SLURM_JOB_ID.0" || true
    sleep 1
  done
  rm -rf "$cluster_directory"
}

trap 'trap "" TERM; exit 143' TERM
cluster_directory=$(mktemp -d "$PWD/orbitwarp-cluster.XXXXXX")
trap stop_cluster EXIT
# Jobs that share a machine need different ports.
port=$((10000 + SLURM_JOB_ID % 200 * 100))
hosts=$(scontrol show hostnames | paste -sd ,)
ORBITWARP_CLUSTER=$(orbitwarp cluster init --hosts "$hosts" --port "$port" --output "$cluster_directory")
export ORBITWARP_CLUSTER

srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --no-kill --kill-on-bad-exit=0 --wait=0 \
  --output=orbitwarp-nodes-%j.log bash -c "$(declare -f stop_last_process run_node); run_node" &
srun_pid=$!
# bash delays a trap until a foreground command ends, but not during `wait`.
orbitwarp sweep "$@" &
wait $!
