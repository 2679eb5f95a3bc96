// The state that a Client and its attachments share.
#pragma once

#include <memory>

#include "api/client_stack.h"
#include "api/shared_loop.h"
#include "ramvol/client.h"

namespace ramvol {

struct ClientCore {
  std::unique_ptr<ClientStack> stack;  // Accessed only through shared_loop.
  std::unique_ptr<SharedLoop> shared_loop;

  // SharedLoop::wait_for_result(), with the cause of a failed handshake in the error.
  template <typename T, typename Start>
  Result<T> wait_for_result(Start&& start) {
    Result<T> result = shared_loop->wait_for_result<T>(std::forward<Start>(start));
    if (!result && shared_loop->check_process()) {
      shared_loop->run_locked([&] { stack->add_connection_warning(result.error()); });
    }
    return result;
  }
};

// Client::open(), with the options that the public header does not have.
Result<std::unique_ptr<Client>> open_client(const std::string& config_path,
                                            DataClientOptions options);

// Makes `volume`, which belongs to core->stack, thread-safe.
std::shared_ptr<Attachment> make_attachment(std::shared_ptr<ClientCore> core,
                                            std::shared_ptr<VolumeIo> volume);

}  // namespace ramvol
