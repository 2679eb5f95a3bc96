#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "scenario/result_formats.h"

namespace ramvol::scenario {
namespace {

// Every client observes the same value of these, so they are not added up.
bool is_cluster_wide(std::string_view key) {
  return key == "details" || key == "node_count" || key == "overflow_count" ||
         key == "restart_count" || key.starts_with("root_");
}

bool is_additive(std::string_view key) {
  return key.ends_with("count") || key.ends_with("per_second") || key.ends_with("_cores") ||
         key.ends_with("_bytes");
}

// Sets the histogram and the quantiles of `total`.
Result<void> merge_histograms(Json& total, const Json& part) {
  bench::LatencyHistogram latencies;
  for (const std::string text : {total.at("histogram"), part.at("histogram")}) {
    const auto histogram = bench::LatencyHistogram::parse_buckets(text);
    if (!histogram) {
      return make_error(ErrorCode::kInvalidArgument, "histogram={:.40?} is malformed", text);
    }
    latencies.merge_histogram(*histogram);
  }
  total["histogram"] = latencies.format_buckets();
  bench::add_quantiles(total, latencies);
  return {};
}

// Objects of a list are merged by index, and strings as a set.
Result<void> merge_value(Json& total, const Json& part, const std::string& key, bool may_add);

Result<void> merge_lists(Json& total, const Json& part) {
  for (std::size_t index = 0; index < part.size(); ++index) {
    if (part[index].is_object() && index < total.size()) {
      RAMVOL_RETURN_IF_ERROR(merge_value(total.at(index), part[index], "", /*may_add=*/true));
    } else if (std::find(total.begin(), total.end(), part[index]) == total.end()) {
      total.push_back(part[index]);
    }
  }
  return {};
}

Result<void> merge_value(Json& total, const Json& part, const std::string& key, bool may_add) {
  may_add = may_add && !is_cluster_wide(key);
  if (total.is_null()) {
    total = part;
  } else if (part.is_object()) {
    for (const auto& item : part.items()) {
      RAMVOL_RETURN_IF_ERROR(merge_value(total[item.key()], item.value(), item.key(), may_add));
    }
    return part.contains("histogram") ? merge_histograms(total, part) : Result<void>();
  } else if (part.is_array()) {
    return merge_lists(total, part);
  } else if (part.is_boolean()) {
    total = total.get<bool>() && part.get<bool>();
  } else if (part.is_number() && !(may_add && is_additive(key))) {
    total = std::max(total, part);
  } else if (part.is_number()) {
    total = part.is_number_float() ? Json(total.get<double>() + part.get<double>())
                                   : Json(total.get<std::uint64_t>() + part.get<std::uint64_t>());
  } else if (key != "histogram" && total != part) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}={} differs from {} in the earlier results; merge only clients of one run",
                      key, part.dump(), total.dump());
  }
  return {};
}

}  // namespace

Result<void> merge_result(Json& total, const Json& part) {
  return merge_value(total, part, "", /*may_add=*/true);
}

}  // namespace ramvol::scenario
