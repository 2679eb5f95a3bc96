#include "api/client_stack.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "api/cancellable_attach.h"
#include "api/temporary_volume.h"
#include "base/error.h"
#include "net/local_nodes.h"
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
    token_seeds_ = token.seed_addresses;
    if (credential_.principal.claims.role == Role::kVolume) {
      token_route_ = token.route;
    }
  });
}

std::optional<Key> ClientStack::reload_secret() const {
  if (next_secret_ || config_.secret_file.empty()) {
    return next_secret_;
  }
  const Result<Key> secret = load_secret_file(config_.secret_file);
  return secret ? std::optional(*secret) : std::nullopt;
}

Result<void> ClientStack::create_clients(DataClientOptions options) {
  auto loop = EventLoop::create(
      {.credential = credential_,
       .credential_sources = {[this] { return reload_secret(); }, config_.interim_credential},
       .prefers_unix_socket = true,
       .tls_policy = config_.tls_policy,
       .warning_handler = [this](const std::string& message) {
         last_warning_ = message;
         last_warning_time_ = loop_->get_time();
       }});
  RAMVOL_RETURN_IF_ERROR(loop);
  loop_ = std::move(*loop);
  timers_ = std::make_unique<TimerQueue>(*loop_);

  std::vector<Address> seeds = config_.seeds;
  std::ranges::copy(token_seeds_, std::back_inserter(seeds));
  if (token_route_) {
    for (const Member& member : token_route_->configuration.get_members()) {
      seeds.push_back(member.address);
    }
  }
  local_node_addresses_ = net::list_local_nodes(seeds);
  root_client_ = std::make_unique<RootClient>(
      *loop_, RootClientOptions{.seed_addresses = std::move(seeds),
                                .local_node_addresses = local_node_addresses_,
                                .named_seeds = config_.named_seeds,
                                .default_near_node = config_.local_node,
                                .refreshes_view = true,
                                .tenant_name = token_route_ ? "" : config_.tenant_name});
  if (options.holder_name.empty()) {
    options.holder_name = get_default_holder_name();
  }
  options.local_node_addresses = local_node_addresses_;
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
  timers_->schedule(0s, [callback = std::move(callback), route] { callback(route); });
}

void ClientStack::find_replacement(const VolumeRoute& route, Error error,
                                   Callback<VolumeRoute> callback) {
  if (error.code != ErrorCode::kNotFound) {
    timers_->schedule(0s, [error = std::move(error), callback = std::move(callback)] {
      callback(tl::unexpected(error));
    });
    return;
  }
  find_route(route.name, [volume_id = route.volume_id, error = std::move(error),
                          callback = std::move(callback)](Result<VolumeRoute> latest) {
    if (latest ? latest->volume_id == volume_id : latest.error().code == ErrorCode::kNotFound) {
      latest = tl::unexpected(error);
    }
    callback(std::move(latest));
  });
}

// A token was created for one volume, so its holder has chosen that volume's lifetime.
Result<void> ClientStack::check_owner(const AttachRequest& request) const {
  return request.is_writer && !token_route_ ? check_volume_owner(request.route) : Result<void>();
}

void ClientStack::prepare_attach(const std::string& volume_name, const AttachOptions& options,
                                 Callback<AttachRequest> callback) {
  const Time start_time = root_client_->get_running_time();
  find_route(volume_name, [=, this, callback = std::move(callback)](Result<VolumeRoute> route) {
    if (!route) {
      callback(tl::unexpected(std::move(route.error())));
      return;
    }
    AttachRequest request =
        make_attach_request(std::move(*route), options.mode == AttachMode::kWrite,
                            options.busy_timeout, root_client_->get_running_time() - start_time);
    request.leases_reads = options.mode == AttachMode::kLeasedRead;
    const Duration time_left = request.busy_timeout;
    if (const Result<void> check = check_owner(request); check || time_left == 0s) {
      callback(check.map([&] { return std::move(request); }));
      return;
    }
    const Duration delay = std::min(time_left, kVolumeLookupInterval);
    timers_->schedule(delay, [=, this] {
      prepare_attach(volume_name, {options.mode, time_left - delay}, callback);
    });
  });
}

void ClientStack::attach(const std::string& volume_name, const AttachOptions& options,
                         Callback<std::shared_ptr<VolumeIo>> callback) {
  prepare_attach(volume_name, options,
                 [this, callback = std::move(callback)](Result<AttachRequest> request) {
                   if (request) {
                     attach_latest_volume(*request, callback);
                   } else {
                     callback(tl::unexpected(std::move(request.error())));
                   }
                 });
}

void ClientStack::attach_latest_volume(const AttachRequest& request,
                                       const Callback<std::shared_ptr<VolumeIo>>& callback) {
  const Time start_time = loop_->get_time();
  data_client_->attach(request, [=, this](Result<std::shared_ptr<VolumeIo>> volume) {
    if (volume) {
      return callback(std::move(volume));
    }
    find_replacement(request.route, volume.error(), [=, this](Result<VolumeRoute> route) {
      if (!route) {
        return callback(tl::unexpected(std::move(route.error())));
      }
      AttachRequest next = request;
      next.route = std::move(*route);
      next.busy_timeout -= std::min(next.busy_timeout, loop_->get_time() - start_time);
      if (const Result<void> check = check_owner(next); !check) {
        return callback(tl::unexpected(check.error()));
      }
      attach_latest_volume(next, callback);
    });
  });
}

Result<std::shared_ptr<VolumeIo>> ClientStack::wait_for_attachment(
    AttachRequest request, const std::function<bool()>& is_cancelled) {
  RAMVOL_RETURN_IF_ERROR(check_owner(request));
  return attach_until_cancelled(request.busy_timeout, is_cancelled, [&](Duration busy_timeout) {
    request.busy_timeout = busy_timeout;
    return wait_for_result<std::shared_ptr<VolumeIo>>(
        [&](const auto& callback) { attach_latest_volume(request, callback); });
  });
}

void ClientStack::report_seal(const std::string& volume_name, Callback<void> callback) {
  root_client_->get_volume_info(volume_name, [callback = std::move(callback)](const auto& summary) {
    callback(summary.map([](const auto& /*summary*/) {}));
  });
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
