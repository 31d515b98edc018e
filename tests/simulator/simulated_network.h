#pragma once

#include <map>
#include <set>

#include "runtime/network.h"
#include "simulator/simulated_process.h"

namespace gyrefs {

struct NetworkOptions {
  Duration minimum_latency = 20us;
  Duration maximum_latency = 200us;
  // For each direction of each connection. 0 is unlimited.
  uint64_t bytes_per_second = 0;
  // Replaces it for the connections to these hosts.
  std::map<std::string, uint64_t> bytes_per_second_by_receiver{};
  // The probabilities apply to each frame between different hosts. A delay also holds the later frames.
  double long_delay_probability = 0;
  Duration maximum_long_delay = 2s;
  double reset_probability = 0;
  // One bit of the encoded frame changes. The real decoder decides whether the frame is delivered.
  double bit_flip_probability = 0;
  // Applies to each connection attempt.
  double refusal_probability = 0;
};

// TCP between simulated processes. Hosts are named by SimulatedProcess::get_host.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(EventQueue& events) : events_(events) {}

  // May be changed at any time.
  NetworkOptions& get_options() { return options_; }
  // Counts the frames that all processes have sent, including keepalives and the ends of streams.
  uint64_t get_frame_count() const { return frame_count_; }

  // Holds what `source` sends to `destination`. It arrives after healing, even if the sender has died.
  void partition_one_way(const std::string& source, const std::string& destination);
  // Both directions.
  void partition(const std::string& first_host, const std::string& second_host);
  // Both directions, between `host` and every other host.
  void isolate(const std::string& host);
  // Undoes partition and partition_one_way for the pair.
  void heal(const std::string& first_host, const std::string& second_host);
  // Undoes every partition and isolation.
  void heal_all();
  // Breaks the connections of `process`. Some of the frames in flight still arrive.
  void reset_connections(SimulatedProcess& process);

 private:
  friend class SimulatedProcess;
  struct Socket;
  class SocketConnection;
  class SocketListener;

  Result<std::unique_ptr<Listener>> listen(SimulatedProcess& process, Address address);
  Task<Result<std::unique_ptr<Connection>>> connect(SimulatedProcess& process, Address address);
  void handle_crash(SimulatedProcess& process);
  void handle_boot(SimulatedProcess& process);

  bool is_blocked(const std::string& source, const std::string& destination) const;
  Duration get_latency();
  // Passes `frame` through the encoder and the decoder of real connections, optionally with a flipped bit.
  Result<Frame> transcode_frame(Frame frame, bool flips_bit);
  // nullopt ends the stream.
  void transmit(const std::shared_ptr<Socket>& receiver, std::optional<Frame> frame);
  void schedule_delivery(const std::shared_ptr<Socket>& receiver, Duration minimum_delay);
  void deliver(const std::shared_ptr<Socket>& receiver);
  void reset(const std::shared_ptr<Socket>& receiver);
  void release_held_frames();

  EventQueue& events_;
  NetworkOptions options_;
  std::set<std::pair<std::string, std::string>> partitions_;
  std::set<std::string> isolated_hosts_;
  std::set<std::string> powered_off_hosts_;
  Condition connectivity_changed_;
  std::vector<std::shared_ptr<Socket>> held_sockets_;
  std::map<Address, SocketListener*> listeners_;
  std::map<std::string, IntrusiveList<ListHook>> connections_by_host_;
  uint64_t selected_port_count_ = 0;
  uint64_t frame_count_ = 0;
};

}  // namespace gyrefs
