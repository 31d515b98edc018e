add_gyrefs_library(fuse gyrefs_fs)
