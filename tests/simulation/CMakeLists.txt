add_gyrefs_library(simulation gyrefs_fsck gyrefs_manager gyrefs_simulator)
add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE gyrefs_simulation)

if(GYREFS_SANITIZERS)
  add_test(NAME simulation COMMAND simulate --seeds 24)
  return()
endif()
add_test(NAME simulation COMMAND simulate --seeds 400)
add_test(NAME simulation_without_faults COMMAND simulate --seeds 50 --no-faults)
add_test(NAME simulation_is_deterministic COMMAND simulate --seed 1000 --seeds 20 --check-determinism)
add_test(NAME simulation_of_2000_nodes COMMAND simulate --forecast-nodes 2000)
foreach(bug release_dead_tokens_early skip_append_sequence skip_close_marker skip_fence skip_rebuild_gate
            skip_revoke_flush skip_silent_holder skip_sync skip_write_log_wait skip_write_replay
            skip_write_sequence space_ignore_snapshot space_skip_repair)
  add_test(NAME simulation_detects_${bug} COMMAND simulate --seeds 3000 --jobs 1 --injected-bug ${bug})
endforeach()
