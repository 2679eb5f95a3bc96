#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "scenario/latency_summary.h"
#include "scenario/result_formats.h"

namespace ramvol::scenario {
namespace {

constexpr double kLeft = 70;
constexpr double kRight = 880;
constexpr double kTop = 70;
constexpr double kBottom = 370;
// The vertical axis is logarithmic, from 10 us to 100 s.
constexpr std::array kLatencyLabels = {"10 us",  "100 us", "1 ms", "10 ms",
                                       "100 ms", "1 s",    "10 s", "100 s"};

struct Curve {
  const char* volume_set;
  const char* field;
  const char* label;
  const char* color;
};

constexpr std::array<Curve, 5> kCurves = {{{"fleet", "max_us", "fleet max", "#bbbbbb"},
                                           {"fleet", "p50_us", "fleet p50", "#56b4e9"},
                                           {"fleet", "p99_us", "fleet p99", "#0072b2"},
                                           {"affected", "max_us", "affected max", "#e69f00"},
                                           {"affected", "p99_us", "affected p99", "#d55e00"}}};

class Plot {
 public:
  explicit Plot(const Json& result)
      : result_(result),
        duration_seconds_(
            to_seconds(kSeriesInterval * std::max<std::size_t>(result.at("series").size(), 1))) {}

  std::string draw_image() {
    add_text(kLeft, 20, "start", "black",
             fmt::format("{}: latency of reads and writes, {} nodes, {} volumes",
                         result_.at("scenario").get<std::string>(), result_.at("node_count").dump(),
                         result_.at("volumes").at("fleet").at("volume_count").dump()));
    draw_axes();
    draw_phases();
    const bool has_subset = !result_.at("fault_nodes").empty();
    for (std::size_t index = 0; index < (has_subset ? kCurves.size() : 3); ++index) {
      draw_curve(kCurves[index]);
      add_text(kLeft + 110.0 * static_cast<double>(index), 40, "start", kCurves[index].color,
               kCurves[index].label);
    }
    draw_errors();
    return fmt::format(
        R"(<svg xmlns="http://www.w3.org/2000/svg" width="900" height="410" font-size="13" )"
        R"(font-family="sans-serif"><rect width="900" height="410" fill="white"/>{}{}</svg>{})",
        '\n', elements_, '\n');
  }

 private:
  [[nodiscard]] double get_x(double seconds) const {
    return kLeft + (kRight - kLeft) * seconds / duration_seconds_;
  }

  static double get_y(double microseconds) {
    const double decade_count = kLatencyLabels.size() - 1;
    const double decades = std::clamp(std::log10(microseconds) - 1, 0.0, decade_count);
    return kBottom - (kBottom - kTop) * decades / decade_count;
  }

  void add_text(double x, double y, std::string_view anchor, std::string_view color,
                const std::string& text) {
    elements_ += fmt::format(
        R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}" fill="{}">{}</text>)", x, y, anchor, color,
        absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}}));
  }

  void add_path(std::string_view color, const std::string& commands) {
    elements_ += fmt::format(R"(<path fill="none" stroke="{}" d="{}"/>{})", color, commands, '\n');
  }

  void draw_axes() {
    for (std::size_t index = 0; index < kLatencyLabels.size(); ++index) {
      const double y = get_y(std::pow(10, index + 1));
      add_path("#eeeeee", fmt::format("M{} {:.1f}H{}", kLeft, y, kRight));
      add_text(kLeft - 8, y + 4, "end", "black", kLatencyLabels[index]);
    }
    const auto step = static_cast<std::size_t>(std::ceil(duration_seconds_ / 50)) * 5;
    for (std::size_t seconds = 0; static_cast<double>(seconds) <= duration_seconds_;
         seconds += step) {
      add_text(get_x(static_cast<double>(seconds)), kBottom + 24, "middle", "black",
               fmt::format("{} s", seconds));
    }
  }

  // The labels alternate between two rows, since a phase may be narrower than its name.
  void draw_phases() {
    bool is_upper_row = false;
    for (const Json& phase : result_.at("phases")) {
      if (const double seconds = phase.at("start_seconds"); seconds >= 0) {
        is_upper_row = !is_upper_row;
        add_path("#888888", fmt::format("M{:.1f} {}V{}", get_x(seconds), kTop - 20, kBottom));
        add_text(get_x(seconds) + 3, is_upper_row ? kTop - 8 : kTop + 12, "start", "#555555",
                 phase.at("name"));
      }
    }
  }

  // An interval in which no operation completed is a gap.
  void draw_curve(const Curve& curve) {
    std::string commands;
    char command = 'M';
    for (const Json& interval : result_.at("series")) {
      const double latency = interval.at(curve.volume_set).at(curve.field);
      const double seconds = interval.at("start_seconds");
      if (latency > 0) {
        commands += fmt::format("{}{:.1f} {:.1f}H{:.1f}", command, get_x(seconds), get_y(latency),
                                get_x(seconds + to_seconds(kSeriesInterval)));
      }
      command = latency > 0 ? 'L' : 'M';
    }
    add_path(curve.color, commands);
  }

  void draw_errors() {
    std::string commands;
    for (const Json& interval : result_.at("series")) {
      if (interval.at("fleet").at("error_count") != 0) {
        commands += fmt::format("M{:.1f} {}v8", get_x(interval.at("start_seconds")), kBottom);
      }
    }
    if (!commands.empty()) {
      add_path("red", commands);
      add_text(kRight, 40, "end", "red", "| errors");
    }
  }

  const Json& result_;
  double duration_seconds_;
  std::string elements_;
};

}  // namespace

std::string draw_latency_plot(const Json& result) { return Plot(result).draw_image(); }

}  // namespace ramvol::scenario
