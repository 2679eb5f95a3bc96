// The mount process's side of csi/publish_protocol.h. Every process that can reach the pod's
// control directory is authorized.
#pragma once

#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "csi/pod_volume.h"
#include "job/request_listener.h"

namespace ramvol {

// Stores `report` in the pod's control directory.
Result<void> write_mount_report(const PodVolumePaths& paths, const Json& report);

class PodPublishListener final : public RequestListener {
 public:
  static Result<std::unique_ptr<PodPublishListener>> create(const PodVolumePaths& paths);

  [[nodiscard]] int get_descriptor() const override { return listener_.get(); }
  bool accept_request(bool is_mount_connected) override;
  [[nodiscard]] pid_t get_requester_pid() const override { return requester_pid_; }
  // Needs an answer of a client. The kill of a container closes its writers' files and its client's
  // socket in any order, so an open socket does not show that the writers have ended by themselves.
  bool confirm_request() override;
  void send_result(const Result<void>& result, const std::string& warning,
                   const Json& report) override;

 private:
  [[nodiscard]] bool receive_confirmation() const;
  [[nodiscard]] Result<void> store_result(const std::string& message) const;

  PodVolumePaths paths_;
  FileDescriptor listener_;
  std::vector<FileDescriptor> connections_;
  pid_t requester_pid_ = 0;
  bool is_confirmed_ = false;
};

}  // namespace ramvol
