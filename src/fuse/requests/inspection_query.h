#pragma once

#include <string>
#include <string_view>

#include "fs/file_inspection.h"

namespace gyrefs {

// The prefix of the query (see query.h) of `gyrefs inspect`. A decimal file offset follows.
constexpr std::string_view kInspectionAttributePrefix = "system.gyrefs.inspection.";

// Returns the JSON object that docs/commands.md describes.
std::string format_inspection(InodeId inode, const fs::FileInspection& inspection);

}  // namespace gyrefs
