// Feeds arbitrary bytes to everything that parses a credential or the access table.
#include <absl/strings/escaping.h>
#include <fnmatch.h>

#include "api/token.h"
#include "auth/authorization.h"
#include "auth/client_credential.h"
#include "auth/ticket.h"
#include "base/check.h"
#include "base/error.h"
#include "fuzz/fuzz_input.h"
#include "net/connection_protocol.h"
#include "node_agent/local_access_table.h"
#include "unit/controller/fake_replica_host.h"

namespace ramvol {
namespace {

constexpr TokenKey kTokenKey{KeyId{7}, {std::byte{1}}};

// Claims that decode can be issued, and then no other ticket opens.
void fuzz_claims(FuzzReader& reader) {
  const std::size_t changed_index = reader.read_record<std::uint16_t>();
  const Bytes input = reader.read_bytes(SIZE_MAX);
  RAMVOL_CHECK(!open_ticket(kTokenKey, to_string_view(input)));
  std::optional<Claims> claims = decode_claims(input);
  if (!claims) {
    return;
  }
  RAMVOL_CHECK(encode_claims(*claims) == to_string_view(input) &&
               !is_authorized(*claims, Action::kChangeCluster));
  std::ignore = format_expiry(claims->expiry_time);
  claims->key_id = kTokenKey.key_id;
  const Credential credential = issue_credential(kTokenKey, *claims);
  std::string ticket = credential.principal.ticket;
  const std::optional<Credential> opened = open_ticket(kTokenKey, ticket);
  RAMVOL_CHECK(opened && opened->principal.claims == *claims && opened->key == credential.key);
  const Result<Token> token = decode_token(encode_token({credential}));
  RAMVOL_CHECK(token && token->credential.principal.ticket == ticket);
  ticket[changed_index % ticket.size()] ^= 1;
  RAMVOL_CHECK(!open_ticket(kTokenKey, ticket));
}

// The checksum is added here, because no fuzzer would find it.
void fuzz_token(FuzzReader& reader) {
  const std::uint32_t initial_checksum = reader.read_byte() % 2 * 2;
  const Bytes records = reader.read_bytes(SIZE_MAX);
  const std::string text = encode_record(compute_crc32c(records, initial_checksum)) +
                           std::string(to_string_view(records));
  if (const Result<Token> token = decode_token(kTokenPrefix + absl::WebSafeBase64Escape(text))) {
    RAMVOL_CHECK(!token->credential.principal.has_cluster_secret() &&
                 token->credential.principal.ticket.size() <= kMaxTicketBytes &&
                 token->route.configuration.member_count <= kMaxMembers);
  }
}

void fuzz_pattern(FuzzReader& reader) {
  const auto read_text = [&](std::string_view alphabet) {
    std::string text;
    for (const std::byte value : reader.read_bytes(reader.read_byte() % 16)) {
      text += alphabet[std::to_integer<std::size_t>(value) % alphabet.size()];
    }
    return text;
  };
  const std::string pattern = read_text("ab/*");
  const std::string narrower_pattern = read_text("ab/*");
  const std::string name = read_text("ab/");
  RAMVOL_CHECK(matches_pattern(pattern, name) == (fnmatch(pattern.c_str(), name.c_str(), 0) == 0));
  // The root relies on this when one token creates another.
  RAMVOL_CHECK(!matches_pattern(pattern, narrower_pattern) ||
               !matches_pattern(narrower_pattern, name) || matches_pattern(pattern, name));
}

// A valid Hello and ticket without the holder's key open no connection.
void fuzz_handshake(FuzzReader& reader) {
  static const Credential kCredential = issue_credential(
      kTokenKey, {.role = Role::kTenant, .token_id = TokenId{1}, .key_id = kTokenKey.key_id});
  static net::BufferPool pool;
  net::ConnectionProtocol acceptor(pool, {.token_key = kTokenKey, .is_unix_socket = true});
  net::Hello hello = net::make_hello(kCredential.principal, net::TransportKind::kUnix, {});
  hello.subject = reader.read_number({hello.subject, 0, kMaxTicketBytes});
  const std::size_t piece_bytes = reader.read_byte() + 1;
  std::string stream = encode_record(hello) + kCredential.principal.ticket;
  stream.resize(stream.size() - reader.read_byte() % 4 * 16);
  stream += to_string_view(reader.read_bytes(SIZE_MAX));
  for (std::size_t offset = 0; offset < stream.size(); offset += piece_bytes) {
    Bytes piece = to_bytes(std::string_view(stream).substr(offset, piece_bytes));
    if (!acceptor.advance_handshake(piece)) {
      break;
    }
    RAMVOL_CHECK(piece.empty() && !acceptor.get_principal());
  }
}

void fuzz_node_frames(FuzzReader& reader) {
  ClientCredential credential({});
  credential.store_interim_credential({}, reader.read_bytes(reader.read_byte()));
  for (int index = 0; index < 2; ++index) {
    credential.handle_denial(credential.get_credential().key, reader.read_bytes(8), {});
  }
}

// After any updates, a restarted daemon has the table that its predecessor has confirmed.
void fuzz_access_table(FuzzReader& reader) {
  FakeReplicaHost host;
  LocalAccessTable table(host);
  for (std::uint64_t version = 1; !reader.is_empty(); ++version) {
    control::AccessUpdate update;
    host.has_free_pages = reader.read_byte() % 4 != 0;
    if (update.ParseFromString(
            std::string(to_string_view(reader.read_bytes(reader.read_byte()))))) {
      update.set_version(update.version() == 1 ? 0 : version);
      table.apply_update(update);
    }
  }
  host.has_free_pages = true;
  const std::uint64_t version = table.store_and_get_version();
  LocalAccessTable successor(host);
  RAMVOL_CHECK(successor.store_and_get_version() == version &&
               successor.get_key_ring() == table.get_key_ring() &&
               successor.encode_previous_records(1) == table.encode_previous_records(1));
}

}  // namespace

void fuzz_input(Bytes input) {
  constexpr std::array kTargets{fuzz_claims,    fuzz_token,       fuzz_pattern,
                                fuzz_handshake, fuzz_node_frames, fuzz_access_table};
  FuzzReader reader(input);
  kTargets[reader.read_byte() % kTargets.size()](reader);
}

}  // namespace ramvol
