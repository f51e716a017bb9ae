#include "daemon/admin/web.h"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include "daemon/admin/metrics.h"
#include "daemon/admin/page_files.h"
#include "io/socket/sockets.h"

namespace abreast::admin {
namespace {

using httplib::Request;
using httplib::Response;
using Json = nlohmann::json;

constexpr uint16_t kFirstDefaultPort = 7480;
constexpr uint16_t kDefaultPorts = 20;
constexpr size_t kMaxRequestBytes = 16 << 10;
constexpr size_t kMaxRequestLineBytes = 512;
constexpr const char* kText = "text/plain; charset=utf-8";

// The library's own listener would give each client a thread, and read headers without limit. So
// it only parses, routes and answers here, from a request that has been read whole.
class Router : public httplib::Server {
 public:
  // Headers are left out. None is needed, and ranges and compression would let a client ask for
  // much work in few bytes.
  std::string answer(std::string_view request) {
    std::string_view line = request.substr(0, std::min(request.find('\r'), kMaxRequestLineBytes));
    std::string bare = std::string(line) + "\r\n\r\n";
    httplib::detail::BufferStream stream;
    stream.write(bare.data(), bare.size());
    process(*this, stream);
    return stream.get_buffer().substr(bare.size());
  }

 private:
  // Debian 13's cpp-httplib wants the addresses of both ends, and Debian 12's doesn't.
  static void process(auto& router, httplib::Stream& stream) {
    bool closed = false;
    if constexpr (requires { router.process_request(stream, true, closed, nullptr); }) {
      router.process_request(stream, true, closed, nullptr);
    } else {
      router.process_request(stream, "", 0, "", 0, true, closed, nullptr);
    }
  }
};

Descriptor listen_by_default() {
  for (uint16_t port = kFirstDefaultPort;; ++port) {
    try {
      return io::listen_on({io::kLoopback, port}, "HTTP");
    } catch (const Error& error) {
      if (port + 1 < kFirstDefaultPort + kDefaultPorts) continue;
      spdlog::warn("Carrying on without metrics or a status page. {}", error.what());
      return {};
    }
  }
}

// `field` is the status's that must be true as well, if any.
void check_health(const Sample& sample, const char* field, Response& response) {
  if (!sample.is_live()) {
    response.status = 503;
    return response.set_content("The main loop is not answering.\n", kText);
  }
  const Json& status = sample.measures;
  if (field != nullptr && field == std::string_view("serving") &&
      status.value("probe_failing", false)) {
    response.status = 503;
    return response.set_content("The server fails its probe.\n", kText);
  }
  if (field == nullptr || status.at(field) == true) return response.set_content("ok\n", kText);
  response.status = 503;
  response.set_content(
      fmt::format("Not {}. This machine's role is {}. {}\n", field,
                  status.at("role").get<std::string>(), status.at("note").get<std::string>()),
      kText);
}

std::string page_json(const Sample& sample) {
  return fmt::format(R"({{"live":{},"unix_ms":{},"status":{},"events":{},"trend":{}}})",
                     sample.is_live(), wall_clock() / 1ms, sample.measures.dump(),
                     sample.events->dump(), *sample.trend);
}

std::unique_ptr<Router> make_router(const Sampler& sampler) {
  auto router = std::make_unique<Router>();
  router->set_default_headers({{"Cache-Control", "no-store"},
                               {"X-Content-Type-Options", "nosniff"},
                               {"Content-Security-Policy", "default-src 'self'"}});
  router->set_pre_routing_handler([](const Request& request, Response& response) {
    if (request.method == "GET" || request.method == "HEAD") {
      return Router::HandlerResponse::Unhandled;
    }
    response.status = 405;
    response.set_header("Allow", "GET, HEAD");
    response.set_content("HTTP is read-only. Changes go through the admin socket.\n", kText);
    return Router::HandlerResponse::Handled;
  });
  for (auto [path, field] : {std::pair<const char*, const char*>{"/livez", nullptr},
                             {"/readyz", "serving"},
                             {"/protected", "protected"}}) {
    router->Get(path, [&sampler, needed = field](const Request&, Response& response) {
      check_health(*sampler.latest(), needed, response);
    });
  }
  router->Get("/metrics", [&sampler](const Request&, Response& response) {
    response.set_content(metrics_text(*sampler.latest()), "text/plain; version=0.0.4");
  });
  router->Get("/page.json", [&sampler](const Request&, Response& response) {
    response.set_content(page_json(*sampler.latest()), "application/json");
  });
  for (const PageFile& file : page_files()) {
    router->Get(file.path, [file](const Request&, Response& response) {
      response.set_content(file.content.data(), file.content.size(), file.type);
    });
  }
  return router;
}

}  // namespace

class Web {
 public:
  Web(Descriptor listener, RequestServer::Handler ask)
      : sampler_(std::move(ask)),
        router_(make_router(sampler_)),
        server_(std::move(listener),
                {.thread_name = "abreast-http",
                 .ending = "\r\n\r\n",
                 .max_request_bytes = kMaxRequestBytes,
                 .rests = true},
                [this](std::string_view request) { return router_->answer(request); }) {}

 private:
  Sampler sampler_;
  std::unique_ptr<Router> router_;
  RequestServer server_;
};

std::shared_ptr<Web> serve_web(const config::Http& settings, RequestServer::Handler ask) {
  if (!settings.enabled) return nullptr;
  Descriptor listener =
      settings.address ? io::listen_on(*settings.address, "HTTP") : listen_by_default();
  if (!listener) return nullptr;
  spdlog::info("The status page is at http://{}/", io::local_address(listener).text());
  return std::make_shared<Web>(std::move(listener), std::move(ask));
}

}  // namespace abreast::admin
