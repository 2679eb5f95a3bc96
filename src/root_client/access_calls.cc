// The calls of RootClient about tokens and the cluster secret.
#include <fmt/ranges.h>

#include "auth/ticket.h"
#include "base/error.h"
#include "control/encoding.h"
#include "root_client/root_client.h"
#include "root_client/route_decoding.h"

namespace ramvol {
namespace {

constexpr Duration kRevocationTimeout = 10s;
constexpr Duration kRotationTimeout = 30s;

Result<IssuedToken> decode_issued_token(const control::Response& response) {
  std::optional<Credential> credential = decode_credential(to_bytes(response.token().credential()));
  if (!credential) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the root leader has issued a token that version={} cannot read",
                      RAMVOL_VERSION);
  }
  return IssuedToken{std::move(*credential), decode_route(response.token().route())};
}

tl::unexpected<Error> make_pending_error(const control::Request& request,
                                         const control::Propagation& progress) {
  const std::string nodes = fmt::format(
      "node_count={} did not confirm it: {}{}", progress.pending_node_count(),
      fmt::join(progress.pending_node_names(), ", "),
      std::cmp_greater(progress.pending_node_count(), progress.pending_node_names_size()) ? ", ..."
                                                                                          : "");
  if (request.has_revoke_token_id()) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "the revocation is stored, but {}. Each stops serving the token when it "
                      "reaches the root again; repeat this command to check",
                      nodes);
  }
  return make_error(ErrorCode::kUnknownOutcome,
                    "the rotation has started, but {}. The previous secret may still work. The "
                    "rotation continues when they return, or after `ramvol node remove`; repeat "
                    "this command to check",
                    nodes);
}

}  // namespace

void RootClient::create_token(const CreateTokenOptions& options, Callback<IssuedToken> callback) {
  control::Request request;
  control::CreateTokenRequest& creation = *request.mutable_create_token();
  creation.set_request_key(get_runtime().generate_random());
  if (options.volume_id) {
    creation.set_volume_id(get_value(*options.volume_id));
  }
  creation.set_is_read_only(options.is_read_only);
  creation.set_ttl_ns(options.ttl.count());
  creation.mutable_read_patterns()->Add(options.read_patterns.begin(), options.read_patterns.end());
  creation.mutable_write_patterns()->Add(options.write_patterns.begin(),
                                         options.write_patterns.end());
  send_request(std::move(request), get_runtime().get_time(),
               [callback = std::move(callback)](const Result<control::Response>& response) {
                 callback(response.and_then(decode_issued_token));
               });
}

void RootClient::list_tokens(Callback<std::vector<control::TokenSummary>> callback) {
  list_remaining_tokens(0, {}, std::move(callback));
}

void RootClient::list_remaining_tokens(std::uint64_t previous_id,
                                       std::vector<control::TokenSummary> tokens,
                                       Callback<std::vector<control::TokenSummary>> callback) {
  control::Request request;
  request.set_list_tokens_after(previous_id);
  send_request(std::move(request), get_runtime().get_time(),
               [this, tokens = std::move(tokens),
                callback = std::move(callback)](Result<control::Response> response) mutable {
                 if (!response) {
                   return callback(tl::unexpected(response.error()));
                 }
                 control::TokenPage& page = *response->mutable_token_page();
                 std::ranges::move(*page.mutable_tokens(), std::back_inserter(tokens));
                 if (page.next_id() == 0) {
                   return callback(std::move(tokens));
                 }
                 list_remaining_tokens(page.next_id(), std::move(tokens), std::move(callback));
               });
}

// The root leader holds each request for up to a second, so the repetitions need no delay.
void RootClient::await_propagation(const control::Request& request, Time deadline, bool is_stored,
                                   Callback<control::Propagation> callback) {
  send_request(
      request, get_runtime().get_time(),
      [=, this, callback = std::move(callback)](const Result<control::Response>& response) {
        const bool is_overdue = get_runtime().get_time() >= deadline;
        if (!response && !is_stored) {
          return callback(tl::unexpected(response.error()));
        }
        if (!response) {
          return callback(
              make_error(ErrorCode::kUnknownOutcome,
                         "the change is stored, but not every node has confirmed it: {}",
                         format_error(response.error())));
        }
        const control::Propagation& latest = response->propagation();
        if (latest.pending_node_count() == 0 && !latest.has_further_step()) {
          return callback(latest);
        }
        if (is_overdue && latest.pending_node_count() != 0) {
          return callback(make_pending_error(request, latest));
        }
        await_propagation(request, deadline, /*is_stored=*/true, callback);
      });
}

void RootClient::revoke_token(TokenId token_id, Callback<void> callback) {
  control::Request request;
  request.set_revoke_token_id(get_value(token_id));
  await_propagation(request, get_runtime().get_time() + kRevocationTimeout, /*is_stored=*/false,
                    [callback = std::move(callback)](const Result<control::Propagation>& result) {
                      callback(result.map([](const control::Propagation& /*progress*/) {}));
                    });
}

void RootClient::rotate_secret(const Key& new_secret, bool revokes_tokens,
                               Callback<TokenId> callback) {
  control::Request request;
  request.mutable_rotate_secret()->set_new_secret(encode_record(new_secret));
  request.mutable_rotate_secret()->set_revokes_tokens(revokes_tokens);
  await_propagation(request, get_runtime().get_time() + kRotationTimeout, /*is_stored=*/false,
                    [callback = std::move(callback)](const Result<control::Propagation>& result) {
                      callback(result.map([](const control::Propagation& progress) {
                        return TokenId{progress.interim_token_id()};
                      }));
                    });
}

}  // namespace ramvol
