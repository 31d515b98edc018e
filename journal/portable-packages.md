# Portable packages

## Problem

The executable needed about 50 shared libraries in the versions of Debian 12, and its glibc. It ran on no other distribution.

## Options

| Option | Verdict |
|---|---|
| A build on each distribution | RHEL 8 has neither the compiler nor most of the libraries. |
| A static executable from Debian's archives | Debian has none of ISA-L, spdlog and fmt, and a static glibc cannot use the host's name services. |
| Bundling Debian's shared libraries | They need a newer glibc. |
| Debian's clang with conda-forge's glibc 2.28 sysroot and libraries, bundled in `/usr/lib/gyrefs` | Chosen. The packages have 6 MB. |

libfuse is bundled too, because its soname differs between Debian 12 and 13. As a shared library it stays replaceable, as the LGPL requires.

## Failures

| Symptom | Cause |
|---|---|
| `gyrefs cluster up` crashed in `free` on Debian 13, after a whole forecast cycle had passed on Debian 11. | conda-forge's jemalloc 5.3.0 exports `__aligned_alloc` in place of `aligned_alloc`, so it freed Asio's blocks from glibc's allocator. Debian's static jemalloc replaced it. `objdump` cannot show such a fault, which is why `scripts/check-package` runs a cluster on several distributions. |
| `fmt/ranges.h` did not compile. | conda-forge's spdlog 1.10 contains its own fmt 8. Version 1.11 uses the external one. |
| libfuse would run `fusermount3` from the build directory. | conda writes its prefix into the library. That one package is installed for the prefix `/usr`. For all packages, that broke the CMake files of Boost and Abseil. |
| conda-forge has no libbpf. | Debian's static library links against glibc 2.28, where `libc_nonshared.a` has `fstat`. |
