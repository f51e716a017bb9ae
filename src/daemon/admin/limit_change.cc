#include "daemon/admin/limit_change.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace abreast::admin {

constexpr std::string_view kCommandWord = "set-limit ";

LimitChange LimitChange::parse(std::string_view assignment) {
  std::string_view key = assignment.substr(0, assignment.find('='));
  const auto* limit = std::ranges::find_if(guest::kEveryLimit, [&](guest::Limit each) {
    std::string_view setting = row_of(each).setting;
    return !setting.empty() && (key == setting || key == setting.substr(setting.find('.') + 1));
  });
  if (limit == guest::kEveryLimit.end()) {
    throw Error(fmt::format("No limit has the setting {}. `abreast limits` lists them.", key));
  }
  const guest::LimitRow& row = row_of(*limit);
  std::string_view digits = assignment.substr(std::min(key.size() + 1, assignment.size()));
  uint64_t value = 0;
  auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc{} || end != digits.end() || value < row.least || value > row.most) {
    throw Error(
        fmt::format("{} must be a whole number from {} to {}.", row.setting, row.least, row.most));
  }
  return {*limit, value};
}

std::optional<LimitChange> LimitChange::from_command(std::string_view command) {
  if (!command.starts_with(kCommandWord)) return std::nullopt;
  return parse(command.substr(kCommandWord.size()));
}

std::string LimitChange::command() const {
  return fmt::format("{}{}={}", kCommandWord, row_of(limit).setting, value);
}

wire::Order LimitChange::checked_against(const guest::Gauges& gauges) const {
  const guest::LimitRow& row = row_of(limit);
  const guest::Gauge& gauge = gauges[limit];
  if (value * row.unit < std::min(gauge.used, gauge.limit)) {
    throw Error(fmt::format("The server uses {} of {} already, so that can't be {}.",
                            (gauge.used + row.unit - 1) / row.unit, row.setting, value));
  }
  return {.limit = static_cast<uint8_t>(limit), .value = value};
}

}  // namespace abreast::admin
