#include "simulator/simulated_network.h"

#include <algorithm>
#include <list>

#include "base/check.h"
#include "simulator/frame_bytes.h"

namespace gyrefs {

// The receiving side of one direction of a connection.
struct SimulatedNetwork::Socket {
  struct Segment {
    TimePoint arrival_time;
    std::optional<Frame> frame;
  };

  Socket(SimulatedProcess& receiver, SimulatedProcess& sender) : process(receiver), peer_process(sender) {}

  SimulatedProcess& process;
  SimulatedProcess& peer_process;
  std::weak_ptr<Socket> peer;
  std::list<Segment> in_flight;
  std::list<Frame> received;
  Condition readable;
  // A delivery event exists, or the socket is in held_sockets_.
  bool is_delivering = false;
  // The end of the stream is in flight or has arrived.
  bool is_end_sent = false;
  bool is_end_received = false;
  // The decoder's error, if a corrupt frame ends the stream.
  Status error;
  // Its Connection is destroyed, or its process has crashed.
  bool is_closed = false;
};

class SimulatedNetwork::SocketConnection final : public Connection, public ListHook {
 public:
  SocketConnection(SimulatedNetwork& network, std::shared_ptr<Socket> socket, std::shared_ptr<Socket> peer)
      : network_(network), socket_(std::move(socket)), peer_(std::move(peer)) {
    socket_->peer = peer_;
    network.connections_by_host_[socket_->process.get_host()].push_back(*this);
  }
  ~SocketConnection() override { close(); }

  void send(Frame frame) override {
    if (socket_->is_closed) return;
    const bool is_remote = &socket_->process != &peer_->process;
    const double bit_flip_probability = network_.options_.bit_flip_probability;
    const bool flips_bit =
        is_remote && bit_flip_probability > 0 && network_.events_.get_random_bool(bit_flip_probability);
    if (!flips_bit && frame.payload.empty()) {
      network_.transmit(peer_, std::move(frame));
    } else if (Result<Frame> decoded = network_.transcode_frame(std::move(frame), flips_bit); decoded.ok()) {
      network_.transmit(peer_, *std::move(decoded));
    } else if (!peer_->is_end_sent) {
      peer_->error = decoded.status();
      network_.transmit(peer_, std::nullopt);
    }
    if (is_remote && network_.events_.get_random_bool(network_.options_.reset_probability)) {
      reset();
    }
  }

  Task<std::optional<Frame>> receive() override {
    while (socket_->received.empty()) {
      if (socket_->is_end_received || socket_->is_closed) co_return std::nullopt;
      co_await socket_->readable.wait();
    }
    Frame frame = std::move(socket_->received.front());
    socket_->received.pop_front();
    co_return std::move(frame);
  }

  Status get_receive_error() const override { return socket_->is_end_received ? socket_->error : Status(); }
  std::string get_peer_host() const override { return socket_->peer_process.get_host(); }

  void close() {
    if (std::exchange(socket_->is_closed, true)) return;
    socket_->received.clear();
    if (!socket_->process.is_powered_off()) network_.transmit(peer_, std::nullopt);
  }

  void reset() {
    network_.reset(socket_);
    network_.reset(peer_);
  }

 private:
  SimulatedNetwork& network_;
  std::shared_ptr<Socket> socket_;
  std::shared_ptr<Socket> peer_;
};

class SimulatedNetwork::SocketListener final : public Listener {
 public:
  SocketListener(SimulatedNetwork& network, SimulatedProcess& process, Address address)
      : network_(network), process_(process), address_(std::move(address)) {}
  ~SocketListener() override {
    const auto entry = network_.listeners_.find(address_);
    if (entry != network_.listeners_.end() && entry->second == this) network_.listeners_.erase(entry);
  }

  uint16_t get_port() const override { return address_.port; }
  SimulatedProcess& get_process() const { return process_; }

  Task<std::unique_ptr<Connection>> accept() override {
    while (backlog_.empty()) co_await backlog_changed_.wait();
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return std::move(connection);
  }

  // Returns the client's end of a new connection.
  std::unique_ptr<Connection> add_connection(SimulatedProcess& client) {
    const auto client_socket = std::make_shared<Socket>(client, process_);
    const auto server_socket = std::make_shared<Socket>(process_, client);
    backlog_.push_back(std::make_unique<SocketConnection>(network_, server_socket, client_socket));
    backlog_changed_.notify_all();
    return std::make_unique<SocketConnection>(network_, client_socket, server_socket);
  }

 private:
  SimulatedNetwork& network_;
  SimulatedProcess& process_;
  Address address_;
  std::list<std::unique_ptr<Connection>> backlog_;
  Condition backlog_changed_;
};

void SimulatedNetwork::partition_one_way(const std::string& source, const std::string& destination) {
  partitions_.emplace(source, destination);
}

void SimulatedNetwork::partition(const std::string& first_host, const std::string& second_host) {
  partition_one_way(first_host, second_host);
  partition_one_way(second_host, first_host);
}

void SimulatedNetwork::isolate(const std::string& host) { isolated_hosts_.insert(host); }

void SimulatedNetwork::heal(const std::string& first_host, const std::string& second_host) {
  partitions_.erase({first_host, second_host});
  partitions_.erase({second_host, first_host});
  release_held_frames();
}

void SimulatedNetwork::heal_all() {
  partitions_.clear();
  isolated_hosts_.clear();
  release_held_frames();
}

void SimulatedNetwork::reset_connections(SimulatedProcess& process) {
  for (ListHook& connection : connections_by_host_[process.get_host()]) {
    static_cast<SocketConnection&>(connection).reset();
  }
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(SimulatedProcess& process, Address address) {
  if (address.port == 0) address.port = 32768 + selected_port_count_++ % 32768;
  if (listeners_.contains(address)) {
    return make_error(EADDRINUSE, "cannot listen on " + address.to_string() + ": Address already in use");
  }
  auto listener = std::make_unique<SocketListener>(*this, process, address);
  listeners_[address] = listener.get();
  return listener;
}

Task<Result<std::unique_ptr<Connection>>> SimulatedNetwork::connect(SimulatedProcess& process,
                                                                    Address address) {
  while (true) {
    co_await process.sleep_for(get_latency() + get_latency());
    const auto entry = listeners_.find(address);
    SocketListener* listener = entry == listeners_.end() ? nullptr : entry->second;
    const std::string& host = listener == nullptr ? address.host : listener->get_process().get_host();
    if (is_blocked(process.get_host(), host) || is_blocked(host, process.get_host())) {
      co_await connectivity_changed_.wait();
    } else if (listener == nullptr || events_.get_random_bool(options_.refusal_probability)) {
      co_return make_error(ECONNREFUSED);
    } else {
      co_return listener->add_connection(process);
    }
  }
}

void SimulatedNetwork::handle_crash(SimulatedProcess& process) {
  if (process.is_powered_off()) powered_off_hosts_.insert(process.get_host());
  std::erase_if(listeners_, [&](const auto& entry) { return &entry.second->get_process() == &process; });
  for (ListHook& connection : connections_by_host_[process.get_host()]) {
    static_cast<SocketConnection&>(connection).close();
  }
}

void SimulatedNetwork::handle_boot(SimulatedProcess& process) {
  if (powered_off_hosts_.erase(process.get_host()) > 0) release_held_frames();
}

bool SimulatedNetwork::is_blocked(const std::string& source, const std::string& destination) const {
  return source != destination &&
         (powered_off_hosts_.contains(destination) || isolated_hosts_.contains(source) ||
          isolated_hosts_.contains(destination) ||
          (!partitions_.empty() && partitions_.contains({source, destination})));
}

Duration SimulatedNetwork::get_latency() {
  return events_.get_random_duration(options_.minimum_latency, options_.maximum_latency);
}

Result<Frame> SimulatedNetwork::transcode_frame(Frame frame, bool flips_bit) {
  std::vector<uint8_t> bytes = encode_frames({std::move(frame)});
  if (flips_bit) bytes[events_.get_random_below(bytes.size())] ^= 1 << events_.get_random_below(8);
  std::list<Frame> frames;
  Status status = FrameDecoder().copy_from(bytes, frames);
  // An intact frame is accepted, and the decoder does not wait for further bytes after a corrupt one.
  GYREFS_CHECK(status.ok() ? frames.size() == 1 : flips_bit);
  if (!status.ok()) return status;
  return std::move(frames.front());
}

void SimulatedNetwork::transmit(const std::shared_ptr<Socket>& receiver, std::optional<Frame> frame) {
  ++frame_count_;
  if (receiver->is_end_sent) return;
  receiver->is_end_sent = !frame;
  TimePoint arrival_time = events_.get_time() + 1us;
  if (&receiver->process != &receiver->peer_process) {
    arrival_time += get_latency();
    if (events_.get_random_bool(options_.long_delay_probability)) {
      arrival_time += events_.get_random_duration({}, options_.maximum_long_delay);
    }
    const auto host_rate = options_.bytes_per_second_by_receiver.find(receiver->process.get_host());
    const uint64_t bytes_per_second = host_rate == options_.bytes_per_second_by_receiver.end()
                                          ? options_.bytes_per_second
                                          : host_rate->second;
    if (frame && bytes_per_second > 0) {
      if (!receiver->in_flight.empty()) {
        arrival_time = std::max(arrival_time, receiver->in_flight.back().arrival_time);
      }
      const size_t size = frame->header.size() + get_total_size(frame->payload);
      arrival_time += Duration(1s) * size / bytes_per_second;
    }
  }
  receiver->in_flight.push_back({arrival_time, std::move(frame)});
  if (!receiver->is_delivering) schedule_delivery(receiver, {});
}

void SimulatedNetwork::schedule_delivery(const std::shared_ptr<Socket>& receiver, Duration minimum_delay) {
  receiver->is_delivering = !receiver->in_flight.empty();
  if (!receiver->is_delivering) return;
  events_.schedule_at(std::max(receiver->in_flight.front().arrival_time, events_.get_time() + minimum_delay),
                      [this, receiver] { deliver(receiver); });
}

void SimulatedNetwork::deliver(const std::shared_ptr<Socket>& receiver) {
  if (is_blocked(receiver->peer_process.get_host(), receiver->process.get_host())) {
    held_sockets_.push_back(receiver);
    return;
  }
  while (!receiver->in_flight.empty() && receiver->in_flight.front().arrival_time <= events_.get_time()) {
    std::optional<Frame> frame = std::move(receiver->in_flight.front().frame);
    receiver->in_flight.pop_front();
    if (!frame) {
      receiver->is_end_received = true;
    } else if (!receiver->is_closed) {
      receiver->received.push_back(*std::move(frame));
    } else if (const auto peer = receiver->peer.lock()) {
      transmit(peer, std::nullopt);
    }
  }
  receiver->readable.notify_all();
  schedule_delivery(receiver, {});
}

void SimulatedNetwork::reset(const std::shared_ptr<Socket>& receiver) {
  if (receiver->is_end_sent) return;
  receiver->in_flight.resize(events_.get_random_below(receiver->in_flight.size() + 1));
  transmit(receiver, std::nullopt);
}

void SimulatedNetwork::release_held_frames() {
  connectivity_changed_.notify_all();
  for (const auto& socket : std::exchange(held_sockets_, {})) {
    // An old connection retransmits after a backoff, so a new connection can overtake it.
    const bool has_backoff = events_.get_random_bool(0.5);
    schedule_delivery(socket, has_backoff ? events_.get_random_duration({}, 20ms) : get_latency());
  }
}

}  // namespace gyrefs
