#include "backup/volume_pages.h"

#include <array>

#include "base/check.h"
#include "base/error.h"

namespace ramvol {
namespace {

// Takes the place of a salvage's target, which gets each page as one write.
class PageSink : public VolumeIo {
 public:
  explicit PageSink(const PageVisitor& visit_page) : visit_page_(visit_page) {}

  [[nodiscard]] AttachmentInfo get_info() const override { return {}; }
  [[nodiscard]] Result<void> check_attachment() override { return {}; }

  void write_async(WriteBatch batch, Callback<WriteResult> callback) override {
    Result<void> result;
    for (const auto& [extent, data] : batch.get_operations()) {
      RAMVOL_CHECK(extent.length == kPageSize, "length={}", extent.length);
      if (result) {
        result = visit_page_({extent.stream_id, extent.offset / kPageSize}, {data, kPageSize});
      }
    }
    callback(result.map([] { return WriteResult(); }));
  }
  void read_async(ReadRequest /*request*/, Callback<ReadResult> /*callback*/) override {
    RAMVOL_CHECK(false, "a salvage does not read its target");
  }
  void release_async(Callback<void> callback) override { callback({}); }

 private:
  const PageVisitor& visit_page_;
};

tl::unexpected<Error> make_concurrent_write_error() {
  return make_error(ErrorCode::kBusy, "it was written during the copy; stop its writer");
}

}  // namespace

// One replica is copied without a quorum. A linearizable read then shows that no write has followed
// the state which that replica had at the start.
Result<bool> read_volume_pages(ClientStack& stack, const VolumeRoute& route, bool is_sealed,
                               const PageVisitor& visit_page) {
  const auto copy = stack.wait_for_result<SalvageResult>([&](const auto& callback) {
    stack.get_data_client().salvage_volume(route, is_sealed, std::make_shared<PageSink>(visit_page),
                                           callback);
  });
  if (!copy) {
    const ErrorCode code = copy.error().code;
    if (code == ErrorCode::kLost || code == ErrorCode::kNoQuorum) {
      return make_error(route.is_lost ? ErrorCode::kLost : code,
                        "no complete replica of {} answers", route.name);
    }
    return code == ErrorCode::kBusy ? make_concurrent_write_error() : tl::unexpected(copy.error());
  }
  if (!copy->corrupt_keys.empty()) {
    return make_error(ErrorCode::kLost, "no replica has an intact page at stream_id={} offset={}",
                      copy->corrupt_keys.front().stream_id,
                      copy->corrupt_keys.front().page_number * kPageSize);
  }
  if (is_sealed) {
    return true;
  }
  const auto reader = stack.wait_for_attachment({.route = route}, [] { return false; });
  RAMVOL_RETURN_IF_ERROR(reader);
  const auto state = stack.wait_for_result<ReadResult>([&](const auto& callback) {
    (*reader)->read_async({.unchanged_since_index = copy->log_index}, callback);
  });
  RAMVOL_RETURN_IF_ERROR(state);
  return state->is_unchanged ? Result<bool>(state->is_sealed) : make_concurrent_write_error();
}

Result<void> write_volume_pages(EventLoop& loop, VolumeIo& volume,
                                const std::function<Result<void>(const PageVisitor&)>& read_pages) {
  constexpr std::size_t kMaxBatchesInFlight = 12;
  std::size_t in_flight_count = 0;
  Result<void> write_result;
  WriteBatch batch;
  const auto send_batch = [&](std::size_t max_in_flight_count) {
    if (!batch.get_operations().empty() && write_result) {
      ++in_flight_count;
      volume.write_async(std::exchange(batch, {}), [&](const Result<WriteResult>& result) {
        --in_flight_count;
        write_result = write_result.and_then([&] { return result.map([](const WriteResult&) {}); });
      });
    }
    loop.request_poll();
    loop.run_once(0s);
    while (in_flight_count > max_in_flight_count) {
      loop.run_once();
    }
    return write_result;
  };
  const Result<void> result = read_pages([&](PageKey key, Bytes data) {
    // A new clone has this page already, so a shorter write would keep a part of it.
    if (key == kFirstPageKey && volume.get_info().kind == VolumeKind::kFiles) {
      std::array<std::byte, kPageSize> page{};
      std::ranges::copy(data, page.begin());
      batch.add_write(key.stream_id, 0, page);
    } else {
      batch.add_write(key.stream_id, key.page_number * kPageSize, data);
    }
    return batch.get_operations().size() < kMaxBatchExtents ? Result<void>()
                                                            : send_batch(kMaxBatchesInFlight);
  });
  const Result<void> final_result = send_batch(/*max_in_flight_count=*/0);
  return result ? final_result : result;
}

bool is_transient_copy_error(const Error& error) {
  constexpr std::array kCodes = {ErrorCode::kNoQuorum, ErrorCode::kUnknownOutcome,
                                 ErrorCode::kExpired,  ErrorCode::kBusy,
                                 ErrorCode::kLost,     ErrorCode::kNotFound};
  return std::ranges::find(kCodes, error.code) != kCodes.end();
}

}  // namespace ramvol
