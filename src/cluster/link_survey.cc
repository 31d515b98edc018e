#include "cluster/link_survey.h"

#include "cluster/peer_monitor.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// The members that each end probes besides the other end.
constexpr size_t kWitnessCount = 8;
// The nodes that every other member probes. These links keep the nodes connected in the survey if only the
// two ends are overloaded.
constexpr size_t kNeighborCount = 2;

}  // namespace

size_t LinkSurvey::count_links(Incarnation member) const {
  return std::ranges::count_if(
      links_, [member](const auto& link) { return link.first == member || link.second == member; });
}

std::set<Incarnation> LinkSurvey::find_component(Incarnation start,
                                                 const std::function<bool(Incarnation)>& is_included) const {
  std::map<Incarnation, std::vector<Incarnation>> neighbors;
  for (const auto& [source, target] : links_) {
    neighbors[source].push_back(target);
    neighbors[target].push_back(source);
  }
  std::set<Incarnation> component{start};
  for (std::vector<Incarnation> stack{start}; !stack.empty();) {
    const Incarnation member = stack.back();
    stack.pop_back();
    for (const Incarnation neighbor : neighbors[member]) {
      if (is_included(neighbor) && component.insert(neighbor).second) stack.push_back(neighbor);
    }
  }
  return component;
}

std::vector<Incarnation> sample_members(Runtime& runtime, const std::vector<Incarnation>& members,
                                        size_t count) {
  if (members.size() <= count) return members;
  std::set<Incarnation> sample;
  while (sample.size() < count) sample.insert(members[runtime.get_random_number() % members.size()]);
  return {sample.begin(), sample.end()};
}

Task<LinkSurvey> survey_links(Environment environment, rpc::RpcClient& rpc, const ClusterView& view,
                              const LeaseTable& leases, Incarnation first, Incarnation second) {
  Runtime& runtime = environment.runtime;
  std::vector<Incarnation> sources;
  std::vector<Incarnation> nodes;
  for (const auto& [incarnation, lease] : leases.get_members()) {
    if (incarnation == first || incarnation == second || !leases.is_renewing(incarnation)) continue;
    sources.push_back(incarnation);
    if (lease.role == MemberRole::kNode) nodes.push_back(incarnation);
  }
  const std::vector<Incarnation> witnesses = sample_members(runtime, sources, kWitnessCount);
  sources.insert(sources.end(), {first, second});
  const Duration timeout = 2 * LeaseTiming(environment.config).probe_timeout;
  std::vector<Task<Result<proto::ProbeMemberReply>>> probes;
  probes.reserve(sources.size());
  for (const Incarnation source : sources) {
    std::vector<Incarnation> targets =
        source == first || source == second ? witnesses : sample_members(runtime, nodes, kNeighborCount);
    targets.insert(targets.end(), {first, second});
    std::erase(targets, source);
    probes.push_back(probe_member(rpc, view, source, std::move(targets), timeout));
  }
  const auto replies = co_await collect_all(runtime, std::move(probes));
  LinkSurvey survey;
  for (size_t index = 0; index < sources.size(); ++index) {
    if (!replies[index].ok()) continue;
    for (const Incarnation target : replies[index]->reachable_peers())
      survey.add_link(sources[index], target);
  }
  co_return survey;
}

}  // namespace gyrefs::cluster
