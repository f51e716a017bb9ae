#include "cli/command.h"

namespace abreast::cli {
namespace {

using Json = nlohmann::ordered_json;

Json describe(const CLI::App& command) {
  Json options = Json::array();
  for (const CLI::Option* option : command.get_options()) {
    Json flags = Json::array();
    for (const std::string& name : option->get_snames()) flags.push_back("-" + name);
    for (const std::string& name : option->get_lnames()) flags.push_back("--" + name);
    std::string type = option->get_type_name();
    options.push_back(
        {{"flags", flags},
         {"value", flags.empty()                          ? option->get_name()
                   : option->get_items_expected_max() > 0 ? type.substr(0, type.find(':'))
                                                          : ""},
         {"required", option->get_required()},
         {"default", option->get_default_str()},
         {"help", option->get_description()}});
  }
  return {{"name", command.get_name()},
          {"help", command.get_description()},
          {"footer", command.get_footer()},
          {"options", options}};
}

}  // namespace

// The man page and the shells' completions are made from this, so that they can't fall behind.
void add_describe_command(CLI::App& app) {
  app.add_subcommand("describe", "Lists the commands as JSON")->group("")->callback([&app] {
    Json commands = Json::array();
    auto is_shown = [](const CLI::App* command) { return !command->get_group().empty(); };
    for (const CLI::App* command : std::as_const(app).get_subcommands(is_shown)) {
      commands.push_back(describe(*command));
    }
    Json whole{{"version", app.version()}, {"help", app.get_description()}, {"commands", commands}};
    std::puts(whole.dump().c_str());
  });
}

}  // namespace abreast::cli
