#pragma once

#include "storage/entry_encoding.h"

// The stored form of the entries of a tree node. Neighbouring entries are similar, so each is stored as its
// difference from the previous one. See docs/internals/metadata-store.md.
namespace gyrefs::storage {

// Appends `entry`, which follows `previous`, to `bytes`. It takes less than entry.get_encoded_size().
void append_delta_entry(std::string& bytes, EntryView entry, EntryView previous);
// Appends the entries that `bytes` encodes to `output`, as append_entry does. The first one follows an empty
// entry. Returns false if `bytes` is malformed.
bool expand_delta_entries(std::string_view bytes, std::string& output);

}  // namespace gyrefs::storage
