// What a keyring makes of its file together with the cluster's facts.

#include <fstream>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <boost/algorithm/string/case_conv.hpp>

#include "api/assets.h"
#include "support/temp_dir.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string with_flipped_bit(std::string text, size_t bit) {
  text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << bit % 8));
  return text;
}

class KeyFacts : public ServerFixture {
 protected:
  // A node keeps the file as it is now, and the operator goes on with a copy.
  void start_with_a_stale_file() {
    fs::copy_file(file_, edited_);
    start(file_);
  }
  void confirm() { known().merge(facts_of(read_keys_file(edited_).value())); }
  KnownFacts& known() { return front_->keyring->facts(); }
  KeyHolder terms(const std::string& key) { return front_->keyring->find(key)->holder(); }
  ClientPtr get(const std::string& path, const std::string& key) {
    return call("GET", path, {}, {{"authorization", "Bearer " + key}});
  }
  void edit_by_hand(const std::string& old_text, const std::string& new_text) {
    std::string text = read_file(file_).value();
    ASSERT_TRUE(
        write_file_atomically(file_, text.replace(text.find(old_text), old_text.size(), new_text), 0600));
  }
  void let_the_file_settle() {
    front_->keyring->refresh();
    std::this_thread::sleep_for(std::chrono::milliseconds(350));
    front_->keyring->refresh();
  }

  TempDir folder_;
  fs::path file_ = folder_.path() / "keys.toml";
  fs::path edited_ = folder_.path() / "edited.toml";
};

TEST_F(KeyFacts, ARevocationHoldsWhateverTheFileSays) {
  const std::string key = add_key(file_, {.name = "ana"}).value();
  start_with_a_stale_file();
  const std::shared_ptr<Caller> caller = front_->keyring->find(key);
  ASSERT_TRUE(revoke_key(edited_, "ana"));
  confirm();
  EXPECT_EQ(get("/v1/models", key)->response.status, 401);
  EXPECT_TRUE(caller->revoked());
  add_key(file_, {.name = "bob"}).value();
  EXPECT_EQ(get("/v1/models", key)->response.status, 401);
}

TEST_F(KeyFacts, ALostRoleDoesNotReturnWithALaterChangeOfAStaleFile) {
  const std::string key = add_key(file_, {.name = "ana", .admin = true, .max_streams = 8}).value();
  start_with_a_stale_file();
  const Micros stamp = change_key(edited_, "ana", {.admin = false, .max_streams = 2}, 1).value();
  confirm();
  EXPECT_EQ(terms(key), (KeyHolder{.name = "ana", .max_streams = 2}));
  ASSERT_TRUE(change_key(file_, "ana", {.max_streams = 3}, stamp + 1));
  EXPECT_EQ(terms(key), (KeyHolder{.name = "ana", .max_streams = 3}));
  ASSERT_TRUE(change_key(file_, "ana", {.admin = true}, stamp + 2));
  EXPECT_TRUE(terms(key).admin);
}

TEST_F(KeyFacts, TheClusterGrantsNoRoleThatTheFileDoesNot) {
  const std::string key = add_key(file_, {.name = "ana"}).value();
  start_with_a_stale_file();
  ASSERT_TRUE(change_key(edited_, "ana", {.admin = true, .monitor = true}, 1));
  confirm();
  EXPECT_FALSE(terms(key).sees_all_usage());
}

TEST_F(KeyFacts, AnEditByHandChangesALimitOrRemovesARoleButGivesNoneBack) {
  const std::string key = add_key(file_, {.name = "ana", .admin = true}).value();
  ASSERT_TRUE(change_key(file_, "ana", {.max_streams = 8}, 1));
  start(file_);
  edit_by_hand("admin = true", "admin = false");
  let_the_file_settle();
  edit_by_hand("admin = false", "admin = true");
  edit_by_hand("max_streams = 8", "max_streams = 4");
  EXPECT_EQ(terms(key), (KeyHolder{.name = "ana", .max_streams = 4}));
}

TEST_F(KeyFacts, OnlyATableThatIsGoneAndStaysSoIsRevokedForGood) {
  const std::string key = add_key(file_, {.name = "ana"}).value();
  start(file_);
  const std::string whole = read_file(file_).value();
  const size_t from = whole.find("[keys.ana]");
  const std::string table = whole.substr(from, whole.find("# A key") - from);
  const auto works_once_put_back = [&](const std::string& old_text, const std::string& new_text,
                                       bool settles) {
    edit_by_hand(old_text, new_text);
    EXPECT_EQ(front_->keyring->find(key), nullptr);
    if (settles) let_the_file_settle();
    EXPECT_TRUE(write_file_atomically(file_, whole, 0600));
    return front_->keyring->find(key) != nullptr;
  };
  EXPECT_TRUE(works_once_put_back(table, "", false));
  EXPECT_TRUE(works_once_put_back("[keys.ana]", "[kyes.ana]", true));
  EXPECT_FALSE(works_once_put_back(table, "", true));
}

TEST_F(KeyFacts, ANameThatTheFileHasForgottenGoesOnlyToTheSameUser) {
  const std::string first = add_key(file_, {.name = "ana"}).value();
  start(file_);
  EXPECT_EQ(get("/v1/models", first)->response.status, 200);
  fs::remove(file_);
  const std::string second = add_key(file_, {.name = "ana"}).value();
  EXPECT_THAT(get("/v1/models", second)->response.body, HasSubstr("has belonged to another key"));
  std::ofstream(file_, std::ios::app) << "a mistake";
  EXPECT_EQ(get("/v1/models", second)->response.status, 401);
  fs::remove(file_);
  EXPECT_EQ(get("/v1/models", add_key(file_, {.name = "ana"}, true).value())->response.status, 200);
}

TEST_F(KeyFacts, ARequestWaitsUntilTheKeysAreVouchedForAndIsThenCheckedAgain) {
  const std::string ana = add_key(file_, {.name = "ana"}).value();
  const std::string bob = add_key(file_, {.name = "bob"}).value();
  start_with_a_stale_file();
  known().complete_at = 0;
  const ClientPtr anas = get("/v1/models", ana);
  const ClientPtr bobs = get("/v1/models", bob);
  network_.run_for(kSecond);
  EXPECT_FALSE(anas->complete || bobs->complete);
  ASSERT_TRUE(revoke_key(edited_, "ana"));
  confirm();
  known().complete_at = lane_.now();
  settle();
  EXPECT_EQ(anas->response.status, 401);
  EXPECT_EQ(bobs->response.status, 200);
}

TEST_F(KeyFacts, AVouchFromBeforeASleepAgesWithIt) {
  const std::string ana = add_key(file_, {.name = "ana"}).value();
  start(file_);
  for (const Micros sleep : {kKeyLease / 2, kKeyLease, kKeyLease / 4, 1000 * kKeyLease}) {
    known().complete_at = known().asked_around_at = lane_.now();
    network_.suspend(lane_.self().node());
    network_.run_for(sleep + kMillisecond);
    network_.resume(lane_.self().node());
    network_.set_wall_error(lane_.self().node(), 0);
    const ClientPtr client = get("/v1/models", ana);
    EXPECT_EQ(client->complete, sleep < kKeyLease);
    known().complete_at = lane_.now();
    settle();
    EXPECT_EQ(client->response.status, 200);
  }
}

TEST_F(KeyFacts, NoBitOfOneCopyChangesWhatTheRightCopyGrants) {
  add_key(file_, {.name = "ana", .admin = true}).value();
  add_key(file_, {.name = "bob", .monitor = true}).value();
  add_key(file_, {.name = "gone"}).value();
  ASSERT_TRUE(revoke_key(file_, "gone"));
  ASSERT_TRUE(change_key(file_, "bob", {.max_streams = 2, .requests_per_minute = 60, .team = "risk"}, 1));
  const std::string whole = read_file(file_).value();
  // The damaged copy also lacks this change.
  ASSERT_TRUE(change_key(file_, "ana", {.admin = false}, 1));
  const KeysFile right = read_keys_file(file_).value();
  int readable = 0;
  for (size_t bit = 0; bit < whole.size() * 8; ++bit) {
    const std::string text = with_flipped_bit(whole, bit);
    std::ofstream(edited_) << text;
    const Result<KeysFile> damaged = read_keys_file(edited_);
    if (!damaged) continue;
    ++readable;
    KnownFacts facts;
    facts.merge(facts_of(*damaged));
    facts.merge(facts_of(right));
    for (KeyEntry entry : right.entries) {
      ASSERT_FALSE(facts.find(KeyTopic::kRevoked, short_hash(entry.sha256))) << text;
      ASSERT_FALSE(takes_anothers_name(entry, facts)) << text;
      entry.history = {};  // as in a copy from before the commands
      ASSERT_EQ(terms_in_force(entry, facts), entry.holder) << text;
    }
    for (const KeyEntry& entry : damaged->entries)
      ASSERT_FALSE(entry.sha256 == right.entries[0].sha256 && terms_in_force(entry, facts).admin) << text;
  }
  EXPECT_GT(readable, 1000);
}

TEST_F(KeyFacts, NoBitGivesAKeyAnotherName) {
  std::map<std::string, std::string> names;
  for (const char* name : {"user1", "user3"})
    names[hash_key(add_key(file_, {.name = name}, true).value())] = name;
  const std::string whole = read_file(file_).value();
  for (size_t bit = 0; bit < whole.size() * 8; ++bit) {
    const std::string text = with_flipped_bit(whole, bit);
    std::ofstream(edited_) << text;
    for (const KeyEntry& entry : read_keys(edited_).value_or(salvage_keys(text, {})))
      ASSERT_TRUE(!names.contains(entry.sha256) || names[entry.sha256] == entry.holder.name) << text;
  }
}

TEST_F(KeyFacts, ANewKeyWorksOnceItsTableIsMended) {
  add_key(file_, {.name = "root"}).value();
  start(file_);
  for (const std::string name : {"header", "hash"}) {
    const std::string key = add_key(file_, {.name = name}).value();
    const std::string whole = read_file(file_).value();
    name == "header" ? edit_by_hand("[keys.header]", "[keyz.header]")
                     : edit_by_hand(hash_key(key), hash_key("another"));
    let_the_file_settle();
    EXPECT_EQ(get("/v1/models", key)->response.status, 401);
    ASSERT_TRUE(write_file_atomically(file_, whole, 0600));
    EXPECT_EQ(get("/v1/models", key)->response.status, 200) << name;
  }
}

TEST_F(KeyFacts, ALimitThatIsEditedByHandCountsOnlyWhereTheFileIs) {
  const std::string key = add_key(file_, {.name = "ana"}).value();
  start_with_a_stale_file();
  ASSERT_TRUE(change_key(edited_, "ana", {.max_streams = 2}, 1));
  confirm();
  KeysFile by_hand = read_keys_file(edited_).value();
  by_hand.find("ana")->holder.max_streams = 50;
  known().merge(facts_of(by_hand));
  EXPECT_EQ(terms(key).max_streams, 2);
  EXPECT_EQ(terms_in_force(by_hand.entries[0], known()).max_streams, 50);
}

TEST_F(KeyFacts, ARevokedKeyKeepsItsNameAcrossARestart) {
  add_key(file_, {.name = "ana"}).value();
  ASSERT_TRUE(revoke_key(file_, "ana"));
  start(file_);
  EXPECT_EQ(front_->keyring->name_of(KeyHolder{"ana"}.owner()), "ana");
}

TEST_F(KeyFacts, AnOpenReaderGetsTokensOnlyWhileItsKeyIsVouchedFor) {
  const std::array keys{add_key(file_, {.name = "ana"}).value(), add_key(file_, {.name = "bob"}).value()};
  start_with_a_stale_file();
  known().complete_at = lane_.now();
  std::vector<std::pair<ClientPtr, Submit>> readers;
  for (const std::string& key : keys) {
    const ClientPtr client = call("POST", "/v1/completions", {{"prompt", "Hello"}, {"stream", true}},
                                  {{"authorization", "Bearer " + key}});
    readers.emplace_back(client, accept());
  }
  const auto say_that_both_are_kept = [&] {
    reply(FoundErased{.kept = {readers[0].second.id, readers[1].second.id}, .asked_at = lane_.now()});
    network_.run_for(kSecond / 2);
  };
  network_.run_for(kKeyLease);
  for (const auto& [client, submit] : readers) finish_with(submit.reader, {300, 301}, Finish::kLength);
  say_that_both_are_kept();
  for (const auto& [client, submit] : readers)
    EXPECT_THAT(client->response.body, Not(HasSubstr("token_index")));

  ASSERT_TRUE(revoke_key(edited_, "ana"));
  confirm();
  known().complete_at = lane_.now();
  say_that_both_are_kept();
  EXPECT_THAT(readers[0].first->response.body,
              AllOf(HasSubstr("invalid_api_key"), Not(HasSubstr("token_index"))));
  EXPECT_THAT(readers[1].first->response.body, AllOf(HasSubstr("token_index"), HasSubstr("[DONE]")));
}

// This is open: journal/bugs/answers-pause-while-nobody-vouches-for-keys.md.
TEST_F(KeyFacts, AnAnswerUnderWayShouldGoOnWhileNobodyVouches) {
  const std::string key = add_key(file_, {.name = "ana"}).value();
  start_with_a_stale_file();
  known().complete_at = lane_.now();
  const ClientPtr client = call("POST", "/v1/completions", {{"prompt", "Hello"}, {"stream", true}},
                                {{"authorization", "Bearer " + key}});
  const Submit submit = accept();
  network_.run_for(kKeyLease);
  finish_with(submit.reader, {300, 301}, Finish::kLength);
  reply(FoundErased{.kept = {submit.id}, .asked_at = lane_.now()});
  network_.run_for(kSecond / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(client->response.body, HasSubstr("token_index")), "token_index");
}

TEST_F(KeyFacts, WithoutAMajorityNoRouteTakesAKey) {
  const std::string key = add_key(file_, {.name = "root", .admin = true}).value();
  start(file_);
  reply(Health{true});
  known().complete_at = lane_.now();
  network_.run_for(kKeyLease + 1);
  known().asked_around_at = lane_.now();
  std::map<std::pair<std::string, std::string>, ClientPtr> calls;
  const auto paths = nlohmann::json::parse(kOpenApi).at("paths");
  for (const auto& [path, methods] : paths.items()) {
    for (const char* method : {"GET", "POST", "DELETE"}) {
      if (path != "/" && path != "/metrics" && methods.contains(boost::to_lower_copy(std::string(method))))
        calls[{method, path}] = call(method, path, {}, {{"authorization", "Bearer " + key}});
    }
  }
  EXPECT_THAT(get("/metrics", key)->response.body, HasSubstr("moehub_serving"));
  for (const std::string& any : {key, std::string("unknown")})
    EXPECT_EQ(get("/status", any)->json()["error"]["param"], kSecretIsNeeded);
  const ClientPtr resuming = get("/v1/streams/" + StreamId{1, 2}.to_string(), key);
  network_.run_for(4 * kSecond);
  EXPECT_EQ(resuming->response.status, 503);
  EXPECT_EQ(resuming->json()["error"]["resumable"], true);
  EXPECT_GT(calls.size(), 20);
  for (const auto& [route, client] : calls) EXPECT_EQ(client->response.status, 503) << route.second;
  EXPECT_EQ(control_.count<Attach>() + control_.count<StatusQuery>() + control_.count<AdminCommand>(), 0);
}

TEST_F(KeyFacts, OnlyAnOperatorMaySaveFactsAndOnlyWellFormedOnes) {
  const HttpHeaders user{{"authorization", "Bearer " + add_key(file_, {.name = "ana"}).value()}};
  const HttpHeaders admin{
      {"authorization", "Bearer " + add_key(file_, {.name = "root", .admin = true}).value()}};
  start(file_);
  const auto status_of = [&](const char* body, const HttpHeaders& headers) {
    return call("POST", "/admin/keys", nlohmann::json::parse(body), headers)->response.status;
  };
  EXPECT_EQ(status_of(R"({"owner": 1, "facts": []})", {}), 401);
  EXPECT_EQ(status_of(R"({"owner": 1, "facts": []})", user), 403);
  for (const char* body :
       {"[]", R"({"owner": 1, "facts": [[0, 1]]})", R"({"owner": 1, "facts": [[6, 1, 1, 1]]})"})
    EXPECT_EQ(status_of(body, admin), 400) << body;
  EXPECT_EQ(control_.count<SaveKeyFacts>(), 0);
}

}  // namespace
}  // namespace moehub
