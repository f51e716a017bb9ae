#include "cli/doctor/report.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace abreast::doctor {
namespace {

using Json = nlohmann::ordered_json;

bool is_clear(const Findings& findings) {
  return std::ranges::count(findings, Grade::kObstacle, &Finding::grade) == 0;
}

const char* name_of(Grade grade) {
  return grade == Grade::kGood ? "ok" : grade == Grade::kWarning ? "warning" : "obstacle";
}

std::string line(const char* mark, const std::string& subject, const std::string& text) {
  return fmt::format("  {:<9}{:<16}{}\n", mark, subject + " ", text);
}

std::string lines_of(const Findings& findings) {
  std::string text;
  for (const Finding& finding : findings) {
    text += line(name_of(finding.grade), finding.check, finding.text);
    if (!finding.advice.empty()) text += line("", "", finding.advice);
  }
  return text;
}

Json json_of(const Findings& findings) {
  Json list = Json::array();
  for (const Finding& finding : findings) {
    list.push_back({{"check", finding.check},
                    {"grade", name_of(finding.grade)},
                    {"text", finding.text},
                    {"advice", finding.advice}});
  }
  return {{"ok", is_clear(findings)}, {"findings", list}};
}

}  // namespace

bool Report::can_protect() const { return is_clear(machine) && is_clear(server); }

std::string as_text(const Report& report) {
  std::string text =
      "This machine\n" + lines_of(report.machine) + "This server\n" + lines_of(report.server);
  if (!report.refused_calls.empty()) text += "Refused calls\n";
  for (const RefusedCall& refused : report.refused_calls) {
    text += line(refused.in_the_way ? "obstacle" : "warning", refused.call, refused.reason);
  }
  if (!is_clear(report.server) && !report.server_output.empty()) {
    text += "The end of the server's output\n" + report.server_output;
    if (!text.ends_with('\n')) text += '\n';
  }
  return text + (report.can_protect()        ? "\nThis server can be protected on this machine.\n"
                 : !is_clear(report.machine) ? "\nThis machine cannot protect a server yet.\n"
                                             : "\nThis server cannot be protected as it is.\n");
}

std::string as_json(const Report& report) {
  Json refused = Json::array();
  for (const auto& [call, reason, in_the_way] : report.refused_calls) {
    refused.push_back({{"call", call}, {"reason", reason}, {"in_the_way", in_the_way}});
  }
  const Timing& timing = report.timing;
  Json whole{{"can_protect", report.can_protect()},
             {"machine", json_of(report.machine)},
             {"server", json_of(report.server)},
             {"refused_calls", refused},
             {"data_folders", report.data_folders},
             {"server_output", report.server_output},
             {"timing",
              {{"profile", timing.fast_fits ? "fast" : "default"},
               {"longest_gap_ms", to_milliseconds(timing.longest_gap)},
               {"swap_ms", timing.swap ? Json(to_milliseconds(*timing.swap)) : Json()}}}};
  return whole.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace abreast::doctor
