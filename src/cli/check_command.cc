#include <fmt/core.h>
#include <openssl/ssl.h>
#include <pwd.h>

#include <regex>

#include "base/json_text.h"
#include "cli/command.h"
#include "config/storage_key.h"
#include "daemon/loop/settings.h"
#include "io/launch/program.h"
#include "io/link/tls_context.h"
#include "io/packet/interface.h"

namespace abreast::cli {
namespace {

using Warnings = std::vector<std::string>;

constexpr int kWarnOfExpiryDays = 30;

bool anyone_can_read(const config::Path& file) {
  using std::filesystem::perms;
  return (std::filesystem::status(file).permissions() & perms::others_read) != perms::none;
}

void check_link(const config::Link& link, Warnings& warnings) {
  io::TlsContext context(link);
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr,
                 X509_get0_notAfter(SSL_CTX_get0_certificate(context.get())));
  if (days < kWarnOfExpiryDays) {
    warnings.push_back(fmt::format("{} expires in {} days, and then this machine can't pair.",
                                   link.certificate.string(), days));
  }
  if (anyone_can_read(link.key)) {
    warnings.push_back(
        fmt::format("Anyone can read {}, and with it join and see card data.", link.key.string()));
  }
}

// Only the service is given its credentials.
void check_storage(const config::Storage& storage, Warnings& warnings) {
  if (!storage.is_on() || !storage.key_credential.empty()) return;
  config::load_storage_key(storage);
  if (!storage.key_file.empty() && anyone_can_read(storage.key_file)) {
    warnings.push_back(fmt::format("Anyone can read {}, and with it the card data that is stored.",
                                   storage.key_file.string()));
  }
}

// Only warnings, since the file may be meant for another machine.
void check_against_machine(const config::Config& config, Warnings& warnings) {
  auto attempt = [&](auto action) {
    try {
      action();
    } catch (const Error& error) {
      if (std::ranges::count(warnings, error.what()) == 0) warnings.emplace_back(error.what());
    }
  };
  attempt([&] { launch::open_program(config.guest.command.front()); });
  attempt([&] {
    const config::Guest& guest = config.guest;
    const auto layout = launch::lay_out(daemon::volumes_of(config), guest.folder, guest.logs);
    launch::refuse_if_in_volume(guest.command.front(), layout);
  });
  attempt([&] { io::refuse_if_kernel_owns(config.service.address); });
  attempt([&] {
    if (config.overlay.routers.empty()) io::find_ethernet_interface(config.service.interface);
  });
  attempt([&] {
    if (getpwnam(config.guest.user.c_str()) != nullptr) return;
    throw Error("This machine has no user " + config.guest.user + " for the guest.");
  });
}

void check_all(const Target& target, Warnings& warnings) {
  config::Config config = target.load();
  check_link(config.link, warnings);
  check_storage(config.storage, warnings);
  if (!config.in_fleet()) return check_against_machine(config, warnings);
  config::check_services(target.file);
  for (const std::string& service : config::list_services(config.fleet)) {
    check_against_machine(config::load_config(target.file, service), warnings);
  }
}

nlohmann::json error_as_json(const std::string& sentence) {
  std::smatch parts;
  if (!std::regex_match(sentence, parts, std::regex("(.+?):([0-9]+): (.*)"))) {
    return {{"file", nullptr}, {"line", nullptr}, {"message", sentence}};
  }
  return {{"file", parts.str(1)}, {"line", std::stoi(parts[2])}, {"message", parts.str(3)}};
}

void check(const Target& target, bool as_json) {
  Warnings warnings;
  nlohmann::json error;
  try {
    check_all(target, warnings);
  } catch (const Error& mistake) {
    if (!as_json) throw;
    error = error_as_json(mistake.what());
  }
  if (as_json) {
    nlohmann::json whole{{"ok", error.is_null()}, {"error", error}, {"warnings", warnings}};
    std::puts(json_text(whole).c_str());
    if (!error.is_null()) throw CLI::RuntimeError(1);
    return;
  }
  for (const std::string& warning : warnings) fmt::print("warning: {}\n", warning);
  fmt::print("{} is valid.\n", target.file);
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto as_json = std::make_shared<bool>();
  add_command(app, "check", "Checks a configuration and its certificates, and starts nothing",
              [=](const Target& target) { check(target, *as_json); })
      ->add_flag("--json", *as_json, "Prints one JSON object");
}

}  // namespace abreast::cli
