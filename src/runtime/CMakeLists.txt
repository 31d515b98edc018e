add_gyrefs_library(runtime gyrefs_base Threads::Threads)
