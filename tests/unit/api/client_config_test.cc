// The files and the token from which a client gets its credential.
#include "api/client_config.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

#include "api/token.h"

namespace ramvol {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
namespace fs = std::filesystem;

// A read-only token that release 0.3.0 has created in a cluster with kLegacySecret.
constexpr const char* kLegacyToken =
    "ramvol1_DIzuLtd7VhRvWiy848eluMpsspX9IoTz7VZ4cH0GrCciL70_e2UY2_h5AQAAABAAAAAAAAAArNN91sMrAQ"
    "AAAAAAAAABAAAAAAAAAAEAAAAEAAEAxp-bJVslKOjLmoEJntQEAwAAAAAAAAAAAAD__38_9QEhnQUAAQAAAJsnadEP"
    "eaBBO0nN_H4xQoMAAAAAAAAAAAAA__9_P_UBm48FAAIAAACIbebxNCW-B6jB7en9pf21AAAAAAAAAAAAAP__fz_1AW"
    "OBBQADAAAAGuZBeoYK_q-NAMkM3JFZ6QAAAAAAAAAAAAAAAAAAAAAAAAAA_____2J1aWxkLTc";
constexpr const char* kLegacySecret =
    "2ccae00b26cb947dc8f213fb1d77be9f4b35db4cd0bb65413ef00dc58c475579";

class ClientConfigTest : public ::testing::Test {
 protected:
  ClientConfigTest() { fs::create_directory(directory_); }
  ~ClientConfigTest() override { fs::remove_all(directory_); }

  Result<ClientConfig> load_text(const std::string& text) {
    std::ofstream(path_, std::ios::binary) << text;
    return load_client_config(path_);
  }

  fs::path directory_ = fs::temp_directory_path() / fmt::format("ramvol-config-{}", getpid());
  fs::path path_ = directory_ / "client.toml";
};

TEST_F(ClientConfigTest, LoadsWhatWasWritten) {
  const ClientConfig config{
      .seeds = {resolve_address("127.0.0.1:7000").value(), resolve_address("[::1]:7001").value()},
      .secret_file = "sécret \"file\"\\",
      .local_node = "node-1",
      .tls_policy = TlsPolicy::kAlways};
  ASSERT_TRUE(write_client_config(path_, config));
  const ClientConfig loaded = load_client_config(path_).value();
  EXPECT_EQ(loaded.seeds, config.seeds);
  EXPECT_EQ(loaded.secret_file, directory_ / config.secret_file);
  EXPECT_EQ(loaded.local_node, "node-1");
  EXPECT_EQ(loaded.tls_policy, TlsPolicy::kAlways);
}

TEST_F(ClientConfigTest, WritesTokenWithOwnerOnlyMode) {
  const std::string token = kLegacyToken;
  ASSERT_TRUE(write_client_config(path_, {.token = token}));
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(load_client_config(path_).value().token, token);
}

TEST_F(ClientConfigTest, AcceptsByteOrderMarkCrlfAndLetterCase) {
  const ClientConfig config =
      load_text("\xEF\xBB\xBFSeeds = \"127.0.0.1:1\"\r\nSECRET_FILE = '/s'\r\nTLS = 'Never'\r\n")
          .value();
  EXPECT_EQ(config.seeds.at(0).port, 1);
  EXPECT_EQ(config.secret_file, "/s");
  EXPECT_EQ(config.tls_policy, TlsPolicy::kNever);
}

TEST_F(ClientConfigTest, NamesLineAndCauseOfBadInput) {
  const auto get_message = [&](const std::string& text) { return load_text(text).error().message; };
  EXPECT_THAT(get_message("\nseed = []"), AllOf(HasSubstr(".toml:2"), HasSubstr("\"seed\"")));
  EXPECT_THAT(get_message("seeds = [\n'127.0.0.1']"),
              AllOf(HasSubstr(".toml:2"), HasSubstr("HOST:PORT")));
  EXPECT_THAT(get_message("seeds = ['127.0.0.1:0']"), HasSubstr("port=0"));
  EXPECT_THAT(get_message("token = 'abc'"), AllOf(HasSubstr(".toml:1"), HasSubstr("mistyped")));
  EXPECT_THAT(get_message("tls = 'off'"), HasSubstr("between-hosts, always, never"));
  EXPECT_THAT(get_message("seeds = ['127.0.0.1:1']"), HasSubstr("secret_file and token"));
  EXPECT_THAT(get_message("secret_file = 's'"), HasSubstr("key=seeds"));
  EXPECT_THAT(load_client_config(directory_).error().message, HasSubstr("Is a directory"));
}

TEST_F(ClientConfigTest, FindsFileThroughEnvironment) {
  ASSERT_TRUE(load_text("seeds = ['127.0.0.1:1']\nsecret_file = 's'"));
  setenv(kConfigVariable, path_.c_str(), 1);
  EXPECT_TRUE(load_client_config({}));
  unsetenv(kConfigVariable);
  EXPECT_THAT(load_client_config({}).error().message, HasSubstr("RAMVOL_CONFIG"));
}

TEST_F(ClientConfigTest, SecretFileIsPrivateAndNeverReplaced) {
  const fs::path path = directory_ / "secret";
  const Key secret = create_secret_file(path).value();
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(create_secret_file(path).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory_), {}), 1);
  EXPECT_EQ(load_secret_file(path).value(), secret);

  std::ofstream(path) << std::string(64, 'F') << "\r\n";
  EXPECT_EQ(load_secret_file(path).value().back(), std::byte{0xff});
  std::ofstream(path) << "password\n";
  EXPECT_THAT(load_secret_file(path).error().message, HasSubstr("64 hexadecimal digits"));
  fs::permissions(path, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(load_secret_file(path).error().message, HasSubstr("mode=0604"));
}

TEST(TokenTest, CarriesRouteAndDerivedKey) {
  const auto secret = load_record<Key>(to_bytes(absl::HexStringToBytes(kLegacySecret)));
  constexpr VolumeId kVolumeId{415584711370107};
  const Token token = decode_token(std::string(kLegacyToken) + "\r\n").value();
  EXPECT_EQ(token.credential.key,
            derive_credential(secret, Principal::make_volume_holder(kVolumeId, true)).key);
  EXPECT_EQ(token.credential.principal.claims.volume_id, kVolumeId);
  EXPECT_TRUE(token.credential.principal.claims.is_read_only);
  EXPECT_EQ(token.route.name, "build-7");
  ASSERT_EQ(token.route.configuration.member_count, 3);
  EXPECT_EQ(fmt::format("{}", token.route.configuration.members[0].address), "127.63.245.1:40225");
  EXPECT_EQ(token.route.parameters.size_bytes, kMiB);
  EXPECT_EQ(token.route.leader_hint, ReplicaId{1});
}

TEST(TokenTest, RefusesEveryTruncationAndChangedCharacter) {
  const std::string text = kLegacyToken;
  for (std::size_t index = 0; index + 1 < text.size(); ++index) {
    EXPECT_FALSE(decode_token(text.substr(0, index))) << "index=" << index;
    std::string changed = text;
    changed[index] = changed[index] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(decode_token(changed)) << "index=" << index;
  }
}

}  // namespace
}  // namespace ramvol
