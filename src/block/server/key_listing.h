#pragma once

#include "block/server/metadata_store.h"

// Lists and digests of the keys and versions of a MetadataStore, over resident entries and pages alike.
namespace gyrefs::block {

// Returns the digest that `range` has had at one moment during the call.
Task<uint64_t> compute_digest(MetadataStore& store, BucketId bucket, KeyRange range);
// Lists `range` if it is small. Otherwise returns the digests of its parts.
Task<proto::ListReplicaReply> describe_range(MetadataStore& store, BucketId bucket, KeyRange range);
// Returns a bounded number of the keys of one replica set, from `first` on.
Task<proto::StorePage> list_keys(MetadataStore& store, StoreKey first);

}  // namespace gyrefs::block
