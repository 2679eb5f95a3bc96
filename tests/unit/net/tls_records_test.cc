// The record layer against OpenSSL's, which earlier releases use.
#include "net/tls_records.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <random>

namespace ramvol::net {
namespace {

// Two OpenSSL sessions do the handshake. `records_` then takes the client's role.
class TlsRecordsTest : public ::testing::Test {
 protected:
  using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;

  TlsRecordsTest() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_psk_client_callback(
        context, [](SSL*, const char*, char* identity, unsigned, unsigned char* key, unsigned) {
          std::memcpy(identity, "id", 3);
          std::memset(key, 1, 32);
          return 32U;
        });
    SSL_CTX_set_psk_server_callback(context, [](SSL*, const char*, unsigned char* key, unsigned) {
      std::memset(key, 1, 32);
      return 32U;
    });
    SSL_CTX_set_keylog_callback(context, [](const SSL* session, const char* line) {
      auto& secrets = *static_cast<TlsRecordLayer::Secrets*>(SSL_get_app_data(session));
      const std::string_view text(line);
      if (text.substr(6).starts_with("_TRAFFIC_SECRET_0")) {
        Key& secret = text.starts_with("CLIENT") ? secrets.outgoing : secrets.incoming;
        secret = load_record<Key>(to_bytes(absl::HexStringToBytes(line + text.rfind(' ') + 1)));
      }
    });
    const Session client(SSL_new(context), SSL_free);
    server_.reset(SSL_new(context));
    SSL_CTX_free(context);
    for (BIO* bio : {to_server_, to_client_}) {
      BIO_up_ref(bio);
    }
    SSL_set_bio(client.get(), to_client_, to_server_);
    SSL_set_bio(server_.get(), to_server_, to_client_);
    SSL_set_app_data(client.get(), &secrets_);
    SSL_set_app_data(server_.get(), &secrets_);
    SSL_connect(client.get());
    SSL_accept(server_.get());
    EXPECT_EQ(SSL_connect(client.get()), 1);
    EXPECT_EQ(SSL_accept(server_.get()), 1);
    records_ = std::make_unique<TlsRecordLayer>(secrets_);
  }

  std::size_t draw_size(std::size_t max_size) {
    return 1 + (random_() % max_size >> random_() % 12);
  }

  std::string draw_text(std::size_t size) {
    std::string text(size, '\0');
    // Trailing zeros must not be taken for padding.
    std::generate_n(text.begin(), random_() % 2 == 0 ? size : size / 2, std::ref(random_));
    return text;
  }

  void encrypt_text(std::string_view text) {
    std::vector<iovec> parts;
    for (std::size_t size = 0; !text.empty(); text.remove_prefix(size)) {
      size = draw_size(text.size());
      parts.push_back(to_iovec(to_bytes(text.substr(0, size))));
    }
    records_->encrypt_parts(parts, SIZE_MAX, output_);
  }

  std::string read_at_server() {
    while (!output_.is_empty()) {
      const Bytes front = output_.get_front();
      BIO_write(to_server_, front.data(), static_cast<int>(front.size()));
      output_.consume_front(front.size());
    }
    std::string text;
    std::array<char, TlsRecordLayer::kMaxContentBytes> buffer{};
    std::size_t byte_count = 0;
    while (SSL_read_ex(server_.get(), buffer.data(), buffer.size(), &byte_count) == 1) {
      text.append(buffer.data(), byte_count);
    }
    return text;
  }

  std::string write_at_server(std::string_view text) {
    EXPECT_EQ(SSL_write(server_.get(), text.data(), static_cast<int>(text.size())), text.size());
    return take_server_output();
  }

  std::string take_server_output() {
    std::string wire_bytes(BIO_ctrl_pending(to_client_), '\0');
    BIO_read(to_client_, wire_bytes.data(), static_cast<int>(wire_bytes.size()));
    return wire_bytes;
  }

  // Returns the server's first record. OpenSSL would send no invalid KeyUpdate.
  std::string encrypt_key_update(char request_update) const {
    const auto expand_label = [&](std::string_view label, char size) {
      const std::string message = std::string{0, size, static_cast<char>(label.size())} +
                                  std::string(label) + std::string{0, 1};
      Key digest;
      HMAC(EVP_sha256(), secrets_.incoming.data(), sizeof(Key),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(),
           reinterpret_cast<unsigned char*>(digest.data()), nullptr);
      return digest;
    };
    const std::string header{23, 3, 3, 0, 6 + AesGcm::kTagBytes};
    const std::string content{24, 0, 0, 1, request_update, 22};
    std::vector<std::byte> ciphertext(content.size() + AesGcm::kTagBytes);
    create_aes_gcm(load_record<AesGcm::CipherKey>(expand_label("tls13 key", 16)))
        ->encrypt_parts(load_record<AesGcm::Nonce>(expand_label("tls13 iv", 12)), to_bytes(header),
                        std::array{to_bytes(content)}, ciphertext.data());
    return header + std::string(to_string_view(ciphertext));
  }

  // The input arrives in pieces of random sizes, and so does the space for the output.
  Result<std::string> decrypt_text(std::string_view wire_bytes) {
    std::string text;
    while (!wire_bytes.empty()) {
      Bytes input = to_bytes(wire_bytes.substr(0, draw_size(wire_bytes.size())));
      wire_bytes.remove_prefix(input.size());
      for (std::size_t byte_count = 1; byte_count != 0;) {
        std::vector<std::byte> space(draw_size(64 * kKiB));
        const Result<std::size_t> result = records_->decrypt_input(input, space);
        RAMVOL_RETURN_IF_ERROR(result);
        byte_count = *result;
        text += to_string_view(space).substr(0, byte_count);
      }
      EXPECT_TRUE(input.empty());
    }
    return text;
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc*): a failure must be repeatable.
  BIO* to_server_ = BIO_new(BIO_s_mem());
  BIO* to_client_ = BIO_new(BIO_s_mem());
  Session server_{nullptr, SSL_free};
  TlsRecordLayer::Secrets secrets_{};
  BufferPool pool_;
  ByteQueue output_{pool_};
  std::unique_ptr<TlsRecordLayer> records_;
};

TEST_F(TlsRecordsTest, ExchangesRandomMessagesAcrossKeyUpdatesAndPadding) {
  for (int index = 0; index < 1000; ++index) {
    SSL_set_block_padding(server_.get(), index % 3 == 0 ? 512 : 0);
    if (index % 7 == 0) {
      SSL_key_update(server_.get(),
                     index % 2 == 0 ? SSL_KEY_UPDATE_REQUESTED : SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    const std::string text = draw_text(draw_size(100'000));
    ASSERT_TRUE(decrypt_text(write_at_server(text)) == text) << "index=" << index;
    encrypt_text(text);
    ASSERT_TRUE(read_at_server() == text) << "index=" << index;
  }
}

TEST_F(TlsRecordsTest, WritesRecordsAcrossTheQueuesBuffersAndTheLimitOfAKey) {
  std::string expected;
  for (std::size_t index = 0; index < TlsRecordLayer::kMaxRecordsPerKey + 10; ++index) {
    const std::string text = draw_text(index % 200 + 1);
    encrypt_text(text);
    expected += text;
  }
  ASSERT_GT(output_.get_size(), 2 * BufferPool::kBufferBytes);

  EXPECT_TRUE(read_at_server() == expected);
}

TEST_F(TlsRecordsTest, DeliversNothingOfARecordWithAnyChangedBit) {
  const std::string record = write_at_server("secret");
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string changed = record + std::string(TlsRecordLayer::kMaxContentBytes, 'x');
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
    Bytes input = to_bytes(changed);
    std::array<std::byte, 100> space{};
    EXPECT_FALSE(TlsRecordLayer(secrets_).decrypt_input(input, space)) << "bit=" << bit;
  }
}

TEST_F(TlsRecordsTest, RefusesARepeatedRecord) {
  const std::string record = write_at_server("once");
  ASSERT_EQ(decrypt_text(record).value(), "once");
  EXPECT_FALSE(decrypt_text(record));
}

TEST_F(TlsRecordsTest, RefusesARecordAfterALostOne) {
  write_at_server("lost");
  EXPECT_FALSE(decrypt_text(write_at_server("next")));
}

TEST_F(TlsRecordsTest, RefusesItsOwnRecord) {
  encrypt_text("reflected");
  EXPECT_FALSE(decrypt_text(to_string_view(output_.get_front())));
}

TEST_F(TlsRecordsTest, FailsAtAnAlert) {
  SSL_shutdown(server_.get());
  EXPECT_THAT(decrypt_text(take_server_output()).error().message,
              ::testing::HasSubstr("content_type=21"));
}

TEST_F(TlsRecordsTest, RefusesAKeyUpdateWithAnUnknownRequest) {
  ASSERT_TRUE(decrypt_text(encrypt_key_update(1)));
  records_ = std::make_unique<TlsRecordLayer>(secrets_);

  const Result<std::string> result = decrypt_text(encrypt_key_update(2));

  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, ::testing::HasSubstr("request_update=2"));
}

TEST_F(TlsRecordsTest, LimitsOnlyTheKeyUpdatesThatFollowFewRecords) {
  const auto update_key = [&] {
    SSL_key_update(server_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    return decrypt_text(write_at_server("x"));
  };
  for (int index = 0; index < TlsRecordLayer::kMaxEarlyKeyUpdateCount; ++index) {
    ASSERT_TRUE(update_key());
  }
  for (std::size_t index = 0; index < TlsRecordLayer::kMinRecordsPerKey; ++index) {
    ASSERT_TRUE(decrypt_text(write_at_server("x")));
  }

  EXPECT_TRUE(update_key());
  EXPECT_FALSE(update_key());
}

TEST_F(TlsRecordsTest, LeavesNoTrafficSecretInItsMemory) {
  alignas(TlsRecordLayer) std::array<std::byte, sizeof(TlsRecordLayer)> storage{};
  const auto has_secret = [&](const Key& secret) {
    return memmem(storage.data(), storage.size(), secret.data(), secret.size()) != nullptr;
  };
  auto* records = std::construct_at(reinterpret_cast<TlsRecordLayer*>(storage.data()), secrets_);
  ASSERT_TRUE(has_secret(secrets_.incoming) && has_secret(secrets_.outgoing));

  std::destroy_at(records);
  asm volatile("" : "+m"(storage));  // The compiler takes the bytes for undefined after that.

  EXPECT_FALSE(has_secret(secrets_.incoming) || has_secret(secrets_.outgoing));
}

// The tests above reach only this machine's fastest library.
TEST(AesGcm, AllLibrariesAgree) {
  const AesGcm::CipherKey key{std::byte{1}};
  const AesGcm::Nonce nonce{std::byte{2}};
  const Bytes header = to_bytes("header");
  for (const AesGcmLibrary encrypting_library : list_aes_gcm_libraries()) {
    for (const AesGcmLibrary decrypting_library : list_aes_gcm_libraries()) {
      const auto sender = create_aes_gcm(key, encrypting_library);
      const auto receiver = create_aes_gcm(key, decrypting_library);
      for (std::size_t size = 1; size < 2000; size += 7) {
        const std::string text(size, 't');
        const std::array parts{to_bytes(text).first(size / 3), to_bytes(text).subspan(size / 3)};
        std::vector<std::byte> message(size + AesGcm::kTagBytes);
        sender->encrypt_parts(nonce, header, parts, message.data());
        std::vector<std::byte> output(size);
        ASSERT_FALSE(receiver->decrypt_bytes(nonce, to_bytes("other"), message, output.data()));
        ASSERT_TRUE(receiver->decrypt_bytes(nonce, header, message, message.data()));
        ASSERT_EQ(to_string_view(message).substr(0, size), text);
      }
    }
  }
}

}  // namespace
}  // namespace ramvol::net
