#include "io/etcd/etcd_messages.h"

#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace abreast::io {
namespace {

using Json = nlohmann::json;
using Kind = EtcdRequest::Kind;
using Outcome = EtcdReply::Outcome;

constexpr size_t kMaxErrorBytes = 200;

using Base64Coder = int (*)(unsigned char*, const unsigned char*, int);

std::string recode(Base64Coder coder, const std::string& input) {
  std::string output(2 * input.size() + 4, '\0');
  int size = coder(reinterpret_cast<unsigned char*>(output.data()),
                   reinterpret_cast<const unsigned char*>(input.data()), input.size());
  if (size < 0) throw std::invalid_argument("not base64");
  output.resize(size);
  return output;
}

std::string to_base64(const std::string& bytes) { return recode(EVP_EncodeBlock, bytes); }

std::string from_base64(const std::string& text) {
  std::string bytes = recode(EVP_DecodeBlock, text);
  size_t padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  bytes.resize(bytes.size() - padding);
  return bytes;
}

Json conditions(const EtcdRequest& request) {
  auto condition = [&](const char* target, const char* result, const char* field, Json operand) {
    return Json{{"key", to_base64(request.key)},
                {"target", target},
                {"result", result},
                {field, std::move(operand)}};
  };
  Json all = Json::array();
  if (request.kind == Kind::kCreate) all.push_back(condition("VERSION", "EQUAL", "version", 0));
  if (request.kind == Kind::kSwap || request.kind == Kind::kRemove) {
    all.push_back(condition("VALUE", "EQUAL", "value", to_base64(request.expected_value)));
    all.push_back(condition("VERSION", "GREATER", "version", request.least_version - 1));
    if (request.most_version)
      all.push_back(condition("VERSION", "LESS", "version", *request.most_version + 1));
  }
  return all;
}

// The gateway leaves out whatever is empty, zero or false, and spells 64-bit numbers as strings.
EtcdReply decode_range(const Json& range, Outcome outcome) {
  EtcdReply reply{.outcome = outcome};
  if (!range.contains("kvs")) return reply;
  const Json& entry = range.at("kvs").at(0);
  reply.value = from_base64(entry.value("value", ""));
  reply.version = std::stoll(entry.at("version").get<std::string>());
  if (reply.version < 1) throw std::invalid_argument("a key that exists has been written");
  return reply;
}

EtcdReply decode_listing(const Json& range) {
  EtcdReply reply{.outcome = Outcome::kDone};
  for (const Json& entry : range.value("kvs", Json::array())) {
    reply.listing[from_base64(entry.at("key"))] = from_base64(entry.value("value", ""));
  }
  return reply;
}

EtcdReply decode_answer(Kind kind, const Json& answer) {
  if (kind == Kind::kRead) return decode_range(answer, Outcome::kDone);
  if (EtcdRequest{.kind = kind}.only_reads()) return decode_listing(answer);
  const bool written = answer.value("succeeded", false);
  return decode_range(answer.at("responses").at(written ? 1 : 0).at("response_range"),
                      written ? Outcome::kDone : Outcome::kRefused);
}

std::optional<std::string> text_field(std::string_view body, const char* name) {
  Json answer = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!answer.contains(name) || !answer[name].is_string()) return std::nullopt;
  return answer[name].get<std::string>();
}

// etcd 3.6 has only the second field.
std::optional<std::string> complaint(std::string_view body) {
  const std::optional<std::string> error = text_field(body, "error");
  return error ? error : text_field(body, "message");
}

}  // namespace

GatewayCall encode_request(const EtcdRequest& request) {
  Json key = {{"key", to_base64(request.key)}};
  // '0' is the letter after '/'.
  if (request.kind == Kind::kList) {
    key["range_end"] = to_base64(request.key.substr(0, request.key.size() - 1) + '0');
  }
  // And '!' is the one after a space.
  if (request.kind == Kind::kRecall || request.kind == Kind::kReadAround)
    key["range_end"] = to_base64(request.key + '!');
  if (request.kind == Kind::kRecall) key["serializable"] = true;
  if (request.only_reads()) return {"/v3/kv/range", key.dump()};

  Json get = {{"request_range", key}};
  Json write = {{"request_put", key}};
  write["request_put"]["value"] = to_base64(request.new_value);
  if (request.kind == Kind::kRemove) write = {{"request_delete_range", key}};
  Json transaction = {{"compare", conditions(request)},
                      {"success", Json::array({write, get})},
                      {"failure", Json::array({get})}};
  return {"/v3/kv/txn", transaction.dump()};
}

EtcdReply decode_reply(Kind kind, std::string_view body) {
  try {
    Json answer = Json::parse(body);
    // Without this, any web server's "{}" would say that there is no record.
    if (answer.at("header").contains("revision")) {
      EtcdReply reply = decode_answer(kind, answer);
      reply.cluster = answer.at("header").value("cluster_id", "");
      return reply;
    }
  } catch (const std::exception&) {
    // Whichever part is missing or malformed, the outcome is the same.
  }
  return {.error = "the answer is not one of etcd's"};
}

GatewayCall encode_login(const std::string& user, const std::string& password) {
  Json login = {{"name", user}, {"password", password}};
  return {"/v3/auth/authenticate", json_text(login)};
}

std::optional<std::string> decode_token(std::string_view body) { return text_field(body, "token"); }

bool is_members_complaint(std::string_view body) {
  const std::string error = complaint(body).value_or("");
  return error.find("etcdserver: ") != std::string::npos || error.starts_with("auth: ");
}

std::string decode_error(std::string_view body) {
  std::string error = complaint(body).value_or(std::string(body));
  error.resize(std::min({error.size(), error.find_first_of("\r\n"), kMaxErrorBytes}));
  // It ends up in logs and in JSON.
  std::ranges::replace_if(
      error, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return error;
}

}  // namespace abreast::io
