#include "cli/value_parser.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <netdb.h>
#include <netinet/in.h>
#include <spdlog/fmt/fmt.h>

#include <charconv>
#include <optional>
#include <regex>

namespace gyrefs::cli {
namespace {

constexpr std::string_view kUnitPrefixes = "KMGTP";

std::optional<uint64_t> get_unit_size(std::string_view unit) {
  if (unit.empty() || unit == "B") return 1;
  const size_t index = kUnitPrefixes.find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (index == std::string_view::npos || !(suffix.empty() || suffix == "IB" || suffix == "B"))
    return std::nullopt;
  uint64_t size = 1;
  for (size_t power = 0; power <= index; ++power) size *= suffix == "B" ? 1000 : kKiB;
  return size;
}

bool is_wildcard_address(const sockaddr& address) {
  if (address.sa_family == AF_INET)
    return reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr == INADDR_ANY;
  const in6_addr& ipv6 = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
  return IN6_IS_ADDR_UNSPECIFIED(&ipv6) || (IN6_IS_ADDR_V4MAPPED(&ipv6) && ipv6.s6_addr32[3] == INADDR_ANY);
}

// Accepts each numeric form that the resolver does, such as "0" or "::%1", and sends no DNS query.
bool is_wildcard_host(const std::string& host) {
  addrinfo hints{};
  hints.ai_flags = AI_NUMERICHOST;
  addrinfo* addresses = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &addresses) != 0) return false;
  const bool is_wildcard = is_wildcard_address(*addresses->ai_addr);
  freeaddrinfo(addresses);
  return is_wildcard;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  uint64_t count = 0;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), count);
  std::string unit = absl::AsciiStrToUpper(std::string(number_end, text.end()));
  absl::StripLeadingAsciiWhitespace(&unit);
  const std::optional<uint64_t> unit_size = get_unit_size(unit);
  if (error == std::errc::invalid_argument || !unit_size) {
    return make_error(
        EINVAL,
        fmt::format(R"("{}" is not a size; expected a whole number and a unit, such as "4GiB")", text));
  }
  if (error != std::errc() || count > std::numeric_limits<int64_t>::max() / *unit_size) {
    return make_error(EINVAL, fmt::format(R"(the size "{}" is too large)", text));
  }
  return count * *unit_size;
}

std::string format_size(uint64_t size) {
  size_t power = 0;
  for (; size != 0 && size % kKiB == 0 && power < kUnitPrefixes.size(); ++power) size /= kKiB;
  return power == 0 ? fmt::format("{}B", size) : fmt::format("{}{}iB", size, kUnitPrefixes[power - 1]);
}

Result<Duration> parse_duration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(std::string(text), &duration) || duration < absl::ZeroDuration() ||
      duration >= absl::FromChrono(Duration::max())) {
    return make_error(
        EINVAL, fmt::format(R"("{}" is not a duration; expected a number and a unit, such as "10s")", text));
  }
  return absl::ToChronoNanoseconds(duration);
}

Result<Address> parse_address(std::string_view text, bool requires_port) {
  constexpr size_t kMaxLength = 260;
  static const std::regex kPattern(R"((?:\[([\w:.%]+)\]|([\w.-]+))(?::(\d{1,5}))?)");
  std::match_results<std::string_view::const_iterator> match;
  if (text.size() <= kMaxLength && std::regex_match(text.begin(), text.end(), match, kPattern)) {
    const int port = match[3].matched ? std::stoi(match[3]) : 0;
    if (port <= std::numeric_limits<uint16_t>::max() && (port != 0 || !requires_port)) {
      return Address{match[match[1].matched ? 1 : 2], static_cast<uint16_t>(port)};
    }
  }
  return make_error(
      EINVAL, fmt::format(R"("{}" is not an address; expected HOST:PORT with a port from 1 to 65535)", text));
}

Result<Address> parse_advertised_address(std::string_view text, bool requires_port) {
  ASSIGN_OR_RETURN(Address address, parse_address(text, requires_port));
  if (is_wildcard_host(address.host))
    return make_error(EINVAL,
                      fmt::format("other processes cannot connect to a wildcard address such as {}", text));
  return address;
}

}  // namespace gyrefs::cli
