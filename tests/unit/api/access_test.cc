#include <fstream>
#include <thread>

#include <gmock/gmock.h>

#include "api/service.h"
#include "base/files.h"
#include "support/temp_dir.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::HasSubstr;

class AccessTest : public ServerFixture {
 protected:
  HttpHeaders new_key(const KeyHolder& holder) {
    return {{"authorization", "Bearer " + add_key(file_, holder).value()}};
  }
  int models_status(const HttpHeaders& headers) {
    return call("GET", "/v1/models", {}, headers)->response.status;
  }
  ClientPtr ask(const HttpHeaders& headers) {
    return call("POST", "/v1/completions", {{"prompt", "hello"}, {"stream", true}}, headers);
  }

  TempDir folder_;
  fs::path file_ = folder_.path() / "keys.toml";
};

TEST_F(AccessTest, StoresOnlyHashesInAPrivateFile) {
  const std::string key = add_key(file_, {.name = "a.b@c", .max_streams = 3}).value();
  EXPECT_THAT(read_file(file_).value(), testing::Not(HasSubstr(key)));
  EXPECT_EQ(fs::status(file_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(read_keys(file_)->at(0).holder.name, "a.b@c");
  EXPECT_EQ(read_keys(file_)->at(0).holder.max_streams, 3);
  EXPECT_FALSE(add_key(file_, {.name = "a.b@c"}));
  EXPECT_FALSE(add_key(file_, {.name = "two\nlines"}));
  EXPECT_FALSE(revoke_key(file_, "nobody"));
}

TEST_F(AccessTest, ReadsAWindowsFileAndNamesTheLineOfAMistake) {
  const std::string text = "\xEF\xBB\xBFversion = 1\r\n[keys.a]\r\nsha256 = '" + hash_key("k") + "'\r\n";
  std::ofstream(file_) << text;
  EXPECT_EQ(read_keys(file_)->size(), 1);
  std::ofstream(file_) << text << "max_streams = -1\r\n";
  EXPECT_THAT(read_keys(file_).error().message, HasSubstr("keys.toml:4: keys.a: max_streams"));
  EXPECT_FALSE(add_key(file_, {.name = "b"})) << "a broken file must not be overwritten";
}

TEST_F(AccessTest, FollowsTheFileWhileRunning) {
  const HttpHeaders first = new_key({.name = "first"});
  start(file_);
  const HttpHeaders second = new_key({.name = "second"});
  EXPECT_EQ(models_status({}), 401);
  EXPECT_EQ(models_status(second), 200);

  const ClientPtr reading = ask(first);
  accept();
  ASSERT_TRUE(revoke_key(file_, "first"));
  network_.run_for(2 * kSecond);
  EXPECT_EQ(reading->events().at(0)["error"]["code"], "invalid_api_key");
  EXPECT_EQ(models_status(first), 401);

  std::ofstream(file_, std::ios::app) << "not toml";
  EXPECT_EQ(models_status(second), 200);
  EXPECT_EQ(models_status(first), 401);
}

TEST_F(AccessTest, AMistakeInTheFileKeepsNoKeyThatWasTakenOut) {
  const auto table = [](const std::string& name) {
    return "[keys." + name + "]\nsha256 = '" + hash_key(name) + "'\n";
  };
  const auto status_of = [&](const std::string& key) {
    return models_status({{"authorization", "Bearer " + key}});
  };
  std::ofstream(file_) << "version = 1\n"
                       << table("gone") << table("hidden") << table("mistyped") << table("whole");
  start(file_);
  std::ofstream(file_) << "version = 1\n"
                       << table("mistyped") << "max_streams = \n# sha256 = '" << hash_key("hidden") << "'\n"
                       << table("whole") << table("added");
  for (const char* key : {"gone", "hidden"}) EXPECT_THAT(status_of(key), testing::AnyOf(401, 503)) << key;
  std::this_thread::sleep_for(std::chrono::milliseconds(350));  // until the file cannot be half written
  for (const char* key : {"gone", "hidden"}) EXPECT_EQ(status_of(key), 401) << key;
  for (const char* key : {"mistyped", "whole", "added"}) EXPECT_EQ(status_of(key), 200) << key;

  fs::remove(file_);
  EXPECT_EQ(status_of("whole"), 503);
  EXPECT_THAT(call("GET", "/health")->response.body, HasSubstr("keys file"));
  std::ofstream(file_) << "version = 1\n" << table("whole");
  EXPECT_EQ(status_of("whole"), 200);
}

TEST_F(AccessTest, SavingTheFileInPlaceSendsNoReaderAway) {
  const std::string key = add_key(file_, {.name = "user"}).value();
  const auto keyring = Keyring::open(file_).value();
  const std::shared_ptr<Caller> caller = keyring->find(key);
  const std::string text = read_file(file_).value();
  std::ofstream file(file_);
  EXPECT_EQ(keyring->find(key), nullptr);
  file << text << std::flush;
  EXPECT_EQ(keyring->find(key), caller);
  EXPECT_FALSE(caller->revoked());
}

TEST_F(AccessTest, AFileThatIsHalfWrittenCallsNoKeyInvalid) {
  add_key(file_, {.name = "ana"}).value();
  const std::string key = add_key(file_, {.name = "bob"}).value();
  const auto keyring = Keyring::open(file_).value();
  const std::shared_ptr<Caller> caller = keyring->find(key);
  const std::string text = read_file(file_).value();
  for (const size_t written : {text.find("[keys.bob]"), text.find(hash_key(key)) + 20}) {
    std::ofstream(file_) << text.substr(0, written);
    EXPECT_EQ(keyring->identify(key).error().status, 503);
    std::ofstream(file_) << text;
    EXPECT_EQ(keyring->find(key), caller);
    EXPECT_FALSE(caller->revoked());
  }
}

TEST_F(AccessTest, ATableThatIsDeletedByHandIsRevokedButNoneThatIsCutOff) {
  const std::string key = add_key(file_, {.name = "ana"}).value();
  add_key(file_, {.name = "bob"}).value();
  std::string text = read_file(file_).value();
  for (size_t written = 0; written <= text.size(); ++written) {
    std::ofstream(file_) << text.substr(0, written);
    EXPECT_THAT(read_keys_file(file_).value_or(KeysFile()).revoked_hashes, testing::IsEmpty()) << written;
  }
  std::ofstream(file_) << text << "admin = true\n";
  EXPECT_THAT(read_keys(file_).error().message, HasSubstr("admin belongs in a key's table"));

  const size_t table = text.find("[keys.ana]");
  std::ofstream(file_) << text.erase(table, text.find("[keys.bob]") - table);
  add_key(file_, {.name = "cy"}).value();
  EXPECT_EQ(read_keys_file(file_)->revoked_hashes, ShortHashes{short_hash(hash_key(key))});
  EXPECT_FALSE(add_key(file_, {.name = "ana"}));
}

TEST_F(AccessTest, RefusesKeysInTheWrongKindOfTable) {
  for (const char* header : {"[key.a]", "[[keys]]"}) {
    std::ofstream(file_) << "version = 1\n" << header << "\nsha256 = '" << hash_key("k") << "'\n";
    EXPECT_FALSE(read_keys(file_)) << header;
  }
}

TEST_F(AccessTest, GivesARevokedNameOnlyToTheSameUser) {
  new_key({.name = "ana"});
  ASSERT_TRUE(revoke_key(file_, "ana"));
  new_key({.name = "bob"});
  EXPECT_THAT(add_key(file_, {.name = "ana"}).error().message, HasSubstr("--same-user"));
  EXPECT_TRUE(add_key(file_, {.name = "ana"}, true));
}

TEST_F(AccessTest, PassesOnOnlyAnAdminsCommands) {
  const HttpHeaders user = new_key({.name = "user"});
  const HttpHeaders admin = new_key({.name = "admin", .admin = true});
  start(file_);
  EXPECT_EQ(call("POST", "/admin/nodes/w0/drain", {}, user)->response.status, 403);
  EXPECT_EQ(control_.count<AdminCommand>(), 0);
  const ClientPtr client = call("POST", "/admin/nodes/w0/undrain", {}, admin);
  EXPECT_EQ(last<AdminCommand>().node, "w0");
  EXPECT_EQ(last<AdminCommand>().action, AdminAction::kUndrain);
  reply(AdminReply{last<AdminCommand>().query, AdminOutcome::kRefused, "last copy"});
  EXPECT_EQ(client->response.status, 409);
}

TEST_F(AccessTest, CountsABackgroundStreamAgainstItsKeyUntilItEnds) {
  const HttpHeaders key = new_key({.name = "user", .max_streams = 1});
  start(file_, {.queued_for_slots = 0});
  const ClientPtr background = call("POST", "/v1/responses", {{"input", "hello"}, {"background", true}}, key);
  const Submit submit = accept();
  EXPECT_EQ(background->json()["status"], "in_progress");
  EXPECT_EQ(ask(key)->response.status, 429);

  const ClientPtr reader = call("GET", "/v1/streams/" + submit.id.to_string(), {}, key);
  replay(submit, {2}, Finish::kStop);
  EXPECT_EQ(reader->response.status, 200) << "reading the same stream takes no second slot";

  finish_with(submit.reader, {2}, Finish::kStop);
  ask(key);
  EXPECT_EQ(control_.count<Submit>(), 2);
}

TEST_F(AccessTest, LimitsOneKeysRateAndNotAnothers) {
  const HttpHeaders limited = new_key({.name = "limited", .requests_per_minute = 2});
  const HttpHeaders other = new_key({.name = "other", .requests_per_minute = 2});
  start(file_);
  ask(limited);
  ask(limited);
  EXPECT_EQ(ask(limited)->header("Retry-After"), "30");
  ask(other);
  network_.run_for(30 * kSecond);
  ask(limited);
  EXPECT_EQ(control_.count<Submit>(), 4);
}

TEST_F(AccessTest, KeepsOtherSitesPagesOutOfAKeylessCluster) {
  start();
  for (const char* host : {"localhost:8000", "127.0.0.1:8000", "[::1]:8000"}) {
    EXPECT_EQ(models_status({{"host", host}, {"origin", std::string("http://") + host}}), 200);
  }
  for (const char* host : {"site.example", "localhost.site.example:8000", "127.0.0.1.site.example"}) {
    EXPECT_EQ(models_status({{"host", host}}), 403);
  }
  for (const char* origin : {"null", "http://site.example", "http://localhost:9"}) {
    EXPECT_EQ(models_status({{"host", "localhost:8000"}, {"origin", origin}}), 403);
  }
  EXPECT_EQ(models_status({{"sec-fetch-site", "cross-site"}}), 403);
  EXPECT_EQ(ask({{"content-type", "Text/Plain;charset=UTF-8"}})->response.status, 415);
  EXPECT_EQ(control_.count<Submit>(), 0);
}

TEST_F(AccessTest, RefusesToListenOffLoopbackWithoutKeys) {
  const auto service = ApiService::open({.listen = {.host = "0.0.0.0", .port = 0}}, tiny_model());
  ASSERT_FALSE(service);
  EXPECT_THAT(service.error().message, HasSubstr("keys file"));
}

}  // namespace
}  // namespace moehub
