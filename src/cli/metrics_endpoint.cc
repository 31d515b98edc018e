#include "cli/metrics_endpoint.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "cli/prometheus_format.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::cli {
namespace {

namespace http = boost::beast::http;
using asio::ip::tcp;
using Formatter = std::function<std::string()>;

constexpr uint32_t kMaxPortCount = 4096;
// Further connections wait in the backlog of the listening socket.
constexpr size_t kMaxConnectionCount = 8;
constexpr Duration kConnectionTimeout = 5s;
// The wait after accept fails, for example for lack of descriptors.
constexpr Duration kAcceptRetryDelay = 100ms;

// Answers one request. The parser limits the header to 8 KiB, and rejects a body.
asio::awaitable<void> serve_connection(tcp::socket socket, const Formatter& format_metrics) {
  boost::beast::tcp_stream stream(std::move(socket));
  stream.expires_after(kConnectionTimeout);
  boost::system::error_code error;
  boost::beast::flat_buffer buffer(16 * kKiB);
  http::request<http::empty_body> request;
  co_await http::async_read(stream, buffer, request, asio::redirect_error(asio::use_awaitable, error));
  if (error) co_return;

  const auto path = request.target().substr(0, request.target().find('?'));
  const bool is_scrape = request.method() == http::verb::get && path == "/metrics";
  http::response<http::string_body> response(is_scrape ? http::status::ok : http::status::not_found,
                                             request.version(),
                                             is_scrape ? format_metrics() : "Use GET /metrics.\n");
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.prepare_payload();
  co_await http::async_write(stream, response, asio::redirect_error(asio::use_awaitable, error));
}

asio::awaitable<void> serve_connections(std::shared_ptr<tcp::acceptor> acceptor, Formatter format_metrics) {
  while (true) {
    boost::system::error_code error;
    tcp::socket socket = co_await acceptor->async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      asio::steady_timer timer(acceptor->get_executor(), kAcceptRetryDelay);
      co_await timer.async_wait(asio::use_awaitable);
    } else {
      co_await serve_connection(std::move(socket), format_metrics);
    }
  }
}

// A block server or manager of this host may start later.
bool is_configured_port(const Config& config, uint16_t port) {
  const auto has_port = [port](const auto& entry) { return entry.address.port == port; };
  return std::ranges::any_of(config.block_servers, has_port) ||
         std::ranges::any_of(config.managers, has_port);
}

Result<tcp::acceptor> open_acceptor(asio::io_context& context, const Config& config,
                                    const std::string& host) {
  boost::system::error_code error;
  const auto entries = tcp::resolver(context).resolve(host, "0", error);
  const uint32_t last_port = std::min<uint32_t>(config.metrics_port + kMaxPortCount - 1, UINT16_MAX);
  for (uint32_t port = config.metrics_port; !entries.empty() && port <= last_port; ++port) {
    if (is_configured_port(config, port)) continue;
    try {
      return tcp::acceptor(context, tcp::endpoint(entries.begin()->endpoint().address(), port));
    } catch (const boost::system::system_error& failure) {
      error = failure.code();
      if (error != asio::error::address_in_use) break;
    }
  }
  return make_error(
      EADDRNOTAVAIL,
      fmt::format("metrics_port: cannot listen on {} at a port from {} to {}: {}", host, config.metrics_port,
                  last_port, error ? error.message() : "the configuration uses them"));
}

}  // namespace

Status start_metrics_endpoint(ProcessContext& context, const std::string& host, const std::string& role) {
  const Environment& environment = context.get_environment();
  if (environment.config.metrics_port == 0) return {};
  asio::io_context& event_loop = context.get_runtime().get_event_loop().get_context();
  ASSIGN_OR_RETURN(tcp::acceptor listening_socket, open_acceptor(event_loop, environment.config, host));
  const auto acceptor = std::make_shared<tcp::acceptor>(std::move(listening_socket));
  environment.logger.info("Serving metrics on {}:{}", host, acceptor->local_endpoint().port());
  const std::map<std::string, std::string> labels{
      {"cluster", environment.config.cluster_name}, {"process", environment.logger.name()}, {"role", role}};
  const Formatter format_metrics = [&metrics = environment.metrics, labels] {
    return format_prometheus_metrics(metrics, labels);
  };
  for (size_t index = 0; index < kMaxConnectionCount; ++index) {
    asio::co_spawn(event_loop, serve_connections(acceptor, format_metrics), asio::detached);
  }
  return {};
}

}  // namespace gyrefs::cli
