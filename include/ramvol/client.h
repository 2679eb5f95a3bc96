// The C++ client. Every method is thread-safe. A background thread renews the attachments.
//
// A blocking call does its own network I/O, so it costs no thread switch. Callbacks run one at a
// time, on the background thread or on a thread that is inside a blocking call of the same Client.
// A callback must return quickly and must not throw. It may start asynchronous operations; a
// blocking call from a callback fails with kInvalidArgument. A Client does not survive fork().
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ramvol/error.h"
#include "ramvol/volume_io.h"

namespace ramvol {

struct ClientOptions {
  std::string config_path;  // Empty: the file that the environment variable RAMVOL_CONFIG names.
  std::string holder_name;  // Shown to other writers in kBusy. Empty: "<program>[<pid>]@<host>".
};

struct VolumeOptions {
  std::uint64_t size_bytes = std::uint64_t{2} << 30;
  VolumeKind kind = VolumeKind::kFiles;  // Use kBlock for data that is not written by a mount.
  std::string near_node;  // Gets one replica if it has space. Empty: local_node of the config file.
  std::chrono::nanoseconds ttl{};  // Deletes the volume this long after its last attachment ends.
};

enum class VolumeHealth : std::uint8_t { kHealthy = 0, kDegraded = 1, kUnavailable = 2, kLost = 3 };

struct ReplicaInfo {
  std::string node_name;
  std::string role;  // "leader", "follower" or "learner".
};

struct VolumeInfo {
  std::string name;
  VolumeKind kind = VolumeKind::kFiles;
  std::uint64_t size_bytes = 0;
  VolumeHealth state = VolumeHealth::kHealthy;
  std::string leader_node_name;  // Empty if no leader is known.
  std::vector<ReplicaInfo> replicas;
  std::uint64_t raft_term = 0;
  std::uint64_t writer_term = 0;
};

// With kLeasedRead, pages of a block volume that are read repeatedly come from memory, under a read
// lease. Reads stay linearizable if clocks run at about the same rate and count the pauses of the
// machine. Each write waits for this reader, once for up to 2 s if it ends without a release. The
// log_index of such a read can be that of an earlier one, if its extents have not changed since.
enum class AttachMode : std::uint8_t { kRead = 0, kWrite = 1, kLeasedRead = 2 };

struct AttachOptions {
  AttachMode mode = AttachMode::kRead;
  std::chrono::nanoseconds busy_timeout{};  // How long to wait for another writer before kBusy.
};

// One attached volume. Nothing is split: an operation that exceeds kMaxBatchBytes or
// kMaxBatchExtents fails with kInvalidArgument. Destroying a write attachment without release()
// makes its successor wait for up to 10 s.
class Attachment : public VolumeIo {
 public:
  // Success means that the batch is in RAM on a majority of the volume's anchors.
  virtual Result<WriteResult> write(WriteBatch batch) = 0;

  // `output` must have the total length of the extents. ReadResult::data refers to it.
  virtual Result<ReadResult> read(ReadRequest request, std::span<std::byte> output) = 0;

  virtual Result<void> release() = 0;

  // The same for one extent of stream 0, which is the content of a block volume.
  Result<WriteResult> write(std::uint64_t offset, std::span<const std::byte> data);
  Result<ReadResult> read(std::uint64_t offset, std::span<std::byte> output);
  Result<WriteResult> discard(std::uint64_t offset, std::uint64_t length);
};

// All attachments of a client share one connection per node, and keep it alive after the Client is
// destroyed. Destroying the last of them waits for the operations in flight.
class Client {
 public:
  // Reads the configuration. Connections are made on first use.
  static Result<std::unique_ptr<Client>> open(const ClientOptions& options = {});

  virtual ~Client() = default;

  // These four need the cluster secret.
  virtual Result<void> create_volume(const std::string& name, const VolumeOptions& options) = 0;
  virtual Result<void> delete_volume(const std::string& name) = 0;
  virtual Result<std::vector<VolumeInfo>> list_volumes() = 0;
  virtual Result<VolumeInfo> get_volume_info(const std::string& name) = 0;

  virtual Result<std::shared_ptr<Attachment>> attach(const std::string& name,
                                                     const AttachOptions& options) = 0;
};

}  // namespace ramvol
