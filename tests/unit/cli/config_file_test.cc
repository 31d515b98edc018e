#include "cli/config_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <spdlog/fmt/fmt.h>

#include "temporary_file.h"

namespace gyrefs::cli {
namespace {

using testing::HasSubstr;

// Line 2 is `settings`, lines 3 to 5 are the manager, and each block server has the next 5 lines.
std::string make_text(std::string_view settings, int server_count = 3) {
  std::string text =
      fmt::format("cluster_name = 'lab'\n{}\n[[manager]]\nname = 'm0'\naddress = 'm0:7000'\n", settings);
  for (int index = 0; index < server_count; ++index) {
    text += fmt::format(
        "[[block_server]]\nname = 'b{0}'\naddress = 'b{0}:7100'\ndisk = 'disk{0}'\ndisk_size = '4GiB'\n",
        index);
  }
  return text;
}

Result<Config> load_text(std::string_view text) { return load_config(TemporaryFile(text).get_path()); }

std::string get_error(std::string_view text) { return std::string(load_text(text).status().message()); }

std::string get_error_after_edit(const char* old_text, const char* new_text) {
  return get_error(absl::StrReplaceAll(make_text(""), {{old_text, new_text}}));
}

TEST(ConfigFileTest, ReadsSettingsAndKeepsDefaults) {
  const TemporaryFile file(make_text("lease_duration = '2500ms'\nlog_size = '2MiB'\nuse_direct_io = false"));
  const Result<Config> config = load_config(file.get_path());
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->cluster_name, "lab");
  EXPECT_EQ(config->lease_duration, 2500ms);
  EXPECT_EQ(config->log_size, 2 * kMiB);
  EXPECT_FALSE(config->use_direct_io);
  EXPECT_EQ(config->fuse_request_size, Config().fuse_request_size);
  EXPECT_EQ(config->managers.at(0).address, (Address{"m0", 7000}));
  EXPECT_EQ(config->block_servers.at(2).failure_group, "b2");
  EXPECT_EQ(config->block_servers.at(2).disk_size, 4 * kGiB);
  EXPECT_EQ(config->block_servers.at(2).disk_path, file.get_path().parent_path() / "disk2");
}

TEST(ConfigFileTest, ResolvesKeyPath) {
  const TemporaryFile file(make_text(""));
  EXPECT_EQ(load_config(file.get_path())->key_path, file.get_path().parent_path() / "lab.key");
  EXPECT_EQ(load_text(make_text("key_file = '/keys/a'"))->key_path, "/keys/a");
}

TEST(ConfigFileTest, ReadsTokenPolicy) {
  EXPECT_EQ(load_text(make_text("token_policy = 'classic'"))->token_policy, TokenPolicy::kClassic);
  EXPECT_THAT(get_error(make_text("token_policy = 'wide'")),
              HasSubstr(R"(expected "adaptive" or "classic")"));
}

TEST(ConfigFileTest, AcceptsByteOrderMarkAndCarriageReturns) {
  const Result<Config> config =
      load_text("\xEF\xBB\xBF" + absl::StrReplaceAll(make_text(""), {{"\n", "\r\n"}}));
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->cluster_name, "lab");
}

TEST(ConfigFileTest, DerivesFaultToleranceFromFailureGroups) {
  EXPECT_EQ(load_text(make_text("", 3))->fault_tolerance, 1);
  EXPECT_EQ(load_text(make_text("", 4))->fault_tolerance, 1);
  EXPECT_EQ(load_text(make_text("", 5))->fault_tolerance, 2);
  EXPECT_EQ(load_text(make_text("", 40))->fault_tolerance, 2);
  EXPECT_EQ(load_text(make_text("fault_tolerance = 0", 1))->fault_tolerance, 0);
  EXPECT_THAT(get_error(make_text("", 2)), HasSubstr("to 0 to run without redundancy"));
  EXPECT_THAT(get_error(make_text("fault_tolerance = 2", 4)),
              HasSubstr(":2: fault_tolerance: a tolerance of 2 needs 5"));
  EXPECT_THAT(get_error_after_edit("b1:7100", "b0:7101"), HasSubstr("the block servers form 2"));
}

TEST(ConfigFileTest, RejectsUnknownKeys) {
  EXPECT_THAT(get_error(make_text("lease_duraton = '1s'")), HasSubstr(":2: lease_duraton: unknown key"));
  EXPECT_THAT(get_error_after_edit("disk = 'disk1'", "disc = 'disk1'"), HasSubstr(":14: disc: unknown key"));
  EXPECT_THAT(get_error_after_edit("[[manager]]", "[[managers]]"), HasSubstr(":3: managers: unknown key"));
}

TEST(ConfigFileTest, RejectsInvalidValues) {
  EXPECT_THAT(get_error(make_text("lease_duration = 10")),
              HasSubstr(":2: lease_duration: expected a duration"));
  EXPECT_THAT(get_error(make_text("lease_duration = '0s'")),
              HasSubstr(":2: lease_duration: 0 is outside the range"));
  EXPECT_THAT(get_error(make_text("log_size = -1")), HasSubstr(":2: log_size: \"-1\" is not a size"));
  EXPECT_THAT(get_error(make_text("fault_tolerance = -1")), HasSubstr(":2: fault_tolerance: -1 is outside"));
  EXPECT_THAT(get_error(make_text("use_direct_io = 'yes'")),
              HasSubstr(":2: use_direct_io: expected true or false"));
  EXPECT_THAT(get_error_after_edit("'4GiB'", "'4KiB'"), HasSubstr(":10: disk_size: 4KiB is outside"));
  EXPECT_THAT(get_error_after_edit("m0:7000", "m0"), HasSubstr(":5: address: \"m0\" is not an address"));
  EXPECT_THAT(get_error_after_edit("m0:7000", "0.0.0.0:7000"), HasSubstr(":5: address: other processes"));
  EXPECT_THAT(get_error_after_edit("'lab'", "''"), HasSubstr(":1: cluster_name: the string is empty"));
}

TEST(ConfigFileTest, RejectsDuplicates) {
  EXPECT_THAT(get_error(make_text("cluster_name = 'again'")), HasSubstr(":2: "));
  EXPECT_THAT(get_error_after_edit("'b1'", "'b0'"), HasSubstr(":12: name: \"b0\" is used twice"));
  EXPECT_THAT(get_error_after_edit("b1:7100", "m0:7000"), HasSubstr(":13: address: m0:7000 is used twice"));
  EXPECT_THAT(get_error_after_edit("b1:7100'\ndisk = 'disk1", "b0:7101'\ndisk = './disk0"),
              HasSubstr(":14: disk: "));
}

TEST(ConfigFileTest, RejectsMissingParts) {
  EXPECT_THAT(get_error(""), HasSubstr("cluster_name: this key is required"));
  EXPECT_THAT(get_error(make_text("", 0)), HasSubstr("expected one or more [[block_server]] tables"));
  EXPECT_THAT(get_error_after_edit("disk = 'disk1'", ""), HasSubstr(":11: disk: this key is required"));
  EXPECT_EQ(get_error_number(load_config("/nonexistent/gyrefs.toml").status()), ENOENT);
  EXPECT_EQ(get_error_number(load_config(testing::TempDir()).status()), EISDIR);
}

}  // namespace
}  // namespace gyrefs::cli
