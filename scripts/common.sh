# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

# Lets clones in different directories share compiler results.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

# Usage: get_job_count CORES_PER_JOB MIB_PER_JOB
# Prints the number of parallel jobs that fit in the cores and the available memory, at least 1.
get_job_count() {
  local core_limit=$(($(nproc) / $1))
  local memory_limit=$(($(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo) / 1024 / $2))
  local job_count=$((core_limit < memory_limit ? core_limit : memory_limit))
  echo $((job_count > 1 ? job_count : 1))
}

# Usage: configure_preset PRESET BUILD_TESTING
# Parsing library headers dominates the time of the compiler and of clang-tidy, so this is a unity build.
# Names in anonymous namespaces must therefore be unique within a target.
configure_preset() {
  cmake --preset "$1" -DBUILD_TESTING="$2" -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=12 \
    --log-level=WARNING >/dev/null
}

# Usage: build_preset PRESET TARGET...
build_preset() {
  ninja -C "build/$1" -j "$(get_job_count 1 1000)" "${@:2}"
}

# Usage: build_protocol_headers PRESET
build_protocol_headers() {
  local schemas=(proto/*.proto)
  schemas=("${schemas[@]%.proto}")
  build_preset "$1" "${schemas[@]/#proto\//proto_}" >/dev/null
}

# Usage: run_as_root COMMAND...
# Mounts need root to raise the kernel's limit on the FUSE request size.
run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}
