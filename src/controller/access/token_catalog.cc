#include "controller/access/token_catalog.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "auth/ticket.h"
#include "base/error.h"
#include "base/units.h"
#include "control/token_limits.h"
#include "controller/access/request_access.h"
#include "controller/catalog/root_space.h"

namespace ramvol {
namespace {

constexpr int kMaxTokensPerPage = 200;
constexpr int kMaxVisitsPerStep = 2000;

bool is_ancestor(const Claims& caller, const Claims& claims) {
  return std::ranges::count(claims.parent_ids, caller.token_id) > 0;
}

bool is_revoked(const AccessTable& table, const Claims& claims) {
  return find_revoked_id(claims, std::bind_front(&AccessTable::is_revoked, &table)).has_value();
}

// A clone's token can read the layers for as long as they exist.
bool has_ended(ControllerContext& context, const TokenTable::Entry& token) {
  ClusterState& state = context.state;
  const auto may_exist = [&](std::uint64_t volume_id) {
    return !state.has_complete_inventory() || state.find_volume(VolumeId{volume_id}) != nullptr;
  };
  const std::optional<TokenKey> token_key = state.get_access_table().find_token_key();
  return context.runtime.get_wall_time() >= token.claims.expiry_time ||
         (token_key && token.claims.key_id < token_key->key_id) ||
         (token.claims.role == Role::kVolume && !may_exist(get_value(token.claims.volume_id)) &&
          std::ranges::none_of(token.record.layer_ids(), may_exist));
}

// A pattern that matches another one as a text also matches every name that the other matches,
// because only a '*' can match a '*'.
Result<void> restrict_patterns(const Claims& caller, Claims& claims) {
  if (!claims.has_patterns()) {
    claims.read_patterns = caller.read_patterns;
    claims.write_patterns = caller.write_patterns;
  }
  for (const auto& [action, patterns] : {std::pair(Action::kRead, &claims.read_patterns),
                                         std::pair(Action::kWrite, &claims.write_patterns)}) {
    for (const std::string& pattern : *patterns) {
      RAMVOL_RETURN_IF_ERROR(
          authorize(caller, action, {.tenant_id = claims.tenant_id, .name = pattern}));
    }
  }
  return {};
}

Result<void> set_volume_scope(ClusterState& state, const Claims& caller,
                              const control::CreateTokenRequest& request, Claims& claims) {
  if (claims.has_patterns()) {
    return make_error(ErrorCode::kInvalidArgument, "a token for one volume has no patterns");
  }
  const Volume* volume = state.find_volume(VolumeId{request.volume_id()});
  if (volume == nullptr || volume->phase != control::PHASE_ACTIVE || volume->is_root() ||
      volume->get_tenant_id() != claims.tenant_id ||
      !can_access_volume(state, caller, Action::kRead, *volume)) {
    return make_error(ErrorCode::kNotFound, "volume_id={} was deleted", request.volume_id());
  }
  if (!request.is_read_only() && !can_access_volume(state, caller, Action::kWrite, *volume)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "token={} may not write volume={}; use --read-only",
                      format_token_id(caller.token_id), volume->get_name());
  }
  claims.role = Role::kVolume;
  claims.volume_id = volume->volume_id;
  claims.is_read_only = request.is_read_only();
  return {};
}

Result<WallTime> compute_expiry(WallTime now, const control::CreateTokenRequest& request) {
  const Duration ttl(request.ttl_ns());
  if (ttl == Duration::zero()) {
    return request.has_volume_id() ? kNoExpiry : now + kDefaultTenantTokenTtl;
  }
  if (ttl < 1s || ttl > kMaxTokenTtl) {
    return make_error(ErrorCode::kInvalidArgument, "ttl={} of a token is not between 1s and {}",
                      format_duration(ttl), format_duration(kMaxTokenTtl));
  }
  // `now` is rounded down, and the token must last for its whole ttl.
  return now + std::chrono::ceil<std::chrono::seconds>(ttl) + 1s;
}

Result<Claims> make_claims(ControllerContext& context, const Claims& caller, TenantId tenant_id,
                           const control::CreateTokenRequest& request) {
  const Result<WallTime> expiry_time = compute_expiry(context.runtime.get_wall_time(), request);
  RAMVOL_RETURN_IF_ERROR(expiry_time);
  Claims claims{
      .role = Role::kTenant,
      .tenant_id = tenant_id,
      .parent_ids = caller.parent_ids,
      .expiry_time = std::min(*expiry_time, caller.expiry_time),
      .read_patterns = {request.read_patterns().begin(), request.read_patterns().end()},
      .write_patterns = {request.write_patterns().begin(), request.write_patterns().end()}};
  RAMVOL_RETURN_IF_ERROR(validate_patterns(claims));
  if (caller.token_id != kNoToken) {
    claims.parent_ids.push_back(caller.token_id);
  }
  if (claims.parent_ids.size() > kMaxParentCount) {
    return make_error(ErrorCode::kPermissionDenied,
                      "token={} ends a chain of {} tokens, each created with the previous one, "
                      "which is the limit",
                      format_token_id(caller.token_id), claims.parent_ids.size());
  }
  RAMVOL_RETURN_IF_ERROR(request.has_volume_id()
                             ? set_volume_scope(context.state, caller, request, claims)
                             : restrict_patterns(caller, claims));
  return claims;
}

// Release 0.3.0 had no limit on the tokens of a volume, so a program may create one for each job.
const TokenTable::Entry* find_reusable_token(ClusterState& state, const Claims& claims) {
  if (claims.expiry_time != kNoExpiry) {
    return nullptr;
  }
  auto tokens = state.get_tokens().list_tokens(claims.tenant_id, claims.volume_id);
  std::erase_if(tokens, [&](const TokenTable::Entry* token) {
    return token->claims.expiry_time != kNoExpiry || token->claims.key_id != claims.key_id ||
           token->claims.is_read_only != claims.is_read_only ||
           is_revoked(state.get_access_table(), token->claims);
  });
  return tokens.size() >= kMaxPermanentTokensPerVolume ? tokens.back() : nullptr;
}

Result<void> check_token_count(const TokenTable& tokens, const Claims& claims) {
  const bool is_derived = !claims.parent_ids.empty();
  const std::size_t max_count = kMaxTokenCount / (is_derived ? 2 : 1);
  if (tokens.get_entries().size() >= max_count) {
    return make_error(ErrorCode::kNoSpace,
                      "the cluster has {} unexpired tokens, which is the limit for this "
                      "credential; use a shorter --ttl",
                      tokens.get_entries().size());
  }
  if (is_derived && tokens.count_derived_tokens(claims.tenant_id) >= kMaxDerivedTokensPerTenant) {
    return make_error(ErrorCode::kNoSpace,
                      "the tenant's tokens have created {} unexpired tokens, which is the limit; "
                      "use a shorter --ttl",
                      kMaxDerivedTokensPerTenant);
  }
  return {};
}

Result<void> check_revocation_count(ClusterState& state, const Claims& caller) {
  const AccessTable& table = state.get_access_table();
  const bool is_operator = is_authorized(caller, Action::kChangeCluster);
  if (table.get_revocation_count() >= kMaxRevocationCount / (is_operator ? 1 : 2)) {
    return make_error(ErrorCode::kNoSpace,
                      "the cluster has {} revoked tokens that have not expired, which is the limit "
                      "for this credential; `ramvol cluster rotate-secret --revoke-tokens` ends "
                      "all tokens",
                      table.get_revocation_count());
  }
  const auto is_revoked_itself = [&](const TokenTable::Entry* token) {
    return !token->claims.parent_ids.empty() && table.is_revoked(get_value(token->claims.token_id));
  };
  if (!is_operator &&
      std::cmp_greater_equal(std::ranges::count_if(state.get_tokens().list_tokens(caller.tenant_id),
                                                   is_revoked_itself),
                             kMaxDerivedRevocationsPerTenant)) {
    return make_error(ErrorCode::kNoSpace,
                      "the tenant has {} revoked tokens, which is the limit; each counts until {} "
                      "after its expiry, and an operator can still revoke tokens",
                      kMaxDerivedRevocationsPerTenant, format_duration(kRevocationMargin));
  }
  return {};
}

control::IssuedToken encode_issued_token(ControllerContext& context, const Credential& credential) {
  control::IssuedToken token;
  token.set_credential(encode_credential(credential));
  if (const Claims& claims = credential.principal.claims; claims.role == Role::kVolume) {
    *token.mutable_route() = context.make_route(*context.state.find_volume(claims.volume_id));
    for (control::Route& layer : *token.mutable_route()->mutable_layers()) {
      layer.set_volume_key(encode_record(credential.principal.derive_volume_key(
          VolumeId{layer.volume_id()}, VolumeAccess::kLayerRead)));
    }
  }
  return token;
}

control::TokenSummary summarize_token(ClusterState& state, const TokenTable::Entry& token) {
  control::TokenSummary summary;
  summary.set_claims(token.record.claims());
  summary.set_creation_time_s(token.record.creation_time_s());
  summary.set_is_revoked(is_revoked(state.get_access_table(), token.claims));
  const Tenant* tenant = state.get_tenants().find_record_holder(token.claims.tenant_id);
  if (tenant != nullptr && token.claims.role != Role::kOperator) {
    summary.set_tenant_name(tenant->get_name());
  }
  if (const Volume* volume = state.find_volume(token.claims.volume_id)) {
    summary.set_volume_name(volume->get_name());
  }
  return summary;
}

}  // namespace

TokenKey replace_token_key(ControllerContext& context) {
  std::array<std::uint64_t, sizeof(Key) / sizeof(std::uint64_t)> words{};
  std::ranges::generate(words, [&] { return context.runtime.generate_random(); });
  const TokenKey token_key{KeyId{context.state.allocate_sequence()}, std::bit_cast<Key>(words)};
  control::AccessEntry entry;
  entry.set_id(kTokenKeyEntryId);
  entry.set_token_key(encode_record(token_key));
  context.state.get_access_table().put_entry(std::move(entry));
  return token_key;
}

TokenKey acquire_token_key(ControllerContext& context) {
  const std::optional<TokenKey> token_key = context.state.get_access_table().find_token_key();
  return token_key ? *token_key : replace_token_key(context);
}

Credential issue_token(ControllerContext& context, Claims claims, control::TokenRecord record) {
  const TokenKey token_key = acquire_token_key(context);
  claims.key_id = token_key.key_id;
  claims.token_id = TokenId{context.state.allocate_sequence()};
  record.set_claims(encode_claims(claims));
  record.set_creation_time_s(encode_wall_time(context.runtime.get_wall_time()));
  context.state.get_tokens().add_record(record);
  return issue_credential(token_key, claims);
}

Result<control::IssuedToken> create_token(ControllerContext& context, const Claims& caller,
                                          TenantId tenant_id,
                                          const control::CreateTokenRequest& request) {
  ClusterState& state = context.state;
  Result<Claims> claims = make_claims(context, caller, tenant_id, request);
  RAMVOL_RETURN_IF_ERROR(claims);
  const TokenKey token_key = acquire_token_key(context);
  claims->key_id = token_key.key_id;
  // Apart from its id and expiry, the token of a retry must be the one that this caller asks for.
  if (const auto* token = state.get_tokens().find_by_request_key(request.request_key())) {
    Claims repeated_claims = *claims;
    repeated_claims.token_id = token->claims.token_id;
    repeated_claims.expiry_time = token->claims.expiry_time;
    if (repeated_claims == token->claims) {
      return encode_issued_token(context, issue_credential(token_key, token->claims));
    }
  }
  if (const TokenTable::Entry* token = find_reusable_token(state, *claims)) {
    return encode_issued_token(context, issue_credential(token_key, token->claims));
  }
  RAMVOL_RETURN_IF_ERROR(check_token_count(state.get_tokens(), *claims));
  // Tokens leave as much space as they take, for volumes and for their own revocations.
  RAMVOL_RETURN_IF_ERROR(check_root_space(state, "tokens", state.get_tokens().get_record_bytes()));
  control::TokenRecord record;
  record.set_request_key(request.request_key());
  if (const Volume* volume = state.find_volume(claims->volume_id)) {
    for (const VolumeId layer_id : volume->get_layer_ids()) {
      record.add_layer_ids(get_value(layer_id));
    }
  }
  return encode_issued_token(context, issue_token(context, std::move(*claims), std::move(record)));
}

control::TokenPage list_tokens_after(ControllerContext& context, const Claims& caller,
                                     TokenId previous_id) {
  control::TokenPage page;
  // Returns false once the page is full.
  const auto add_token = [&](const TokenTable::Entry& token) {
    if (!has_ended(context, token)) {
      *page.add_tokens() = summarize_token(context.state, token);
    }
    page.set_next_id(page.tokens_size() == kMaxTokensPerPage ? get_value(token.claims.token_id)
                                                             : 0);
    return page.next_id() == 0;
  };
  const TokenTable& table = context.state.get_tokens();
  if (is_authorized(caller, Action::kInspectCluster)) {
    for (auto entry = table.get_entries().upper_bound(previous_id);
         entry != table.get_entries().end() && add_token(entry->second); ++entry) {
    }
    return page;
  }
  auto tokens = table.list_tokens(caller.tenant_id);
  std::erase_if(tokens, [&](const TokenTable::Entry* token) {
    return token->claims.token_id <= previous_id ||
           (token->claims.token_id != caller.token_id && !is_ancestor(caller, token->claims));
  });
  std::ranges::sort(tokens, {}, [](const auto* token) { return token->claims.token_id; });
  for (auto token = tokens.begin(); token != tokens.end() && add_token(**token); ++token) {
  }
  return page;
}

Result<void> revoke_token(ControllerContext& context, const Claims& caller, TokenId token_id) {
  ClusterState& state = context.state;
  AccessTable& table = state.get_access_table();
  const std::uint64_t id = get_value(token_id);
  const TokenTable::Entry* token = state.get_tokens().find_token(token_id);
  const bool is_operator = is_authorized(caller, Action::kChangeCluster);
  if (!is_operator && (token == nullptr || !is_ancestor(caller, token->claims))) {
    return make_error(ErrorCode::kPermissionDenied,
                      "token={} can revoke only the tokens that were created with it, and id={} is "
                      "none of them",
                      format_token_id(caller.token_id), format_token_id(token_id));
  }
  if (table.is_revoked(id)) {
    return {};
  }
  // A recovery of the root can lose the record of a token, which stays valid nevertheless.
  const bool may_be_unlisted = id >= get_epoch_base(1) && id < get_epoch_base(state.get_epoch()) &&
                               !table.get_entries().contains(id) &&
                               state.get_tenants().find_record_holder(TenantId{id}) == nullptr;
  if (token == nullptr && !may_be_unlisted) {
    return make_error(ErrorCode::kNotFound,
                      "token={} does not exist or has expired; see `ramvol token list`",
                      format_token_id(token_id));
  }
  RAMVOL_RETURN_IF_ERROR(check_revocation_count(state, caller));
  table.revoke_id(id, token != nullptr ? token->claims.expiry_time : kNoExpiry);
  return {};
}

void TokenCollector::collect_if_due() {
  if (context_.runtime.get_time() < next_time_) {
    return;
  }
  next_time_ = context_.runtime.get_time() + 1s;
  AccessTable& table = context_.state.get_access_table();
  TokenTable& tokens = context_.state.get_tokens();
  const WallTime now = context_.runtime.get_wall_time();
  std::vector<std::uint64_t> ended_ids;
  auto token = tokens.get_entries().lower_bound(next_token_id_);
  for (int count = 0; token != tokens.get_entries().end() && count < kMaxVisitsPerStep; ++count) {
    const auto& [token_id, entry] = *token++;
    const bool has_revocation = table.is_revoked(get_value(token_id));
    // Only the token's record tells check_revocation_count() the tenant of a revocation, so it
    // stays for kRevocationMargin too.
    const bool is_within_margin = has_revocation && now >= entry.claims.expiry_time;
    if (has_ended(context_, entry) && !is_within_margin) {
      if (has_revocation) {
        ended_ids.push_back(get_value(token_id));
      }
      tokens.erase_token(token_id);
    }
  }
  next_token_id_ = token != tokens.get_entries().end() ? token->first : kNoToken;

  auto stored = table.get_entries().lower_bound(next_entry_id_);
  for (int count = 0; stored != table.get_entries().end() && count < kMaxVisitsPerStep;
       ++count, ++stored) {
    const control::AccessEntry& entry = stored->second.entry;
    if (entry.has_revoked_until_s() &&
        now - kRevocationMargin >= decode_wall_time(entry.revoked_until_s())) {
      ended_ids.push_back(entry.id());
    }
  }
  next_entry_id_ = stored != table.get_entries().end() ? stored->first : 0;
  table.erase_entries(ended_ids);
}

}  // namespace ramvol
