#include "anchor/options.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace ramvol {
namespace {

using testing::HasSubstr;

class AnchorOptionsTest : public testing::Test {
 protected:
  ~AnchorOptionsTest() override { std::filesystem::remove(config_path_); }

  static Result<AnchorOptions> parse_flags(std::vector<const char*> flags) {
    flags.insert(flags.begin(), "ramvol-anchor");
    return parse_anchor_options(static_cast<int>(flags.size()), flags.data())
        .map([](const auto& options) { return options.value(); });
  }

  Result<AnchorOptions> parse_file(const std::string& text, std::vector<const char*> flags = {}) {
    std::ofstream(config_path_) << text;
    flags.insert(flags.end(), {"--config", config_path_.c_str()});
    return parse_flags(flags);
  }

  static std::string get_message(const Result<AnchorOptions>& result) {
    return result ? "no error" : format_error(result.error());
  }

  const std::filesystem::path config_path_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("anchor-{}.toml", getpid());
};

TEST_F(AnchorOptionsTest, DefaultsToLoopbackAndTheFailureDomainOfItsHost) {
  const AnchorOptions options = parse_flags({"--secret-file", "/s", "--name", "a"}).value();
  EXPECT_EQ(format_address(options.listen_address), "127.0.0.1:7400");
  EXPECT_EQ(options.advertised_address, options.listen_address);
  EXPECT_EQ(options.failure_domain, parse_flags({"--secret-file", "/s"}).value().name);
  EXPECT_EQ(options.tls_policy, "between-hosts");
  EXPECT_EQ(options.daemon_path.filename(), "ramvold");
  EXPECT_EQ(options.segment_bytes % kHugePageBytes, 0);
}

TEST_F(AnchorOptionsTest, ReadsAFileWithByteOrderMarkCrlfAndAnyKeyCase) {
  const AnchorOptions options =
      parse_file(
          "\xEF\xBB\xBFName = \"a\"\r\n# comment\r\nSECRET_FILE = 'secret'\r\n"
          "segment-size = 35651585\r\nTLS = \"Never\"\r\n"
          "seeds = [\"127.0.0.1:1\", \"[::1]:2\"]\r\n")
          .value();
  EXPECT_EQ(options.name, "a");
  EXPECT_EQ(options.secret_file, config_path_.parent_path() / "secret");
  EXPECT_EQ(options.segment_bytes, 34 * kMiB);
  EXPECT_EQ(options.tls_policy, "never");
  EXPECT_EQ(fmt::format("{}", fmt::join(options.seed_addresses, " ")), "127.0.0.1:1 [::1]:2");
}

TEST_F(AnchorOptionsTest, FlagsOverrideTheFileAndAddToItsSeeds) {
  const AnchorOptions options =
      parse_file("name = 'a'\nsecret_file = '/s'\nseeds = '127.0.0.1:1'",
                 {"--name", "b", "--seed", "127.0.0.1:2", "--seed", "127.0.0.1:3"})
          .value();
  EXPECT_EQ(options.name, "b");
  EXPECT_EQ(options.seed_addresses.size(), 3);
}

TEST_F(AnchorOptionsTest, AllowsOvercommitOnlyOnRequest) {
  EXPECT_FALSE(parse_file("secret_file = '/s'")->allows_overcommit);
  EXPECT_FALSE(parse_file("secret_file = '/s'\nallow_overcommit = false")->allows_overcommit);
  EXPECT_TRUE(parse_file("secret_file = '/s'\nallow_overcommit = true")->allows_overcommit);
  EXPECT_TRUE(parse_file("secret_file = '/s'", {"--allow-overcommit"})->allows_overcommit);
}

TEST_F(AnchorOptionsTest, NamesTheLineOfABadKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"sedes = []", ":2: unknown key=\"sedes\""},
      {"[table]", ":2: unknown key=\"table\""},
      {"segment_size = '1 parsec'", ":2: key=segment_size"},
      {"segment_size = -1", ":2: key=segment_size"},
      {"segment_size = 1.5", ":2: key=segment_size must be a string"},
      {"allow_overcommit = 'no'", ":2: key=allow_overcommit must be true or false"},
      {"listen = ['127.0.0.1:1']", ":2: key=listen must be a string"},
      {"seeds = [\n'127.0.0.1:1',\n'127.0.0.1']", ":4: key=seeds"},
      {"daemon = \"a\\u0000b\"", ":2: key=daemon holds a zero byte"},
      {"daemon = \"\"", ":2: key=daemon is an empty path"},
      {"name = 'b'", "key=name is repeated"},
      {"listen = unquoted", ":2: "},
  };
  for (const auto& [line, expected_message] : cases) {
    EXPECT_THAT(get_message(parse_file("NAME = 'a'\n" + line)), HasSubstr(expected_message));
  }
}

TEST_F(AnchorOptionsTest, RefusesBadFlags) {
  const std::vector<std::pair<const char*, std::string>> cases = {
      {"--listen=0.0.0.0:7400", "--advertise"},
      {"--listen=[::]:7400", "--advertise"},
      {"--listen=127.0.0.1:65536", "--listen: "},
      {"--segment-size=1MiB", "segment_size=1 MiB is not between"},
      {"--segment-size=1PiB", "is not between"},
      {"--name=a\nb", R"(name="a\nb")"},
      {"--tls=yes", "between-hosts, always or never"},
      {"--config=/nonexistent", "cannot read config"},
      {"--unknown", "--unknown"},
  };
  for (const auto& [flag, expected_message] : cases) {
    EXPECT_THAT(get_message(parse_flags({"--secret-file=/s", flag})),
                AllOf(testing::StartsWith("invalid_argument: "), HasSubstr(expected_message)));
  }
  EXPECT_THAT(get_message(parse_flags({"--name=a"})), HasSubstr("--secret-file is required"));
}

}  // namespace
}  // namespace ramvol
