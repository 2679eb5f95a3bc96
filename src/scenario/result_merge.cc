#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "scenario/latency_summary.h"
#include "scenario/result_formats.h"

namespace ramvol::scenario {
namespace {

enum class NumberRule : std::uint8_t { kSum, kMaximum, kFirst };

// The rule for each numeric field, at any depth. The fields of "details" take the maximum.
const std::map<std::string, NumberRule>& get_number_rules() {
  static const auto rules = [] {
    std::map<std::string, NumberRule> rules = {{"start_unix_seconds", NumberRule::kFirst}};
    for (const char* key :
         {"client_count", "volume_count", "error_count", "wrong_read_count", "expiry_count",
          "election_count", "rebuild_count", "majority_loss_count", "disagreement_count",
          "compared_record_count", "verified_volume_count", "checked_bytes", "count", "per_second",
          "bytes_per_second", "offered_writes_per_second", "client_cores", "node_cores"}) {
      rules[key] = NumberRule::kSum;
    }
    // Every client observes the first five for the whole cluster.
    for (const char* key : {"node_count", "overflow_count", "restart_count", "root_election_count",
                            "root_rebuild_count", "start_seconds", "duration_seconds",
                            "longest_stall_ms", "p50_us", "p99_us", "p999_us", "max_us"}) {
      rules[key] = NumberRule::kMaximum;
    }
    return rules;
  }();
  return rules;
}

Result<void> merge_numbers(Json& total, const Json& part, const std::string& key) {
  const auto rule = get_number_rules().find(key);
  if (rule == get_number_rules().end()) {
    return make_error(ErrorCode::kInvalidArgument, "this version cannot merge field={:?}", key);
  }
  if (rule->second == NumberRule::kMaximum) {
    total = std::max(total, part);
  } else if (rule->second == NumberRule::kSum) {
    total = total.is_number_float() || part.is_number_float()
                ? Json(total.get<double>() + part.get<double>())
                : Json(total.get<std::uint64_t>() + part.get<std::uint64_t>());
  }
  return {};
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

Result<void> merge_value(Json& total, const Json& part, const std::string& key);

// Objects are merged by index, and strings as a set.
Result<void> merge_lists(Json& total, const Json& part) {
  for (std::size_t index = 0; index < part.size(); ++index) {
    if (part[index].is_object() && index < total.size()) {
      RAMVOL_RETURN_IF_ERROR(merge_value(total.at(index), part[index], ""));
    } else if (std::find(total.begin(), total.end(), part[index]) == total.end()) {
      total.push_back(part[index]);
    }
  }
  return {};
}

Result<void> merge_value(Json& total, const Json& part, const std::string& key) {
  if (total.is_null()) {
    total = part;
  } else if (key == "details") {
    for (const auto& item : part.items()) {
      Json& value = total[item.key()];
      value = std::max(value, item.value());  // Null is less than any number.
    }
  } else if (part.is_object()) {
    for (const auto& item : part.items()) {
      RAMVOL_RETURN_IF_ERROR(merge_value(total[item.key()], item.value(), item.key()));
    }
    return part.contains("histogram") ? merge_histograms(total, part) : Result<void>();
  } else if (part.is_array()) {
    return merge_lists(total, part);
  } else if (part.is_boolean()) {
    total = total.get<bool>() && part.get<bool>();
  } else if (part.is_number()) {
    return merge_numbers(total, part, key);
  } else if (key != "histogram" && total != part) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}={} differs from {} in the earlier results; merge only clients of one run",
                      key, part.dump(), total.dump());
  }
  return {};
}

// Rates add up only if the clients ran at the same time, and series are merged by index.
Result<void> validate_part(const Json& total, const Json& part) {
  const Json& client_ids = total.at("client_ids");
  for (const Json& client_id : part.at("client_ids")) {
    if (std::find(client_ids.begin(), client_ids.end(), client_id) != client_ids.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "client_id={} is already among the earlier results", client_id.dump());
    }
  }
  const double first_start = total.at("start_unix_seconds");
  const double start = part.at("start_unix_seconds");
  if (std::abs(start - first_start) > to_seconds(kSeriesInterval)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "start_unix_seconds={:.3f} differs by more than {} from {:.3f} in the first "
                      "result; give all clients the same --start-at, later than their set-up",
                      start, to_seconds(kSeriesInterval), first_start);
  }
  return {};
}

}  // namespace

Result<void> merge_result(Json& total, const Json& part) {
  if (!total.is_null()) {
    RAMVOL_RETURN_IF_ERROR(validate_part(total, part));
  }
  return merge_value(total, part, "");
}

}  // namespace ramvol::scenario
