#include "scenario/node_faults.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "scenario/node_selection.h"

namespace ramvol::scenario {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

// Nodes a and b are in rack-0, and c and d in rack-1. Node d is dead.
Result<std::vector<std::string>> select_names(const NodeSelection& selection) {
  Nodes nodes(4);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].set_name(std::string(1, "abcd"[index]));
    nodes[index].set_failure_domain(fmt::format("rack-{}", index / 2));
    nodes[index].set_state(index == 3 ? control::NODE_DEAD : control::NODE_UP);
  }
  return select_nodes(nodes, selection, /*default_name=*/"b").map([](const Nodes& selected_nodes) {
    std::vector<std::string> names(selected_nodes.size());
    std::ranges::transform(selected_nodes, names.begin(), &control::NodeSummary::name);
    return names;
  });
}

TEST(NodeSelection, TakesTheUnionOrElseTheDefault) {
  EXPECT_THAT(select_names({}).value(), ElementsAre("b"));
  EXPECT_THAT(select_names({.names = {"a"}, .failure_domain = "rack-1"}).value(),
              UnorderedElementsAre("a", "c"));
  EXPECT_EQ(select_names({.percent = 50}).value().size(), 2);
}

TEST(NodeSelection, RefusesAnyPartThatMatchesNoNode) {
  EXPECT_THAT(select_names({.names = {"a"}, .failure_domain = "rakc-1"}).error().message,
              HasSubstr("rakc-1"));
  EXPECT_FALSE(select_names({.failure_domain = ""}));
  EXPECT_FALSE(select_names({.names = {"d"}, .percent = 100}));
  EXPECT_FALSE(select_names({.names = {"a"}, .has_root_leader = true}));
}

TEST(Pause, ResumesTheDaemonsAfterAnErrorOrAnException) {
  std::vector<FaultAction> actions;
  Result<void> pause_outcome;
  const auto inject_fault = [&](FaultAction action, const Nodes& /*nodes*/) {
    actions.push_back(action);
    return action == FaultAction::kPauseDaemon ? pause_outcome : Result<void>();
  };
  const auto throw_exception = []() -> Result<void> { throw std::runtime_error("no thread"); };

  EXPECT_THAT(run_while_paused(inject_fault, {}, throw_exception).error().message,
              HasSubstr("no thread"));
  pause_outcome = make_error(ErrorCode::kSystem, "one hook failed");
  EXPECT_THAT(run_while_paused(inject_fault, {}, throw_exception).error().message,
              HasSubstr("one hook failed"));

  EXPECT_THAT(actions, ElementsAre(FaultAction::kPauseDaemon, FaultAction::kResumeDaemon,
                                   FaultAction::kPauseDaemon, FaultAction::kResumeDaemon));
}

}  // namespace
}  // namespace ramvol::scenario
