#include "api/client_stack.h"

#include <unistd.h>

#include <cerrno>
#include <climits>

#include "api/cancellable_attach.h"
#include "base/error.h"
#include "root_client/root_client.h"

namespace ramvol {
namespace {

// An operation fails within this time of the handshake that made it fail.
constexpr Duration kWarningLifetime = 10s;

std::string get_default_holder_name() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  return fmt::format("{}[{}]@{}", program_invocation_short_name, getpid(), host_name.data());
}

}  // namespace

// Runs functions in the next iteration of the loop.
class ClientStack::TaskQueue final : public Poller {
 public:
  explicit TaskQueue(Runtime& runtime) : runtime_(runtime) { runtime_.add_poller(*this); }
  ~TaskQueue() override { runtime_.remove_poller(*this); }

  void post_task(std::function<void()> task) {
    tasks_.push_back(std::move(task));
    runtime_.request_poll();
  }

  Time poll() override {
    for (const auto& task : std::exchange(tasks_, {})) {
      task();
    }
    return kNever;
  }

 private:
  Runtime& runtime_;
  std::vector<std::function<void()>> tasks_;
};

ClientStack::ClientStack(ClientConfig config) : config_(std::move(config)) {}

ClientStack::~ClientStack() = default;

Result<std::unique_ptr<ClientStack>> ClientStack::create(const ClientConfig& config,
                                                         DataClientOptions options) {
  std::unique_ptr<ClientStack> stack(new ClientStack(config));
  RAMVOL_RETURN_IF_ERROR(stack->load_credential());
  RAMVOL_RETURN_IF_ERROR(stack->create_clients(std::move(options)));
  return stack;
}

Result<void> ClientStack::load_credential() {
  if (config_.token.empty()) {
    return load_secret_file(config_.secret_file).map([&](const Key& key) {
      credential_.key = key;
    });
  }
  return decode_token(config_.token).map([&](const Token& token) {
    credential_ = token.credential;
    token_route_ = token.route;
  });
}

Result<void> ClientStack::create_clients(DataClientOptions options) {
  auto loop = EventLoop::create({.credential = credential_,
                                 .prefers_unix_socket = true,
                                 .tls_policy = config_.tls_policy,
                                 .warning_handler = [this](const std::string& message) {
                                   last_warning_ = message;
                                   last_warning_time_ = loop_->get_time();
                                 }});
  RAMVOL_RETURN_IF_ERROR(loop);
  loop_ = std::move(*loop);
  tasks_ = std::make_unique<TaskQueue>(*loop_);

  std::vector<Address> seeds = config_.seeds;
  if (token_route_) {
    for (const Member& member : token_route_->configuration.get_members()) {
      seeds.push_back(member.address);
    }
  }
  root_client_ = std::make_unique<RootClient>(*loop_, RootClientOptions{std::move(seeds)});
  if (options.holder_name.empty()) {
    options.holder_name = get_default_holder_name();
  }
  options.read_cache_bytes = config_.read_cache_bytes;
  data_client_ = std::make_unique<DataClient>(*loop_, *root_client_, std::move(options));
  return {};
}

void ClientStack::find_route(const std::string& volume_name, Callback<VolumeRoute> callback) {
  if (!token_route_) {
    root_client_->find_volume(volume_name, std::move(callback));
    return;
  }
  Result<VolumeRoute> route = *token_route_;
  if (volume_name != token_route_->name) {
    route = make_error(ErrorCode::kPermissionDenied, "the token is for volume={}, not volume={}",
                       token_route_->name, volume_name);
  }
  tasks_->post_task([callback = std::move(callback), route] { callback(route); });
}

void ClientStack::attach(const std::string& volume_name, const AttachOptions& options,
                         Callback<std::shared_ptr<VolumeIo>> callback) {
  find_route(volume_name,
             [this, options, callback = std::move(callback)](Result<VolumeRoute> route) {
               if (!route) {
                 callback(tl::unexpected(std::move(route.error())));
                 return;
               }
               data_client_->attach({.route = std::move(*route),
                                     .is_writer = options.mode == AttachMode::kWrite,
                                     .busy_timeout = options.busy_timeout},
                                    callback);
             });
}

Result<std::shared_ptr<VolumeIo>> ClientStack::wait_for_attachment(
    AttachRequest request, const std::function<bool()>& is_cancelled) {
  return attach_until_cancelled(request.busy_timeout, is_cancelled, [&](Duration busy_timeout) {
    request.busy_timeout = busy_timeout;
    return wait_for_result<std::shared_ptr<VolumeIo>>(
        [&](const auto& callback) { data_client_->attach(request, callback); });
  });
}

Result<std::string> ClientStack::create_token(const VolumeRoute& route, bool is_read_only) const {
  if (token_route_) {
    return make_error(
        ErrorCode::kPermissionDenied,
        "a token for volume={} can only be created with secret_file, not with a token", route.name);
  }
  return encode_token(credential_.key, route, is_read_only);
}

void ClientStack::report_seal(const std::string& volume_name) {
  std::ignore = wait_for_result<control::VolumeSummary>(
      [&](const auto& callback) { root_client_->get_volume_info(volume_name, callback); });
}

void ClientStack::add_connection_warning(Error& error) {
  const bool may_be_cause =
      error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kNoQuorum;
  if (may_be_cause && !last_warning_.empty() &&
      loop_->get_time() < last_warning_time_ + kWarningLifetime) {
    error.message += fmt::format(" ({})", last_warning_);
  }
}

}  // namespace ramvol
