#include "fuse/lock_filter/local_lock_filter.h"

#include <absl/cleanup/cleanup.h>
#include <bpf/bpf.h>
#include <bpf/btf.h>
#include <fcntl.h>
#include <spdlog/fmt/fmt.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstring>
#include <fstream>
#include <optional>

namespace gyrefs::fuse {
namespace {

// F_SETDELEG of Linux 6.19.
constexpr int kSetDelegationCommand = 1040;
constexpr std::array<char, 8> kMountSubtype{"gyrefs"};

// Byte offsets in the structures of the running kernel.
struct KernelOffsets {
  int16_t file_inode = 0;
  int16_t inode_mode = 0;
  int16_t inode_superblock = 0;
  int16_t superblock_subtype = 0;
};

// Assembles a program for a hook whose arguments are a file and a command.
class FilterProgram {
 public:
  static constexpr uint8_t kInode = BPF_REG_6;
  static constexpr uint8_t kCommand = BPF_REG_7;

  explicit FilterProgram(KernelOffsets offsets) : offsets_(offsets) {
    add_load(BPF_DW, kCommand, BPF_REG_1, sizeof(uint64_t));
    add_load(BPF_DW, kInode, BPF_REG_1, 0);
    add_load(BPF_DW, kInode, kInode, offsets.file_inode);
  }

  // Allows the call if the low 32 bits of the register `left` and `right` satisfy `comparison`.
  void allow_if(uint8_t comparison, uint8_t left, int32_t right) {
    allow_jump_indexes_.push_back(instructions_.size());
    add_instruction(BPF_JMP32 | comparison, left, 0, 0, right);
  }

  void allow_unless_command_is(int32_t first_command, int32_t second_command) {
    add_instruction(BPF_JMP32 | BPF_JEQ, kCommand, 0, 1, first_command);
    allow_if(BPF_JNE, kCommand, second_command);
  }

  void allow_regular_files() {
    add_load(BPF_H, BPF_REG_1, kInode, offsets_.inode_mode);
    add_arithmetic(BPF_AND, BPF_REG_1, S_IFMT);
    allow_if(BPF_JEQ, BPF_REG_1, S_IFREG);
  }

  // Ends the program. The calls that it has not allowed fail with `error_number` on GyreFS.
  std::vector<bpf_insn> finish_program(int error_number) {
    allow_other_file_systems();
    add_return(-error_number);
    for (const size_t index : allow_jump_indexes_) {
      instructions_[index].off = static_cast<int16_t>(instructions_.size() - index - 1);
    }
    add_return(0);
    return instructions_;
  }

 private:
  // Copies the subtype to the stack. The copy fails for the null pointer of a file system without one.
  void allow_other_file_systems() {
    constexpr int16_t kStackOffset = -static_cast<int16_t>(kMountSubtype.size());
    add_instruction(BPF_ST | BPF_MEM | BPF_DW, BPF_REG_10, 0, kStackOffset, 0);
    add_instruction(BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_1, BPF_REG_10, 0, 0);
    add_arithmetic(BPF_ADD, BPF_REG_1, kStackOffset);
    add_arithmetic(BPF_MOV, BPF_REG_2, kMountSubtype.size());
    add_load(BPF_DW, BPF_REG_3, kInode, offsets_.inode_superblock);
    add_load(BPF_DW, BPF_REG_3, BPF_REG_3, offsets_.superblock_subtype);
    add_instruction(BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_probe_read_kernel_str);
    int16_t offset = kStackOffset;
    for (const int32_t expected_word : std::bit_cast<std::array<int32_t, 2>>(kMountSubtype)) {
      add_load(BPF_W, BPF_REG_1, BPF_REG_10, offset);
      allow_if(BPF_JNE, BPF_REG_1, expected_word);
      offset += sizeof(expected_word);
    }
  }

  void add_instruction(uint8_t code, uint8_t target, uint8_t source, int16_t offset, int32_t constant) {
    instructions_.push_back(
        {.code = code, .dst_reg = target, .src_reg = source, .off = offset, .imm = constant});
  }
  void add_load(uint8_t width, uint8_t target, uint8_t base, int16_t offset) {
    add_instruction(BPF_LDX | BPF_MEM | width, target, base, offset, 0);
  }
  void add_arithmetic(uint8_t operation, uint8_t target, int32_t constant) {
    add_instruction(BPF_ALU64 | operation, target, 0, 0, constant);
  }
  void add_return(int32_t value) {
    add_arithmetic(BPF_MOV, BPF_REG_0, value);
    add_instruction(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
  }

  KernelOffsets offsets_;
  std::vector<bpf_insn> instructions_;
  std::vector<size_t> allow_jump_indexes_;
};

struct FilterHook {
  // Mounts share a program by its name, so a changed program needs a new one. At most 15 characters.
  const char* program_name;
  const char* function_name;
  void (*add_conditions)(FilterProgram&);
  int error_number;
};

// file_lock sees leases too, but cannot tell them from the locks that the kernel forwards.
constexpr std::array kFilterHooks{
    FilterHook{
        "gyrefs_lease_1", "bpf_lsm_file_fcntl",
        [](FilterProgram& program) { program.allow_unless_command_is(F_SETLEASE, kSetDelegationCommand); },
        EINVAL},
    FilterHook{"gyrefs_lock_1", "bpf_lsm_file_lock",
               [](FilterProgram& program) {
                 program.allow_regular_files();
                 program.allow_if(BPF_JEQ, FilterProgram::kCommand, F_UNLCK);
               },
               ENOLCK}};

// `result` is that of a libbpf function: a negative errno value on failure.
Result<int> check_bpf_result(int result, std::string_view action) {
  if (result >= 0) return result;
  return make_error(-result, fmt::format("cannot {}: {}", action, std::strerror(-result)));
}

Result<int16_t> find_member_offset(const btf& types, const char* structure_name, std::string_view name) {
  ASSIGN_OR_RETURN(const int id,
                   check_bpf_result(btf__find_by_name_kind(&types, structure_name, BTF_KIND_STRUCT),
                                    fmt::format("find the kernel's struct {}", structure_name)));
  const btf_type* const structure = btf__type_by_id(&types, id);
  for (uint32_t index = 0; index < btf_vlen(structure); ++index) {
    if (btf__name_by_offset(&types, btf_members(structure)[index].name_off) == name) {
      return static_cast<int16_t>(btf_member_bit_offset(structure, index) / CHAR_BIT);
    }
  }
  return make_error(ENOENT, fmt::format("the kernel's struct {} has no member {}", structure_name, name));
}

Result<KernelOffsets> find_kernel_offsets(const btf& types) {
  KernelOffsets offsets;
  ASSIGN_OR_RETURN(offsets.file_inode, find_member_offset(types, "file", "f_inode"));
  ASSIGN_OR_RETURN(offsets.inode_mode, find_member_offset(types, "inode", "i_mode"));
  ASSIGN_OR_RETURN(offsets.inode_superblock, find_member_offset(types, "inode", "i_sb"));
  ASSIGN_OR_RETURN(offsets.superblock_subtype, find_member_offset(types, "super_block", "s_subtype"));
  return offsets;
}

// Returns the descriptor of a new link.
Result<int> attach_filter_program(const FilterHook& hook) {
  const std::unique_ptr<btf, decltype(&btf__free)> types(btf__parse_raw("/sys/kernel/btf/vmlinux"),
                                                         &btf__free);
  if (types == nullptr) return check_bpf_result(-errno, "read /sys/kernel/btf/vmlinux");
  ASSIGN_OR_RETURN(const KernelOffsets offsets, find_kernel_offsets(*types));
  FilterProgram program(offsets);
  hook.add_conditions(program);
  const std::vector<bpf_insn> instructions = program.finish_program(hook.error_number);

  bpf_prog_load_opts options{.sz = sizeof(options), .expected_attach_type = BPF_LSM_MAC};
  ASSIGN_OR_RETURN(options.attach_btf_id,
                   check_bpf_result(btf__find_by_name_kind(types.get(), hook.function_name, BTF_KIND_FUNC),
                                    fmt::format("find the kernel function {}", hook.function_name)));
  // The kernel accepts a program for a security hook only with a license that is compatible with the GPL.
  ASSIGN_OR_RETURN(const int descriptor,
                   check_bpf_result(bpf_prog_load(BPF_PROG_TYPE_LSM, hook.program_name, "Dual MIT/GPL",
                                                  instructions.data(), instructions.size(), &options),
                                    fmt::format("load the BPF program {}", hook.program_name)));
  const absl::Cleanup close_program = [descriptor] { close(descriptor); };
  return check_bpf_result(bpf_raw_tracepoint_open(nullptr, descriptor),
                          fmt::format("attach the BPF program {}", hook.program_name));
}

// Returns zeros if `descriptor` is invalid.
template <typename Information>
Information get_bpf_information(int descriptor) {
  Information information{};
  uint32_t size = sizeof(information);
  bpf_obj_get_info_by_fd(descriptor, &information, &size);
  return information;
}

// Returns a descriptor of the oldest link that attaches the program of `hook`.
std::optional<int> open_existing_link(const FilterHook& hook) {
  for (uint32_t id = 0; bpf_link_get_next_id(id, &id) == 0;) {
    const int link = bpf_link_get_fd_by_id(id);
    if (link < 0) continue;
    const int program = bpf_prog_get_fd_by_id(get_bpf_information<bpf_link_info>(link).prog_id);
    const auto information = get_bpf_information<bpf_prog_info>(program);
    if (program >= 0) close(program);
    if (information.type == BPF_PROG_TYPE_LSM && std::strcmp(information.name, hook.program_name) == 0) {
      return link;
    }
    close(link);
  }
  return std::nullopt;
}

// Mounts that start together may each attach a program. All then keep the oldest one.
Result<int> open_shared_link(const FilterHook& hook) {
  if (const std::optional<int> link = open_existing_link(hook)) return *link;
  Result<int> own_link = attach_filter_program(hook);
  const std::optional<int> oldest_link = open_existing_link(hook);
  if (!oldest_link) return own_link;
  if (own_link.ok()) close(*own_link);
  return *oldest_link;
}

}  // namespace

Result<std::unique_ptr<LocalLockFilter>> LocalLockFilter::create() {
  // A kernel that has the module but has not enabled it attaches the programs, and never runs them.
  if (std::string modules;
      std::ifstream("/sys/kernel/security/lsm") >> modules && modules.find("bpf") == std::string::npos) {
    return make_error(EOPNOTSUPP, fmt::format("the kernel parameter lsm={} lacks bpf", modules));
  }
  auto filter = std::make_unique<LocalLockFilter>();
  for (const FilterHook& hook : kFilterHooks) {
    ASSIGN_OR_RETURN(const int link, open_shared_link(hook));
    filter->link_descriptors_.push_back(link);
  }
  return filter;
}

LocalLockFilter::~LocalLockFilter() {
  for (const int descriptor : link_descriptors_) close(descriptor);
}

}  // namespace gyrefs::fuse
