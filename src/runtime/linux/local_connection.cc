#include "runtime/linux/local_connection.h"

#include <list>

#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {
namespace {

struct Pipe {
  std::list<Frame> frames;
  Condition readable;
  bool is_closed = false;
};

class LocalConnection final : public Connection {
 public:
  LocalConnection(std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : input_(std::move(input)), output_(std::move(output)) {}
  ~LocalConnection() override {
    input_->is_closed = output_->is_closed = true;
    output_->readable.notify_all();
  }

  void send(Frame frame) override {
    if (output_->is_closed) return;
    Buffer payload = concatenate_buffers(std::exchange(frame.payload, {}));
    if (payload.size() % kSectorSize == 0 && reinterpret_cast<uintptr_t>(payload.data()) % kSectorSize != 0) {
      payload = Buffer::copy_from(payload.get_view());
    }
    if (!payload.is_empty()) frame.payload.push_back(std::move(payload));
    output_->frames.push_back(std::move(frame));
    output_->readable.notify_all();
  }

  Task<std::optional<Frame>> receive() override {
    while (input_->frames.empty() && !input_->is_closed) co_await input_->readable.wait();
    std::optional<Frame> frame;
    if (!input_->frames.empty()) {
      frame = std::move(input_->frames.front());
      input_->frames.pop_front();
    }
    co_return std::move(frame);
  }

  std::string get_peer_host() const override { return "localhost"; }

 private:
  std::shared_ptr<Pipe> input_;
  std::shared_ptr<Pipe> output_;
};

}  // namespace

std::pair<std::unique_ptr<Connection>, std::unique_ptr<Connection>> create_local_connection_pair() {
  const auto first = std::make_shared<Pipe>();
  const auto second = std::make_shared<Pipe>();
  return {std::make_unique<LocalConnection>(first, second), std::make_unique<LocalConnection>(second, first)};
}

}  // namespace gyrefs::inline runtime
