// One output of `ramvol run --output` or `ramvol mount --output`: a private volume that gets its
// name only once it is complete. docs/design/private-volumes.md has the protocol.
#pragma once

#include <optional>
#include <string>

#include "api/client_stack.h"
#include "root_client/root_client.h"

namespace ramvol {

struct OutputRequest {
  std::string name;
  Duration ttl{};  // From the publication. Zero: the volume is kept until it is deleted.
  bool replaces_existing = false;
  bool stays_writable = false;  // See CreateOutputOptions.
};

struct OutputResult {
  std::string name;
  std::optional<bool> is_published = false;  // Empty if the root has not answered the publication.
};

class NamedOutput {
 public:
  explicit NamedOutput(OutputRequest request)
      : request_(std::move(request)), result_{request_.name} {}

  // Ignores the name and the ttl in `creation`.
  void create_volume(RootClient& root_client, const CreateVolumeOptions& creation,
                     Callback<VolumeRoute> callback) const;

  // Gives the complete volume its name. After a failure the root deletes the volume, unless the
  // error is kUnknownOutcome and the volume has been published. This object must outlive the call.
  void publish_volume(RootClient& root_client, VolumeId volume_id, Callback<void> callback);

  // Replaces the generated name of the volume, which its user never sees, by that of the output.
  [[nodiscard]] Error name_output_in_error(Error error) const;

  [[nodiscard]] const OutputResult& get_result() const { return result_; }

 private:
  Result<void> record_publication(const Result<void>& result);

  OutputRequest request_;
  OutputResult result_;
};

// Deletes a private volume for which no publication was sent. If that fails, the volume's ttl or
// the root's timeout deletes it.
void delete_private_volume(ClientStack& stack, VolumeId volume_id);

}  // namespace ramvol
