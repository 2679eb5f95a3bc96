#include "net/tls_handshake.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/check.h"
#include "base/error.h"

namespace ramvol::net {
namespace {

constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};

// Empties OpenSSL's error queue of this thread, which SSL_get_error() would consult later.
std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "the peer ended the session";
}

tl::unexpected<Error> make_unavailable_error(const std::string& cause) {
  return make_error(ErrorCode::kSystem,
                    "this OpenSSL cannot use TLS 1.3 with X25519 and TLS_AES_128_GCM_SHA256 ({}); "
                    "check its providers in openssl.cnf",
                    cause);
}

}  // namespace

struct TlsHandshake::Callbacks {
  struct SharedState {
    Result<SSL_CTX*> context;
    BIO_METHOD* bio_method;
  };

  // Created on first use, because it takes milliseconds. Holds no key.
  static const SharedState& get_shared_state() {
    static const SharedState state{create_context(), create_bio_method()};
    return state;
  }

  // The configuration of OpenSSL may exclude an algorithm, as its FIPS mode does with X25519.
  static Result<SSL_CTX*> create_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
        SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
        SSL_CTX_set1_groups_list(context, "X25519") != 1) {
      SSL_CTX_free(context);
      return make_unavailable_error(take_openssl_error());
    }
    SSL_CTX_set_num_tickets(context, 0);  // So the record layer starts at the first record.
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_keylog_callback(context, store_secret);
    SSL_CTX_set_psk_use_session_callback(context, offer_psk);
    SSL_CTX_set_psk_find_session_callback(context, find_psk);
    return context;
  }

  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ramvol");
    RAMVOL_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }

  static int read_input(BIO* bio, char* data, std::size_t size, std::size_t* read_bytes) {
    Bytes* input = static_cast<TlsHandshake*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    if (input == nullptr || input->empty()) {
      *read_bytes = 0;
      BIO_set_retry_read(bio);
      return 0;
    }
    *read_bytes = to_string_view(*input).copy(data, size);
    *input = input->subspan(*read_bytes);
    return 1;
  }

  static int write_output(BIO* bio, const char* data, std::size_t size,
                          std::size_t* written_bytes) {
    auto& session = *static_cast<TlsHandshake*>(BIO_get_data(bio));
    session.output_.append_bytes(to_bytes(std::string_view(data, size)));
    *written_bytes = size;
    return 1;
  }

  // `line` is a label, the client's random value and a secret, in the format of SSLKEYLOGFILE.
  static void store_secret(const SSL* ssl, const char* line) {
    auto& session = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
    const std::string_view text(line);
    const bool is_clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (is_clients || text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) {
      const bool is_incoming = is_clients == session.policy_.has_value();
      Key& secret = is_incoming ? session.secrets_.incoming : session.secrets_.outgoing;
      std::size_t byte_count = 0;
      RAMVOL_CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()),
                                         secret.size(), &byte_count, line + text.rfind(' ') + 1,
                                         /*sep=*/'\0') == 1 &&
                   byte_count == secret.size());
      ++session.secret_count_;
    }
  }

  static SSL_SESSION* create_psk(const TlsHandshake& session) {
    const Key key =
        compute_hmac(session.credential_.key, "tls", {get_record_bytes(session.hello_)});
    SSL_SESSION* psk = SSL_SESSION_new();
    RAMVOL_CHECK(
        psk != nullptr &&
        SSL_SESSION_set1_master_key(psk, reinterpret_cast<const unsigned char*>(key.data()),
                                    key.size()) == 1 &&
        SSL_SESSION_set_cipher(psk, SSL_CIPHER_find(session.ssl_, kAes128GcmSha256.data())) == 1 &&
        SSL_SESSION_set_protocol_version(psk, TLS1_3_VERSION) == 1);
    return psk;
  }

  static int offer_psk(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                       std::size_t* identity_bytes, SSL_SESSION** psk) {
    const auto& session = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
    *identity = reinterpret_cast<const unsigned char*>(session.psk_identity_.data());
    *identity_bytes = session.psk_identity_.size();
    *psk = create_psk(session);
    return 1;
  }

  // Returning 0 ends the handshake. OpenSSL asks for no further identity once it has a PSK, so
  // credential_ is the one that the handshake verifies.
  static int find_psk(SSL* ssl, const unsigned char* identity, std::size_t identity_bytes,
                      SSL_SESSION** psk) {
    auto& session = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
    Bytes ticket = std::as_bytes(std::span(identity, identity_bytes));
    const auto hello = consume_record<Hello>(ticket);
    if (!hello) {
      return 0;
    }
    session.hello_ = *hello;
    session.verdict_ = check_hello(*hello, TransportKind::kTls, *session.policy_);
    if (session.verdict_ != HelloVerdict::kAccepted || ticket.size() != get_ticket_bytes(*hello)) {
      return 0;
    }
    std::optional<Credential> credential =
        derive_claimed_credential(*hello, to_string_view(ticket), *session.policy_);
    if (!credential) {
      session.verdict_ = HelloVerdict::kUnknownTicket;
      return 0;
    }
    session.credential_ = std::move(*credential);
    *psk = create_psk(session);
    return 1;
  }
};

Result<void> TlsHandshake::check_availability() {
  return Callbacks::get_shared_state().context.map([](SSL_CTX* /*context*/) {});
}

TlsHandshake::TlsHandshake(ByteQueue& output)
    : output_(output), ssl_(SSL_new(Callbacks::get_shared_state().context.value())) {
  BIO* bio = BIO_new(Callbacks::get_shared_state().bio_method);
  RAMVOL_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
}

TlsHandshake::TlsHandshake(const Hello& hello, const Credential& credential, ByteQueue& output)
    : TlsHandshake(output) {
  hello_ = hello;
  credential_ = credential;
  psk_identity_ =
      std::string(to_string_view(get_record_bytes(hello))) + credential.principal.ticket;
  SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);  // No root is trusted, so any certificate fails.
  SSL_set_connect_state(ssl_);
}

TlsHandshake::TlsHandshake(const AcceptPolicy& policy, ByteQueue& output) : TlsHandshake(output) {
  policy_ = policy;
  SSL_set_accept_state(ssl_);
}

TlsHandshake::~TlsHandshake() { SSL_free(ssl_); }

Result<std::optional<Principal>> TlsHandshake::advance_handshake(Bytes& input) {
  ERR_clear_error();
  const bool has_input = !input.empty();
  input_ = &input;
  const int status = SSL_do_handshake(ssl_);
  input_ = nullptr;
  if (status == 1 && SSL_session_reused(ssl_) == 1) {
    RAMVOL_CHECK(secret_count_ == 2, "secret_count={}", secret_count_);
    return credential_.principal;
  }
  if (SSL_get_error(ssl_, status) == SSL_ERROR_WANT_READ) {
    return std::nullopt;
  }
  const std::string cause = take_openssl_error();
  if (!policy_ && !has_input) {
    return make_unavailable_error(cause);
  }
  if (verdict_ != HelloVerdict::kAccepted) {
    return tl::unexpected(make_verdict_error(verdict_, hello_));
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "{}, and that address={} is the one that the node advertises (TLS: {})",
                    kKeyMismatchMessage, hello_.node_address, cause);
}

std::optional<Key> TlsHandshake::get_proof_binding() const {
  constexpr std::string_view kLabel = "EXPORTER-ramvol-node-proof";
  if (hello_.version != kNodeProofVersion) {
    return std::nullopt;
  }
  Key binding{};
  RAMVOL_CHECK(SSL_export_keying_material(ssl_, reinterpret_cast<unsigned char*>(binding.data()),
                                          binding.size(), kLabel.data(), kLabel.size(), nullptr, 0,
                                          /*use_context=*/0) == 1);
  return binding;
}

}  // namespace ramvol::net
