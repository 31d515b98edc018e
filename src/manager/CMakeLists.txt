add_gyrefs_library(manager gyrefs_fs)
