#include "block/server/data_service.h"

#include "block/client/block_client.h"

namespace gyrefs::block {

DataService::DataService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
                         const DiskLayout& layout, MetadataStore& store, AccessControl& access)
    : environment_(environment),
      disk_(disk),
      layout_(layout),
      store_(store),
      access_(access),
      cache_(environment,
             {.capacity = environment.config.block_server_cache_size,
              .zero_copy_read_count = kZeroCopyReadCount},
             [this](uint64_t, Range range) { return read_from_disk(range); }),
      syncs_(environment, std::bind_front(&DataService::sync_disk, this)),
      service_(environment, server) {
  service_.add_method(this, &DataService::write_sectors);
  service_.add_method(this, &DataService::read_sectors);
}

Result<Range> DataService::get_byte_range(uint64_t first_sector, uint64_t sector_count) const {
  if (sector_count > BlockClient::kMaxRequestSectors ||
      !layout_.contains_data_sectors(first_sector, sector_count)) {
    return make_error(EINVAL, fmt::format("invalid request for {} sectors at {} in a data area of {} sectors",
                                          sector_count, first_sector, layout_.data_sector_count));
  }
  const uint64_t offset = layout_.data_offset + first_sector * kSectorSize;
  return Range{offset, offset + sector_count * kSectorSize};
}

Task<Result<proto::SectorsReply>> DataService::write_sectors(const proto::WriteSectorsRequest& request,
                                                             rpc::CallContext& context) {
  const TimePoint start_time = environment_.runtime.get_time();
  const uint64_t size = context.payload.size();
  if (size % kSectorSize != 0) {
    co_return make_error(EINVAL, fmt::format("payload size {} is not a multiple of the sector size", size));
  }
  CO_ASSIGN_OR_RETURN(const Range range, get_byte_range(request.first_sector(), size / kSectorSize));
  co_await access_.wait_for_lease(context.caller);
  SectorLog& sector_log = store_.get_sector_log();
  const bool is_logged = store_.can_log_sectors(size);
  Semaphore::Permit permit;
  if (!is_logged) {
    permit = co_await write_budget_.acquire(size);
    co_await sector_log.write_back_range(range);
  }
  CO_RETURN_IF_ERROR(access_.check_access(context.caller));
  // If the process pauses here, the write lands after the lease. No other client can reuse these sectors
  // before the next lease, and the fence table that precedes that lease waits for this write.
  const AccessControl::AcceptedWrite accepted_write(access_, context.caller);
  if (is_logged) {
    co_await sector_log.write(range.begin, std::move(context.payload));
    cache_.invalidate(0, range);
  } else {
    const Status status = co_await disk_.write(range.begin, std::move(context.payload));
    permit.reset();
    cache_.invalidate(0, range);
    if (!status.ok()) co_return status;
    CO_RETURN_IF_ERROR(co_await syncs_.submit());
  }
  CO_RETURN_IF_ERROR(access_.check_access(context.caller));
  served_write_bytes_ += size;
  write_latency_.record(environment_.runtime.get_time() - start_time);
  co_return proto::SectorsReply();
}

Task<Result<proto::SectorsReply>> DataService::read_sectors(const proto::ReadSectorsRequest& request,
                                                            rpc::CallContext& context) {
  const TimePoint start_time = environment_.runtime.get_time();
  CO_ASSIGN_OR_RETURN(const Range range, get_byte_range(request.first_sector(), request.sector_count()));
  co_await access_.wait_for_lease(context.caller);
  CO_RETURN_IF_ERROR(access_.check_access(context.caller));
  if (request.use_cache()) {
    CO_ASSIGN_OR_RETURN(context.reply_payload, co_await cache_.read(0, range));
    context.reply_payload_check = {PayloadCheck::Kind::kNone};
  } else {
    CO_ASSIGN_OR_RETURN(Buffer sectors, co_await read_from_disk(range));
    context.reply_payload = {std::move(sectors)};
  }
  served_read_bytes_ += range.get_length();
  read_latency_.record(environment_.runtime.get_time() - start_time);
  co_return proto::SectorsReply();
}

Task<Result<Buffer>> DataService::read_from_disk(Range range) {
  const Semaphore::Permit permit = co_await read_budget_.acquire(range.get_length());
  environment_.metrics.get_counter("data_area_read_bytes") += range.get_length();
  co_return co_await store_.get_sector_log().read(range.begin, range.get_length());
}

Task<Status> DataService::sync_disk(std::monostate, const Batcher<>::Batch&) {
  environment_.count_event("data_area_sync_count");
  co_return co_await disk_.sync();
}

}  // namespace gyrefs::block
