// The upper bound of striped transfers between machines: the bytes of a checkpoint or a read, over TCP to
// O_DIRECT files, without tokens, logs, checksums or coding. Every machine runs one server and one client.
// The first machine prints the rate of each variant.
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <latch>
#include <map>
#include <numeric>
#include <random>
#include <regex>
#include <thread>

#include "base/check.h"

namespace {

constexpr uint16_t kPort = 7300;
constexpr size_t kSectorSize = 4096;
constexpr size_t kMiB = 1 << 20;
// A call is divided into stripes whose shards have at least this size, unless it has only one stripe.
constexpr size_t kTargetShardSize = kMiB / 4;
constexpr size_t kMaxShardSize = kMiB;
constexpr size_t kMinCallSize = kMiB;
constexpr size_t kMaxCallSize = 8 * kMiB;
// Holds the shards of one call, which has at most as many parity shards as data shards.
constexpr size_t kShardBufferSize = 3 * kMaxCallSize;
constexpr size_t kDiskSize = 256 * kMiB;

enum class Operation : uint32_t { kWrite, kRead, kReport };

struct Message {
  Operation operation;
  // The size of the shard, or the index of the variant in a report.
  uint32_t argument;
  // Of a report.
  double seconds = 0;
  double byte_count = 0;
};

struct Variant {
  std::string text;
  Operation operation;
  size_t data_shard_count;
  size_t parity_shard_count;
  size_t concurrent_call_count;
  // Prefers the peers with the lowest recent latency. Otherwise the shards rotate over all peers.
  bool is_adaptive;
  size_t peer_count;
};

struct Options {
  std::string host_prefix;
  size_t machine_index = 0;
  size_t machine_count = 0;
  std::string disk_path;
  double start_time = 0;
  double slot_seconds = 0;
  size_t mib_per_machine = 0;
  std::vector<Variant> variants;
};

Variant parse_variant(const std::string& text, size_t machine_count) {
  const std::regex pattern(R"((write|read):([1-9]\d?):(\d\d?):([1-9]\d?):(fixed|adaptive):([1-9]\d{0,3}))");
  std::smatch fields;
  if (!std::regex_match(text, fields, pattern)) throw CLI::ValidationError(text, "malformed variant");
  Variant variant{text,
                  fields[1] == "write" ? Operation::kWrite : Operation::kRead,
                  std::stoul(fields[2]),
                  std::stoul(fields[3]),
                  std::stoul(fields[4]),
                  fields[5] == "adaptive",
                  std::stoul(fields[6])};
  if (variant.parity_shard_count > variant.data_shard_count || variant.peer_count >= machine_count ||
      variant.data_shard_count + variant.parity_shard_count > variant.peer_count) {
    throw CLI::ValidationError(text, "needs PARITY <= DATA, and DATA + PARITY <= PEERS < COUNT");
  }
  return variant;
}

double get_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void sleep_until(double time) {
  std::this_thread::sleep_for(std::chrono::duration<double>(time - get_time()));
}

// The buffer is aligned for O_DIRECT, and lasts until the process exits.
char* allocate_buffer(size_t size) {
  void* buffer = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  GYREFS_CHECK(buffer != MAP_FAILED);
  return static_cast<char*>(buffer);
}

bool receive_bytes(int socket, void* data, size_t size) {
  return recv(socket, data, size, MSG_WAITALL) == static_cast<ssize_t>(size);
}

void send_bytes(int socket, const void* data, size_t size, int flags = 0) {
  GYREFS_CHECK(send(socket, data, size, flags | MSG_NOSIGNAL) == static_cast<ssize_t>(size));
}

void enable_option(int socket, int level, int option) {
  const int value = 1;
  GYREFS_CHECK(setsockopt(socket, level, option, &value, sizeof value) == 0);
}

// Waits up to a minute for the server of `host`.
int connect_to_host(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* address = nullptr;
  GYREFS_CHECK(getaddrinfo(host.c_str(), std::to_string(kPort).c_str(), &hints, &address) == 0);
  for (const double deadline = get_time() + 60;; sleep_until(get_time() + 0.2)) {
    GYREFS_CHECK(get_time() < deadline);
    const int connection = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(connection, address->ai_addr, address->ai_addrlen) == 0) {
      freeaddrinfo(address);
      enable_option(connection, IPPROTO_TCP, TCP_NODELAY);
      return connection;
    }
    close(connection);
  }
}

// Serves each connection on its own thread, until the process exits.
class Server {
 public:
  explicit Server(const std::string& disk_path)
      : disk_(open(disk_path.c_str(), O_RDWR | O_CREAT | O_DIRECT, 0600)),
        listener_(socket(AF_INET, SOCK_STREAM, 0)) {
    GYREFS_CHECK(disk_ >= 0);
    const void* contents = std::memset(allocate_buffer(kMaxShardSize), 1, kMaxShardSize);
    for (size_t offset = 0; offset < kDiskSize; offset += kMaxShardSize)
      GYREFS_CHECK(pwrite(disk_, contents, kMaxShardSize, offset) == kMaxShardSize);
    enable_option(listener_, SOL_SOCKET, SO_REUSEADDR);
    const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
    GYREFS_CHECK(bind(listener_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
    GYREFS_CHECK(listen(listener_, SOMAXCONN) == 0);
    std::thread([this] {
      while (true) std::thread(&Server::serve_connection, this, accept(listener_, nullptr, nullptr)).detach();
    }).detach();
  }

  std::vector<Message> get_reports(uint32_t variant_index) {
    const std::lock_guard lock(mutex_);
    return reports_[variant_index];
  }

 private:
  void serve_connection(int socket) {
    enable_option(socket, IPPROTO_TCP, TCP_NODELAY);
    char* buffer = allocate_buffer(kMaxShardSize);
    for (Message message{}; receive_bytes(socket, &message, sizeof message);) {
      if (message.operation == Operation::kReport) {
        const std::lock_guard lock(mutex_);
        reports_[message.argument].push_back(message);
        continue;
      }
      const off_t offset = transfer_count_++ * kMaxShardSize % kDiskSize;
      const uint32_t size = message.argument;
      GYREFS_CHECK(size <= kMaxShardSize);
      if (message.operation == Operation::kWrite) {
        GYREFS_CHECK(receive_bytes(socket, buffer, size));
        GYREFS_CHECK(pwrite(disk_, buffer, size, offset) == size && fdatasync(disk_) == 0);
        send_bytes(socket, &message, sizeof message);
      } else {
        GYREFS_CHECK(pread(disk_, buffer, size, offset) == size);
        send_bytes(socket, buffer, size);
      }
    }
  }

  const int disk_;
  const int listener_;
  std::atomic<size_t> transfer_count_ = 0;
  std::mutex mutex_;
  std::map<uint32_t, std::vector<Message>> reports_;
};

// Transfers one shard at a time to or from one server, until the process exits.
class Peer {
 public:
  struct Transfer {
    Message message;
    char* data;
    std::latch* completion;
  };

  explicit Peer(const std::string& host) : socket_(connect_to_host(host)) {
    std::thread([this] {
      while (true) execute_transfer(wait_for_transfer());
    }).detach();
  }

  void submit_transfer(Transfer transfer) {
    const std::lock_guard lock(mutex_);
    ++pending_count_;
    queue_.push_back(transfer);
    submitted_.notify_one();
  }

  // Each call decays the latency, so that an avoided peer is tried again.
  double estimate_delay() {
    latency_ = latency_ * 0.97;
    return (latency_ + 1e-3) * (1 + pending_count_);
  }

 private:
  Transfer wait_for_transfer() {
    std::unique_lock lock(mutex_);
    submitted_.wait(lock, [&] { return !queue_.empty(); });
    const Transfer transfer = queue_.front();
    queue_.pop_front();
    return transfer;
  }

  void execute_transfer(Transfer transfer) {
    const double start_time = get_time();
    if (transfer.message.operation == Operation::kWrite) {
      send_bytes(socket_, &transfer.message, sizeof(Message), MSG_MORE);
      send_bytes(socket_, transfer.data, transfer.message.argument);
      GYREFS_CHECK(receive_bytes(socket_, &transfer.message, sizeof(Message)));
    } else {
      send_bytes(socket_, &transfer.message, sizeof(Message));
      GYREFS_CHECK(receive_bytes(socket_, transfer.data, transfer.message.argument));
    }
    latency_ = 0.7 * latency_ + 0.3 * (get_time() - start_time);
    --pending_count_;
    transfer.completion->count_down();
  }

  const int socket_;
  std::atomic<double> latency_ = 0;
  std::atomic<int> pending_count_ = 0;
  std::mutex mutex_;
  std::condition_variable submitted_;
  std::deque<Transfer> queue_;
};

// Transfers the shards of one application call of `size` bytes.
void run_call(const Variant& variant, std::deque<Peer>& peers, size_t size, char* buffer,
              std::mt19937& generator) {
  static std::atomic<size_t> rotation;
  const size_t width = variant.data_shard_count + variant.parity_shard_count;
  const size_t stripe_count = std::max<size_t>(1, size / (variant.data_shard_count * kTargetShardSize));
  const uint32_t shard_size =
      (size / stripe_count / variant.data_shard_count + kSectorSize - 1) / kSectorSize * kSectorSize;
  const size_t shard_count = stripe_count * width;
  std::vector<size_t> peer_indices(variant.peer_count);
  std::iota(peer_indices.begin(), peer_indices.end(), 0);
  if (variant.is_adaptive) {
    std::vector<double> delays(variant.peer_count);
    for (const size_t index : peer_indices)
      delays[index] = peers[index].estimate_delay() * std::uniform_real_distribution(1.0, 1.5)(generator);
    std::ranges::sort(peer_indices, {}, [&](size_t index) { return delays[index]; });
    peer_indices.resize(std::max(width, variant.peer_count / 2));
  } else {
    std::ranges::rotate(peer_indices,
                        peer_indices.begin() + rotation.fetch_add(shard_count) % variant.peer_count);
  }
  std::latch completion(shard_count);
  for (size_t index = 0; index < shard_count; ++index) {
    peers[peer_indices[index % peer_indices.size()]].submit_transfer(
        {{variant.operation, shard_size}, buffer + index * shard_size, &completion});
  }
  completion.wait();
}

// Runs one variant in its time slot, and returns this machine's report.
Message run_variant(const Options& options, uint32_t variant_index, std::deque<Peer>& peers,
                    const std::vector<char*>& buffers) {
  const Variant& variant = options.variants[variant_index];
  const double start_time = options.start_time + variant_index * options.slot_seconds;
  const double deadline = start_time + options.slot_seconds - 1;
  sleep_until(start_time);
  std::atomic<size_t> byte_count = 0;
  const auto run_calls = [&](size_t thread_index) {
    std::mt19937 generator(options.machine_index * 1000 + variant_index * 10 + thread_index);
    char* buffer = buffers[thread_index];
    while (byte_count < options.mib_per_machine * kMiB && get_time() < deadline) {
      const size_t size = kMinCallSize + generator() % (kMaxCallSize - kMinCallSize);
      byte_count += size;
      // The one copy that a system call needs.
      std::memcpy(buffer, buffer + kShardBufferSize, size);
      run_call(variant, peers, size, buffer, generator);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < variant.concurrent_call_count) threads.emplace_back(run_calls, threads.size());
  threads.clear();
  return {Operation::kReport, variant_index, get_time() - start_time, static_cast<double>(byte_count)};
}

void print_rates(const Variant& variant, std::vector<Message> reports) {
  GYREFS_CHECK(!reports.empty());
  std::ranges::sort(reports, {}, &Message::seconds);
  double mean_megabytes = 0;
  for (const Message& report : reports) mean_megabytes += report.byte_count / reports.size() / 1e6;
  std::printf("%-26s %5.1f MB/s per machine to the slowest, %5.1f to the median, %zu machines\n",
              variant.text.c_str(), mean_megabytes / reports.back().seconds,
              mean_megabytes / reports[reports.size() / 2].seconds, reports.size());
}

[[noreturn]] void run_probe(const Options& options) {
  Server server(options.disk_path);
  // All machines use the same distances, so each server has equally many clients.
  std::vector<size_t> distances(options.machine_count - 1);
  std::iota(distances.begin(), distances.end(), 1);
  std::ranges::shuffle(distances, std::mt19937(1));
  std::deque<Peer> peers;
  std::vector<char*> buffers;
  for (const Variant& variant : options.variants) {
    while (peers.size() < variant.peer_count) {
      const size_t index = (options.machine_index + distances[peers.size()]) % options.machine_count;
      peers.emplace_back(options.host_prefix + std::to_string(index));
    }
    while (buffers.size() < variant.concurrent_call_count) {
      buffers.push_back(allocate_buffer(kShardBufferSize + kMaxCallSize));
      std::memset(buffers.back(), 1, kShardBufferSize + kMaxCallSize);
    }
  }
  const int report_socket = connect_to_host(options.host_prefix + "0");
  for (uint32_t index = 0; index < options.variants.size(); ++index) {
    const Message report = run_variant(options, index, peers, buffers);
    send_bytes(report_socket, &report, sizeof report);
  }
  sleep_until(options.start_time + options.variants.size() * options.slot_seconds + 1);
  for (uint32_t index = 0; options.machine_index == 0 && index < options.variants.size(); ++index)
    print_rates(options.variants[index], server.get_reports(index));
  std::fflush(stdout);
  // Detached threads still use `server` and `peers`.
  _exit(0);
}

}  // namespace

int main(int argument_count, char** arguments) try {
  Options options;
  std::vector<std::string> variants;
  CLI::App parser("Measures striped transfers between machines without a file system");
  parser.option_defaults()->required();
  parser.add_option("PREFIX", options.host_prefix, "The hosts are PREFIX0 to PREFIX<COUNT-1>");
  parser.add_option("INDEX", options.machine_index, "Of this machine");
  parser.add_option("COUNT", options.machine_count, "Of all machines");
  parser.add_option("FILE", options.disk_path, "Its first 256 MiB are overwritten");
  parser.add_option("START_TIME", options.start_time, "Unix time at which the first variant starts");
  parser.add_option("SLOT_SECONDS", options.slot_seconds, "Time between the starts of two variants");
  parser.add_option("MIB", options.mib_per_machine, "Application data of each machine in each variant");
  parser.add_option("VARIANT", variants, "write|read:DATA:PARITY:CONCURRENT_CALLS:fixed|adaptive:PEERS");
  parser.callback([&] {
    for (const std::string& text : variants)
      options.variants.push_back(parse_variant(text, options.machine_count));
  });
  CLI11_PARSE(parser, argument_count, arguments);
  run_probe(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
