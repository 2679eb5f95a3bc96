// A file system in a client's process, with blocking calls. Each returns an errno value on failure.
#pragma once

#include <sys/stat.h>

#include "sim/cluster/simulated_client.h"
#include "sim/cluster/simulated_kernel.h"
#include "sim/scenarios/assertions.h"

namespace ramvol::sim {

class SimulatedMount final : private Poller {
 public:
  static inline const ramvol::Caller kCaller;

  explicit SimulatedMount(Attachment attachment) : attachment_(std::move(attachment)) {
    const auto result = get_client().start_operation<void>([this](const Callback<void>& callback) {
      Runtime& runtime = get_client().get_runtime();
      file_system = std::make_unique<FileSystem>(
          attachment_.get_volume_io(),
          FileSystemOptions{.get_time = [&runtime] { return runtime.get_time(); },
                            .get_wall_time = [] { return Timestamp{}; }});
      runtime.add_poller(*this);
      file_system->load_metadata([=, this](const Result<void>& load_result) {
        if (!load_result || file_system->is_writer()) {
          return callback(load_result);
        }
        kernel = std::make_unique<SimulatedKernel>(*file_system);
        kernel->get_session().start(callback);
      });
    });
    EXPECT_OK(result.wait_for_result());
  }

  ~SimulatedMount() override { get_client().get_runtime().remove_poller(*this); }

  [[nodiscard]] SimulatedClient& get_client() const { return attachment_.get_client(); }

  template <typename T>
  FileResult<T> run_call(const std::function<void(const FileCallback<T>&)>& start) {
    return *get_client()
                .start_operation<FileResult<T>>([&](const auto& callback) { start(callback); })
                .wait_for_result();
  }

  FileResult<FileStatus> create_file(const std::string& name, std::uint64_t size) {
    return run_call<FileStatus>([&](const auto& callback) {
             file_system->create_inode(kCaller, {kRootInodeId, name}, {.mode = S_IFREG}, callback);
           })
        .and_then([&](const FileStatus& status) {
          return size == 0 ? status : allocate_file(status.inode_id, size);
        });
  }

  FileResult<FileStatus> allocate_file(InodeId inode_id, std::uint64_t size) {
    return run_call<FileStatus>([&](const auto& callback) {
      file_system->allocate_range(kCaller, inode_id, 0, size, AllocateMode{}, callback);
    });
  }

  FileResult<FileStatus> append_byte(InodeId inode_id) {
    return run_call<FileStatus>([&](const auto& callback) {
      const std::uint64_t size = file_system->get_known_status(inode_id)->size;
      file_system->write_file(kCaller, inode_id, size, to_bytes("x"), callback);
    });
  }

  void remove_file(const std::string& name) {
    EXPECT_TRUE(run_call<FileStatus>([&](const auto& callback) {
      file_system->remove_entry(kCaller, {kRootInodeId, name}, /*is_directory=*/false, callback);
    }));
  }

  // Like an open with O_PATH.
  InodeId look_up_file(const std::string& name) {
    const auto status = run_call<FileStatus>([&](const auto& callback) {
      file_system->look_up_entry(kCaller, {kRootInodeId, name}, [=, this](const auto& result) {
        kernel->add_reference(result.value().inode_id);
        callback(result);
      });
    });
    return status->inode_id;
  }

  InodeId open_file(const std::string& name) {
    const InodeId inode_id = look_up_file(name);
    EXPECT_TRUE(
        run_call<void>([&](const auto& callback) { kernel->open_file(inode_id, callback); }));
    return inode_id;
  }

  bool has_file(InodeId inode_id) {
    const auto status = run_call<FileStatus>(
        [&](const auto& callback) { file_system->get_status(kCaller, inode_id, callback); });
    return status.has_value();
  }

  std::unique_ptr<FileSystem> file_system;
  std::unique_ptr<SimulatedKernel> kernel;  // Of a reader.

 private:
  Time poll() override { return std::min(file_system->poll(), kernel ? kernel->poll() : kNever); }

  Attachment attachment_;
};

}  // namespace ramvol::sim
