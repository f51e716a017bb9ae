#include "daemon/loop/credentials.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace abreast::daemon {

using Json = nlohmann::json;

// In CBOR, since a password need not be UTF-8.
std::string encode_credentials(const Credentials& credentials) {
  const io::EtcdAccess& etcd = credentials.etcd;
  Json json{{"endpoints", etcd.endpoints},
            {"authority", etcd.tls.authority},
            {"certificate", etcd.tls.certificate},
            {"key", etcd.tls.key},
            {"user", etcd.user},
            {"password", etcd.password},
            {"settings", credentials.settings}};
  if (credentials.link) json["link"] = *credentials.link;
  std::string text;
  Json::to_cbor(json, text);
  return text;
}

std::optional<Credentials> decode_credentials(const std::string& text) try {
  const Json json = Json::from_cbor(text);
  Credentials credentials{io::EtcdAccess(config::Arbiter{})};
  io::EtcdAccess& etcd = credentials.etcd;
  etcd.endpoints = json.at("endpoints");
  etcd.tls = {json.at("authority"), json.at("certificate"), json.at("key")};
  etcd.user = json.at("user");
  etcd.password = json.at("password");
  credentials.settings = json.value("settings", "");
  if (json.contains("link")) credentials.link = json["link"].get<Credentials::LinkFiles>();
  return credentials;
} catch (const Json::exception&) {
  return std::nullopt;
}

ConfigWithCredentials::ConfigWithCredentials(config::Config config, const Credentials& credentials)
    : config_(std::move(config)) {
  const io::EtcdAccess& etcd = credentials.etcd;
  auto pem_file = [&](const std::string& pem) { return pem.empty() ? "" : file_with(pem); };
  config_.arbiter.endpoints = etcd.endpoints;
  config_.arbiter.authority = pem_file(etcd.tls.authority);
  config_.arbiter.certificate = pem_file(etcd.tls.certificate);
  config_.arbiter.key = pem_file(etcd.tls.key);
  config_.arbiter.user = etcd.user;
  if (!etcd.user.empty()) config_.arbiter.password_file = file_with(etcd.password);
  if (!credentials.link) return;
  const auto& [authority, certificate, key] = *credentials.link;
  config_.link.authority = file_with(authority);
  config_.link.certificate = file_with(certificate);
  config_.link.key = file_with(key);
}

config::Path ConfigWithCredentials::file_with(const std::string& text) {
  return fmt::format("/proc/self/fd/{}", files_.emplace_back(memory_file_with(text)).get());
}

Descriptor memory_file_with(const std::string& text) {
  Descriptor file(or_throw(memfd_create("credentials", MFD_CLOEXEC), "create a memfd"));
  if (pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text))
    throw Error("Cannot keep the machine's credentials in memory.");
  return file;
}

}  // namespace abreast::daemon
