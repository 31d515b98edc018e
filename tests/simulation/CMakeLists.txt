add_gyrefs_library(simulation switchable_fsck switchable_manager gyrefs_simulator)
add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE gyrefs_simulation)

if(GYREFS_SANITIZERS)
  add_test(NAME simulation COMMAND simulate --seeds 24)
  return()
endif()
add_test(NAME simulation COMMAND simulate --seeds 400)
add_test(NAME simulation_without_faults COMMAND simulate --seeds 50 --no-faults)
add_test(NAME simulation_with_delays COMMAND simulate --seed 5000 --seeds 150 --delays)
add_test(NAME simulation_with_timeouts COMMAND simulate --seed 6000 --seeds 150 --timeouts)
add_test(NAME simulation_with_timeouts_and_request_leases
         COMMAND simulate --seed 6500 --seeds 150 --timeouts --operation-timeout 1)
add_test(NAME simulation_is_deterministic COMMAND simulate --seed 1000 --seeds 20 --check-determinism)
add_test(NAME simulation_of_2000_nodes COMMAND simulate --forecast-nodes 2000)
add_test(NAME simulation_of_700_nodes_with_full_metadata COMMAND simulate --fill-nodes 700)
add_test(NAME simulation_of_a_full_file_system COMMAND simulate --seeds 12 --fill-and-delete)
add_test(NAME simulation_with_acls COMMAND simulate --seed 11000 --seeds 30 --acls --delays)
add_test(NAME simulation_with_a_spool COMMAND simulate --seed 12000 --seeds 100 --spool --lapses)
add_test(NAME simulation_with_quotas COMMAND simulate --seed 9500 --seeds 60 --quotas --delays)
add_test(NAME simulation_of_100_nodes_with_a_quota COMMAND simulate --quota-nodes 100)
add_test(NAME simulation_with_snapshots COMMAND simulate --seed 11000 --seeds 60 --snapshots --delays)
add_test(NAME simulation_with_snapshots_and_lapses
         COMMAND simulate --seed 11500 --seeds 30 --snapshots --lapses --timeouts)
add_test(NAME simulation_of_100_nodes_with_snapshots COMMAND simulate --snapshot-nodes 100)
add_test(NAME simulation_with_disk_changes COMMAND simulate --seed 7000 --seeds 40 --change-disks)
add_test(NAME simulation_with_idle_locks COMMAND simulate --seed 7500 --seeds 100 --idle-locks --delays)
add_test(NAME simulation_with_lapses COMMAND simulate --seed 10000 --seeds 100 --lapses --idle-locks)
add_test(NAME simulation_with_lapses_and_timeouts
         COMMAND simulate --seed 10500 --seeds 50 --lapses --timeouts --delays)
add_test(NAME simulation_with_default_timeouts
         COMMAND simulate --seed 13000 --seeds 200 --lapses --default-timeouts --idle-locks)
add_test(NAME simulation_with_invalidation_times
         COMMAND simulate --seed 14000 --seeds 60 --lapses --spool --invalidation-times)
add_test(NAME simulation_with_buffered_files COMMAND simulate --seed 11000 --seeds 60 --buffered --lapses --quotas)
add_test(NAME simulation_with_only_buffered_files COMMAND simulate --seed 11500 --seeds 30 --buffered --no-faults)
add_test(NAME simulation_with_wide_stripes COMMAND simulate --seed 8000 --seeds 24 --wide-stripes)
add_test(NAME simulation_with_full_disks_and_a_slow_disk
         COMMAND simulate --seed 9000 --seeds 12 --fill-metadata --lasting-slow-disk)
# These seeds have stalled in an earlier version.
add_test(NAME simulation_seed_14100841 COMMAND simulate --seeds 1 --seed 14100841 --delays)
add_test(NAME simulation_seed_19000608 COMMAND simulate --seeds 1 --seed 19000608)
add_test(NAME simulation_seed_19009127 COMMAND simulate --seeds 1 --seed 19009127)
add_test(NAME simulation_seed_19407074 COMMAND simulate --seeds 1 --seed 19407074 --wide-stripes)
add_test(NAME simulation_seed_72003039 COMMAND simulate --seeds 1 --seed 72003039 --lapses --idle-locks)
# The deletion of a snapshot of a project during its creation gave ENOTDIR.
add_test(NAME simulation_seed_71005914
         COMMAND simulate --seeds 1 --seed 71005914 --snapshots --lapses --timeouts)
foreach(guard dead_token_retention append_sequence close_marker fence rebuild_gate
            revoke_flush silent_holder disk_sync write_log_wait write_replay
            write_sequence kept_extents background_repair)
  add_test(NAME simulation_detects_${guard} COMMAND simulate --seeds 3000 --jobs 1 --disable-guard ${guard})
endforeach()
