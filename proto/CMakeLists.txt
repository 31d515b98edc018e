# Defines one library, proto_NAME, for each NAME.proto. Include it as "proto/NAME.pb.h".
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema ${schemas})
  get_filename_component(name ${schema} NAME_WE)
  add_custom_command(
    OUTPUT ${name}.pb.cc ${name}.pb.h
    COMMAND protobuf::protoc --cpp_out=lite:${CMAKE_BINARY_DIR} -I ${PROJECT_SOURCE_DIR} ${schema}
    DEPENDS ${schema})
  add_library(proto_${name} STATIC ${name}.pb.cc ${name}.pb.h)
  target_include_directories(proto_${name} SYSTEM PUBLIC ${CMAKE_BINARY_DIR})
  target_link_libraries(proto_${name} PUBLIC protobuf::libprotobuf-lite)
endforeach()

# fs.proto imports fs_format.proto.
target_link_libraries(proto_fs PUBLIC proto_fs_format)
# snapshot.proto imports fs.proto.
target_link_libraries(proto_snapshot PUBLIC proto_fs)
# quota.proto imports storage.proto.
target_link_libraries(proto_quota PUBLIC proto_storage)
# These import stamp.proto.
target_link_libraries(proto_block PUBLIC proto_stamp)
target_link_libraries(proto_cluster PUBLIC proto_stamp)
target_link_libraries(proto_rpc PUBLIC proto_stamp)
