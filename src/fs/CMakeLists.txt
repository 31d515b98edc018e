add_gyrefs_library(fs gyrefs_space gyrefs_token proto_fs)
