#!/bin/bash
# Times the MPI-IO checkpoint of examples/weather: 8 ranks on the mounts DIRECTORY/mnt/0 to 3 of any file system.
# Usage: bench/mpi_checkpoint.sh DIRECTORY [HINT...]
set -euo pipefail
directory=$1
shift
program=$(mktemp)
trap 'rm -rf "$program" "$directory/mnt/0/weather"' EXIT
mpicc -O2 -o "$program" "$(dirname "$0")/../examples/weather/weather.c" -lm
mkdir "$directory/mnt/0/weather"
contexts=()
for index in 0 1 2 3; do
  contexts+=(: -n 2 --wdir "$directory/mnt/$index/weather" "$program" 4096 3 1 "$@")
done
mpirun --allow-run-as-root --oversubscribe --bind-to none --mca plm isolated --mca pml ob1 --mca btl self,vader \
  --mca mpi_yield_when_idle 1 --mca io romio321 "${contexts[@]:1}" </dev/null
