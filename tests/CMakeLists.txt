add_subdirectory(simulator)
add_subdirectory(fixtures)
add_subdirectory(unit)
add_subdirectory(benchmark)
