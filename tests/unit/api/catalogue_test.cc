// Two models with different tokenizers behind one API lane.

#include <gmock/gmock.h>

#include "support/byte_tokenizer.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::HasSubstr;

std::shared_ptr<const ServedModel> model_of_bytes() {
  ModelConfig config = *find_preset("tiny");
  config.name = "bytes";
  const auto tokenizer = Tokenizer::from_checkpoint(
      {{"tokenizer.json", byte_tokenizer_file().dump()},
       {"chat_template.jinja", "{% for m in messages %}{{ m.role }}:{{ m.content }};{% endfor %}"}},
      config);
  return std::make_shared<ServedModel>(ServedModel{{config, 2, *tokenizer}});
}

class CatalogueTest : public ServerFixture {
 protected:
  void SetUp() override {
    start();
    offer({{tiny_, {"tiny"}}, {bytes_, {"bytes", "alias"}}});
  }

  void offer(std::vector<Catalogue::Entry> entries) {
    front_->set_models(std::make_shared<Catalogue>(std::move(entries)));
  }
  void retire_tiny() { offer({{bytes_, {"bytes", "tiny"}}, {tiny_, {}, /*takes_requests=*/false}}); }

  KeyQuery search_for(const json& model) {
    call("POST", "/v1/completions", {{"model", model}, {"prompt", "hi"}}, {{"idempotency-key", "k"}});
    return last<FindKeyed>().query;
  }

  const std::shared_ptr<const ServedModel> tiny_ = tiny_model()->entries()[0].model;
  const std::shared_ptr<const ServedModel> bytes_ = model_of_bytes();
};

TEST_F(CatalogueTest, TextIsTokenizedByTheModelThatIsNamed) {
  const auto tokens_by = [this](const json& model) -> std::vector<Token> {
    return call("POST", "/tokenize", {{"model", model}, {"prompt", "hello"}})->json()["tokens"];
  };
  EXPECT_EQ(tokens_by(nullptr), tiny_->tokenizer.encode("hello"));
  EXPECT_EQ(tokens_by("alias"), bytes_->tokenizer.encode("hello"));
  retire_tiny();
  EXPECT_EQ(tokens_by("tiny"), bytes_->tokenizer.encode("hello"));
}

TEST_F(CatalogueTest, AnOpenStreamKeepsItsModelWhenThatIsNoLongerListed) {
  const ClientPtr client =
      call("POST", "/v1/completions", {{"prompt", "hi"}, {"model", "alias"}, {"max_tokens", 2}});
  const Submit submit = accept();
  offer({{tiny_, {"tiny"}}});
  finish_with(submit.reader, bytes_->tokenizer.encode("ok"), Finish::kLength);
  EXPECT_EQ(client->json()["choices"][0]["text"], "ok");
  EXPECT_EQ(client->json()["model"], "bytes");
}

TEST_F(CatalogueTest, AFollowUpReadsTheEarlierTurnsWithTheirOwnTokenizer) {
  const ClientPtr first = call("POST", "/v1/responses", {{"input", "one"}});
  const Submit submit = accept();
  const std::vector<Token> answer = tiny_->tokenizer.encode("fine");
  finish_with(submit.reader, answer, Finish::kStop);
  retire_tiny();
  call("POST", "/v1/responses",
       {{"model", "tiny"}, {"input", "two"}, {"previous_response_id", first->json()["id"]}});
  replay(submit, answer, Finish::kStop);
  const Request request = last<Submit>().request;
  EXPECT_EQ(request.model_fingerprint, 2);
  EXPECT_THAT(bytes_->tokenizer.decode(request.generation.prompt),
              HasSubstr("user:one;assistant:fine;user:two;"));
}

TEST_F(CatalogueTest, AKeysMarkFollowsTheNameThatWasSentAndNotWhereItLeads) {
  const KeyQuery first = search_for("tiny");
  const KeyQuery other = search_for("bytes");
  EXPECT_NE(first.digest, other.digest);
  EXPECT_EQ(first.epoch, other.epoch);
  retire_tiny();
  const KeyQuery retry = search_for("tiny");
  EXPECT_EQ(retry.digest, first.digest);
  EXPECT_NE(retry.epoch, first.epoch);
}

}  // namespace
}  // namespace moehub
