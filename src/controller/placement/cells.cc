#include "controller/placement/cells.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

namespace ramvol {

std::vector<std::uint32_t> assign_cells(std::span<Node* const> nodes, std::size_t cell_size) {
  const std::size_t cell_count =
      std::max<std::size_t>(1, (nodes.size() + cell_size / 2) / cell_size);
  std::map<std::string_view, std::vector<std::size_t>> node_indexes_by_domain;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    node_indexes_by_domain[nodes[index]->get_domain()].push_back(index);
  }

  std::vector<std::uint32_t> cells(nodes.size());
  std::vector<std::size_t> cell_sizes(cell_count + 1);
  std::map<std::string_view, std::vector<std::size_t>> cell_sizes_by_domain;
  const auto assign_cell = [&](std::size_t index, std::uint32_t cell) {
    cells[index] = cell;
    ++cell_sizes[cell];
    ++cell_sizes_by_domain[nodes[index]->get_domain()][cell];
  };

  // The limit has one node of slack, so that the loss of a node moves no other.
  const std::size_t max_cell_size = divide_rounding_up(nodes.size(), cell_count) + 1;
  for (const auto& [domain, indexes] : node_indexes_by_domain) {
    std::vector<std::size_t>& domain_sizes = cell_sizes_by_domain[domain];
    domain_sizes.resize(cell_count + 1);
    for (const std::size_t index : indexes) {
      const std::uint32_t cell = nodes[index]->record.cell();
      if (cell >= 1 && cell <= cell_count && cell_sizes[cell] < max_cell_size &&
          domain_sizes[cell] < divide_rounding_up(indexes.size(), cell_count)) {
        assign_cell(index, cell);
      }
    }
  }
  for (const auto& [domain, indexes] : node_indexes_by_domain) {
    const std::vector<std::size_t>& domain_sizes = cell_sizes_by_domain[domain];
    const std::size_t max_domain_size = divide_rounding_up(indexes.size(), cell_count);
    const auto get_rank = [&](std::uint32_t cell) {
      return std::tuple(cell_sizes[cell] >= max_cell_size, domain_sizes[cell] >= max_domain_size,
                        domain_sizes[cell], cell_sizes[cell]);
    };
    for (const std::size_t index : indexes) {
      if (cells[index] == 0) {
        std::uint32_t best_cell = 1;
        for (std::uint32_t cell = 2; cell <= cell_count; ++cell) {
          best_cell = get_rank(cell) < get_rank(best_cell) ? cell : best_cell;
        }
        assign_cell(index, best_cell);
      }
    }
  }
  return cells;
}

}  // namespace ramvol
