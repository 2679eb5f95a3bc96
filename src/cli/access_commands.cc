// `ramvol token create`, `list` and `revoke`, and `ramvol cluster rotate-secret`.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "auth/authorization.h"
#include "auth/claims_codec.h"
#include "base/error.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "control/access_entries.h"

namespace ramvol {
namespace {

struct TokenOptions {
  std::string volume_name;
  CreateTokenOptions token;
  const CLI::Option* volume_option = nullptr;
  const CLI::Option* ttl_option = nullptr;
};

struct RevokeOptions {
  std::string token_id;
};

struct RotateOptions {
  std::string new_secret_file;
  bool revokes_tokens = false;
};

Json convert_expiry(WallTime time) {
  return time == kNoExpiry ? Json() : Json(format_expiry(time));
}

Result<void> validate_token_options(const TokenOptions& options) {
  const CreateTokenOptions& token = options.token;
  const Claims patterns{.read_patterns = token.read_patterns,
                        .write_patterns = token.write_patterns};
  if (*options.volume_option && patterns.has_patterns()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--read and --write apply to the token of a tenant; leave out the volume");
  }
  if (!*options.volume_option && token.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--read-only needs a volume; --read '*' limits the token of a "
                      "tenant to reads");
  }
  if (*options.ttl_option && token.ttl < 1s) {
    return make_error(ErrorCode::kInvalidArgument, "--ttl must be at least 1s");
  }
  return validate_patterns(patterns);
}

// The root's voters come first, because a holder must find the root after its volume has moved.
std::vector<Address> select_seed_addresses(ClientStack& stack) {
  std::vector<Address> addresses;
  const Configuration root = stack.get_root_client().get_root_configuration();
  std::ranges::transform(root.get_members(), std::back_inserter(addresses), &Member::address);
  for (const Address& address : stack.get_config().seeds) {
    if (std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

Result<void> run_token_create(CommandContext& context, const TokenOptions& options) {
  RAMVOL_RETURN_IF_ERROR(validate_token_options(options));
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const Credential& credential = client->get_stack().get_credential();
  RAMVOL_RETURN_IF_ERROR(authorize(credential.principal.claims, Action::kUseTenant,
                                   {.tenant_id = credential.principal.claims.tenant_id}));
  if (!*options.volume_option && context.tenant_name.empty() &&
      credential.principal.has_cluster_secret()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "give a volume's name, or --tenant NAME; a cluster without tenants has the "
                      "tenant `default`");
  }
  CreateTokenOptions request = options.token;
  Result<IssuedToken> issued;
  const auto issue_token = [&] {
    issued = client->call_root<IssuedToken>(&RootClient::create_token, request);
    return issued.map([](const IssuedToken& /*token*/) {});
  };
  const auto issue_volume_token = [&](const VolumeRoute& route) {
    request.volume_id = route.volume_id;
    return issue_token();
  };
  RAMVOL_RETURN_IF_ERROR(*options.volume_option
                             ? client->call_with_route(options.volume_name, issue_volume_token)
                             : issue_token());
  const Claims& claims = issued->credential.principal.claims;
  const std::string text =
      encode_token({issued->credential, issued->route, select_seed_addresses(client->get_stack())});
  Json result = {{"token", text},
                 {"id", format_token_id(claims.token_id)},
                 {"expires", convert_expiry(claims.expiry_time)}};
  result.update(request.volume_id
                    ? Json{{"volume", issued->route.name}, {"read_only", claims.is_read_only}}
                    : Json{{"read", claims.read_patterns}, {"write", claims.write_patterns}});
  print_result(context, result, text);
  return {};
}

std::string get_role_name(Role role) {
  return role == Role::kOperator ? "operator" : role == Role::kTenant ? "tenant" : "volume";
}

std::string describe_access(const Claims& claims, const std::string& volume_name) {
  if (claims.role == Role::kOperator) {
    return "the running clients of a replaced secret";
  }
  if (claims.role == Role::kVolume) {
    return fmt::format("{} volume {}", claims.is_read_only ? "read" : "write", volume_name);
  }
  std::vector<std::string> parts;
  if (!claims.read_patterns.empty()) {
    parts.push_back("read " + absl::StrJoin(claims.read_patterns, ","));
  }
  if (!claims.write_patterns.empty()) {
    parts.push_back("write " + absl::StrJoin(claims.write_patterns, ","));
  }
  return parts.empty() ? "everything" : absl::StrJoin(parts, "; ");
}

Json convert_token(const Claims& claims, const control::TokenSummary& token) {
  const auto convert_name = [](const std::string& name) {
    return name.empty() ? Json() : Json(name);
  };
  return {{"id", format_token_id(claims.token_id)},
          {"role", get_role_name(claims.role)},
          {"tenant", convert_name(token.tenant_name())},
          {"volume", convert_name(token.volume_name())},
          {"read_only", claims.is_read_only},
          {"read", claims.read_patterns},
          {"write", claims.write_patterns},
          {"parent_id",
           claims.parent_ids.empty() ? Json() : Json(format_token_id(claims.parent_ids.back()))},
          {"created", format_expiry(decode_wall_time(token.creation_time_s()))},
          {"expires", convert_expiry(claims.expiry_time)},
          {"revoked", token.is_revoked()}};
}

Result<void> run_token_list(CommandContext& context) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  if (!context.tenant_name.empty()) {
    RAMVOL_RETURN_IF_ERROR(
        client->call_root<control::TenantSummary>(&RootClient::find_tenant, context.tenant_name));
  }
  const auto tokens =
      client->call_root<std::vector<control::TokenSummary>>(&RootClient::list_tokens);
  RAMVOL_RETURN_IF_ERROR(tokens);
  Json report = Json::array();
  std::vector<TableRow> rows = {{"ID", "TENANT", "STATE", "EXPIRES", "PARENT", "ACCESS"}};
  for (const control::TokenSummary& token : *tokens) {
    const std::optional<Claims> claims = decode_claims(to_bytes(token.claims()));
    if (claims && (context.tenant_name.empty() || context.tenant_name == token.tenant_name())) {
      report.push_back(convert_token(*claims, token));
      rows.push_back({format_token_id(claims->token_id), token.tenant_name(),
                      token.is_revoked() ? "revoked" : "valid", format_expiry(claims->expiry_time),
                      claims->parent_ids.empty() ? "" : format_token_id(claims->parent_ids.back()),
                      describe_access(*claims, token.volume_name())});
    }
  }
  if (context.is_json) {
    print_json(report);
  } else {
    print_table(rows);
  }
  return {};
}

Result<TokenId> parse_token_id(const std::string& text) {
  constexpr std::size_t kDigitCount = 16;
  std::uint64_t value = 0;
  if (text.size() != kDigitCount || !std::ranges::all_of(text, absl::ascii_isxdigit) ||
      !absl::SimpleHexAtoi(text, &value)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the id with length={} does not consist of {} hexadecimal digits; see "
                      "`ramvol token list`",
                      text.size(), kDigitCount);
  }
  return TokenId{value};
}

Result<void> run_revoke(CommandContext& context, const RevokeOptions& options) {
  const Result<TokenId> token_id = parse_token_id(options.token_id);
  RAMVOL_RETURN_IF_ERROR(token_id);
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  RAMVOL_RETURN_IF_ERROR(client->call_root<void>(&RootClient::revoke_token, *token_id));
  print_result(context, {{"id", format_token_id(*token_id)}, {"revoked", true}},
               "Revoked token " + format_token_id(*token_id));
  return {};
}

Result<std::set<std::string>> list_valid_claims(ClusterClient& client) {
  return client.call_root<std::vector<control::TokenSummary>>(&RootClient::list_tokens)
      .map([](const std::vector<control::TokenSummary>& tokens) {
        std::set<std::string> claims;
        for (const control::TokenSummary& token : tokens) {
          if (!token.is_revoked()) {
            claims.insert(token.claims());
          }
        }
        return claims;
      });
}

// The root takes a rotation to its present secret for a repetition, however long ago that ended.
Result<void> check_revocation(ClusterClient& client, const std::set<std::string>& earlier_claims) {
  if (earlier_claims.empty()) {
    return {};
  }
  const Result<std::set<std::string>> valid_claims = list_valid_claims(client);
  if (!valid_claims) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "the cluster has the new secret, but its tokens cannot be listed: {}",
                      valid_claims.error().message);
  }
  const auto remaining_count = std::ranges::count_if(
      *valid_claims, [&](const std::string& claims) { return earlier_claims.contains(claims); });
  if (remaining_count != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster had this secret already, so token_count={} later tokens stay "
                      "valid; rotate to another secret, which `openssl rand -hex 32` generates",
                      remaining_count);
  }
  return {};
}

Result<void> run_rotate(CommandContext& context, const RotateOptions& options) {
  const Result<Key> new_secret = load_secret_file(options.new_secret_file);
  RAMVOL_RETURN_IF_ERROR(new_secret);
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  RAMVOL_RETURN_IF_ERROR(
      authorize(client->get_stack().get_credential().principal.claims, Action::kChangeCluster));
  client->get_stack().set_next_secret(*new_secret);
  const Result<std::set<std::string>> earlier_tokens =
      options.revokes_tokens ? list_valid_claims(*client) : std::set<std::string>();
  RAMVOL_RETURN_IF_ERROR(earlier_tokens);
  const auto interim_id =
      client->call_root<TokenId>(&RootClient::rotate_secret, *new_secret, options.revokes_tokens);
  RAMVOL_RETURN_IF_ERROR(interim_id);
  RAMVOL_RETURN_IF_ERROR(check_revocation(*client, *earlier_tokens));
  const bool has_interim = *interim_id != kNoToken;
  print_result(
      context,
      {{"rotated", true},
       {"interim_token_id", has_interim ? Json(format_token_id(*interim_id)) : Json()}},
      fmt::format("Every node refuses the previous secret. Copy {} over the secret_file of each "
                  "anchor and client. {}",
                  options.new_secret_file,
                  has_interim ? fmt::format("Running clients continue for 24h with token {}.",
                                            format_token_id(*interim_id))
                              : "All tokens are revoked."));
  return {};
}

void add_token_create_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "token create", "Print a token for a tenant, or for one volume", run_token_create);
  options.volume_option =
      command.add_option("NAME", options.volume_name, "Volume name; without it, give --tenant");
  options.ttl_option = add_duration_option(command, "--ttl", options.token.ttl,
                                           "Default: 24h for a tenant, and no expiry for a volume");
  command
      .add_option("--read", options.token.read_patterns,
                  "Allow reads of the volumes and cache keys that match; '*' matches anything")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
  command.add_option("--write", options.token.write_patterns, "Allow reads and changes of those")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
  command.add_flag("--read-only", options.token.is_read_only, "Allow only reads of the volume");
  command.footer(
      "Without a pattern, the token of a tenant may do everything within that tenant. A config "
      "file that holds only token = \"TOKEN\" suffices.");
}

}  // namespace

void add_access_commands(CommandLine& command_line) {
  command_line.add_group("token", "Grant and revoke access to a tenant or a volume");
  add_token_create_command(command_line);
  command_line.add_command("token list", "List the tokens that have not expired", run_token_list);
  auto [revoke_command, revoke_options] = command_line.add_command(
      "token revoke", "End a token, and those that were created with it", run_revoke);
  revoke_command
      .add_option("ID", revoke_options.token_id, "From token create --json or token list")
      ->required();

  auto [rotate_command, rotate_options] = command_line.add_command(
      "cluster rotate-secret", "Replace the cluster secret while the cluster runs", run_rotate);
  rotate_command
      .add_option("--new-secret-file", rotate_options.new_secret_file,
                  "Holds the output of `openssl rand -hex 32`, with mode 0600")
      ->type_name("PATH")
      ->required();
  rotate_command.add_flag("--revoke-tokens", rotate_options.revokes_tokens,
                          "After a leak: also end every token and every client of the old secret");
}

}  // namespace ramvol
