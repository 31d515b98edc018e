#include "fuse/cache/mapping_scan.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <map>
#include <sstream>

#include "runtime/linux/descriptor_table.h"

namespace gyrefs::fuse {

Result<MappingScan> scan_process_mappings(const std::string& device, const MappingScan& previous,
                                          const CallerThread& observer) {
  MappingScan scan;
  ASSIGN_OR_RETURN(scan.process_ids, list_numbered_entries("/proc"));
  if (scan.process_ids == previous.process_ids) return previous;
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  char separator = 0;
  std::istringstream(device) >> major_number >> separator >> minor_number;
  const std::string device_field = fmt::format(" {:02x}:{:02x} ", major_number, minor_number);
  std::map<uint64_t, uint64_t> mapping_counts;
  for (const int process_id : scan.process_ids) {
    const std::string text = observer.get_other_thread(process_id).read_file("maps").value_or("");
    // Each line is "BEGIN-END PERMISSIONS OFFSET DEVICE INODE PATH".
    for (const absl::string_view line : absl::StrSplit(text, '\n')) {
      const size_t device_index = line.substr(0, line.find('/')).find(device_field);
      if (device_index == absl::string_view::npos) continue;
      uint64_t begin = 0;
      uint64_t end = 0;
      uint64_t inode = 0;
      std::istringstream(std::string(line)) >> std::hex >> begin >> separator >> end;
      std::istringstream(std::string(line.substr(device_index + device_field.size()))) >> inode;
      scan.mapped_size += end - begin;
      scan.max_mapping_count = std::max(scan.max_mapping_count, ++mapping_counts[inode]);
    }
  }
  return scan;
}

}  // namespace gyrefs::fuse
