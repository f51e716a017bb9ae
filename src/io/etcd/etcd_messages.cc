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
  if (request.most_tally) {
    all.push_back(condition("VERSION", "LESS", "version", *request.most_tally + 1));
    all.back()["key"] = to_base64(request.tally_key);
    all.push_back(condition("VERSION", "GREATER", "version", request.least_tally - 1));
    all.back()["key"] = to_base64(request.tally_key);
  }
  return all;
}

// No comparison holds of the value of a key that is missing.
Json side_write(const EtcdRequest& request) {
  const auto holds = [&](const char* result, const std::string& value) {
    return Json{{"key", to_base64(request.side_key)},
                {"target", "VALUE"},
                {"result", result},
                {"value", to_base64(value)}};
  };
  const Json put = {
      {"request_put",
       {{"key", to_base64(request.side_key)}, {"value", to_base64(request.side_value)}}}};
  const Json is_later =
      Json::array({holds("GREATER", request.side_value), holds("LESS", request.side_ceiling)});
  return {{"request_txn", {{"compare", is_later}, {"failure", Json::array({put})}}}};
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
  if (kind == Kind::kList || kind == Kind::kRecall) return decode_listing(answer);
  if (kind == Kind::kReadAround) {
    EtcdReply reply = decode_listing(answer);
    reply.version = decode_range(answer, Outcome::kDone).version;
    return reply;
  }
  bool written = answer.value("succeeded", false);
  const Json& responses = answer.at("responses");
  const size_t first_range = written ? 1 : 0;
  EtcdReply reply = decode_range(responses.at(first_range).at("response_range"),
                                 written ? Outcome::kDone : Outcome::kRefused);
  if (responses.size() > first_range + 1)
    reply.tally = decode_range(responses.back().at("response_range"), reply.outcome).version;
  return reply;
}

std::optional<std::string> text_field(std::string_view body, const char* name) {
  Json answer = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!answer.contains(name) || !answer[name].is_string()) return std::nullopt;
  return answer[name].get<std::string>();
}

uint64_t count_in(const std::string& text) {
  const double count = std::stod(text);
  return count > 0 ? static_cast<uint64_t>(std::min(count, 1e18)) : 0;
}

// etcd 3.6 has only the second field.
std::optional<std::string> complaint(std::string_view body) {
  const std::optional<std::string> error = text_field(body, "error");
  return error ? error : text_field(body, "message");
}

// The rest of the line of etcd's metrics that starts so. Throws if there is none.
std::string metric(std::string_view page, const std::string& start) {
  const size_t line = page.find('\n' + start);
  if (line == std::string_view::npos) throw std::invalid_argument("no such metric");
  const std::string_view rest = page.substr(line + 1 + start.size());
  return std::string(rest.substr(0, rest.find('\n')));
}

std::string member_id_in(std::string_view page) {
  constexpr int kHexadecimal = 16;
  const std::string id = metric(page, R"(etcd_server_id{server_id=")");
  return std::to_string(std::stoull(id, nullptr, kHexadecimal));
}

EtcdReply decode_inspection(std::string_view page) {
  const std::string count = metric(page, R"(promhttp_metric_handler_requests_total{code="200"} )");
  return {.member_id = member_id_in(page),
          .process_start = metric(page, "process_start_time_seconds "),
          .inspections = count_in(count)};
}

EtcdProgress progress_in_status(std::string_view body) {
  const Json answer = Json::parse(body);
  const auto number = [](const Json& text) {
    return std::clamp<int64_t>(std::stoll(text.get<std::string>()), 0, INT64_MAX / 2);
  };
  const Json& header = answer.at("header");
  return {header.at("cluster_id").get<std::string>(), header.at("member_id"),
          number(header.at("revision")), number(answer.at("raftIndex"))};
}

EtcdProgress progress_in_metrics(std::string_view page) {
  const auto number = [&](const char* name) {
    return static_cast<int64_t>(count_in(metric(page, name)));
  };
  return {std::nullopt, member_id_in(page), number("etcd_debugging_mvcc_current_revision "),
          number("etcd_server_proposals_committed_total ")};
}

}  // namespace

GatewayCall encode_request(const EtcdRequest& request) {
  if (request.kind == Kind::kInspect) return {"/metrics", ""};
  if (request.kind == Kind::kPing) return {"/version", ""};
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
  if (!request.side_key.empty()) transaction["success"].push_back(side_write(request));
  if (!request.tally_key.empty()) {
    const Json tally = {{"key", to_base64(request.tally_key)}};
    if (request.most_tally) transaction["success"].push_back({{"request_put", tally}});
    for (const char* branch : {"success", "failure"})
      transaction[branch].push_back({{"request_range", tally}});
  }
  return {"/v3/kv/txn", transaction.dump()};
}

EtcdReply decode_reply(Kind kind, std::string_view body) {
  try {
    if (kind == Kind::kInspect) return decode_inspection(body);
    Json answer = Json::parse(body);
    // Without this, any web server's "{}" would say that there is no record.
    if (answer.at("header").contains("revision")) {
      EtcdReply reply = decode_answer(kind, answer);
      reply.cluster = answer.at("header").value("cluster_id", "");
      reply.term = answer.at("header").value("raft_term", "");
      reply.member_id = answer.at("header").value("member_id", "");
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

GatewayCall encode_roll_call() { return {"/v3/cluster/member/list", "{}"}; }

std::optional<EtcdRoll> decode_roll(std::string_view body) {
  try {
    const Json answer = Json::parse(body);
    EtcdRoll roll{answer.at("header").at("cluster_id"), answer.at("header").at("member_id")};
    for (const Json& member : answer.at("members")) {
      if (member.value("isLearner", false)) continue;
      roll.urls[member.at("ID")] = member.value("clientURLs", std::vector<std::string>());
    }
    return roll;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

GatewayCall encode_progress_call(ProgressSource source) {
  if (source == ProgressSource::kMetrics) return encode_request({.kind = Kind::kInspect});
  return {"/v3/maintenance/status", "{}"};
}

std::optional<EtcdProgress> decode_progress(ProgressSource source, std::string_view body) {
  try {
    return source == ProgressSource::kStatus ? progress_in_status(body) : progress_in_metrics(body);
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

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
