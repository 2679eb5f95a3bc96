// A token holder sends arbitrary frames to three simulated nodes, between daemon crashes. No daemon
// may abort, diverge or leak a page, and the token gives no access beyond its volume and its quota.
#include <deque>

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "sim/cluster/raw_connection.h"
#include "sim/cluster/simulated_cluster.h"
#include "wire/batch.h"

namespace ramvol::sim {
namespace {

constexpr std::uint64_t kVolumeBytes = 64 * kKiB;
constexpr int kMaxStepCount = 64;
constexpr char kTokenHolderByte = 't';
constexpr char kOtherVolumeByte = 'o';

class TokenHolderRun {
 public:
  TokenHolderRun(FuzzReader& reader, VolumeKind kind, bool is_read_only)
      : reader_(reader),
        is_read_only_(is_read_only),
        volume_id_(cluster_.create_volume({.size_bytes = kVolumeBytes, .kind = kind}).value()) {
    // The overwrite leaves free pages with the other volume's bytes.
    RAMVOL_CHECK(other_writer_.write_bytes(0, other_contents_) &&
                 other_writer_.write_bytes(0, other_contents_));
    connect_to_nodes();
  }

  void run_step() {
    const std::uint8_t selector = reader_.read_byte();
    const std::size_t node_index = selector / 64 % 3;
    switch (selector % 8) {
      case 0:
        send_arbitrary_frame(connections_[node_index]);
        break;
      case 1:
        cluster_.advance_time(selector / 8 == 31 ? 10s : selector / 8 * 100us);
        break;
      case 2:
        cluster_.get_node(node_index).crash_daemon_at_store(reader_.read_byte());
        cluster_.advance_time(10ms);
        connect_to_nodes();
        break;
      case 3:
        send_lease_poll(node_index);
        break;
      default:
        send_request(node_index);
    }
  }

  void check_outcome() {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.crash_daemon_at_store(0);
    }
    cluster_.advance_time(20ms);
    RAMVOL_CHECK(other_writer_.read_bytes(0, other_contents_.size()) == other_contents_);
    RAMVOL_CHECK(other_writer_.write_bytes(0, "last") && cluster_.check_consistency());
  }

 private:
  void connect_to_nodes() {
    connections_.clear();
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      connections_.emplace_back(client_, node).response_observer =
          std::bind_front(&TokenHolderRun::check_response, this);
    }
  }

  void check_response(const ClientResponse& response, Bytes payload) const {
    RAMVOL_CHECK(to_string_view(payload).find(kOtherVolumeByte) == std::string_view::npos);
    RAMVOL_CHECK(response.used_bytes <= kVolumeBytes, "used_bytes={}", response.used_bytes);
    RAMVOL_CHECK(!is_read_only_ ||
                 (response.used_bytes == 0 && response.writer_term == WriterTerm{}));
    RAMVOL_CHECK(!response.has_flag(ClientResponse::kIsSealed));
  }

  void send_arbitrary_frame(RawConnection& connection) {
    const FrameType type{reader_.read_byte()};
    const std::string payload(reader_.read_byte(), kTokenHolderByte);
    connection.send_frame(
        type, std::string(to_string_view(reader_.read_bytes(reader_.read_byte()))), payload);
  }

  void send_lease_poll(std::size_t node_index) {
    const LeasePoll poll{
        .holder_id = reader_.read_number({1, 2}),
        .sequence = reader_.read_number({++poll_count_, 1}),
        .flags = reader_.read_byte(),
        .send_time = Time(Duration(reader_.read_number({0, INT64_MAX}))),
        .raft_term = RaftTerm{reader_.read_number({1})},
        .dropped_index = reader_.read_number({0, 4, INT64_MAX}),
        .followed_streams = {reader_.read_number({0}), reader_.read_number({0, INT64_MAX})}};
    BodyBuffer trailer;
    append_bytes(trailer, get_record_bytes(poll));
    append_bytes(trailer, reader_.read_bytes(reader_.read_byte() / 8));
    connections_[node_index].send_request(
        {.volume_id = volume_id_,
         .replica_id = ReplicaId{static_cast<std::uint32_t>(node_index + 1)},
         .type = RequestType::kPollLease},
        trailer, {});
  }

  // Gives a write its payload and the matching checksums, which the fuzzer could not guess.
  void send_request(std::size_t node_index) {
    ClientRequest request{
        .volume_id = VolumeId{reader_.read_number({get_value(volume_id_)})},
        .writer_term = WriterTerm{reader_.read_number({1})},
        .attachment_id = {.low = reader_.read_number({1})},
        .replica_id = ReplicaId{static_cast<std::uint32_t>(node_index + 1)},
        .type = static_cast<RequestType>(reader_.read_byte() % 13),
        .flags = reader_.read_byte(),
        .extent_count = static_cast<std::uint16_t>(reader_.read_number({0, kMaxBatchExtents}))};
    const bool is_write = request.type == RequestType::kWrite;
    request.argument = reader_.read_number({is_write ? ++write_count_ : 0, 0, INT64_MAX});
    BodyBuffer trailer;
    BodyBuffer checksums;
    std::string payload;
    for (std::size_t index = 0; index < std::min<std::size_t>(request.extent_count, 300); ++index) {
      const Extent extent = read_extent();
      append_bytes(trailer, get_record_bytes(extent));
      if (is_write && is_valid_extent(extent) && payload.size() + extent.length <= kMaxBatchBytes) {
        visit_pieces(extent, [&](const Piece& piece) {
          const std::string data(piece.length, kTokenHolderByte);
          append_bytes(checksums, get_record_bytes(compute_crc32c(to_bytes(data))));
          payload += data;
        });
      }
    }
    append_bytes(trailer, checksums);
    connections_[node_index].send_request(request, trailer, std::move(payload));
  }

  Extent read_extent() {
    constexpr std::uint64_t kDiscard = std::uint64_t{1} << 63;
    return {reader_.read_number({0}),
            reader_.read_number({0, kPageSize, 9 * kPageSize, kVolumeBytes, kMaxStreamBytes}),
            reader_.read_number({0, kPageSize, 7 * kPageSize, kVolumeBytes, kMaxBatchBytes,
                                 kDiscard + kPageSize, kDiscard + kMaxStreamBytes})};
  }

  FuzzReader& reader_;
  bool is_read_only_;
  SimulatedCluster cluster_{{}};
  VolumeId volume_id_;
  std::string other_contents_ = std::string(3 * kPageSize, kOtherVolumeByte);
  Attachment other_writer_ = cluster_.attach_writer(cluster_.create_volume().value()).value();
  SimulatedClient& client_ =
      cluster_.add_client({.principal = Principal::make_volume_holder(volume_id_, is_read_only_)});
  std::deque<RawConnection> connections_;
  std::uint64_t write_count_ = 0;
  std::uint64_t poll_count_ = 0;
};

}  // namespace
}  // namespace ramvol::sim

void ramvol::fuzz_input(Bytes input) {
  FuzzReader reader(input);
  const std::uint8_t selector = reader.read_byte();
  sim::TokenHolderRun run(reader, static_cast<VolumeKind>(selector % 2), selector / 64 == 3);
  for (int step = 0; step < sim::kMaxStepCount && !reader.is_empty(); ++step) {
    run.run_step();
  }
  run.check_outcome();
}
